package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.DataDirectory;
import com.wakefield.wex.replication.JournalSummary;
import com.wakefield.wex.replication.log.DataIdentity;
import com.wakefield.wex.replication.log.JournalCopier;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;

/**
 * The data directories that a halted partition has on this host. A recovery deletes nothing: it moves each directory's
 * files aside, and gives the source replica a copy of its intact entries. The other two start empty and fetch that
 * journal.
 */
record ReplicaDirectories(Path dataRoot, List<NodeConfig> replicas, DataIdentity identity) {
    Map<NodeConfig, JournalSummary> readJournals() {
        Map<NodeConfig, JournalSummary> journals = new LinkedHashMap<>();
        replicas.forEach(replica -> journals.put(replica, readJournal(getDirectory(replica))));
        return journals;
    }

    /** Returns whether the recovery with {@code recoveryNumber} has replaced every directory. */
    boolean hasApplied(int recoveryNumber) {
        return replicas.stream().allMatch(replica -> isReplaced(replica, recoveryNumber));
    }

    /** Replaces the directories of the stopped replicas. It continues an earlier call that was interrupted. */
    void applyPlan(RecoveryPlan plan, DirectBuffer auditInput) throws IOException {
        List<NodeConfig> remaining = replicas.stream()
                .filter(replica -> !isReplaced(replica, plan.recoveryNumber()))
                .toList();
        // Everything that can fail for a foreseeable reason precedes the first move.
        for (NodeConfig replica : remaining) {
            if (!Files.exists(getKeptDirectory(replica, plan.recoveryNumber()))) {
                prepareReplacement(replica, plan, auditInput);
            }
        }
        for (NodeConfig replica : remaining) {
            new DataDirectory(
                            new FileSystemDisk(getDirectory(replica)),
                            new FileSystemDisk(dataRoot),
                            replica.name(),
                            LogSizes.DEFAULTS)
                    .replaceData(
                            dataRoot.relativize(getReplacement(replica)).toString(),
                            dataRoot.relativize(getKeptDirectory(replica, plan.recoveryNumber()))
                                    .toString());
        }
    }

    Path getKeptDirectory(NodeConfig replica, int recoveryNumber) {
        return dataRoot.resolve(replica.name() + ".before-recovery-" + recoveryNumber);
    }

    /** A journal of another day, partition or cluster must never become the source. */
    private JournalSummary readJournal(Path directory) {
        return Files.isDirectory(directory) && isOwnData(new FileSystemDisk(directory))
                ? JournalSummary.read(new FileSystemDisk(directory), LogSizes.DEFAULTS)
                : JournalSummary.EMPTY;
    }

    private boolean isOwnData(Disk disk) {
        return DataDirectory.findIdentity(
                        disk, LogSizes.DEFAULTS, identity.day().clusterId(), ReplicaNode::findJournalOrigin)
                .orElse(identity)
                .equals(identity);
    }

    private boolean isReplaced(NodeConfig replica, int recoveryNumber) {
        return Files.exists(getKeptDirectory(replica, recoveryNumber)) && !Files.exists(getReplacement(replica));
    }

    private Path getDirectory(NodeConfig replica) {
        return dataRoot.resolve(replica.name());
    }

    private Path getReplacement(NodeConfig replica) {
        return dataRoot.resolve(replica.name() + ".recovery.tmp");
    }

    private void prepareReplacement(NodeConfig replica, RecoveryPlan plan, DirectBuffer auditInput) throws IOException {
        Path directory = Files.createDirectories(getDirectory(replica));
        IoUtil.delete(getReplacement(replica).toFile(), false);
        Files.createDirectory(getReplacement(replica));
        if (!replica.name().equals(plan.sourceName())) {
            return;
        }
        JournalSummary journal = readJournal(directory);
        if (journal.getIntactPosition() != plan.position()
                || Recoveries.getRecoveryNumber(journal.highestEpoch()) >= plan.recoveryNumber()) {
            throw new IllegalStateException("--confirm " + plan + " does not match the journal of " + replica.name()
                    + ", which is intact to position " + journal.getIntactPosition() + " and has reached epoch "
                    + journal.highestEpoch() + "; run the command without --confirm");
        }
        if (Files.getFileStore(dataRoot).getUsableSpace() < plan.position()) {
            throw new IOException(dataRoot + " needs " + plan.position() + " free bytes for a copy of the journal");
        }
        Disk replacement = new FileSystemDisk(getReplacement(replica));
        DataDirectory.assignIdentity(replacement, identity, LogSizes.DEFAULTS);
        try (JournalCopier copier = new JournalCopier(replacement, LogSizes.DEFAULTS)) {
            if (journal.getIntactPosition() > 0) {
                copier.copyIntactEntries(new FileSystemDisk(directory));
            }
            copier.appendEntry(
                    Recoveries.moveCounter(journal.highestEpoch(), plan.recoveryNumber()),
                    Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS),
                    auditInput);
        }
    }
}
