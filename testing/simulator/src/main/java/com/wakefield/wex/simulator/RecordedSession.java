package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Clock;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The production {@link TradingSession} of one client process, with the history of what it sent and received. */
final class RecordedSession implements SessionListener {
    /** The round trip of a detour over three default links, with the largest jitter margin. */
    private static final long MAX_TRANSIT_NS = MILLISECONDS.toNanos(5);

    private final Simulation simulation;
    private final List<SimulatedLink> gatewayLinks;
    private final int sessionNumber;
    private final Clock clock;
    private final MemoryHistory history;
    private final ReportListener listener;
    private final TradingSession session;
    private final long firstRequestId;
    private final UnsafeBuffer sentRequest = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
    private long latePacketCount;

    RecordedSession(
            SimulatedCluster cluster,
            SimulatedProcess process,
            String historyName,
            int sessionNumber,
            SessionOptions options,
            ReportListener listener) {
        this.simulation = cluster.getSimulation();
        this.gatewayLinks = cluster.getNodes(NodeKind.GATEWAY).stream()
                .map(gateway ->
                        simulation.getNetwork().getLink(process.getHost().getName(), gateway.getName()))
                .toList();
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

    void send(RequestDecoder request) {
        Attributes attributes = RequestGenerator.getAttributes(request);
        Requests.copy(request, new RequestEncoder().wrap(sentRequest, 0)).requestId(session.send(request, attributes));
        RequestDecoder sent = new RequestDecoder().wrap(sentRequest, 0);
        RunLog.trace(history.getName(), sent);
        history.getWriter().recordRequest(sessionNumber, sent, attributes, clock.getWallClockNs());
        int frameLength = Frame.HEADER_LENGTH + OrderRequestEncoder.BLOCK_LENGTH;
        int maxBacklogCount = simulation.getNetwork().getSocketBufferBytes() / frameLength / 2;
        history.getWriter().recordFlush(MAX_TRANSIT_NS, maxBacklogCount, clock.getWallClockNs());
        if (!session.isLoggedIn()) {
            recordSendInterrupted();
        }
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
        if (mayHaveBeenDelayedOnTheWire()) {
            recordSendInterrupted();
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
    }

    @Override
    public void onDisconnect(String cause) {
        RunLog.record(history.getName(), "client: disconnected from {}", cause);
        recordSendInterrupted();
        // The library recovers from a gap in a stream by reconnecting, which would hide the gateway's bug.
        if (cause.contains("does not follow")) {
            throw new AssertionError(history.getName() + " disconnected from " + cause);
        }
    }

    /** Returns whether, since the previous call, something other than the exchange may have delayed a request. */
    private boolean mayHaveBeenDelayedOnTheWire() {
        long previousCount = latePacketCount;
        latePacketCount = gatewayLinks.stream()
                .mapToLong(SimulatedLink::getLatePacketCount)
                .sum();
        return latePacketCount != previousCount || !simulation.hasExactTiming();
    }

    private void recordSendInterrupted() {
        history.getWriter().recordSendInterrupted(sessionNumber, clock.getWallClockNs());
    }
}
