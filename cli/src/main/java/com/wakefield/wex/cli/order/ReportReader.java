package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.reports.MergeBudget;
import com.wakefield.wex.gateway.reports.ReportMerger;
import com.wakefield.wex.gateway.reports.ReportSink;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.ReportsSkippedDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StartLiveReportsEncoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads sessions' reports of the day from one partition's primary, over the link that gateways use. Unlike a login,
 * that disconnects nobody and journals nothing. The listener gets each symbol's events in order, as a drop copy does.
 */
final class ReportReader implements AutoCloseable {
    private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;
    private static final long SESSION_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final SessionWatcher sessions;
    private final ReportMerger merger;
    private final List<ReplicaHandler> handlers = new ArrayList<>();
    private final Int2ObjectHashMap<Cursor> cursorsBySession = new Int2ObjectHashMap<>();
    private final List<Connector> connectors;
    private final ReportDecoder report = new ReportDecoder();
    private final SessionStatusDecoder status = new SessionStatusDecoder();
    private final Set<ReplicaHandler> refusingReplicas = new HashSet<>();
    private String lastFailure = "it has no primary";
    private int subscriptionCount;
    private long lastSubscribedNs;
    private long lastSessionPollNs;

    private final class Cursor {
        private final int session;
        private final ReportMerger.Input mergerInput;
        private long nextSequence = 1;
        private long lastKnownSequence;
        private long deliveredSequence;

        /** The session's last report when reading began. */
        private long replayEndSequence = UNKNOWN_SEQUENCE;

        Cursor(int session) {
            this.session = session;
            this.mergerInput = merger.addInput(() -> handlers.forEach(handler -> handler.requestMissingReports(this)));
            mergerInput.open(nextSequence);
        }
    }

    private final class ListenerSink implements ReportSink {
        private final ReportListener listener;
        private final ReportDecoder decoder = new ReportDecoder();

        ListenerSink(ReportListener listener) {
            this.listener = listener;
        }

        @Override
        public void send(Frame frame) {
            frame.decode(decoder);
            cursorsBySession.get(decoder.session()).deliveredSequence = decoder.reportSequence();
            listener.onReport(decoder);
        }
    }

    ReportReader(
            EventLoop loop, ClusterConfig config, int partition, SessionWatcher sessions, ReportListener listener) {
        this.loop = loop;
        this.sessions = sessions;
        this.merger = new ReportMerger(
                loop,
                new ListenerSink(listener),
                new MergeBudget(),
                Math.max(1, sessions.pollSessions().size()));
        this.lastSubscribedNs = loop.getNowNs();
        sessions.pollSessions().forEach(session -> cursorsBySession.put(session, new Cursor(session)));
        loop.createTimer(this::addNewSessions).scheduleRepeating(SESSION_POLL_INTERVAL_NS);
        Credentials credentials = new Credentials("wex-order", config.clusterSecret());
        this.connectors = config.getReplicas(partition).stream()
                .map(replica -> new Connector(
                        loop,
                        List.of(replica.getEndpoint(Service.LINK)),
                        ConnectionOptions.INTERNAL,
                        credentials,
                        addHandler()))
                .toList();
    }

    /** Returns whether the listener has had every report that preceded the start of this reader. */
    boolean hasReplayed() {
        return cursorsBySession.values().stream()
                .allMatch(cursor -> cursor.deliveredSequence >= cursor.replayEndSequence);
    }

    /** Returns for how long no primary has been connected. */
    long getOutageDurationNs() {
        return subscriptionCount > 0 ? 0 : loop.getNowNs() - lastSubscribedNs;
    }

    /** Returns whether most replicas refuse the cluster secret, which changes with the trading day. */
    boolean isRefused() {
        return refusingReplicas.size() > connectors.size() / 2;
    }

    String getLastFailure() {
        return lastFailure;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(connectors);
    }

    private ReplicaHandler addHandler() {
        ReplicaHandler handler = new ReplicaHandler();
        handlers.add(handler);
        return handler;
    }

    private void addNewSessions() {
        lastSessionPollNs = loop.getNowNs();
        Set<Integer> currentSessions = sessions.pollSessions();
        if (currentSessions.size() == cursorsBySession.size()) {
            return;
        }
        for (int session : currentSessions) {
            if (!cursorsBySession.containsKey(session)) {
                Cursor cursor = new Cursor(session);
                cursor.replayEndSequence = 0;
                cursorsBySession.put(session, cursor);
                handlers.forEach(handler -> handler.requestReplay(cursor));
            }
        }
    }

    private final class ReplicaHandler implements ConnectionHandler {
        /** The sessions whose last request this connection has not finished answering. */
        private final IntHashSet replayingSessions = new IntHashSet();

        private @Nullable Connection subscribedConnection;

        @Override
        public void onFrame(Connection connection, Frame frame) {
            // Once after each read, since the reports in it may follow those of a new session.
            if (lastSessionPollNs != loop.getNowNs()) {
                addNewSessions();
            }
            switch (frame.getType()) {
                case ReplicaStatusDecoder.TEMPLATE_ID ->
                    onRole(connection, frame.decode(new ReplicaStatusDecoder()).role());
                case ReportDecoder.TEMPLATE_ID -> onReport(connection, frame);
                case SessionStatusDecoder.TEMPLATE_ID -> onSessionStatus(connection, frame.decode(status));
                case ClockStepDecoder.TEMPLATE_ID -> {
                    ClockStepDecoder step = frame.decode(new ClockStepDecoder());
                    cursorsBySession.get(step.session()).mergerInput.onClockStep(step);
                }
                case ReportsSkippedDecoder.TEMPLATE_ID ->
                    cursorsBySession
                            .get(frame.decode(new ReportsSkippedDecoder()).session())
                            .mergerInput
                            .onReportsSkipped(connection);
                default -> {}
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            if (subscribedConnection != null) {
                subscribedConnection = null;
                subscriptionCount--;
                lastSubscribedNs = loop.getNowNs();
            }
            if (reason == DisconnectReason.AUTHENTICATION_FAILED) {
                refusingReplicas.add(this);
            }
            lastFailure = LinkErrors.describeError(reason, message);
        }

        /** A backup may not have applied the latest reports yet. */
        private void onRole(Connection connection, ReplicaRole role) {
            refusingReplicas.remove(this);
            if (subscribedConnection != null) {
                unsubscribe();
            } else if (role == ReplicaRole.PRIMARY) {
                // The merger follows the live reports of one connection.
                handlers.forEach(ReplicaHandler::unsubscribe);
                subscribedConnection = connection;
                subscriptionCount++;
                replayingSessions.clear();
                connection
                        .append(new OpenLinkEncoder())
                        .linkId(loop.getRandom().nextLong(1, Long.MAX_VALUE))
                        .nextLinkSequence(1);
                connection.append(new StartLiveReportsEncoder()).position(Long.MAX_VALUE);
                cursorsBySession.values().forEach(this::requestReplay);
            }
        }

        private void unsubscribe() {
            if (subscribedConnection != null) {
                subscribedConnection.disconnect(DisconnectReason.CLOSED, "the primary has changed");
            }
        }

        private void onReport(Connection connection, Frame frame) {
            ReportDecoder received = frame.decode(report);
            Cursor cursor = cursorsBySession.get(received.session());
            // No report has a number between a recovery notice and the last surviving report, which it names.
            boolean followsRecovery = received.reportType() == ReportType.NOTICE
                    && received.reason() == Reason.PARTITION_RECOVERED
                    && received.previousOrderId() < cursor.nextSequence
                    && received.reportSequence() > cursor.nextSequence;
            if ((received.reportSequence() == cursor.nextSequence && cursor.mergerInput.hasCapacity())
                    || followsRecovery) {
                cursor.nextSequence = received.reportSequence() + 1;
                cursor.mergerInput.addReport(frame, null);
            }
            onProgress(connection, cursor, received.reportSequence(), false);
        }

        private void onSessionStatus(Connection connection, SessionStatusDecoder received) {
            Cursor cursor = cursorsBySession.get(received.session());
            cursor.replayEndSequence = Math.min(cursor.replayEndSequence, received.lastReportSequence());
            if (Booleans.decode(received.endsReplay())) {
                replayingSessions.remove(received.session());
            }
            onProgress(connection, cursor, received.lastReportSequence(), true);
        }

        private void onProgress(Connection connection, Cursor cursor, long lastSequence, boolean isStatus) {
            cursor.lastKnownSequence = Math.max(cursor.lastKnownSequence, lastSequence);
            cursor.mergerInput.onLinkProgress(connection, lastSequence, isStatus);
            requestMissingReports(cursor);
        }

        private void requestMissingReports(Cursor cursor) {
            if (cursor.nextSequence <= cursor.lastKnownSequence && !cursor.mergerInput.isFull()) {
                requestReplay(cursor);
            }
        }

        private void requestReplay(Cursor cursor) {
            if (subscribedConnection != null && replayingSessions.add(cursor.session)) {
                subscribedConnection
                        .append(new SubscribeReportsEncoder())
                        .session(cursor.session)
                        .nextReportSequence(cursor.nextSequence)
                        .maxReportCount(cursor.mergerInput.getMaxBatchSize());
            }
        }
    }
}
