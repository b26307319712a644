package com.wakefield.wex.partition;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ClockStepEncoder;
import com.wakefield.wex.protocol.codec.ListedSymbolEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportsSkippedEncoder;
import com.wakefield.wex.protocol.codec.SessionStatusEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentEncoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * Sends live and replayed reports on one gateway connection. It never queues without bound: while the gateway is not
 * reading, live reports are skipped, and a later status tells the gateway what to request again.
 */
final class ReportSender {

    /** Replays have the same limit as live reports. With a lower one, live traffic would starve them. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private final Replica<PartitionState> replica;
    private final Connection connection;
    private final ReportReplayer replayer;
    private final IntHashSet activeSessions = new IntHashSet();
    private final IntHashSet skippedSessions = new IntHashSet();
    /** The sessions that have had every live report since their last status. */
    private final IntHashSet gaplessSessions = new IntHashSet();

    private final SessionStatusEncoder statusEncoder = new SessionStatusEncoder();
    private int sentSymbolCount;

    ReportSender(EventLoop loop, Replica<PartitionState> replica, Connection connection) {
        this.replica = replica;
        this.connection = connection;
        this.replayer = new ReportReplayer(loop, replica, this::send, session -> sendStatus(session, true));
    }

    void sendLiveReport(ReportDecoder report) {
        replayer.onLiveReport(report.session());
        if (connection.getPendingBytes() < MAX_PENDING_BYTES) {
            send(report);
        } else {
            skippedSessions.add(report.session());
            announceGap(report.session());
        }
    }

    void sendClockStep(int session, ClockSteps.Step step) {
        connection
                .append(new ClockStepEncoder())
                .session(session)
                .stepPosition(step.stepPosition())
                .reportSequence(step.reportSequence());
    }

    void sendSegments(int session, StreamHistory history, int firstIndex) {
        for (int index = firstIndex; index < history.size(); index++) {
            StreamHistory.Segment segment = history.segments().get(index);
            connection
                    .append(new StreamSegmentEncoder())
                    .session(session)
                    .segmentIndex(index)
                    .historyId(segment.historyId())
                    .epoch(segment.epoch())
                    .previousSequence(segment.previousSequence());
        }
    }

    /** Sends nothing after {@link #stopReports}: a status says that the session's live reports follow. */
    void sendStatus(int session, boolean endsReplay) {
        if (!activeSessions.contains(session)) {
            return;
        }
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        sendNewSymbols(engine);
        gaplessSessions.add(session);
        replica.getStateMachine()
                .getSessionStatus(session)
                .encode(connection.append(statusEncoder))
                .session(session)
                .segmentCount(computeHistory(engine, session).size())
                .appliedPosition(replica.getAppliedPosition())
                .endsReplay(Booleans.encode(endsReplay));
    }

    /** Sends one batch of reports from {@code nextReportSequence}, if there are any, and then the session's status. */
    void requestReplay(int session, long nextReportSequence, int maxReportCount, int knownSegmentCount) {
        activeSessions.add(session);
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        boolean isCurrent = nextReportSequence > engine.getLastReportSequence(session);
        sendSegments(session, computeHistory(engine, session), Math.max(1, knownSegmentCount));
        replica.getStateMachine().getClockSteps().getSteps(session).forEach(step -> sendClockStep(session, step));
        // A status also precedes the batch, so that a superseded login ends before its successor's answers arrive.
        sendStatus(session, isCurrent);
        if (!isCurrent) {
            replayer.addReplay(engine, session, nextReportSequence, maxReportCount);
        }
    }

    void stopReports(int session) {
        replayer.cancelReplays(session);
        activeSessions.remove(session);
        announceGap(session);
    }

    int doWork() {
        // Otherwise the whole list would delay the first status, which may be that of a failover.
        if (sentSymbolCount == 0 && replica.getServingRole() != ReplicaRole.RECOVERING) {
            sendNewSymbols(replica.getDrainedStateMachine().getEngine());
        }
        int workCount = 0;
        while (connection.getPendingBytes() < MAX_PENDING_BYTES && replayer.advanceReplay()) {
            workCount++;
        }
        if (!skippedSessions.isEmpty() && connection.getPendingBytes() < MAX_PENDING_BYTES) {
            // Draining can skip further reports, so it must not start during the iteration.
            replica.drainPipeline();
            skippedSessions.forEachInt(session -> sendStatus(session, false));
            skippedSessions.clear();
        }
        return workCount;
    }

    /** A gateway that merges sessions must know before any later report that {@code session} may lack some. */
    private void announceGap(int session) {
        if (gaplessSessions.remove(session)) {
            connection.append(new ReportsSkippedEncoder()).session(session);
        }
    }

    private StreamHistory computeHistory(MatchingEngine engine, int session) {
        return replica.getStateMachine()
                .getStreamHistories()
                .computeHistory(session, engine.getLastReportSequence(session));
    }

    private void sendNewSymbols(MatchingEngine engine) {
        List<OrderBook> books = engine.getBooks();
        while (sentSymbolCount < books.size()) {
            OrderBook book = books.get(sentSymbolCount++);
            connection.append(new ListedSymbolEncoder()).symbol(book.getSymbol());
        }
    }

    private void send(ReportDecoder report) {
        connection.appendFrames(report.buffer(), report.offset() - Frame.HEADER_LENGTH, Reports.getFrameLength(report));
    }
}
