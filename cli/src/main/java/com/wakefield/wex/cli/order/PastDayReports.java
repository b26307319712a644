package com.wakefield.wex.cli.order;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.ReservedCommandIds;
import com.wakefield.wex.replication.log.IdentityFile;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Derives the reports of an earlier day, which no node serves, from the journals that this host has kept. */
final class PastDayReports {
    private PastDayReports() {}

    /** Passes on the reports of each partition that has a complete journal here, and then throws if one has none. */
    static void readReports(ClusterDirectory directory, int partitionCount, ReportListener listener) {
        List<Integer> missingPartitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            Optional<Disk> journal = findCompleteJournal(directory, partition);
            if (journal.isPresent() && replayJournal(journal.get(), listener)) {
                continue;
            }
            missingPartitions.add(partition);
        }
        if (!missingPartitions.isEmpty()) {
            throw new IllegalStateException(
                    "the reports of partitions " + missingPartitions + " are missing, because "
                            + directory.getDataRoot() + " has no journal of theirs that reaches the end of the day;"
                            + " run the command on the hosts of their replicas, unless the first release ended that day, which journaled no end");
        }
    }

    /** A replica that was down at the end of the day can lack saved entries, and have unsaved ones. */
    private static Optional<Disk> findCompleteJournal(ClusterDirectory directory, int partition) {
        return directory.findLocalReplicas().stream()
                .filter(replica -> replica.partition() == partition)
                .<Disk>map(replica -> new FileSystemDisk(directory.getDataDirectory(replica)))
                .filter(disk -> IdentityFile.read(disk)
                        .filter(identity -> identity.day().precedes(directory.readDay()))
                        .isEmpty())
                .filter(disk -> replayJournal(disk, report -> {}))
                .findFirst();
    }

    /** Returns whether the intact entries include the end of the day. */
    private static boolean replayJournal(Disk disk, ReportListener listener) {
        try (MatchingEngine engine = new MatchingEngine(listener)) {
            LogVerifier.verifyJournal(
                    disk,
                    LogSizes.DEFAULTS,
                    Long.MAX_VALUE,
                    entry -> engine.onEntry(entry, (timestampNs, input) -> {}));
            return engine.hasCommand(ReservedCommandIds.END_OF_DAY);
        }
    }
}
