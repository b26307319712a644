package com.wakefield.wex.config;

import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Writes and recognizes the directories of earlier days. They hold the live cluster's addresses and secrets, but are
 * read-only.
 */
public final class PastDays {
    static final String DIRECTORY_NAME = "days";

    private static final String MARKER_FILE_NAME = "day-ended";

    private PastDays() {}

    /** A directory has a marker, which a copy keeps. One of the first release is recognized by its location. */
    public static boolean isPastDay(Path directory) {
        return Files.exists(directory.resolve(MARKER_FILE_NAME))
                || findClusterPath(directory).isPresent();
    }

    /** Returns the forks that the cluster of the earlier day {@code directory} knows, those after that day included. */
    public static LostHistories readLostHistories(Path directory) {
        return LostHistories.read(findClusterPath(directory).orElse(directory).resolve(LostHistories.FILE_NAME));
    }

    /** Throws an {@link InputException} if {@code directory} is that of an earlier day. */
    public static void requireCurrentDay(Path directory) {
        if (isPastDay(directory)) {
            throw new InputException(
                    directory,
                    "this trading day has ended and is read-only; 'wex check', 'wex journal', 'wex order reports' and 'wex admin audit' can read it");
        }
    }

    /**
     * Makes the directory of {@code tradingDay}, if there is one, name the data root of {@code directory}. The process
     * that wrote it may not have known a node's {@code --data-root}.
     */
    public static void setDataRoot(ClusterDirectory directory, int tradingDay) {
        Path dayPath = directory.getPastDayDirectory(tradingDay);
        if (ClusterDirectory.exists(dayPath)) {
            Path dataRoot = directory.getPastDayDataRoot(tradingDay);
            Path file = dayPath.resolve(ClusterFile.NAME);
            ClusterFile oldContent = ClusterFile.read(file);
            Path newRoot = dataRoot.startsWith(directory.path()) ? dayPath.relativize(dataRoot) : dataRoot;
            if (!newRoot.equals(oldContent.dataRoot())) {
                oldContent.withDataRoot(newRoot).write(file);
            }
        }
    }

    /** Makes {@code lastFiles} of a day a cluster directory over that day's data. */
    static void writeDirectory(ClusterDirectory directory, ConfigFiles lastFiles) {
        int tradingDay = lastFiles.parseClusterFile(directory.path()).tradingDay();
        Path dayPath = directory.getPastDayDirectory(tradingDay);
        // Files that were restored from a backup must not replace those that the day ended on.
        if (ConfigFiles.readRevision(dayPath) <= lastFiles.revision()) {
            writeMarker(dayPath);
            lastFiles.writeWithSecret(directory.path(), dayPath);
            setDataRoot(directory, tradingDay);
        }
    }

    private static Optional<Path> findClusterPath(Path directory) {
        try {
            return Optional.ofNullable(directory.toRealPath().getParent())
                    .filter(parent -> parent.endsWith(DIRECTORY_NAME))
                    .map(Path::getParent)
                    .filter(ClusterDirectory::exists);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static void writeMarker(Path directory) {
        FileSystemDisk disk = new FileSystemDisk(directory);
        disk.open(MARKER_FILE_NAME).close();
        disk.syncDirectory();
        new FileSystemDisk(directory.resolve("..")).syncDirectory();
    }
}
