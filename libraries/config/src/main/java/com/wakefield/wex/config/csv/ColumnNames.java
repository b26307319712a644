package com.wakefield.wex.config.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Recognizes a column name that was probably meant to be another. Names are those of {@link CsvHeader}. */
final class ColumnNames {
    private static final Set<String> UNITS = Set.of("percent", "ms", "second");

    private ColumnNames() {}

    /**
     * Returns whether {@code name} has the first word of {@code expectedName}, in full or with one typing error after
     * its first letter. For {@code collar_percent}, examples are {@code collar_%}, {@code pricecollar} and
     * {@code colar_pct}. Its last word counts too, unless that is a unit, as does the verb of a participle.
     */
    static boolean isSimilar(String name, String expectedName) {
        String keyword = expectedName.replaceFirst("_.*", "");
        String lastWord = expectedName.replaceFirst(".*_", "");
        List<String> words = List.of(name.split("[^a-z]+"));
        return name.contains(keyword)
                || (words.contains(lastWord) && !UNITS.contains(lastWord))
                || words.stream().anyMatch(word -> keyword.matches(word + ".?ed"))
                || words.stream()
                        .anyMatch(word -> word.startsWith(keyword.substring(0, 1)) && differsByOneEdit(word, keyword));
    }

    /** An edit inserts, deletes or replaces a character, or swaps two adjacent ones. */
    private static boolean differsByOneEdit(String first, String second) {
        int index = Arrays.mismatch(first.toCharArray(), second.toCharArray());
        String firstRest = first.substring(index);
        String secondRest = second.substring(index);
        if (firstRest.isEmpty() || secondRest.isEmpty()) {
            return firstRest.length() + secondRest.length() == 1;
        }
        return firstRest.substring(1).equals(secondRest)
                || secondRest.substring(1).equals(firstRest)
                || firstRest.substring(1).equals(secondRest.substring(1))
                || (firstRest.length() > 1
                        && secondRest.equals(firstRest.substring(1, 2) + firstRest.charAt(0) + firstRest.substring(2)));
    }
}
