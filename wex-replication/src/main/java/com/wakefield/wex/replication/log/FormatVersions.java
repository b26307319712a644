package com.wakefield.wex.replication.log;

/** Refuses intact data in an unknown format, which must never be mistaken for damage and overwritten. */
public final class FormatVersions {
    private FormatVersions() {}

    public static void check(String subject, int version, int supportedVersion) {
        if (version != supportedVersion) {
            throw new IllegalStateException(subject + " has format version " + version
                    + ", but this release reads version " + supportedVersion);
        }
    }
}
