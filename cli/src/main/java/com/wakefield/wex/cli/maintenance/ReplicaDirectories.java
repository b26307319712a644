package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.repair.StoredLogs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.ExternalSavedEnd;
import com.wakefield.wex.replication.storage.LastRecovery;
import com.wakefield.wex.replication.storage.StartRecord;
import com.wakefield.wex.server.PidFile;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskTree;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * The data directories that a halted partition or FIX shard has on this host. A recovery deletes nothing: it moves each
 * directory's files aside, and gives the source replica its saved entries and a snapshot. The other two start empty and
 * fetch that journal.
 *
 * <p>The name of a kept directory recurs on other days. So a file in it, and one in its replacement, name the day and
 * the plan.
 */
record ReplicaDirectories(
        Path dataRoot, List<NodeConfig> replicas, DataIdentity identity, LostHistories lostHistories) {
    private static final String KEPT_MARKER_NAME = "replaced-by.txt";
    private static final String REPLACEMENT_MARKER_NAME = "recovery.txt";

    ReplicaDirectories(ClusterDirectory cluster, Path dataRoot, List<NodeConfig> replicas, String setName) {
        this(
                dataRoot,
                replicas,
                new DataIdentity(cluster.readDay(), setName),
                LostHistories.read(cluster.path().resolve(LostHistories.FILE_NAME)));
    }

    /** Returns the directories of those of {@code replicas}, the set {@code setName}, that are on this host. */
    static ReplicaDirectories findLocal(
            ClusterDirectory cluster, @Nullable Path dataRoot, List<NodeConfig> replicas, String setName) {
        Path root = dataRoot == null ? cluster.getDataRoot() : dataRoot;
        boolean isSingleHost =
                replicas.stream().map(NodeConfig::host).distinct().count() == 1;
        List<NodeConfig> localReplicas = replicas.stream()
                .filter(replica -> isSingleHost || Files.isDirectory(root.resolve(replica.name())))
                .toList();
        if (localReplicas.isEmpty()) {
            throw new IllegalArgumentException(root + " has no data directory of " + NodeConfig.formatNames(replicas)
                    + "; run the command on their hosts, with the --data-root of 'wex node'");
        }
        return new ReplicaDirectories(cluster, root, localReplicas, setName);
    }

    /** Stops the replicas. Closing the result lets a supervisor start them again. */
    Closeable stopReplicas(ClusterDirectory cluster) throws IOException {
        new DetachedNodes(cluster, replicas).stopNodes();
        List<PidFile> locks = new ArrayList<>();
        try {
            for (NodeConfig replica : replicas) {
                locks.add(PidFile.acquire(cluster.getPidFile(replica), "node name " + replica.name()));
            }
        } catch (IOException | RuntimeException e) {
            CloseHelper.closeAll(locks);
            throw e;
        }
        return () -> CloseHelper.closeAll(locks);
    }

    /** Returns the highest recovery number that this host knows apart from its journals, which may have lost it. */
    int findUsedRecoveryNumber(ClusterDirectory cluster) {
        return Math.max(readLastRecovery(cluster).number(), findHighestRecoveryNumber());
    }

    Map<NodeConfig, JournalSummary> readJournals() {
        Map<NodeConfig, JournalSummary> journals = new LinkedHashMap<>();
        replicas.forEach(replica -> journals.put(replica, readJournal(getDirectory(replica))));
        return journals;
    }

    JournalTail readTail(RecoveryPlan plan, RecoveryReport.TailRange range) {
        return JournalTail.read(
                new FileSystemDisk(dataRoot.resolve(plan.sourceName())), range.startPosition(), range.endPosition());
    }

    /** Returns whether {@code plan} has replaced every directory. */
    boolean hasApplied(RecoveryPlan plan) {
        return replicas.stream().allMatch(replica -> isReplaced(replica, plan));
    }

    /** Returns the highest number of a recovery that has begun to replace a directory on this day, or 0. */
    private int findHighestRecoveryNumber() {
        return replicas.stream()
                .flatMap(this::listPlans)
                .mapToInt(RecoveryPlan::recoveryNumber)
                .max()
                .orElse(0);
    }

    /** Returns the last recovery after which a replica of this host has served. */
    LastRecovery readLastRecovery(ClusterDirectory cluster) {
        return findRecordDisk(cluster)
                .map(records -> StartRecord.readLastRecovery(records, identity))
                .orElse(LastRecovery.NONE);
    }

    /** Returns the last entries that the replicas of this host have recorded as saved outside their directories. */
    List<SavedEntry> readRecordedEntries(ClusterDirectory cluster) {
        return findRecordDisk(cluster)
                .map(records -> ExternalSavedEnd.readEntries(records, identity))
                .orElse(List.of());
    }

    /** Returns whether one of the replicas is the source of a recovery from which its set has yet to resume. */
    boolean hasPendingSource(ClusterDirectory cluster) {
        return replicas.stream()
                .anyMatch(replica -> listPlans(replica)
                        .anyMatch(plan -> plan.sourceName().equals(replica.name())
                                && isReplaced(replica, plan)
                                && plan.recoveryNumber()
                                        > readLastRecovery(cluster).number()));
    }

    /** Returns the plan that has moved some directories, and can be continued for the others. */
    Optional<RecoveryPlan> findInterruptedPlan() {
        return replicas.stream()
                .flatMap(this::listPlans)
                .max(Comparator.comparing(RecoveryPlan::recoveryNumber))
                .filter(plan -> !hasApplied(plan)
                        && replicas.stream()
                                .allMatch(replica -> isReplaced(replica, plan) || isPrepared(replica, plan)));
    }

    /**
     * Replaces the directories of the stopped replicas. It continues an earlier call that was interrupted.
     *
     * @param keptPosition the end of the source's entries that are kept
     * @param hasArchiveRoot whether the replicas link new archives themselves
     */
    void applyPlan(RecoveryPlan plan, long keptPosition, DirectBuffer auditInput, boolean hasArchiveRoot)
            throws IOException {
        List<NodeConfig> remaining =
                replicas.stream().filter(replica -> !isReplaced(replica, plan)).toList();
        finishReplacements(plan);
        // Everything that can fail for a foreseeable reason precedes the first move.
        if (!findInterruptedPlan().equals(Optional.of(plan))) {
            for (NodeConfig replica : remaining) {
                prepareReplacement(replica, plan, keptPosition, auditInput);
            }
            for (NodeConfig replica : remaining) {
                freeName(getKeptDirectory(replica, plan.recoveryNumber()));
                writePlan(getDirectory(replica).resolve(KEPT_MARKER_NAME), plan);
                openDirectory(replica).beginReplacement();
            }
        }
        for (NodeConfig replica : remaining) {
            openDirectory(replica)
                    .replaceData(
                            getName(getReplacement(replica)),
                            getName(getKeptDirectory(replica, plan.recoveryNumber())),
                            !hasArchiveRoot
                                    && Files.isSymbolicLink(
                                            getDirectory(replica).resolve(SegmentArchiver.DIRECTORY_NAME)));
        }
    }

    /** Lets the replicas start whose replacement by {@code plan} was interrupted at its last step. */
    void finishReplacements(RecoveryPlan plan) {
        replicas.stream()
                .filter(replica -> isReplaced(replica, plan))
                .forEach(replica -> openDirectory(replica)
                        .finishReplacement(getName(getKeptDirectory(replica, plan.recoveryNumber()))));
    }

    Path getKeptDirectory(NodeConfig replica, int recoveryNumber) {
        return dataRoot.resolve(replica.name() + ".before-recovery-" + recoveryNumber);
    }

    private static Optional<Disk> findRecordDisk(ClusterDirectory cluster) {
        return new FileSystemDisk(cluster.path()).findSubdirectory(ClusterDirectory.START_RECORD_DIRECTORY_NAME);
    }

    /**
     * A journal of another day, partition or cluster, or of a lost beginning of this day, must never become the source.
     */
    private JournalSummary readJournal(Path directory) {
        return Files.isDirectory(directory) && isOwnData(new FileSystemDisk(directory))
                ? JournalSummary.read(new FileSystemDisk(directory), LogSizes.DEFAULTS)
                : JournalSummary.EMPTY;
    }

    private boolean isOwnData(Disk disk) {
        return DataDirectory.findIdentity(
                                disk,
                                LogSizes.DEFAULTS,
                                identity.day().clusterId(),
                                replicas.get(0).kind() == NodeKind.REPLICA
                                        ? ReplicaNode::findJournalOrigin
                                        : FixGatewayNode::findJournalOrigin)
                        .orElse(identity)
                        .equals(identity)
                && !new ForkTimeFile(disk).isOfLostDay(identity.day(), lostHistories);
    }

    private boolean isReplaced(NodeConfig replica, RecoveryPlan plan) {
        return readPlan(getDirectory(replica).resolve(REPLACEMENT_MARKER_NAME)).equals(Optional.of(plan))
                && !isPrepared(replica, plan);
    }

    private boolean isPrepared(NodeConfig replica, RecoveryPlan plan) {
        return readPlan(getReplacement(replica).resolve(REPLACEMENT_MARKER_NAME))
                .equals(Optional.of(plan));
    }

    private Stream<RecoveryPlan> listPlans(NodeConfig replica) {
        List<String> names = Files.isDirectory(dataRoot) ? new FileSystemDisk(dataRoot).listFiles() : List.of();
        Stream<Path> keptMarkers = names.stream()
                .filter(name -> name.matches(Pattern.quote(replica.name()) + "\\.before-recovery-\\d+"))
                .map(name -> dataRoot.resolve(name).resolve(KEPT_MARKER_NAME));
        return Stream.concat(keptMarkers, Stream.of(getDirectory(replica).resolve(REPLACEMENT_MARKER_NAME)))
                .flatMap(marker -> readPlan(marker).stream());
    }

    /** Returns the plan in {@code marker}, if that exists and is of this day. */
    private Optional<RecoveryPlan> readPlan(Path marker) {
        List<String> lines =
                Files.exists(marker) ? TextFiles.read(marker).lines().toList() : List.of();
        return lines.size() == 2 && lines.get(0).equals(identity.toString())
                ? Optional.of(RecoveryPlan.parse(lines.get(1), identity.day().tradingDay()))
                : Optional.empty();
    }

    private void writePlan(Path marker, RecoveryPlan plan) {
        TextFiles.write(marker, identity + "\n" + plan + "\n");
    }

    private static void freeName(Path path) throws IOException {
        for (int number = 2; Files.exists(path); number++) {
            Path target = path.resolveSibling(path.getFileName() + "." + number);
            if (!Files.exists(target)) {
                Files.move(path, target);
            }
        }
    }

    private DataDirectory openDirectory(NodeConfig replica) {
        return new DataDirectory(
                new FileSystemDisk(getDirectory(replica)),
                new FileSystemDisk(dataRoot),
                replica.name(),
                LogSizes.DEFAULTS);
    }

    private static String getName(Path path) {
        return path.getFileName().toString();
    }

    private Path getDirectory(NodeConfig replica) {
        return dataRoot.resolve(replica.name());
    }

    private Path getReplacement(NodeConfig replica) {
        return dataRoot.resolve(replica.name() + ".recovery.tmp");
    }

    private void prepareReplacement(NodeConfig replica, RecoveryPlan plan, long keptPosition, DirectBuffer auditInput)
            throws IOException {
        Path directory = getDirectory(replica);
        FileSystemDisk.createSyncedDirectory(directory);
        IoUtil.delete(getReplacement(replica).toFile(), false);
        DiskTree replacement = new FileSystemDisk(dataRoot).openSubdirectory(getName(getReplacement(replica)));
        DataDirectory.assignIdentity(replacement, identity, LogSizes.DEFAULTS);
        new ForkTimeFile(replacement).writeTime(lostHistories);
        DataDirectory.requireRecovery(replacement, plan.recoveryNumber());
        if (replica.name().equals(plan.sourceName())) {
            StoredLogs.copyPrefix(new FileSystemDisk(directory), replacement, LogSizes.DEFAULTS, keptPosition);
            DataDirectory.startOperatorHistory(
                    replacement,
                    LogSizes.DEFAULTS,
                    plan.recoveryNumber(),
                    Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS),
                    auditInput);
        }
        writePlan(getReplacement(replica).resolve(REPLACEMENT_MARKER_NAME), plan);
    }
}
