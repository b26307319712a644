package com.wakefield.wex.config;

/** The rule for names that serve as file names, usernames and spreadsheet cells. */
public final class Names {
    private static final String PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,31}";

    private Names() {}

    /** Returns {@code name}, or throws an IllegalArgumentException. */
    public static String requireValid(String name) {
        if (!name.matches(PATTERN)) {
            throw new IllegalArgumentException("name '" + name + "' must match " + PATTERN);
        }
        return name;
    }
}
