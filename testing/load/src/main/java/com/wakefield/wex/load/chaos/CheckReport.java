package com.wakefield.wex.load.chaos;

import com.wakefield.wex.checker.digest.Promise;
import java.util.List;

/** The exit code and the output of {@code wex check}. */
record CheckReport(int exitCode, String text) {
    private static final String VIOLATION_PREFIX = "VIOLATED ";

    boolean isClean() {
        return exitCode == 0;
    }

    /** Returns whether some of {@code promises}, and no others, were violated. */
    boolean violatesOnly(List<Promise> promises) {
        List<String> violations =
                text.lines().filter(line -> line.startsWith(VIOLATION_PREFIX)).toList();
        return !violations.isEmpty()
                && violations.stream()
                        .allMatch(line -> promises.stream()
                                .anyMatch(promise -> line.startsWith(VIOLATION_PREFIX + promise + " ")));
    }
}
