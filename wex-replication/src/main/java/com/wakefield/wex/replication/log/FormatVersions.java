package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;

/** Refuses intact data in an unknown format, which must never be mistaken for damage and overwritten. */
public final class FormatVersions {
    private FormatVersions() {}

    static void checkRecord(LogRecord record) {
        check("a log record", record.getFormatVersion(), LogRecord.FORMAT_VERSION);
    }

    public static void check(String subject, int version, int supportedVersion) {
        if (version != supportedVersion) {
            throw new IllegalStateException(subject + " has format version " + version
                    + ", but this release reads version " + supportedVersion);
        }
    }
}
