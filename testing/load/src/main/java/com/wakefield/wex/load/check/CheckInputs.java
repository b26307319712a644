package com.wakefield.wex.load.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.checker.CheckResult;
import com.wakefield.wex.checker.Checker;
import com.wakefield.wex.checker.ReplicaJournal;
import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.RunShard;
import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.load.run.RunFile;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The files that one check reads: digests from other hosts, and this host's histories and journals. */
public record CheckInputs(
        Digest remote,
        List<HistoryFile> histories,
        List<RunShard> shards,
        @Nullable Path clusterDirectory,
        List<ReplicaJournal> journals) {
    /** Finds the inputs. Each of {@code paths} is a run's output directory or a digest file. */
    public static CheckInputs load(List<Path> paths, @Nullable Path clusterDirectory) throws IOException {
        Digest remote = paths.parallelStream()
                .filter(Files::isRegularFile)
                .map(DigestFile::read)
                .reduce(Digest.EMPTY, Digest::merge);
        Set<HistoryFile> histories = new LinkedHashSet<>();
        List<RunShard> shards = new ArrayList<>();
        for (Path path : paths) {
            if (!Files.isRegularFile(path)) {
                histories.addAll(HistoryFile.findAtLeastOne(path));
                RunFile.findShard(path).ifPresent(shards::add);
            }
        }
        List<ReplicaJournal> journals =
                clusterDirectory == null ? List.of() : findJournals(ClusterDirectory.open(clusterDirectory));
        return new CheckInputs(remote, List.copyOf(histories), shards, clusterDirectory, journals);
    }

    public CheckResult check() {
        if (clusterDirectory != null && journals.isEmpty() && remote.journals().isEmpty()) {
            throw new InputException(clusterDirectory, "no replica has a data directory on this host");
        }
        if (clusterDirectory != null) {
            requireEveryPartition(ClusterDirectory.open(clusterDirectory));
        }
        return runOnAllCores(executor ->
                Checker.check(remote.withShards(shards), histories, journals, readTransitAllowanceNs(), executor));
    }

    Digest computeDigest() {
        return runOnAllCores(executor ->
                        Checker.computeDigest(remote, histories, journals, readTransitAllowanceNs(), executor))
                .withShards(shards);
    }

    private long readTransitAllowanceNs() {
        ClusterSettings settings = clusterDirectory == null
                ? ClusterSettings.DEFAULTS
                : ClusterDirectory.open(clusterDirectory).clusterFile().settings();
        return MILLISECONDS.toNanos(settings.transitAllowanceMs());
    }

    /** Only a replica on another host can have a journal that this check is not given. */
    private void requireEveryPartition(ClusterDirectory cluster) {
        for (NodeConfig node : cluster.getNodes()) {
            if (node.kind() == NodeKind.REPLICA
                    && node.isOnLoopback()
                    && journals.stream().noneMatch(journal -> journal.partition() == node.partition())
                    && remote.journals().stream().noneMatch(journal -> journal.partition() == node.partition())) {
                throw new InputException(
                        cluster.getDataRoot(), "no replica of partition " + node.partition() + " has a data directory");
            }
        }
    }

    private static <T> T runOnAllCores(Function<Executor, T> task) {
        ExecutorService executor = Executors.newWorkStealingPool();
        try {
            return task.apply(executor);
        } finally {
            executor.shutdownNow();
        }
    }

    private static List<ReplicaJournal> findJournals(ClusterDirectory cluster) {
        return cluster.findLocalReplicas().stream()
                .filter(node -> !hasEarlierDay(cluster, node))
                .map(node -> new ReplicaJournal(
                        node.name(),
                        node.partition(),
                        consumer -> readJournal(new FileSystemDisk(cluster.getDataDirectory(node)), consumer)))
                .toList();
    }

    /** A replica that has been down since an earlier day has no journal of this one. */
    private static boolean hasEarlierDay(ClusterDirectory cluster, NodeConfig replica) {
        return IdentityFile.read(new FileSystemDisk(cluster.getDataDirectory(replica)))
                .filter(identity ->
                        identity.day().precedes(cluster.clusterFile().day()))
                .isPresent();
    }

    private static void readJournal(Disk disk, Consumer<LogRecord> consumer) throws IOException {
        long syncedPosition = LogVerifier.readRecordedEnd(disk);
        try (JournalReader reader = new JournalReader(disk, LogSizes.DEFAULTS)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                consumer.accept(entry);
            }
            if (reader.getPosition() < syncedPosition) {
                throw new IOException("it was synced up to position " + syncedPosition
                        + ", so it is damaged or still being copied from a peer");
            }
        }
    }
}
