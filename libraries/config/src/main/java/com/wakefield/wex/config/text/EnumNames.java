package com.wakefield.wex.config.text;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Locale;

/** The spelling of enum constants in files and on the command line: {@code DROP_COPY} is {@code drop-copy}. */
public final class EnumNames {
    private EnumNames() {}

    public static String format(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /**
     * Returns the element of {@code constants} that {@code text} names, in any case.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static <E extends Enum<?>> E parse(String text, E[] constants) {
        String name = text.replace('-', '_');
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(name)) {
                return constant;
            }
        }
        throw new IllegalArgumentException("'" + text + "' must be one of "
                + Arrays.stream(constants).map(EnumNames::format).collect(joining(", ")));
    }
}
