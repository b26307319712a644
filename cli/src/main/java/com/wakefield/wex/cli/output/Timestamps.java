package com.wakefield.wex.cli.output;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats the times of journal entries. */
public final class Timestamps {
    private static final DateTimeFormatter FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private Timestamps() {}

    /** Returns ISO 8601 in UTC, always with nine decimal places, so that the text sorts by time. */
    public static String format(long timestampNs) {
        return FORMAT.format(Instant.EPOCH.plusNanos(timestampNs));
    }
}
