package com.wakefield.wex.cli.order;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.PastDays;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.stored.StoredPartition;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/** Reads the reports of an earlier day, which no node serves, from the data directories that this host has kept. */
public final class PastDayReports {
    private PastDayReports() {}

    /** Passes on the reports of each partition that has a complete journal here, and then throws if one has none. */
    static void readReports(
            ClusterDirectory directory, int partitionCount, Set<Integer> sessions, ReportListener listener) {
        List<Integer> missingPartitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            ReportListener filter = createFilter(sessions, listener);
            if (listDirectories(directory, partition).stream()
                    .noneMatch(disk -> tryReadReports(disk, sessions, filter))) {
                missingPartitions.add(partition);
            }
        }
        if (!missingPartitions.isEmpty()) {
            throw new IllegalStateException(
                    "the reports of partitions " + missingPartitions + " are missing, because "
                            + directory.getDataRoot() + " has no journal of theirs that reaches the end of the day;"
                            + " run the command on the hosts of their replicas, unless the first release ended that day, which journaled no end");
        }
    }

    /** Passes on each report of {@code sessions} once, since a later source repeats what a damaged one had. */
    private static ReportListener createFilter(Set<Integer> sessions, ReportListener listener) {
        Long2LongHashMap lastSequencesBySession = new Long2LongHashMap(-1);
        sessions.forEach(session -> lastSequencesBySession.put(session.longValue(), 0));
        return report -> {
            long lastSequence = lastSequencesBySession.get(report.session());
            if (lastSequence >= 0 && report.reportSequence() > lastSequence) {
                lastSequencesBySession.put(report.session(), report.reportSequence());
                listener.onReport(report);
            }
        };
    }

    /**
     * A replica that was down at the end of the day can lack saved entries, and have unsaved ones. Only the journal has
     * the order of several sessions' reports.
     */
    private static boolean tryReadReports(Disk disk, Set<Integer> sessions, ReportListener listener) {
        try (StoredPartition partition = new StoredPartition(disk, LogSizes.DEFAULTS)) {
            if (!partition.hasDayEnded()) {
                return false;
            }
            if (sessions.size() == 1
                    && partition.readReports(sessions.iterator().next(), listener)) {
                return true;
            }
        }
        return replayJournal(disk, listener);
    }

    private static List<Disk> listDirectories(ClusterDirectory directory, int partition) {
        return listDirectories(
                directory,
                directory.findLocalReplicas().stream()
                        .filter(replica -> replica.partition() == partition)
                        .toList());
    }

    /**
     * Returns the data directories that this host has of {@code nodes} for the day of {@code directory}. A node that
     * was down when a restored day ended again has only the void history, which is left out.
     */
    public static List<Disk> listDirectories(ClusterDirectory directory, List<NodeConfig> nodes) {
        List<Disk> disks = nodes.stream()
                .map(directory::getDataDirectory)
                .filter(Files::isDirectory)
                .<Disk>map(FileSystemDisk::new)
                .filter(disk -> IdentityFile.read(disk)
                        .filter(identity -> identity.day().precedes(directory.readDay()))
                        .isEmpty())
                .toList();
        LostHistories lostHistories = PastDays.readLostHistories(directory.path());
        List<Disk> validDisks = disks.stream()
                .filter(disk -> !DataDirectory.isVoid(disk, lostHistories))
                .toList();
        if (!disks.isEmpty() && validDisks.isEmpty()) {
            throw new IllegalStateException(directory.getDataRoot()
                    + " has only a history of that day which a restore or promotion has made void; if the day has"
                    + " ended again since, run the command on a host that was up then");
        }
        int recoveryNumber = validDisks.stream()
                .mapToInt(DataDirectory::readRecoveryNumber)
                .max()
                .orElse(0);
        return validDisks.stream()
                .filter(disk -> DataDirectory.readRecoveryNumber(disk) == recoveryNumber)
                .toList();
    }

    /** Returns whether the intact entries include the end of the day. */
    private static boolean replayJournal(Disk disk, ReportListener listener) {
        try (MatchingEngine engine = new MatchingEngine(listener)) {
            LogVerifier.verifyJournal(
                    disk,
                    LogSizes.DEFAULTS,
                    SnapshotStore.readEpochs(disk),
                    Long.MAX_VALUE,
                    entry -> engine.onEntry(entry, (timestampNs, input) -> {}));
            return engine.hasCommand(ReservedCommandIds.END_OF_DAY);
        }
    }
}
