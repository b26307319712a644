package com.wakefield.wex.server;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.TextFiles;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empties a node's data directory for a new trading day, and keeps the previous day's files. */
final class DataRollover {
    static final String LOCK_FILE_NAME = "node.lock";

    private static final Logger LOG = LoggerFactory.getLogger(DataRollover.class);
    private static final String DAY_FILE_NAME = "trading-day";

    private DataRollover() {}

    /**
     * Makes the data directory of {@code node} that of the day of {@code directory}. A repeat finishes a crashed call.
     */
    static void prepareDataDirectory(ClusterDirectory directory, NodeConfig node) throws IOException {
        int tradingDay = directory.clusterFile().tradingDay();
        Path dataDirectory = directory.getDataDirectory(node);
        Path dayFile = dataDirectory.resolve(DAY_FILE_NAME);
        if (Files.exists(dayFile)) {
            int storedDay = (int) TextFiles.readNumber(dayFile);
            if (storedDay == tradingDay) {
                return;
            }
            // A trading_day that was merely edited moves nothing, and the replicas refuse it.
            if (storedDay < tradingDay && ClusterDirectory.exists(directory.getPastDayDirectory(storedDay))) {
                moveFiles(dataDirectory, directory.getPastDayDataRoot(storedDay).resolve(node.name()));
            }
        }
        TextFiles.write(dayFile, tradingDay + "\n");
        new FileSystemDisk(dataDirectory).syncDirectory();
    }

    private static void moveFiles(Path source, Path target) throws IOException {
        List<Path> files;
        try (Stream<Path> entries = Files.list(source)) {
            files = entries.filter(file -> !file.endsWith(LOCK_FILE_NAME) && !file.endsWith(DAY_FILE_NAME))
                    .toList();
        }
        if (!files.isEmpty()) {
            FileSystemDisk targetDisk = new FileSystemDisk(target);
            for (Path file : files) {
                Files.move(file, target.resolve(file.getFileName()));
            }
            targetDisk.syncDirectory();
            LOG.info("moved the previous trading day's data to {}", target);
        }
    }
}
