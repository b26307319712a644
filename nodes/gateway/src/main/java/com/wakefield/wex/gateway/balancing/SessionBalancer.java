package com.wakefield.wex.gateway.balancing;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HealthQueryDecoder;
import com.wakefield.wex.protocol.codec.HealthReplyEncoder;
import com.wakefield.wex.protocol.codec.TransferAcceptedEncoder;
import com.wakefield.wex.protocol.codec.TransferRequestDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.MoveLog;
import com.wakefield.wex.transport.liveness.Timeouts;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends the sessions of a slow gateway together to a clearly healthier one, preferably an idle one. The two agree on
 * each transfer, so no coordinator is needed: the receiver checks its own current health and load, and then takes no
 * other sessions until these have arrived. A receiver that had sessions of its own gives these back once their gateway
 * has recovered, or as soon as a surge finds two gateways' sessions on one. So does one whose sessions have come by a
 * failover. A saturated gateway gives a part of its sessions, for good, to the one with the least load.
 */
public final class SessionBalancer {
    private static final Move RECOVERY = new Move(Move.Reason.RETURN, "that gateway has recovered");
    private static final Move OVERLOAD =
            new Move(Move.Reason.RETURN, "it has no room for that gateway's sessions any more");
    private static final Move SATURATION =
            new Move(Move.Reason.SATURATED, "it is saturated, and that gateway has far less load");

    /** Another gateway may be idle only because its members have yet to log in. */
    private static final Comparator<BalancerPeer> PREFERENCE = Comparator.comparing(
                    (BalancerPeer peer) -> !peer.getLoad().isIdle())
            .thenComparing(peer -> !(peer.getLoad().isIdle() && peer.getNode().isSpareGateway()))
            .thenComparingLong(BalancerPeer::getMachineDelayNs);

    private final EventLoop loop;
    private final NodeConfig node;
    private final LocalGateway gateway;
    private final MoveLog moveLog;
    private final HealthMeter healthMeter;
    private final ExponentialBackoff moveBackoff = ExponentialBackoff.createForMoves();
    private final List<BalancerPeer> peers = new ArrayList<>();
    private final SaturationDetector saturation = new SaturationDetector();

    /** From the first signs of a saturation until its end. */
    private @Nullable SessionRates sessionRates;

    private long requestsPerSecond;
    private long sampledRequestCount;
    private long sampleNs;
    private long reservedUntilNs = Long.MIN_VALUE;

    public SessionBalancer(
            EventLoop loop, ClusterConfig config, NodeConfig node, LocalGateway gateway, MoveLog moveLog) {
        this.loop = loop;
        this.node = node;
        this.gateway = gateway;
        this.moveLog = moveLog;
        this.healthMeter = new HealthMeter(loop, Timeouts.DEFAULTS.heartbeatIntervalNs());
        this.sampleNs = loop.getNowNs();
        applyConfig(config);
        loop.createTimer(this::onTick).scheduleRepeating(Timeouts.DEFAULTS.heartbeatIntervalNs());
    }

    public void applyConfig(ClusterConfig config) {
        List<NodeConfig> gateways = config.getNodes(NodeKind.GATEWAY);
        peers.stream().filter(peer -> !gateways.contains(peer.getNode())).forEach(BalancerPeer::close);
        peers.removeIf(peer -> !gateways.contains(peer.getNode()));
        for (NodeConfig other : gateways) {
            if (!other.name().equals(node.name()) && findPeer(other.name()).isEmpty()) {
                peers.add(new BalancerPeer(loop, other, config.getNodeCredentials(node)));
            }
        }
    }

    public void collectMetrics(MetricSink sink) {
        healthMeter.collectMetrics(sink);
    }

    /** Returns the name of the other gateway whose order port is {@code endpoint}. */
    public Optional<String> findPeerName(String endpoint) {
        for (BalancerPeer peer : peers) {
            if (peer.hasEndpoint(endpoint)) {
                return Optional.of(peer.getNode().name());
            }
        }
        return Optional.empty();
    }

    /** Treats {@code session} as borrowed from the gateway whose order port is {@code endpoint}, if there is one. */
    public void onReturnRequest(int session, String endpoint) {
        findPeerName(endpoint).flatMap(this::findPeer).ifPresent(peer -> peer.borrowSession(session));
    }

    /** Handles a message from the gateway {@code peerName}. */
    public void onPeerFrame(String peerName, Connection connection, Frame frame) {
        if (frame.getType() == HealthQueryDecoder.TEMPLATE_ID) {
            // The peer may have noticed a slow network, which a transfer request must find this gateway aware of too.
            gateway.requestProbes();
            connection
                    .append(new HealthReplyEncoder())
                    .machineDelayNs(getOfferedDelayNs())
                    .requestsPerSecond(requestsPerSecond)
                    .loginCount(gateway.getLoginCount());
        } else if (frame.getType() == TransferRequestDecoder.TEMPLATE_ID) {
            onTransferRequest(peerName, connection, frame);
        } else {
            throw frame.createUnexpectedTypeException();
        }
    }

    private Optional<BalancerPeer> findPeer(String name) {
        return peers.stream().filter(peer -> peer.getNode().name().equals(name)).findAny();
    }

    private long getOfferedDelayNs() {
        return gateway.isReady() && loop.getNowNs() >= reservedUntilNs && !saturation.mayBeSaturated()
                ? healthMeter.getExpectedDelayNs()
                : HealthMeter.UNKNOWN_DELAY_NS;
    }

    private void onTransferRequest(String peerName, Connection connection, Frame frame) {
        TransferRequestDecoder request = frame.decode(new TransferRequestDecoder());
        byte[] payload = new byte[frame.getPayloadLength(request)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(request), payload);
        BitSet sessions = BitSet.valueOf(payload);
        GatewayLoad load = new GatewayLoad(requestsPerSecond, gateway.getLoginCount());
        boolean isPermanent = Booleans.decode(request.isPermanent());
        boolean isAccepted = isPermanent
                ? getOfferedDelayNs() != HealthMeter.UNKNOWN_DELAY_NS
                : getOfferedDelayNs() < request.moveThresholdNs()
                        && load.hasRoomFor(new GatewayLoad(request.requestsPerSecond(), sessions.cardinality()));
        if (!isAccepted) {
            return;
        }
        connection.append(new TransferAcceptedEncoder());
        reservedUntilNs = loop.getNowNs() + Timeouts.DEFAULTS.minMoveIntervalNs();
        // If the load is what makes a gateway slow, it must not be passed on as fast by the next one.
        moveBackoff.tryStartAttempt(loop.getNowNs());
        if (!isPermanent && !(load.isIdle() && node.isSpareGateway())) {
            findPeer(peerName).ifPresent(peer -> peer.borrowSessions(sessions, load.isIdle()));
        }
    }

    private void onTick() {
        long roundTripNs = gateway.measureRoundTripNs();
        if (healthMeter.isUnusual(roundTripNs)) {
            gateway.requestProbes();
        }
        if (!healthMeter.recordTick(roundTripNs)) {
            return;
        }
        updateRequestRate();
        saturation.addSample(gateway);
        long upperBoundNs = healthMeter.getUpperBoundNs();
        boolean mayBeSlow = gateway.getLoginCount() > 0
                && upperBoundNs != HealthMeter.UNKNOWN_DELAY_NS
                && (HealthMeter.isClearlySlower(upperBoundNs, 0) || healthMeter.getMoveThresholdNs() > 0);
        boolean isOverloaded = new GatewayLoad(requestsPerSecond, gateway.getLoginCount()).isExcessive();
        for (int index = 0; index < peers.size(); index++) {
            BalancerPeer peer = peers.get(index);
            boolean isReturnDue = peer.isReturnDue(isOverloaded, gateway.getLoginCount());
            peer.pollQueries(mayBeSlow || isReturnDue || saturation.mayBeSaturated());
            if (isReturnDue) {
                returnSessions(peer, isOverloaded);
            }
        }
        if (mayBeSlow) {
            moveSessionsIfSlower();
        }
        if (!saturation.mayBeSaturated()) {
            sessionRates = null;
        } else if (sessionRates == null) {
            sessionRates = new SessionRates(gateway.countRequestsBySession());
        } else if (saturation.isSaturated() && moveBackoff.hasDelayPassed(loop.getNowNs())) {
            shedSessions(sessionRates);
        }
    }

    /** It follows a rise at once, and a fall over seconds. */
    private void updateRequestRate() {
        long rate = (gateway.getRequestCount() - sampledRequestCount)
                * 1_000_000_000
                / Math.max(1, loop.getNowNs() - sampleNs);
        requestsPerSecond += (rate - requestsPerSecond) / (rate > requestsPerSecond ? 2 : 32);
        sampledRequestCount = gateway.getRequestCount();
        sampleNs = loop.getNowNs();
    }

    private void moveSessionsIfSlower() {
        GatewayLoad load = new GatewayLoad(requestsPerSecond, gateway.getLoginCount());
        BalancerPeer target = null;
        for (BalancerPeer peer : peers) {
            if (peer.getMachineDelayNs() < getMoveThresholdNs(peer)
                    && peer.getLoad().hasRoomFor(load)
                    && (target == null || PREFERENCE.compare(peer, target) < 0)) {
                target = peer;
            }
        }
        if (target != null) {
            transferSessions(
                    target, gateway.findMovableSessions(), healthMeter.describeMove(target.getMachineDelayNs()));
        }
    }

    /** Any machine is better than a refusal, so a clearly slower one is only the last choice. */
    private void shedSessions(SessionRates rates) {
        GatewayLoad load = new GatewayLoad(requestsPerSecond, gateway.getLoginCount());
        BalancerPeer target = null;
        for (BalancerPeer peer : peers) {
            if (peer.getMachineDelayNs() != HealthMeter.UNKNOWN_DELAY_NS
                    && load.computeExcessShare(peer.getLoad()) > 0
                    && (target == null || isBetterForShedding(peer, target))) {
                target = peer;
            }
        }
        if (target != null) {
            BitSet sessions =
                    rates.selectSessions(gateway.countRequestsBySession(), load.computeExcessShare(target.getLoad()));
            sessions.and(gateway.findMovableSessions());
            transferSessions(target, sessions, SATURATION);
        }
    }

    private static boolean isBetterForShedding(BalancerPeer peer, BalancerPeer other) {
        if (HealthMeter.isClearlySlower(peer.getMachineDelayNs(), other.getMachineDelayNs())) {
            return false;
        }
        long rate = peer.getLoad().requestsPerSecond();
        long otherRate = other.getLoad().requestsPerSecond();
        return HealthMeter.isClearlySlower(other.getMachineDelayNs(), peer.getMachineDelayNs())
                || rate < otherRate
                || (rate == otherRate && PREFERENCE.compare(peer, other) < 0);
    }

    private long getMoveThresholdNs(BalancerPeer target) {
        return target.getLoad().isIdle() ? healthMeter.getMoveThresholdNs() : healthMeter.getLargeGainThresholdNs();
    }

    private void returnSessions(BalancerPeer owner, boolean isOverloaded) {
        long ownerDelayNs = owner.getMachineDelayNs();
        // With half of the margin of a move, the sessions do not leave again at once.
        boolean hasRecovered = !HealthMeter.isClearlySlower(2 * ownerDelayNs, 2 * healthMeter.getUpperBoundNs());
        if (ownerDelayNs != HealthMeter.UNKNOWN_DELAY_NS && (hasRecovered || isOverloaded)) {
            transferSessions(
                    owner,
                    owner.selectBorrowedSessions(gateway.findMovableSessions()),
                    hasRecovered ? RECOVERY : OVERLOAD);
        }
    }

    private void transferSessions(BalancerPeer target, BitSet sessions, Move move) {
        if (sessions.isEmpty() || !moveBackoff.tryStartAttempt(loop.getNowNs())) {
            return;
        }
        boolean isPermanent = move.reason() != Move.Reason.SLOW;
        target.requestTransfer(sessions, getMoveThresholdNs(target), requestsPerSecond, isPermanent, () -> {
            // A gateway with sessions of its own returns these, and must see this one's recovery.
            if (!isPermanent && target.getLoad().isIdle()) {
                healthMeter.onWorkMoved();
            }
            target.onSessionsSent(sessions);
            gateway.redirectSessions(sessions, target.getEndpoint());
            String count = Integer.toString(sessions.cardinality());
            moveLog.recordMove(
                    String.join(
                            " ",
                            "has sent",
                            count,
                            "of its sessions to",
                            target.getNode().name()),
                    move);
        });
    }
}
