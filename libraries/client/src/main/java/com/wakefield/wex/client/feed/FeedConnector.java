package com.wakefield.wex.client.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongDecoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.FeedStatusDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server of a {@link FeedClient} or a relay, and fails over make-before-break: the connection to a silent
 * or unready server stays open until a better server has answered. When a whole tier of relays pauses, its subscribers
 * therefore resume on their old connections, without a reconnection storm. A server that lags is left in the same way.
 */
public final class FeedConnector implements AutoCloseable {
    /** One read can take a whole credit window, so that a busy relay's long iterations do not throttle its upstream. */
    private static final ConnectionOptions CONNECTION_OPTIONS =
            new ConnectionOptions(1 << 20, 4 << 20, SECONDS.toNanos(5), SECONDS.toNanos(60));

    private static final long HEARTBEAT_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long MIN_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /**
     * A timeout counts as silence once the event loop has read every socket this much later. An overloaded or paused
     * loop would otherwise take its own backlog for silence, and add reconnections to its load.
     */
    private static final long SILENCE_CONFIRMATION_NS = MILLISECONDS.toNanos(20);

    /** Leaves enough of the catch-up limit to fail over from a server that has lengthened the interval. */
    private static final long MAX_SILENCE_EXTENSION_NS = MILLISECONDS.toNanos(250);

    private static final int NO_PARTITION = -1;

    /** TCP's handshake, the challenge, and the status. */
    private static final int ATTEMPT_ROUND_TRIP_COUNT = 3;

    /** Receives the events of the active connection. */
    public interface Handler {
        /** Handles a message other than a status or a ping. */
        void onFrame(Connection connection, Frame frame);

        /** {@code connection} replaces the previous connection and has no subscriptions yet. */
        default void onActivate(Connection connection) {}

        /** The connection has closed, has gone silent, or has been replaced because it was not ready. */
        default void onInterrupt() {}

        /** The active connection has closed. */
        default void onClose() {}

        /**
         * The connection has gone silent, after a pause of reading if {@code awaitsPong}. Returns how long it may take
         * to resume before another server is tried.
         */
        default long onSilence(long nowNs, boolean awaitsPong) {
            return 0;
        }

        /** TCP has not connected within a round trip. A paused server does not cause that, since its kernel answers. */
        default void onPacketLoss() {}

        /** A pong is about to be written, whose packet other messages can share. */
        default void onPong(Connection connection) {}

        /** The silent connection has input again. */
        default void onResume() {}

        /** The result of {@link #isReady} has changed. */
        default void onReadyChange(boolean ready) {}

        /** The result of {@link #getMissingPartitions} may have changed. */
        default void onStateChange() {}

        /** A connection or an attempt has failed. */
        default void onConnectionError(Endpoint server, DisconnectReason reason, String message) {}
    }

    private final EventLoop loop;
    private final Credentials credentials;
    private final int tradingDay;
    private final FailoverOptions failover;
    private final Handler handler;

    private final AttemptSchedule schedule;
    private final MoveSchedule moveSchedule;
    private final Timer attemptTimer;
    private final Timer fastRetryTimer;
    private final Timer silenceTimer;
    /**
     * The servers that were fresh, but whose books arrived late, when they were last used. A handshake cannot show
     * that.
     */
    private final Set<Endpoint> serversWithSlowLink = new HashSet<>();

    private List<Endpoint> servers;
    private @Nullable Link active;
    private @Nullable Link candidate;
    private PartitionSet usedPartitions = PartitionSet.NONE;
    private int nextServerIndex;
    /** The servers that the present move has yet to try, if its attempts fail. */
    private int untriedServerCount;

    /** The time up to which all input must have been read to confirm the present timeout, if there is one. */
    private long silenceConfirmationNs = Long.MAX_VALUE;

    private long silenceExtensionNs;
    private boolean readEnabled = true;
    private boolean ready;
    private boolean closed;

    /** Starts to connect. {@link FeedOptions} describes the parameters. */
    public FeedConnector(
            EventLoop loop,
            List<Endpoint> servers,
            Credentials credentials,
            int tradingDay,
            FailoverOptions failover,
            Handler handler) {
        this.loop = loop;
        this.servers = servers;
        this.credentials = credentials;
        this.tradingDay = tradingDay;
        this.failover = failover;
        this.handler = handler;
        this.schedule = new AttemptSchedule(failover);
        this.moveSchedule = new MoveSchedule(loop, failover, this::startMove);
        this.attemptTimer = loop.createTimer(this::startOrAbortAttempt);
        this.fastRetryTimer = loop.createTimer(this::retryUnlessConnected);
        this.silenceTimer = loop.createTimer(this::checkSilence);
        attemptTimer.schedule(0);
    }

    /** Returns a heartbeat interval for either end of a connection whose updates come as datagrams. */
    public static long drawIdleHeartbeatIntervalNs(EventLoop loop) {
        long idleTimeoutNs = CONNECTION_OPTIONS.idleTimeoutNs();
        return loop.getRandom().nextLong(idleTimeoutNs / 4, idleTimeoutNs / 3);
    }

    public @Nullable Connection findConnection() {
        return active == null ? null : active.connection;
    }

    public @Nullable Endpoint findServer() {
        return active == null ? null : active.server;
    }

    /** Returns whether there is a connection that is not silent. */
    public boolean isResponsive() {
        return active != null && !active.silent;
    }

    /** Returns whether the server is responsive and has all of its upstream. */
    public boolean isReady() {
        return ready;
    }

    /** Returns the partitions whose feed the server lacks, or all without a responsive server. */
    public PartitionSet getMissingPartitions() {
        return active == null || active.silent ? PartitionSet.ALL : active.missingPartitions;
    }

    /** Returns whether the server was ready and fresh at its last status, with a lag below {@code maxLagNs}. */
    public boolean hasFreshServer(long maxLagNs) {
        return ready && active != null && active.isFresh() && active.serverLagNs < maxLagNs;
    }

    /** Sets how far the books of the active connection are behind. While they lag, a fresher server is sought. */
    public void setLagNs(long lagNs) {
        moveSchedule.setLagNs(lagNs);
    }

    /** Also prefers a server that lacks fewer of {@code partitions}, whatever else it lacks. */
    public void setUsedPartitions(PartitionSet partitions) {
        usedPartitions = partitions;
    }

    /** Replaces the servers of later attempts. */
    public void setServers(List<Endpoint> servers) {
        this.servers = servers;
        nextServerIndex %= servers.size();
    }

    public List<Endpoint> getServers() {
        return servers;
    }

    /** Returns the delay that the active server's machine adds, by its last status. */
    public MachineDelay getMachineDelay() {
        return active == null ? MachineDelay.NONE : active.machineDelay;
    }

    /**
     * Moves from a ready server to that of {@code serverIndex} if it is ready and fresh, and its machine's delay passes
     * {@code delayFilter}. A server that was left for its slow link is used again only when another fails or lags.
     */
    public void tryServer(int serverIndex, Predicate<MachineDelay> delayFilter) {
        Endpoint server = servers.get(serverIndex);
        if (ready
                && candidate == null
                && !server.equals(findServer())
                && (usesFallbackServer() || !serversWithSlowLink.contains(server))) {
            nextServerIndex = serverIndex;
            startOrAbortAttempt();
            requireNonNull(candidate).delayFilter = delayFilter;
        }
    }

    /**
     * Unless the connector is ready, makes one attempt at {@code server}, which is not in the list. That connection
     * counts as ready while the server has {@code partition}, and is closed as soon as the server lacks it.
     */
    public void tryFallbackServer(Endpoint server, int partition) {
        if (!ready && !closed && (candidate == null || !candidate.isFallback())) {
            closeCandidate();
            startAttempt(new Link(server, partition));
        }
    }

    /** Returns whether the active connection is one of {@link #tryFallbackServer}. */
    public boolean usesFallbackServer() {
        return active != null && active.isFallback();
    }

    /** Counts a datagram as input of the active connection. */
    void onDatagram() {
        if (active != null) {
            active.lastDatagramNs = loop.getNowNs();
            if (active.silent) {
                checkSilence();
            }
        }
    }

    void onDatagramPong() {
        if (active != null) {
            active.awaitsPong = false;
        }
    }

    /** The server has announced an interval that is {@code extraIntervalNs} longer, so it may be silent for longer. */
    void extendSilenceTimeout(long extraIntervalNs) {
        silenceExtensionNs = Math.min(MAX_SILENCE_EXTENSION_NS, extraIntervalNs);
    }

    long getSilenceExtensionNs() {
        return silenceExtensionNs;
    }

    boolean isReadEnabled() {
        return readEnabled;
    }

    void setReadEnabled(boolean enabled) {
        boolean resumes = enabled && !readEnabled;
        readEnabled = enabled;
        if (active != null) {
            if (resumes) {
                active.sendPing();
            }
            active.connection.setReadEnabled(enabled);
            checkSilence();
        }
    }

    @Override
    public void close() {
        closed = true;
        ready = false;
        stopAttempts();
        if (active != null) {
            active.connection.close();
            active = null;
        }
    }

    private void startMove() {
        untriedServerCount = servers.size() - 1;
        tryFresherServer();
    }

    /** An unready connector makes attempts anyway. */
    private void tryFresherServer() {
        if (ready && readEnabled && candidate == null && servers.size() > 1 && untriedServerCount > 0) {
            untriedServerCount--;
            startOrAbortAttempt();
        }
    }

    private void startOrAbortAttempt() {
        if (candidate != null) {
            candidate.connection.disconnect(DisconnectReason.TIMEOUT, "the connection attempt timed out");
            return;
        }

        // A silent server may have lost power and restarted, so it gets its turn once the other servers have failed.
        boolean retriesActiveServer =
                active != null && active.silent && schedule.getFailureCount() >= servers.size() - 1;
        if (active != null
                && !retriesActiveServer
                && servers.get(nextServerIndex).equals(active.server)) {
            nextServerIndex = (nextServerIndex + 1) % servers.size();
        }
        startAttempt(new Link(servers.get(nextServerIndex), NO_PARTITION));
        nextServerIndex = (nextServerIndex + 1) % servers.size();
    }

    private void startAttempt(Link link) {
        candidate = link;
        attemptTimer.schedule(schedule.getTimeoutNs());
        fastRetryTimer.schedule(failover.getResponseTimeoutNs());
    }

    private void retryUnlessConnected() {
        if (ready || candidate == null || !candidate.connection.isConnecting()) {
            return;
        }
        handler.onPacketLoss();
        if (schedule.tryConsumeFastRetry()) {
            closeCandidate();
            startOrAbortAttempt();
        }
    }

    private void stopAttempts() {
        attemptTimer.cancel();
        schedule.onOutageEnd();
        closeCandidate();
    }

    private void closeCandidate() {
        if (candidate != null) {
            candidate.connection.close();
            candidate = null;
        }
    }

    private void checkSilence() {
        if (active == null || !readEnabled) {
            return;
        }
        long timeoutNs = active.awaitsPong ? failover.getResponseTimeoutNs() : failover.silenceTimeoutNs();
        long remainingNs = Math.max(active.connection.getLastFrameNs(), active.lastDatagramNs)
                + timeoutNs
                + silenceExtensionNs
                - loop.getNowNs();
        silenceConfirmationNs = remainingNs > 0
                ? Long.MAX_VALUE
                : Math.min(silenceConfirmationNs, loop.getNowNs() + SILENCE_CONFIRMATION_NS);
        boolean silent = loop.getCompletePollNs() >= silenceConfirmationNs;
        long delayNs = remainingNs > 0 ? remainingNs : silenceConfirmationNs - loop.getNowNs();
        silenceTimer.schedule(silent ? HEARTBEAT_POLL_INTERVAL_NS : Math.max(delayNs, MIN_CHECK_INTERVAL_NS));
        if (silent != active.silent) {
            active.silent = silent;
            if (silent) {
                long nowNs = loop.getNowNs();
                active.resumeDeadlineNs = nowNs + handler.onSilence(nowNs, active.awaitsPong);
                // Earlier attempts only probed for a better server, and say nothing about this outage.
                schedule.onOutageEnd();
                handler.onInterrupt();
            } else {
                handler.onResume();
            }
            onStateChange();
        }
    }

    private void onStateChange() {
        if (closed) {
            return;
        }
        boolean wasReady = ready;
        ready = active != null && !active.silent && active.serverReady;
        if (ready) {
            stopAttempts();
        } else if (candidate == null) {
            attemptTimer.schedule(drawAttemptDelayNs());
        }
        if (ready != wasReady) {
            handler.onReadyChange(ready);
        }
        handler.onStateChange();
    }

    private long drawAttemptDelayNs() {
        long maxJitterNs = failover.probeIntervalNs();
        if (active == null || active.silent || active.hasLocalOutage) {
            maxJitterNs = Math.min(maxJitterNs, schedule.getMaxDelayNs(active == null));
        }
        long minDelayNs = active != null && active.silent ? Math.max(0, active.resumeDeadlineNs - loop.getNowNs()) : 0;
        return minDelayNs + loop.getRandom().nextLong(maxJitterNs);
    }

    /** One connection: first the candidate, then possibly the active one. */
    private final class Link implements ConnectionHandler {
        private final Endpoint server;
        private final int fallbackPartition;
        private final Connection connection;
        private final long startNs = loop.getNowNs();
        private final FeedPingDecoder pingDecoder = new FeedPingDecoder();
        private final FeedPongEncoder pongEncoder = new FeedPongEncoder();
        private PartitionSet missingPartitions = PartitionSet.ALL;
        private PartitionSet subscribedPartitions = PartitionSet.NONE;
        private boolean serverReady;
        private boolean hasLocalOutage;
        private boolean silent;
        private boolean awaitsPong;
        private long lastDatagramNs = Long.MIN_VALUE;
        private long resumeDeadlineNs;
        private long roundTripNs;
        private long serverLagNs;
        private MachineDelay machineDelay = MachineDelay.NONE;
        private Predicate<MachineDelay> delayFilter = delay -> true;

        Link(Endpoint server, int fallbackPartition) {
            this.server = server;
            this.fallbackPartition = fallbackPartition;
            this.connection = loop.connect(server, CONNECTION_OPTIONS, credentials, this);
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            if (silent) {
                checkSilence();
            }
            if (frame.getType() == FeedStatusDecoder.TEMPLATE_ID) {
                onStatus(frame);
            } else if (this != active) {
                throw frame.createUnexpectedTypeException();
            } else if (frame.getType() == FeedPingDecoder.TEMPLATE_ID) {
                connection
                        .append(pongEncoder)
                        .position(frame.decode(pingDecoder).position());
                handler.onPong(connection);
                // The server infers the read rate from the timing of pongs, so they must not be batched.
                connection.flush();
            } else if (frame.getType() == FeedPongDecoder.TEMPLATE_ID) {
                awaitsPong = false;
            } else {
                handler.onFrame(connection, frame);
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            if (this == active) {
                active = null;
                schedule.onOutageEnd();
                handler.onClose();
                handler.onInterrupt();
            } else if (this == candidate) {
                candidate = null;
                schedule.onFailure();
            } else {
                return;
            }
            onStateChange();
            handler.onConnectionError(server, reason, message);
            // The request says that a fresh server exists, but not which.
            if (moveSchedule.isMoveRequested()) {
                tryFresherServer();
            }
        }

        private boolean isFallback() {
            return fallbackPartition != NO_PARTITION;
        }

        /** The server may have failed while reading was paused. A ping shows that sooner than missing heartbeats. */
        private void sendPing() {
            if (!awaitsPong) {
                awaitsPong = true;
                connection.append(new FeedPingEncoder()).position(0);
            }
        }

        private void onStatus(Frame frame) {
            FeedStatusDecoder status = frame.decode(new FeedStatusDecoder());
            if (this == active && !hasLocalOutage && Booleans.decode(status.localOutage())) {
                schedule.onOutageEnd();
            }
            hasLocalOutage = Booleans.decode(status.localOutage());
            boolean wasServerReady = serverReady;
            serverReady = Booleans.decode(status.ready());
            machineDelay = MachineDelay.decode(status);
            serverLagNs = MILLISECONDS.toNanos(status.lagMs());
            if (this == candidate) {
                roundTripNs = (loop.getNowNs() - startNs) / ATTEMPT_ROUND_TRIP_COUNT;
            }
            decodePartitions(frame, status);
            if (isFallback() && !missingPartitions.contains(fallbackPartition)) {
                serverReady = true;
                missingPartitions = PartitionSet.NONE;
            }
            if (status.tradingDay() != tradingDay) {
                connection.disconnect(
                        DisconnectReason.LOGIN_REJECTED,
                        "the server's trading day is " + status.tradingDay() + ", expected " + tradingDay);
            } else if (isFallback() && !serverReady) {
                connection.disconnect(DisconnectReason.CLOSED, "the server lacks partition " + fallbackPartition);
            } else if (this == candidate && isBetterThanActive()) {
                activate();
            } else if (this == candidate) {
                connection.disconnect(
                        DisconnectReason.CLOSED, serverReady ? "the server lags" : "the server is not ready");
            } else if (!wasServerReady || !serverReady) {
                onStateChange();
            }
            if (this == active) {
                moveSchedule.setMoveRequested(serverReady && hasLocalOutage);
            }
        }

        private void decodePartitions(Frame frame, FeedStatusDecoder status) {
            byte[] bitmaps = new byte[frame.getPayloadLength(status)];
            frame.getBuffer().getBytes(frame.getPayloadOffset(status), bitmaps);
            int missingLength = Math.min(status.missingLength(), bitmaps.length);
            subscribedPartitions = PartitionSet.decode(Arrays.copyOfRange(bitmaps, missingLength, bitmaps.length));
            missingPartitions = !serverReady && missingLength == 0
                    ? PartitionSet.ALL
                    : PartitionSet.decode(Arrays.copyOf(bitmaps, missingLength));
        }

        /** A server that asks its own clients to move is not fresh, whatever its lag. */
        private boolean isFresh() {
            return !(serverReady && hasLocalOutage) && serverLagNs + roundTripNs < MoveSchedule.RECOVERY_LAG_NS;
        }

        private boolean isBetterThanActive() {
            if (active == null || active.silent) {
                return true;
            }
            if (missingPartitions.equals(active.missingPartitions)) {
                return isFresh() && delayFilter.test(machineDelay) && (serverReady || moveSchedule.isLagging());
            }
            return serverReady
                    || missingPartitions.isSmallerOutageThan(
                            active.missingPartitions,
                            usedPartitions.isEmpty() ? active.subscribedPartitions : usedPartitions);
        }

        private void activate() {
            Link previous = active;
            active = this;
            untriedServerCount = 0;
            candidate = null;
            serversWithSlowLink.remove(server);
            if (previous != null
                    && ready
                    && moveSchedule.isLagging()
                    && previous.serverLagNs < MoveSchedule.RECOVERY_LAG_NS) {
                serversWithSlowLink.add(previous.server);
            }
            moveSchedule.setLagNs(0);
            setReadEnabled(readEnabled);
            handler.onActivate(connection);
            if (previous != null) {
                previous.connection.close();
                if (!ready) {
                    handler.onInterrupt();
                }
            }
            onStateChange();
        }
    }
}
