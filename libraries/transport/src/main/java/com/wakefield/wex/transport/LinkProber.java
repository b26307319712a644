package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.LinkProbeEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.PeerClock;

/** Probes one link for whether the peer responds, for the round trip, and for the offset of the peer's clock. */
public final class LinkProber {
    private static final long IDLE_INTERVAL_NS = MILLISECONDS.toNanos(200);
    private static final long ACTIVE_INTERVAL_NS = MILLISECONDS.toNanos(10);

    /** Added to the round trip's upper bound. A needless timeout costs only the connections of the detours. */
    private static final long TIMEOUT_MARGIN_NS = MILLISECONDS.toNanos(20);

    /**
     * A reply can be queued behind reports, so the timeout restarts while messages arrive, but not for longer than
     * this.
     */
    private static final long MAX_EXTENSION_NS = MILLISECONDS.toNanos(250);

    /** The first sample of a detour includes its connection setup, and any one sample may include a stall. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private final EventLoop loop;
    private final Link link;
    private final Runnable onChange;
    private final Timer probeTimer;
    private final Timer timeoutTimer;
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    private final PeerClock peerClock = new PeerClock();

    private boolean running;
    private boolean awaitingReply;
    private boolean probeRequested;
    private boolean sentBehindBacklog;
    private boolean responsive;
    private long sentNs;
    private long lastWireTimeNs;

    private long answeredSentNs = Long.MIN_VALUE;

    /** Carries the probes. */
    public interface Link {
        /** Returns whether the probe has to wait behind earlier output. */
        boolean sendProbe();

        long getLastInputNs();
    }

    private record ConnectionLink(Connection connection, LinkProbeEncoder encoder) implements Link {
        @Override
        public boolean sendProbe() {
            connection.append(encoder);
            connection.flushUnlessPaced();
            return connection.isWriteBlocked();
        }

        @Override
        public long getLastInputNs() {
            return connection.getLastFrameNs();
        }
    }

    public LinkProber(EventLoop loop, Connection connection, Runnable onChange) {
        this(loop, new ConnectionLink(connection, new LinkProbeEncoder()), onChange);
    }

    /** {@code onChange} runs when {@link #isResponsive} changes. */
    public LinkProber(EventLoop loop, Link link, Runnable onChange) {
        this.loop = loop;
        this.link = link;
        this.onChange = onChange;
        this.probeTimer = loop.createTimer(this::sendProbe);
        this.timeoutTimer = loop.createTimer(this::checkTimeout);
    }

    /** Answers the probe that {@code connection} has just received. */
    public static void answerProbe(EventLoop loop, Connection connection, LinkProbeReplyEncoder encoder) {
        answerProbe(loop, connection, encoder, 0, 0, 0);
    }

    /** The same, with the fields that only a replica sets. */
    public static void answerProbe(
            EventLoop loop,
            Connection connection,
            LinkProbeReplyEncoder encoder,
            long appliedPosition,
            int gatewayCount,
            long machineDelayNs) {
        connection
                .append(encoder)
                .timeNs(loop.getNowNs())
                .maxQueuedNs(loop.getNowNs() - connection.getArrivalNs())
                .appliedPosition(appliedPosition)
                .gatewayCount(gatewayCount)
                .machineDelayNs(machineDelayNs);
        connection.flushUnlessPaced();
    }

    public boolean isAwaitingReply() {
        return awaitingReply;
    }

    public RoundTripEstimator getEstimator() {
        return estimator;
    }

    /** Returns whether a probe has been answered, and no later one is overdue. */
    public boolean isResponsive() {
        return responsive;
    }

    /** Returns when the last answered probe was sent. The peer was alive after that. */
    public long getAnsweredSentNs() {
        return answeredSentNs;
    }

    /** Returns whether a probe has been answered, and no later one has been unanswered for over {@code timeoutNs}. */
    public boolean isResponsiveWithin(long timeoutNs) {
        return responsive || (running && peerClock.hasSample() && loop.getNowNs() - sentNs <= timeoutNs);
    }

    /** Returns the last round trip without its waits in either process, or 0 before the first. */
    public long getLastWireTimeNs() {
        return lastWireTimeNs;
    }

    public PeerClock getPeerClock() {
        return peerClock;
    }

    /** Sends a probe soon, which shows whether all that was sent before it has arrived. */
    public void requestProbe() {
        if (running && !probeRequested) {
            probeRequested = true;
            if (!awaitingReply) {
                probeTimer.schedule(sentNs + ACTIVE_INTERVAL_NS - loop.getNowNs());
            }
        }
    }

    /** Call this once the connection is open. */
    public void start() {
        running = true;
        sendProbe();
    }

    private void sendProbe() {
        awaitingReply = true;
        probeRequested = false;
        sentNs = loop.refreshTime();
        timeoutTimer.schedule(getTimeoutNs());
        sentBehindBacklog = link.sendProbe();
    }

    /** The probe waited up to {@code peerQueuedNs} at the peer, and its reply here since {@code arrivalNs}. */
    public void onReply(long peerTimeNs, long peerQueuedNs, long arrivalNs) {
        if (!awaitingReply) {
            throw new ProtocolException("LinkProbeReply without a probe");
        }
        long nowNs = loop.refreshTime();
        peerClock.addSample(peerTimeNs, nowNs);
        long maxQueuedNs = peerQueuedNs + nowNs - (sentBehindBacklog ? sentNs : arrivalNs);
        lastWireTimeNs = Math.max(0, nowNs - sentNs - maxQueuedNs);
        estimator.addSample(nowNs - sentNs, maxQueuedNs, nowNs);

        answeredSentNs = sentNs;
        awaitingReply = false;
        timeoutTimer.cancel();
        if (isStarting()) {
            sendProbe();
        } else {
            probeTimer.schedule(
                    sentNs + (probeRequested || !hasConverged() ? ACTIVE_INTERVAL_NS : IDLE_INTERVAL_NS) - nowNs);
        }
        setResponsive(true);
    }

    public void stop() {
        running = false;
        responsive = false;
        probeTimer.cancel();
        timeoutTimer.cancel();
    }

    /** Returns whether too few probes have been answered to know the round trip. */
    public boolean isStarting() {
        return estimator.getSampleCount() < MIN_SAMPLE_COUNT;
    }

    /** After a stall or a change of the path, the estimate needs many samples. */
    private boolean hasConverged() {
        return estimator.getUpperBoundNs() - estimator.getPathDelayNs() < OrderLimits.MAX_QUEUED_NS;
    }

    private long getTimeoutNs() {
        return TIMEOUT_MARGIN_NS + estimator.getUpperBoundNs();
    }

    private void checkTimeout() {
        long remainingNs =
                Math.min(link.getLastInputNs(), sentNs + MAX_EXTENSION_NS) + getTimeoutNs() - loop.getNowNs();
        if (remainingNs > 0) {
            timeoutTimer.schedule(remainingNs);
        } else {
            setResponsive(false);
        }
    }

    private void setResponsive(boolean value) {
        if (responsive != value) {
            responsive = value;
            onChange.run();
        }
    }
}
