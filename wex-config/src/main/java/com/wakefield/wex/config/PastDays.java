package com.wakefield.wex.config;

import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Recognizes the directories of earlier days. They hold the live cluster's addresses and secrets, but are read-only.
 */
public final class PastDays {
    static final String DIRECTORY_NAME = "days";

    private static final String MARKER_FILE_NAME = "day-ended";

    private PastDays() {}

    /** A directory has a marker, which a copy keeps. One of the first release is recognized by its location. */
    public static boolean isPastDay(Path directory) {
        if (Files.exists(directory.resolve(MARKER_FILE_NAME))) {
            return true;
        }
        try {
            Path parent = directory.toRealPath().getParent();
            return parent != null && parent.endsWith(DIRECTORY_NAME) && ClusterDirectory.exists(parent.resolve(".."));
        } catch (IOException e) {
            return false;
        }
    }

    /** Throws an {@link InputException} if {@code directory} is that of an earlier day. */
    public static void requireCurrentDay(Path directory) {
        if (isPastDay(directory)) {
            throw new InputException(
                    directory,
                    "this trading day has ended and is read-only; 'wex check', 'wex journal' and 'wex admin audit' can read it");
        }
    }

    static void writeMarker(Path directory) {
        FileSystemDisk disk = new FileSystemDisk(directory);
        disk.open(MARKER_FILE_NAME).close();
        disk.syncDirectory();
        new FileSystemDisk(directory.resolve("..")).syncDirectory();
    }
}
