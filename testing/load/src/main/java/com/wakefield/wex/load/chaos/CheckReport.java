package com.wakefield.wex.load.chaos;

import com.wakefield.wex.checker.digest.Promise;
import java.util.List;

/** The exit code and the output of {@code wex check}. */
record CheckReport(int exitCode, String text) {
    private static final String VIOLATION_PREFIX = "VIOLATED ";

    boolean isClean() {
        return exitCode == 0;
    }

    /** Returns whether {@code promise}, and no other, was violated. */
    boolean violatesOnly(Promise promise) {
        List<String> violations =
                text.lines().filter(line -> line.startsWith(VIOLATION_PREFIX)).toList();
        return violations.size() == 1 && violations.get(0).startsWith(VIOLATION_PREFIX + promise + " ");
    }
}
