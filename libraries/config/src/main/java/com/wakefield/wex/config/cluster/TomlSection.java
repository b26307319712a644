package com.wakefield.wex.config.cluster;

import com.wakefield.wex.config.text.InputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file. It tracks the keys that were asked for, and its errors name the file and line. */
public final class TomlSection {
    private final Path file;
    private final int lineNumber;
    private final TomlTable table;
    private final Set<String> knownKeys = new LinkedHashSet<>();

    private TomlSection(Path file, int lineNumber, TomlTable table) {
        this.file = file;
        this.lineNumber = lineNumber;
        this.table = table;
    }

    /** Returns the root table of {@code file}. */
    public static TomlSection parse(Path file, String text) {
        TomlParseResult result = Toml.parse(text);
        if (result.hasErrors()) {
            TomlParseError error = result.errors().get(0);
            throw new InputException(file, error.position().line(), "invalid TOML: " + error.getMessage());
        }
        return new TomlSection(file, 1, result);
    }

    Path getFile() {
        return file;
    }

    boolean hasKey(String key) {
        knownKeys.add(key);
        return table.contains(key);
    }

    public String getString(String key) {
        return getValue(key, String.class, "a quoted string");
    }

    List<String> getStrings(String key) {
        String expected = "an array of quoted strings";
        List<Object> values = getValue(key, TomlArray.class, expected).toList();
        if (!values.stream().allMatch(String.class::isInstance)) {
            throw createError(key, key + " must be " + expected);
        }
        return values.stream().map(String.class::cast).toList();
    }

    /** Returns a string, number or boolean as text. */
    public String getScalarText(String key) {
        return getValue(key, Object.class, "a value").toString();
    }

    public int getInt(String key, int min, int max) {
        return (int) getLong(key, min, max);
    }

    public long getLong(String key, long min, long max) {
        String expected = "an integer from " + min + " to " + max;
        long value = getValue(key, Long.class, expected);
        if (value < min || value > max) {
            throw createError(key, key + " = " + value + " must be " + expected);
        }
        return value;
    }

    TomlSection getTable(String key) {
        return new TomlSection(file, getLineNumber(key), getValue(key, TomlTable.class, "a table"));
    }

    List<TomlSection> getTables(String key) {
        String expected = "an array of [[" + key + "]] tables";
        TomlArray array = getValue(key, TomlArray.class, expected);
        List<TomlSection> sections = new ArrayList<>();
        for (int index = 0; index < array.size(); index++) {
            if (!(array.get(index) instanceof TomlTable element)) {
                throw createError(key, key + " must be " + expected);
            }
            sections.add(new TomlSection(file, array.inputPositionOf(index).line(), element));
        }
        return sections;
    }

    /** Runs {@code converter}, and reports its IllegalArgumentException at the line of {@code key}. */
    public <T> T convertValue(String key, Supplier<T> converter) {
        try {
            return converter.get();
        } catch (IllegalArgumentException e) {
            throw createError(key, String.valueOf(e.getMessage()));
        }
    }

    /** Call this after reading every key that the table may have. */
    public void rejectUnknownKeys(String... ignoredKeys) {
        for (String key : table.keySet()) {
            if (!knownKeys.contains(key) && !List.of(ignoredKeys).contains(key)) {
                throw createError(key, "unknown key '" + key + "'; expected one of " + String.join(", ", knownKeys));
            }
        }
    }

    InputException createError(String key, String cause) {
        return new InputException(file, getLineNumber(key), cause);
    }

    int getLineNumber(String key) {
        TomlPosition position = table.inputPositionOf(List.of(key));
        return position == null ? lineNumber : position.line();
    }

    private <T> T getValue(String key, Class<T> type, String expected) {
        knownKeys.add(key);
        Object value = table.get(key);
        if (value == null) {
            throw createError(key, "missing key '" + key + "' (" + expected + "); the table has " + table.keySet());
        }
        if (!type.isInstance(value)) {
            throw createError(key, key + " must be " + expected);
        }
        return type.cast(value);
    }
}
