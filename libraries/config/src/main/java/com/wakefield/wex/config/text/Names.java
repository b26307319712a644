package com.wakefield.wex.config.text;

import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules for the names of nodes, members, operators and symbols. */
public final class Names {
    private static final String PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,31}";

    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}&&[^ ]]");

    private Names() {}

    /** Throws an IllegalArgumentException if {@code name} could look like another because of an invisible character. */
    public static void requireVisible(String kind, String name) {
        Matcher character = INVISIBLE_CHARACTER.matcher(name);
        if (character.find()) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "%s '%s' contains the invisible character U+%04X; delete it",
                    kind,
                    INVISIBLE_CHARACTER.matcher(name).replaceAll("?"),
                    name.codePointAt(character.start())));
        }
    }

    /**
     * Returns {@code name} if it can be a file name, a username and a spreadsheet cell, or throws an
     * IllegalArgumentException.
     */
    public static String requireValid(String name) {
        if (!name.matches(PATTERN)) {
            throw new IllegalArgumentException("name '" + name + "' must match " + PATTERN);
        }
        return name;
    }

    /**
     * Like {@link #findCaseConflict}, but allows mixed case, in which lower-case letters are suffixes: {@code BCpC} is
     * a preferred share of BC, and {@code BCPC} another company.
     */
    public static Optional<String> findSymbolConflict(Collection<String> existingSymbols, Collection<String> symbols) {
        return findCaseConflict(
                "symbol",
                existingSymbols,
                symbols.stream()
                        .filter(symbol -> !symbol.matches("[A-Z].*[a-z].*"))
                        .toList());
    }

    /**
     * Describes the first of {@code names} that is not in {@code existingNames} and differs from another only in case.
     */
    public static Optional<String> findCaseConflict(
            String kind, Collection<String> existingNames, Collection<String> names) {
        Set<String> acceptedNames = new HashSet<>(existingNames);
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        names.stream().filter(acceptedNames::contains).forEach(name -> spellings.put(name, name));
        for (String name : names) {
            String spelling = spellings.computeIfAbsent(name, unused -> name);
            if (!spelling.equals(name) && !acceptedNames.contains(name)) {
                return Optional.of(kind + " " + name + " differs from " + kind + " " + spelling + " only in case");
            }
        }
        return Optional.empty();
    }
}
