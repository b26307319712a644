package com.wakefield.wex.transport.liveness;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.LinkProbeEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.PeerClock;
import com.wakefield.wex.transport.timing.RoundTripEstimator;

/** Probes one link for whether the peer responds, for the round trip, and for the offset of the peer's clock. */
public final class LinkProber {

    /** The first sample of a detour includes its connection setup, and any one sample may include a stall. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private final EventLoop loop;
    private final Link link;
    private final Runnable onChange;
    private final Timer probeTimer;
    private final FailureDetector failureDetector;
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
            connection.flushIfDue();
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
        this.failureDetector = new FailureDetector(
                loop, Timeouts.DEFAULTS.linkTimeoutNs(), this::getLastInputNs, () -> setResponsive(false));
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
        appendReply(loop, connection, encoder)
                .appliedPosition(appliedPosition)
                .gatewayCount(gatewayCount)
                .machineDelayNs(machineDelayNs);
        connection.flushIfDue();
    }

    /** Appends an answer without its optional fields. The caller sets those, and flushes {@code connection}. */
    public static LinkProbeReplyEncoder appendReply(
            EventLoop loop, Connection connection, LinkProbeReplyEncoder encoder) {
        return connection
                .append(encoder)
                .timeNs(loop.getClock().getMonotonicNs())
                .maxQueuedNs(loop.getNowNs() - connection.getArrivalNs());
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
                probeTimer.schedule(sentNs + Timeouts.DEFAULTS.heartbeatIntervalNs() - loop.getNowNs());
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
        failureDetector.start();
        sentBehindBacklog = link.sendProbe();
    }

    /** The probe waited up to {@code peerQueuedNs} at the peer, and its reply here since {@code arrivalNs}. */
    public void onReply(long peerTimeNs, long peerQueuedNs, long arrivalNs) {
        if (!awaitingReply) {
            throw new ProtocolException("LinkProbeReply without a probe");
        }
        long nowNs = loop.refreshTime();
        peerClock.addSample(peerTimeNs, sentNs, nowNs);
        long maxQueuedNs = peerQueuedNs + nowNs - (sentBehindBacklog ? sentNs : arrivalNs);
        lastWireTimeNs = Math.max(0, nowNs - sentNs - maxQueuedNs);
        estimator.addSample(nowNs - sentNs, maxQueuedNs, nowNs);

        answeredSentNs = sentNs;
        awaitingReply = false;
        failureDetector.stop();
        failureDetector.recordDelay(lastWireTimeNs);
        if (isStarting()) {
            sendProbe();
        } else {
            probeTimer.schedule(sentNs
                    + (probeRequested || !hasConverged()
                            ? Timeouts.DEFAULTS.heartbeatIntervalNs()
                            : Timeouts.DEFAULTS.idleProbeIntervalNs())
                    - nowNs);
        }
        setResponsive(true);
    }

    public void stop() {
        running = false;
        responsive = false;
        probeTimer.cancel();
        failureDetector.stop();
    }

    /** Returns whether too few probes have been answered to know the round trip. */
    public boolean isStarting() {
        return estimator.getSampleCount() < MIN_SAMPLE_COUNT;
    }

    /** After a stall or a change of the path, the estimate needs many samples. */
    private boolean hasConverged() {
        return estimator.getUpperBoundNs() - estimator.getPathDelayNs() < OrderLimits.MAX_QUEUED_NS;
    }

    /** A reply can be queued behind reports, so other messages count too, until the next idle probe would be due. */
    private long getLastInputNs() {
        return Math.min(link.getLastInputNs(), sentNs + Timeouts.DEFAULTS.idleProbeIntervalNs());
    }

    private void setResponsive(boolean value) {
        if (responsive != value) {
            responsive = value;
            onChange.run();
        }
    }
}
