package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.AtomicFile;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.TextFiles;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** trades.csv of a closed market: the partitions' trades, which are exported in parallel and then concatenated. */
final class TradeExport {
    private final ClusterConfig config;
    private final Path directory;
    private final Duration timeout;
    private final Map<NodeConfig, PartitionStatus> statusesByPrimary;

    TradeExport(AdminClient client, Map<NodeConfig, PartitionStatus> statusesByPrimary) {
        this.config = client.getConfig();
        this.directory = client.getDirectory().getPastDayDirectory(config.tradingDay());
        this.timeout = client.getTimeout();
        this.statusesByPrimary = statusesByPrimary;
        statusesByPrimary.forEach((primary, status) -> {
            if (status.marketStatus() != MarketStatus.CLOSED) {
                throw new IllegalStateException(
                        "partition " + primary.partition() + " is not closed; run 'wex admin close'");
            }
        });
    }

    /** Writes the file unless it has all trades already, and returns its path. It appears only once it is complete. */
    Path writeFile(Consumer<String> progress) throws IOException {
        Path file = directory.resolve("trades.csv");
        Path countFile = directory.resolve("trades.count");
        long tradeCount = statusesByPrimary.values().stream()
                .mapToLong(PartitionStatus::countTrades)
                .sum();
        if (Files.exists(file) && Files.exists(countFile) && TextFiles.readNumber(countFile) == tradeCount) {
            return file;
        }
        progress.accept("exporting " + tradeCount + " trades");
        Path partsDirectory = Files.createTempDirectory(Files.createDirectories(directory), "export-");
        try (AtomicFile target = new AtomicFile(file)) {
            for (Path part : writeParts(partsDirectory)) {
                Files.copy(part, target.getOutput());
                Files.delete(part);
            }
            target.commitAndKeepOldFile().ifPresent(backup -> progress.accept("kept the previous export as " + backup));
        } finally {
            IoUtil.delete(partsDirectory.toFile(), true);
        }
        TextFiles.write(countFile, tradeCount + "\n");
        return file;
    }

    /** A parallel stream bounds the matchers in memory by the number of cores. */
    private List<Path> writeParts(Path partsDirectory) {
        return List.copyOf(statusesByPrimary.entrySet()).parallelStream()
                .map(entry -> {
                    Path part = partsDirectory.resolve(entry.getKey().name());
                    new PartitionTrades(part, config, entry.getKey()).exportTrades(entry.getValue(), timeout);
                    return part;
                })
                .toList();
    }
}
