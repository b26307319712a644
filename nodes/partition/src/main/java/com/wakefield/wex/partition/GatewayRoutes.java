package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.LoginPresenceDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The connection on which each gateway currently reaches this primary. If more gateways come through one backup than
 * directly, the primary hands over to that backup. Each handover thus increases the number of direct gateways.
 */
final class GatewayRoutes {
    private static final Move MOVE = new Move(Move.Reason.UNREACHABLE, "more gateways reach that replica");

    /** Gateways also try a backup during a mere delay, and return when it ends. */
    private static final int HANDOVER_CHECK_COUNT = 3;

    /**
     * Exceeds a probe interval plus the time in which a primary without backups steps down. So the last count of a
     * primary that a split has cut off still includes the gateways on the other side.
     */
    private static final long GATEWAY_TIMEOUT_NS = 3 * Timeouts.DEFAULTS.idleProbeIntervalNs();

    private static final int DIRECT = 0;

    /** {@code firstHop} is as in {@code OpenLink}. */
    private record Route(Connection connection, long openNumber, int firstHop) {}

    private final EventLoop loop;
    private final Replica<?> replica;
    private final DisconnectMonitor disconnectMonitor;
    private final Timer checkTimer;
    private final Map<Long, Route> routesByLinkId = new HashMap<>();
    private final Set<Connection> currentConnections = new HashSet<>();
    private int checkCount;
    private int gatewayCount;

    GatewayRoutes(EventLoop loop, Replica<?> replica, DisconnectMonitor disconnectMonitor) {
        this.loop = loop;
        this.replica = replica;
        this.disconnectMonitor = disconnectMonitor;
        this.checkTimer = loop.createTimer(this::handOverIfUnreachable);
    }

    void applyConfig(ClusterConfig config) {
        gatewayCount = config.getNodes(NodeKind.GATEWAY).size();
    }

    /** Returns how many gateways this primary has recently heard from, or 0 while any may still be looking for it. */
    int countRunningGateways() {
        int count = 0;
        for (Connection connection : currentConnections) {
            count += loop.getNowNs() - connection.getLastFrameNs() < GATEWAY_TIMEOUT_NS ? 1 : 0;
        }
        return disconnectMonitor.isAwaitingGateways() ? 0 : count;
    }

    void onServingRoleChange() {
        routesByLinkId.clear();
        currentConnections.clear();
    }

    /** The messages of an abandoned route can arrive after those of the next one. */
    void onOpenLink(Connection connection, OpenLinkDecoder openLink) {
        Route previous = routesByLinkId.get(openLink.linkId());
        if (!replica.canAppend(openLink.epoch()) || (previous != null && previous.openNumber > openLink.openNumber())) {
            return;
        }
        if (previous != null) {
            disconnectMonitor.onLinkReplaced(previous.connection);
            onClose(previous.connection);
        }
        routesByLinkId.put(openLink.linkId(), new Route(connection, openLink.openNumber(), openLink.firstHop()));
        currentConnections.add(connection);
        if (routesByLinkId.size() >= gatewayCount) {
            disconnectMonitor.onAllGatewaysConnected();
        }
        if (openLink.firstHop() != DIRECT && !checkTimer.isScheduled()) {
            checkTimer.schedule(Timeouts.DEFAULTS.checkIntervalNs());
        }
    }

    void onLoginPresence(Connection connection, LoginPresenceDecoder presence) {
        if (currentConnections.contains(connection)) {
            disconnectMonitor.onLoginPresence(connection, presence);
        }
    }

    void onClose(Connection connection) {
        if (currentConnections.remove(connection)) {
            routesByLinkId.values().removeIf(route -> route.connection == connection);
            disconnectMonitor.onLinkClose(connection);
        }
    }

    private void handOverIfUnreachable() {
        int bestHop = DIRECT;
        for (int firstHop = 1; firstHop <= NodeCounts.REPLICAS_PER_PARTITION; firstHop++) {
            bestHop = countRoutes(firstHop) > countRoutes(bestHop) ? firstHop : bestHop;
        }
        checkCount = bestHop == DIRECT ? 0 : checkCount + 1;
        if (checkCount >= HANDOVER_CHECK_COUNT) {
            replica.startHandover(bestHop - 1, MOVE);
        }
        if (countRoutes(DIRECT) < routesByLinkId.size()) {
            checkTimer.schedule(Timeouts.DEFAULTS.checkIntervalNs());
        }
    }

    private long countRoutes(int firstHop) {
        return routesByLinkId.values().stream()
                .filter(route -> route.firstHop == firstHop)
                .count();
    }
}
