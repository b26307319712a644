package com.wakefield.wex.config.cluster;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * {@link ClusterSettings} as keys and values. They are derived from the record's components, so a new setting needs no
 * change here.
 */
public final class SettingsTable {
    private static final RecordComponent[] COMPONENTS = ClusterSettings.class.getRecordComponents();

    /** Cluster files of releases before 0.4.0 can have this key. It has no effect. */
    private static final String REMOVED_KEY = "reply_policy";

    private SettingsTable() {}

    /**
     * Returns a copy of {@code settings} in which {@code key} has the value {@code text}.
     *
     * @throws IllegalArgumentException if the key is unknown or the value invalid
     */
    public static ClusterSettings replaceValue(ClusterSettings settings, String key, String text) {
        Map<String, Object> values = getValues(settings);
        Object oldValue = values.get(key);
        if (oldValue == null) {
            throw new IllegalArgumentException(
                    "unknown setting '" + key + "'; expected one of " + String.join(", ", values.keySet()));
        }
        try {
            values.put(key, parseValue(text, oldValue));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(key + ": '" + text + "' must be a number such as " + oldValue, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
        }
        return createSettings(values);
    }

    static ClusterSettings read(TomlSection section) {
        ClusterSettings settings = ClusterSettings.DEFAULTS;
        for (String key : getValues(settings).keySet()) {
            if (section.hasKey(key)) {
                ClusterSettings previous = settings;
                settings = section.convertValue(key, () -> replaceValue(previous, key, section.getScalarText(key)));
            }
        }
        section.rejectUnknownKeys(REMOVED_KEY);
        return settings;
    }

    /** Formats the table's lines. Defaults are commented out, so that the file does not pin them. */
    static String format(ClusterSettings settings) {
        Map<String, Object> defaults = getValues(ClusterSettings.DEFAULTS);
        StringBuilder text = new StringBuilder();
        getValues(settings).forEach((key, value) -> {
            text.append(value.equals(defaults.get(key)) ? "# " : "").append(key + " = " + formatValue(value) + "\n");
        });
        return text.toString();
    }

    private static String formatValue(Object value) {
        return value instanceof ZoneId ? "\"" + value + "\"" : value.toString();
    }

    /** Returns the default settings with {@code valuesByKey}, whose keys are those of the cluster file. */
    public static ClusterSettings overrideDefaults(Map<String, ?> valuesByKey) {
        ClusterSettings settings = ClusterSettings.DEFAULTS;
        for (Map.Entry<String, ?> entry : valuesByKey.entrySet()) {
            settings = replaceValue(settings, entry.getKey(), entry.getValue().toString());
        }
        return settings;
    }

    private static Object parseValue(String text, Object oldValue) {
        if (oldValue instanceof Boolean) {
            if (!text.matches("true|false")) {
                throw new IllegalArgumentException("'" + text + "' must be true or false");
            }
            return Boolean.valueOf(text);
        }
        if (oldValue instanceof ZoneId) {
            try {
                return ZoneId.of(text);
            } catch (DateTimeException e) {
                throw new IllegalArgumentException("'" + text + "' must be a time zone such as " + oldValue, e);
            }
        }
        if (oldValue instanceof Integer) {
            return Integer.valueOf(text);
        }
        return Long.valueOf(text);
    }

    private static Map<String, Object> getValues(ClusterSettings settings) {
        Map<String, Object> values = new LinkedHashMap<>();
        try {
            for (RecordComponent component : COMPONENTS) {
                String key = component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
                values.put(key, component.getAccessor().invoke(settings));
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the components of ClusterSettings", e);
        }
        return values;
    }

    private static ClusterSettings createSettings(Map<String, Object> values) {
        Class<?>[] types =
                Arrays.stream(COMPONENTS).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            return ClusterSettings.class
                    .getConstructor(types)
                    .newInstance(values.values().toArray());
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException(e.getTargetException().getMessage(), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call the canonical constructor of ClusterSettings", e);
        }
    }
}
