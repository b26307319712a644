package com.wakefield.wex.simulator;

import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Clock;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/** The production {@link TradingSession} of one client process, with the history of what it sent and received. */
final class RecordedSession implements SessionListener {

    private final Simulation simulation;

    private final int sessionNumber;
    private final Clock clock;
    private final MemoryHistory history;
    private final ReportListener listener;
    private final TradingSession session;
    private final long firstRequestId;
    private final UnsafeBuffer sentRequest = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
    private final LongHashSet unansweredCancelIds = new LongHashSet();
    private long lastCancelAnswerNs = Long.MIN_VALUE;

    RecordedSession(
            SimulatedCluster cluster,
            SimulatedProcess process,
            String historyName,
            int sessionNumber,
            SessionOptions options,
            ReportListener listener) {
        this.simulation = cluster.getSimulation();

        this.sessionNumber = sessionNumber;
        this.clock = process.getLoop().getClock();
        this.history = new MemoryHistory(historyName);
        this.listener = listener;
        this.session = new TradingSession(process.getLoop(), options, this);
        this.firstRequestId = session.getNextRequestId();
    }

    TradingSession getSession() {
        return session;
    }

    MemoryHistory getHistory() {
        return history;
    }

    boolean hasSent(long requestId) {
        return requestId >= firstRequestId && requestId < session.getNextRequestId();
    }

    /** Returns the simulated time of the last answer to a cancel of one order. */
    long getLastCancelAnswerNs() {
        return lastCancelAnswerNs;
    }

    void send(RequestDecoder request) {
        Attributes attributes = RequestGenerator.getAttributes(request);
        Requests.copy(request, new RequestEncoder().wrap(sentRequest, 0)).requestId(session.send(request, attributes));
        RequestDecoder sent = new RequestDecoder().wrap(sentRequest, 0);
        RunLog.trace(history.getName(), sent);
        if (sent.action() == Action.CANCEL) {
            unansweredCancelIds.add(sent.requestId());
        }
        recordMaxOrderDelay();
        history.getWriter().recordRequest(sessionNumber, sent, attributes, clock.getWallClockNs());
        history.getWriter().recordFlush(0, 0, clock.getWallClockNs());
    }

    @Override
    public void onReport(ReportDecoder report) {
        if (report.session() == 0) {
            // The library has answered before a login told it its session.
            new ReportEncoder()
                    .wrap(new UnsafeBuffer(report.buffer()), report.offset())
                    .session(sessionNumber);
        }
        RunLog.trace(history.getName(), report);
        if (unansweredCancelIds.remove(report.requestId())) {
            lastCancelAnswerNs = simulation.getNowNs();
        }
        if (simulation.hasClockJumped()) {
            // A timestamp then no longer shows when its order was sequenced.
            history.getWriter().recordSendInterrupted(sessionNumber, clock.getWallClockNs());
        }
        history.getWriter().recordReport(sessionNumber, report, clock.getWallClockNs());
        listener.onReport(report);
    }

    @Override
    public void onStreamOpened(StreamOpenedDecoder stream) {
        RunLog.trace(history.getName(), stream);
        history.getWriter().recordStreamOpened(sessionNumber, stream, clock.getWallClockNs());
    }

    @Override
    public void onLogin() {
        RunLog.record(history.getName(), "client: logged in");
        recordMaxOrderDelay();
    }

    @Override
    public void onDisconnect(String cause) {
        RunLog.record(history.getName(), "client: disconnected from {}", cause);
        // The library recovers from a gap in a stream by reconnecting, which would hide the gateway's bug.
        if (cause.contains("does not follow")) {
            throw new AssertionError(history.getName() + " disconnected from " + cause);
        }
    }

    private void recordMaxOrderDelay() {
        long maxDelayNs = session.isLoggedIn() ? session.getMaxOrderDelayNs() : 0;
        history.getWriter().recordMaxOrderDelay(sessionNumber, maxDelayNs, clock.getWallClockNs());
    }
}
