package com.wakefield.wex.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.gateway.routing.PrimaryLocator;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.List;
import org.agrona.DirectBuffer;

/** Forwards a gateway's inputs to the primary of one partition, as far as credit allows, and resends them. */
public final class InputForwarder {
    /** In front of a congested partition, an order and its answer need the rest of the queue limit for its queue. */
    private static final long CONGESTED_MAX_QUEUED_NS = OrderLimits.MAX_QUEUED_NS - OrderLimits.MAX_BACKLOG_NS;

    private final EventLoop loop;
    private final OrderLimits limits;
    private final PrimaryLocator locator;
    private final InputScheduler scheduler;
    private long linkId;
    private long openNumber;
    private InputWindow window;

    InputForwarder(EventLoop loop, OrderLimits limits, PrimaryLocator locator, long linkId) {
        this.loop = loop;
        this.limits = limits;
        this.locator = locator;
        this.window = new InputWindow(loop, limits);
        this.linkId = linkId;
        this.scheduler = new InputScheduler(loop, this);
    }

    InputScheduler getScheduler() {
        return scheduler;
    }

    OrderLimits getOrderLimits() {
        return limits;
    }

    /** Returns how long an order may have waited and still be held. */
    long getMaxQueuedNs() {
        return window.isCongested() || isPrimaryStalled() ? CONGESTED_MAX_QUEUED_NS : OrderLimits.MAX_QUEUED_NS;
    }

    long getAcknowledgedCount() {
        return window.getFirstSequence() - 1;
    }

    /** Returns whether the input to which {@link #forward} gave {@code linkSequence} has been matched. */
    public boolean isAcknowledged(long linkSequence) {
        return linkSequence < window.getFirstSequence();
    }

    boolean isPrimaryAccepting() {
        ReplicaLink primary = locator.getPrimary();
        return primary != null
                && primary.getProber().isResponsiveWithin(limits.getMaxDelayNs())
                && !primary.isStalled();
    }

    /** Returns whether something other than the window's size holds inputs back. */
    boolean isStalled() {
        return !isPrimaryAccepting() || !window.isAnswering();
    }

    /** Returns whether any session may forward an input. */
    boolean hasCredit() {
        return recordCredit(isPrimaryAccepting() && window.hasCredit());
    }

    boolean hasCredit(int session, int pendingCount) {
        return recordCredit(isPrimaryAccepting() && window.hasCredit(session, pendingCount));
    }

    /**
     * Sends an input to the primary, and returns its link sequence; see {@link InputWindow#send}. Requires
     * {@link #hasCredit}.
     */
    long forward(int session, DirectBuffer input, int offset, int cost, long arrivalNs) {
        return window.send(requireNonNull(locator.getPrimary()), session, input, offset, cost, arrivalNs);
    }

    /** Like {@link #forward}, but requires only a primary. {@code LoginLimiter} bounds the rate of these inputs. */
    public long forwardLogin(int session, DirectBuffer input) {
        return forward(session, input, 0, 1, loop.getNowNs());
    }

    /** See {@link InputWindow#disableLogin}. */
    void disableForwardedLogin(long loginToken) {
        window.disableLogin(loginToken);
    }

    /** Appends the first message of a link. */
    OpenLinkEncoder appendOpenLink(Connection connection) {
        ObservedEntry observedEntry = locator.getObservedEntry();
        DirectBuffer ids = HistoryIds.encodePayload(observedEntry.historyIds());
        return connection
                .append(new OpenLinkEncoder(), ids, 0, ids.capacity())
                .linkId(linkId)
                .nextLinkSequence(window.getFirstSequence())
                .seenEpoch(observedEntry.epoch())
                .seenPosition(observedEntry.position());
    }

    /**
     * Makes {@code link} the one on which the primary of {@code epoch} expects inputs. Call {@link #resendAll} next.
     */
    void openPrimaryLink(ReplicaLink link, long epoch) {
        List<Integer> route = link.getRoute();
        appendOpenLink(link.getConnection())
                .epoch(epoch)
                .openNumber(++openNumber)
                .firstHop((short) (route.size() == 1 ? 0 : 1 + route.get(0)));
    }

    /** Sends the unanswered inputs again, and then the pending ones. */
    void resendAll(ReplicaLink link) {
        window.resendAll(link, scheduler.hasOverdueCancel());
        scheduler.forwardPendingInputs();
        link.getConnection().flush();
    }

    /** The answers to the inputs up to {@code linkSequence} have been read from {@code link}. */
    void acknowledge(ReplicaLink link, long linkSequence) {
        ReplicaLink primary = locator.getPrimary();
        long replicaQueuedNs = Math.max(link.getQueuedNs(), primary == null ? 0 : primary.getQueuedNs());
        Connection connection = link.getConnection();
        long readDurationNs = loop.getRunningClock().measureSinceNs(connection.getReadStartNs());
        if (link.pollLateAnswer() || isPrimaryStalled()) {
            window.onLateAnswer();
        }
        window.acknowledge(linkSequence, Math.max(replicaQueuedNs, readDurationNs), connection.getArrivalNs());
    }

    private boolean isPrimaryStalled() {
        ReplicaLink primary = locator.getPrimary();
        return primary != null && primary.isStalled();
    }

    private boolean recordCredit(boolean hasCredit) {
        if (!hasCredit) {
            window.onInputHeld();
        }
        return hasCredit;
    }

    /** Forgets the forwarded inputs, and starts over like a new process. */
    void reset() {
        linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        window = new InputWindow(loop, limits);
    }
}
