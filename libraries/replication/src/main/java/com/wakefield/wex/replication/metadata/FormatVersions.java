package com.wakefield.wex.replication.metadata;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;

/** Refuses intact data in an unknown format, which must never be mistaken for damage and overwritten. */
public final class FormatVersions {
    private FormatVersions() {}

    public static void checkRecord(LogRecord record) {
        check("a log record", record.getFormatVersion(), ProtocolVersion.OLDEST, ProtocolVersion.CURRENT);
    }

    public static void check(String subject, int version, int supportedVersion) {
        check(subject, version, supportedVersion, supportedVersion);
    }

    public static void check(String subject, int version, int oldestVersion, int newestVersion) {
        if (version < oldestVersion || version > newestVersion) {
            String supportedVersions = oldestVersion == newestVersion
                    ? "version " + newestVersion
                    : "versions " + oldestVersion + " to " + newestVersion;
            throw new IllegalStateException(
                    subject + " has format version " + version + ", but this release reads " + supportedVersions);
        }
    }
}
