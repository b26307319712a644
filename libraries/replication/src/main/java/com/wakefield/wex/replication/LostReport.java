package com.wakefield.wex.replication;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A report that a FIX shard has journaled and its partition lacks.
 *
 * @param timestampNs since the Unix epoch, or 0 if it is unknown
 */
public record LostReport(int session, long reportSequence, long timestampNs) {
    private static final Pattern TEXT =
            Pattern.compile("report (\\d+) of session (\\d+) \\(timestampNs (\\d+), [^)]+\\)");

    /** Returns the report that {@code text}, such as the cause of a halt, names with its timestamp. */
    static Optional<LostReport> findInText(String text) {
        return TEXT.matcher(text)
                .results()
                .findFirst()
                .map(match -> new LostReport(
                        Integer.parseInt(match.group(2)),
                        Long.parseLong(match.group(1)),
                        Long.parseLong(match.group(3))));
    }

    @Override
    public String toString() {
        return "report " + reportSequence + " of session " + session
                + (timestampNs == 0
                        ? ""
                        : " (timestampNs " + timestampNs + ", " + Instant.EPOCH.plusNanos(timestampNs) + ")");
    }
}
