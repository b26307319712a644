package com.wakefield.wex.marketdata.mold;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.MoldChannelConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.itch.SoupClient;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one partition's ITCH feed as MoldUDP64, from a relay that reads it like any other reader. All publishers have
 * the same messages, and so have all channels of a partition. See journal/itch-over-moldudp64.md.
 */
public final class MoldChannel {
    private static final Logger LOG = LoggerFactory.getLogger(MoldChannel.class);

    /** 22 MB, or about 600,000 messages. */
    private static final int MAX_PAGE_COUNT = 16 * 1024;
    /** An empty window is filled with this many earlier messages, because all readers lack the same ones then. */
    private static final int BACKFILL_MESSAGE_COUNT = 600_000;

    /** Only a heartbeat reveals the loss of the last packet, so it comes sooner than the specification's second. */
    private static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** The next day waits this long, so that readers can request the last messages. */
    private static final long END_OF_SESSION_DURATION_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final MoldChannelConfig config;
    private final MessageWindow window = new MessageWindow(MAX_PAGE_COUNT);
    private final ByteBuffer packet = ByteBuffer.allocateDirect(DatagramBuffer.MAX_LENGTH);
    private final List<DatagramSocket> sockets;
    private final ExponentialBackoff backoff =
            new ExponentialBackoff(MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(500));
    private final Timer loginTimer;
    private final Timer heartbeatTimer;
    private final Timer endTimer;
    private ClusterConfig cluster;
    private @Nullable Upstream active;
    private @Nullable Upstream candidate;
    private int publisherIndex;
    private long sentSequence;
    /** Whether the next login asks for the message that follows the window. */
    private boolean continuesWindow;

    private String loggedCause = "";

    /** Throws an UncheckedIOException if the request port cannot be bound, or a destination has no route. */
    public MoldChannel(EventLoop loop, ClusterConfig cluster, NodeConfig relay, MoldChannelConfig config) {
        this.loop = loop;
        this.cluster = cluster;
        this.config = config;
        this.publisherIndex = cluster.getNodes(NodeKind.RELAY).indexOf(relay);
        this.sockets = config.destinations().stream()
                .map(destination -> loop.getNetwork().connectDatagramSocket(destination, relay.host()))
                .toList();
        this.loginTimer = loop.createTimer(this::startLogin);
        this.heartbeatTimer = loop.createTimer(this::sendHeartbeat);
        this.endTimer = loop.createTimer(() -> {});
        new MoldRequestServer(loop, relay.host(), config, window, this::tryLogIn);
        loginTimer.schedule(0);
        heartbeatTimer.scheduleRepeating(HEARTBEAT_INTERVAL_NS);
    }

    /** Sets the publishers and the password of later logins. */
    public void setCluster(ClusterConfig newCluster) {
        cluster = newCluster;
    }

    /** Returns whether readers may still be waiting for the end of the session. */
    public boolean isSendingSession() {
        return (!window.getSession().isEmpty() && !window.hasEnded()) || endTimer.isScheduled();
    }

    public void collectMetrics(MetricSink sink) {
        sink.addGauge(
                "mold_channel_ready",
                "1 if a MoldUDP64 channel has a publisher, or its session has ended.",
                hasPublisher() || window.hasEnded() ? 1 : 0,
                "request_port",
                Integer.toString(config.requestPort()));
    }

    private boolean hasPublisher() {
        return active != null && !requireNonNull(active.client).isSilent();
    }

    private void startLogin() {
        candidate = new Upstream();
        if (candidate.client == null) {
            candidate = null;
            onUpstreamLost("there is no itch account " + config.username());
        }
    }

    private void stopLogin() {
        Upstream pending = candidate;
        candidate = null;
        loginTimer.cancel();
        closeUpstream(pending);
    }

    private static void closeUpstream(@Nullable Upstream upstream) {
        if (upstream != null) {
            requireNonNull(upstream.client).close("another login replaces this one");
        }
    }

    private @Nullable SoupClient tryLogIn(String session, long sequence, SoupClient.Listener listener) {
        List<NodeConfig> publishers = cluster.getNodes(NodeKind.PUBLISHER).stream()
                .filter(node -> node.partition() == config.partition())
                .toList();
        Endpoint server =
                publishers.get(Math.floorMod(publisherIndex, publishers.size())).getEndpoint(Service.ITCH);
        return cluster.getAccounts(AccessProtocol.ITCH).stream()
                .map(Account::credentials)
                .filter(credentials -> credentials.username().equalsIgnoreCase(config.username()))
                .findFirst()
                .map(credentials -> new SoupClient(loop, server, credentials, session, sequence, listener))
                .orElse(null);
    }

    private void onUpstreamLost(String cause) {
        if (!cause.equals(loggedCause)) {
            loggedCause = cause;
            LOG.warn("the MoldUDP64 channel of partition {} has no publisher: {}", config.partition(), cause);
        }
        publisherIndex++;
        loginTimer.schedule(backoff.drawDelayNs(loop.getRandom()));
        backoff.increaseDelay();
    }

    /** A channel without a publisher is silent, so that its readers can tell that from a quiet market. */
    private void sendHeartbeat() {
        if ((hasPublisher() || window.hasEnded()) && sentSequence <= window.getNextSequence()) {
            sendPacket();
        }
    }

    private void sendPacket() {
        sentSequence += window.writePacket(packet, sentSequence, Integer.MAX_VALUE);
        for (int index = 0; index < sockets.size(); index++) {
            sockets.get(index).send(packet.rewind(), null);
        }
        heartbeatTimer.scheduleRepeating(HEARTBEAT_INTERVAL_NS);
    }

    /** One login: first the candidate, then possibly the active one. */
    private final class Upstream implements SoupClient.Listener {
        private final int ownPublisherIndex = publisherIndex;
        private final @Nullable SoupClient client =
                continuesWindow ? tryLogIn(window.getSession(), window.getNextSequence(), this) : tryLogIn("", 0, this);

        @Override
        public void onLogin(String session, long nextSequence) {
            Upstream previous = active;
            active = this;
            candidate = null;
            closeUpstream(previous);
            continuesWindow = true;
            loggedCause = "";
            backoff.resetDelay();
            if (!window.isContinuedBy(session, nextSequence)) {
                window.continueAt(session, Math.max(1, nextSequence - BACKFILL_MESSAGE_COUNT));
                sentSequence = nextSequence;
                if (window.getNextSequence() < nextSequence) {
                    active = null;
                    closeUpstream(this);
                    loginTimer.schedule(0);
                }
            }
        }

        @Override
        public void onMessage(ByteBuffer input, int offset, int length) {
            window.appendMessage(input, offset, length);
        }

        @Override
        public void onBatchEnd() {
            while (sentSequence < window.getNextSequence()) {
                sendPacket();
            }
            if (this == active) {
                stopLogin();
                publisherIndex = ownPublisherIndex;
                backoff.resetDelay();
            }
        }

        /** This connection stays until another login is accepted, because all publishers may have paused. */
        @Override
        public void onSilence() {
            onUpstreamLost("the publisher is silent");
        }

        @Override
        public void onEndOfSession() {
            if (!window.hasEnded()) {
                window.endSession();
                endTimer.schedule(END_OF_SESSION_DURATION_NS);
            }
        }

        @Override
        public void onClose(String cause) {
            if (this == active) {
                active = null;
                if (requireNonNull(client).isSilent()) {
                    return;
                }
                stopLogin();
            } else if (this == candidate) {
                candidate = null;
            } else {
                return;
            }
            if (window.hasEnded()) {
                // This relay may have begun the next day before the publishers.
                continuesWindow = false;
                publisherIndex++;
                loginTimer.schedule(END_OF_SESSION_DURATION_NS);
            } else {
                continuesWindow &= !SessionRefusal.REPLACED.matches(cause) && !SessionRefusal.namesAnotherDay(cause);
                onUpstreamLost(cause);
            }
        }
    }
}
