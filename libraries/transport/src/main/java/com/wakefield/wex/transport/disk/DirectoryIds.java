package com.wakefield.wex.transport.disk;

/** Tells a data directory from its copies, which have the same files. */
public final class DirectoryIds {
    private static final String FILE_NAME = "directory-id";

    private DirectoryIds() {}

    /** Returns the {@link Disk#readFileId} of an empty file in {@code disk}, which this creates if it is missing. */
    public static long readId(Disk disk) {
        if (!disk.exists(FILE_NAME)) {
            disk.open(FILE_NAME).close();
        }
        return disk.readFileId(FILE_NAME);
    }
}
