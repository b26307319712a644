package com.wakefield.wex.cli.order;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Reads sessions' reports of the day from one partition's primary, over the link that gateways use. Unlike a login,
 * that disconnects nobody and journals nothing.
 */
final class ReportReader implements AutoCloseable {
    private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    private final EventLoop loop;
    private final ReportListener listener;
    private final Int2ObjectHashMap<Cursor> cursorsBySession = new Int2ObjectHashMap<>();
    private final List<Connector> connectors;
    private final ReportDecoder report = new ReportDecoder();
    private final SessionStatusDecoder status = new SessionStatusDecoder();
    private final Set<ReplicaHandler> refusingReplicas = new HashSet<>();
    private String lastFailure = "it has no primary";
    private int subscriptionCount;
    private long lastSubscribedNs;

    private static final class Cursor {
        private long nextSequence = 1;

        /** The session's last report when reading began. */
        private long replayEndSequence = UNKNOWN_SEQUENCE;
    }

    ReportReader(EventLoop loop, ClusterConfig config, int partition, List<Integer> sessions, ReportListener listener) {
        this.loop = loop;
        this.listener = listener;
        this.lastSubscribedNs = loop.getNowNs();
        sessions.forEach(session -> cursorsBySession.put(session, new Cursor()));
        Credentials credentials = new Credentials("wex-order", config.clusterSecret());
        this.connectors = config.getReplicas(partition).stream()
                .map(replica -> new Connector(
                        loop,
                        List.of(replica.getEndpoint(Service.LINK)),
                        ConnectionOptions.INTERNAL,
                        credentials,
                        new ReplicaHandler()))
                .toList();
    }

    /** Returns whether the listener has had every report that preceded the start of this reader. */
    boolean hasReplayed() {
        return cursorsBySession.values().stream().allMatch(cursor -> cursor.nextSequence > cursor.replayEndSequence);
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

    private final class ReplicaHandler implements ConnectionHandler {
        /** The sessions whose last request this connection has not finished answering. */
        private final IntHashSet replayingSessions = new IntHashSet();

        private boolean isSubscribed;

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case ReplicaStatusDecoder.TEMPLATE_ID ->
                    onRole(connection, frame.decode(new ReplicaStatusDecoder()).role());
                case ReportDecoder.TEMPLATE_ID -> onReport(frame.decode(report));
                case SessionStatusDecoder.TEMPLATE_ID -> onSessionStatus(connection, frame.decode(status));
                default -> {}
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            if (isSubscribed) {
                isSubscribed = false;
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
            if (isSubscribed) {
                connection.disconnect(DisconnectReason.CLOSED, "the primary has changed");
            } else if (role == ReplicaRole.PRIMARY) {
                isSubscribed = true;
                subscriptionCount++;
                replayingSessions.clear();
                connection
                        .append(new OpenLinkEncoder())
                        .linkId(loop.getRandom().nextLong(1, Long.MAX_VALUE))
                        .nextLinkSequence(1);
                cursorsBySession.forEach((session, cursor) -> requestReplay(connection, session, cursor));
            }
        }

        private void onReport(ReportDecoder received) {
            Cursor cursor = cursorsBySession.get(received.session());
            // No report has a number between a recovery notice and the last surviving report, which it names.
            boolean followsRecovery = received.reportType() == ReportType.NOTICE
                    && received.reason() == Reason.PARTITION_RECOVERED
                    && received.previousOrderId() < cursor.nextSequence
                    && received.reportSequence() > cursor.nextSequence;
            if (received.reportSequence() == cursor.nextSequence || followsRecovery) {
                cursor.nextSequence = received.reportSequence() + 1;
                listener.onReport(received);
            }
        }

        private void onSessionStatus(Connection connection, SessionStatusDecoder received) {
            Cursor cursor = cursorsBySession.get(received.session());
            cursor.replayEndSequence = Math.min(cursor.replayEndSequence, received.lastReportSequence());
            if (Booleans.decode(received.endsReplay())) {
                replayingSessions.remove(received.session());
            }
            if (cursor.nextSequence <= received.lastReportSequence()) {
                requestReplay(connection, received.session(), cursor);
            }
        }

        private void requestReplay(Connection connection, int session, Cursor cursor) {
            if (replayingSessions.add(session)) {
                connection
                        .append(new SubscribeReportsEncoder())
                        .session(session)
                        .nextReportSequence(cursor.nextSequence);
            }
        }
    }
}
