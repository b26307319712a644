package com.wakefield.wex.cli.admin.export;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/**
 * trades.csv and prices.csv of a closed market: the partitions' trades, which are exported in parallel and then
 * concatenated.
 */
public final class TradeExport {
    private final ClusterConfig config;
    private final Path directory;
    private final Credentials operator;
    private final Duration timeout;
    private final OfficialPrices prices = new OfficialPrices();
    private final Map<NodeConfig, PartitionStatus> statusesByPrimary;

    private TradeExport(AdminClient client, Map<NodeConfig, PartitionStatus> statusesByPrimary) {
        this.config = client.getConfig();
        this.directory = client.getDirectory().getPastDayDirectory(config.tradingDay());
        this.operator = client.getOperator();
        this.timeout = client.getTimeout();
        this.statusesByPrimary = statusesByPrimary;
    }

    /** Writes the file unless it has all trades already, and returns its path. It appears only once it is complete. */
    public static Path exportTrades(AdminClient client, Consumer<String> progress) throws IOException {
        Path lockPath = client.getDirectory().path().resolve("export.lock");
        try (LockFile lock = LockFile.tryAcquire(lockPath, client.getTimeout()).orElse(null)) {
            if (lock == null) {
                throw new IllegalStateException("another command is exporting the trades and holds " + lockPath
                        + "; repeat this one when it has ended");
            }
            // With statuses from before the lock, a delayed command could replace a later export.
            return new TradeExport(client, new Primaries(client).waitForClosedStatuses()).writeFile(progress);
        }
    }

    private Path writeFile(Consumer<String> progress) throws IOException {
        Path file = directory.resolve("trades.csv");
        Path countFile = directory.resolve("trades.count");
        long tradeCount = statusesByPrimary.values().stream()
                .mapToLong(PartitionStatus::countTradeFileRows)
                .sum();
        // A recovery can replace trades with as many others. It always raises its partition's number.
        Path recoveriesFile = directory.resolve("trades.recoveries");
        long recoverySum = statusesByPrimary.values().stream()
                .mapToLong(status -> config.getFirstRecoveryNumber() + status.recoveryNumber())
                .sum();
        long exportedRecoverySum = Files.exists(recoveriesFile) ? TextFiles.readNumber(recoveriesFile) : 0;
        Path pricesFile = directory.resolve("prices.csv");
        List<SymbolStatus> symbols = statusesByPrimary.values().stream()
                .flatMap(status -> OfficialPrices.selectDaysSymbols(status.symbols()))
                .toList();
        if (Files.exists(file)
                && OfficialPrices.hasUntradedCloses(pricesFile, symbols)
                && Files.exists(countFile)
                && exportedRecoverySum == recoverySum
                && TextFiles.readNumber(countFile) == tradeCount) {
            return file;
        }
        progress.accept("exporting " + tradeCount + " trades");
        // A killed export leaves its temporary files, and must not leave a count that describes another file.
        FileSystemDisk disk = new FileSystemDisk(directory);
        disk.listFiles().stream()
                .filter(name -> name.matches("export-\\d+|trades\\.count|(trades|prices)\\.csv.*\\.tmp"))
                .forEach(disk::deleteTree);
        Path partsDirectory = Files.createTempDirectory(directory, "export-");
        try (AtomicFile target = new AtomicFile(file)) {
            for (Path part : writeParts(partsDirectory)) {
                Files.copy(part, target.getOutput());
                Files.delete(part);
            }
            target.commitAndKeepOldFile().ifPresent(backup -> progress.accept("kept the previous export as " + backup));
        } finally {
            IoUtil.delete(partsDirectory.toFile(), true);
        }
        prices.writeFile(pricesFile, symbols);
        if (recoverySum != exportedRecoverySum) {
            TextFiles.write(recoveriesFile, recoverySum + "\n");
        }
        TextFiles.write(countFile, tradeCount + "\n");
        return file;
    }

    /**
     * A parallel stream bounds the threads, and the matchers for a day of an earlier release, by the number of cores.
     */
    private List<Path> writeParts(Path partsDirectory) {
        return List.copyOf(statusesByPrimary.entrySet()).parallelStream()
                .map(entry -> {
                    Path part = partsDirectory.resolve(entry.getKey().name());
                    prices.addAll(new PartitionTrades(part, config, entry.getKey())
                            .exportTrades(entry.getValue(), operator, timeout));
                    return part;
                })
                .toList();
    }
}
