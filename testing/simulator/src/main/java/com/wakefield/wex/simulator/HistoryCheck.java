package com.wakefield.wex.simulator;

import com.wakefield.wex.checker.CheckResult;
import com.wakefield.wex.checker.Checker;
import com.wakefield.wex.checker.ReplicaJournal;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs the checker of {@code wex check} on the histories and journal files at the end of a simulation. */
final class HistoryCheck {
    private HistoryCheck() {}

    static void checkHistories(SimulatedExchange exchange) {
        List<MemoryHistory> histories = new ArrayList<>();
        exchange.getSubscribers().forEach(subscriber -> histories.addAll(subscriber.getHistories()));
        // Running clients have all their answers by now. A client that crashed or was superseded receives no more.
        long abandonedRequestCount = 0;
        for (Member member : exchange.getMembers()) {
            for (RecordedSession session : member.getSessions()) {
                histories.add(session.getHistory());
                abandonedRequestCount += session.getSession().getUnansweredCount();
            }
        }
        histories.forEach(history -> history.getWriter().close());

        CheckResult result = Checker.check(histories, openJournals(exchange.getCluster()), Runnable::run);
        for (Violations violations : result.violations()) {
            if (violations.promise() != Promise.ANSWERS || violations.count() > abandonedRequestCount) {
                throw new AssertionError(violations.promise() + " is violated: " + violations.examples());
            }
        }
    }

    /** Passes each intact entry of {@code replica} to {@code consumer}, and returns the position after the last. */
    static long readJournal(ClusterNode replica, LogSizes logSizes, Consumer<LogRecord> consumer) {
        try (JournalReader reader = new JournalReader(replica.getDisk(), logSizes)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                consumer.accept(entry);
            }
            return reader.getPosition();
        }
    }

    private static List<ReplicaJournal> openJournals(SimulatedCluster cluster) {
        return cluster.getNodes(NodeKind.REPLICA).stream()
                .map(replica -> new ReplicaJournal(
                        replica.getName(),
                        replica.getConfig().partition(),
                        consumer -> readJournal(replica, cluster.getParameters().logSizes(), consumer)))
                .toList();
    }
}
