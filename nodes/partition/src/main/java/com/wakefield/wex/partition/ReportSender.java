package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.partition.reports.ClockSteps;
import com.wakefield.wex.partition.reports.LiveFrameCache;
import com.wakefield.wex.partition.reports.SessionFrameEncoder;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ListedSymbolEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportsSkippedEncoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Sends live and replayed reports on one gateway connection. A gateway registers its sessions at every replica, and
 * starts the live reports at one. This class never queues without bound: while the gateway is not reading, live reports
 * are skipped, and a later status tells the gateway what to request again.
 */
final class ReportSender {
    /** Replays have the same limit as live reports. With a lower one, live traffic would starve them. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private final Replica<PartitionState> replica;
    private final Connection connection;
    private final ReportSubscriptions subscriptions;
    private final ReportReplayer replayer;
    private final SessionFrameEncoder encoder = new SessionFrameEncoder();
    private final BitSet sessions = new BitSet();

    /** The sessions that have lacked a live report since their last status. */
    private final BitSet skippedSessions = new BitSet();

    private boolean isLive;
    private boolean hasReplayed;
    private int sentSymbolCount;

    ReportSender(
            EventLoop loop, Replica<PartitionState> replica, Connection connection, ReportSubscriptions subscriptions) {
        this.replica = replica;
        this.connection = connection;
        this.subscriptions = subscriptions;
        this.replayer =
                new ReportReplayer(loop, replica, this::sendReplayedReport, session -> sendStatus(session, true));
    }

    boolean isLive() {
        return isLive;
    }

    boolean hasSessions() {
        return !sessions.isEmpty();
    }

    /** Returns whether the results of the applied entries may have been sent since the previous call. */
    boolean pollDelivery() {
        boolean mayHaveDelivered = hasReplayed || (isLive && hasSessions());
        hasReplayed = false;
        return mayHaveDelivered;
    }

    void addSession(int session) {
        if (!sessions.get(session)) {
            sessions.set(session);
            subscriptions.add(session, this);
        }
    }

    void removeSession(int session) {
        if (sessions.get(session)) {
            sessions.clear(session);
            subscriptions.remove(session, this);
            replayer.cancelReplays(session);
            skipReport(session);
            skippedSessions.clear(session);
        }
    }

    /** Sends the live frames from {@code position} on. If they are no longer cached, statuses show what is missing. */
    void startLiveReports(long position) {
        sendNewSymbols();
        isLive = true;
        subscriptions.setLive(this, true);
        LiveFrameCache cache = subscriptions.getCache();
        // The position of a gateway without sessions is old, and the whole cache would be read for nothing.
        if (hasSessions() && cache.hasAllFramesFrom(position)) {
            cache.forEachFrameFrom(position, this::sendCachedFrame);
        } else {
            sessions.stream()
                    .filter(session -> cache.mayHaveFramesFrom(position, session))
                    .forEach(session -> sendStatus(session, false));
        }
    }

    /** Ends the live reports and all replays. The sessions stay registered. */
    void stopReports() {
        hasReplayed |= isLive && hasSessions();
        isLive = false;
        subscriptions.setLive(this, false);
        skippedSessions.clear();
        replayer.cancelAllReplays();
    }

    void close() {
        stopReports();
        sessions.stream().forEach(session -> subscriptions.remove(session, this));
        sessions.clear();
        subscriptions.onClose(this);
    }

    /**
     * Sends the reports from {@code startOffset} up to {@code endOffset} of {@code buffer}, which wraps a whole array.
     */
    void sendLiveReports(DirectBuffer buffer, int startOffset, int endOffset) {
        if (!isLive) {
            return;
        }
        boolean isFull = connection.getPendingBytes() >= MAX_PENDING_BYTES;
        if (isFull || replayer.hasPacedReplays()) {
            byte[] frames = requireNonNull(buffer.byteArray());
            for (int offset = startOffset; offset < endOffset; offset += ReportBatch.getFrameLength(frames, offset)) {
                int session = ReportBatch.getSession(frames, offset);
                replayer.onLiveReport(session);
                if (isFull) {
                    skipReport(session);
                }
            }
        }
        if (!isFull) {
            connection.appendFrames(buffer, startOffset, endOffset - startOffset);
        }
    }

    /** Sends a live frame that is no report, and so is never skipped. */
    void sendLiveFrame(int session, Frame frame) {
        if (isLive) {
            if (frame.getType() == SessionStatusDecoder.TEMPLATE_ID) {
                sendNewSymbols();
                skippedSessions.clear(session);
            }
            sendFrame(frame);
        }
    }

    /** Sends one batch of reports from {@code nextReportSequence}, if there are any, and then the session's status. */
    void requestReplay(int session, long nextReportSequence, int maxReportCount, int knownSegmentCount) {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        boolean isCurrent = nextReportSequence > engine.getLastReportSequence(session);
        StreamHistory history = subscriptions.computeHistory(session);
        for (int index = Math.max(1, knownSegmentCount); index < history.size(); index++) {
            sendFrame(encoder.encodeSegment(session, history, index));
        }
        for (ClockSteps.Step step : replica.getStateMachine().getClockSteps().getSteps(session)) {
            sendFrame(encoder.encodeClockStep(session, step.stepPosition(), step.reportSequence()));
        }
        // A status also precedes the batch, so that a superseded login ends before its successor's answers arrive.
        sendStatus(session, isCurrent);
        if (!isCurrent) {
            replayer.addReplay(engine, session, nextReportSequence, maxReportCount);
        }
    }

    int doWork() {
        // Otherwise the whole list would delay the first status, which may be that of a failover.
        if (sentSymbolCount == 0 && replica.getServingRole() != ReplicaRole.RECOVERING) {
            sendNewSymbols();
        }
        int workCount = 0;
        while (connection.getPendingBytes() < MAX_PENDING_BYTES && replayer.advanceReplay()) {
            workCount++;
        }
        while (!skippedSessions.isEmpty() && connection.getPendingBytes() < MAX_PENDING_BYTES) {
            sendStatus(skippedSessions.nextSetBit(0), false);
        }
        return workCount;
    }

    private void sendCachedFrame(int session, Frame frame) {
        if (!sessions.get(session)) {
            return;
        }
        if (frame.getType() == ReportDecoder.TEMPLATE_ID) {
            sendLiveReports(frame.getBuffer(), frame.getOffset(), frame.getOffset() + frame.getLength());
        } else {
            sendLiveFrame(session, frame);
        }
    }

    /** Sends nothing after {@link #removeSession}: a status says that the session's live reports follow. */
    private void sendStatus(int session, boolean endsReplay) {
        if (sessions.get(session) && replica.getServingRole() != ReplicaRole.RECOVERING) {
            sendNewSymbols();
            sendFrame(subscriptions.encodeStatus(session, endsReplay));
            hasReplayed = true;
        }
        skippedSessions.clear(session);
    }

    /** A gateway that merges sessions must know before any later report that {@code session} may lack some. */
    private void skipReport(int session) {
        if (isLive && !skippedSessions.get(session)) {
            skippedSessions.set(session);
            connection.append(new ReportsSkippedEncoder()).session(session);
        }
    }

    private void sendNewSymbols() {
        List<OrderBook> books = replica.getDrainedStateMachine().getEngine().getBooks();
        while (sentSymbolCount < books.size()) {
            OrderBook book = books.get(sentSymbolCount++);
            connection.append(new ListedSymbolEncoder()).symbol(book.getSymbol());
        }
    }

    private void sendReplayedReport(ReportDecoder report) {
        hasReplayed = true;
        connection.appendFrames(report.buffer(), report.offset() - Frame.HEADER_LENGTH, Reports.getFrameLength(report));
    }

    private void sendFrame(Frame frame) {
        connection.appendFrames(frame.getBuffer(), frame.getOffset(), frame.getLength());
    }
}
