package com.wakefield.wex.gateway;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.QueueDelayController;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.List;
import org.agrona.DirectBuffer;

/** Forwards a gateway's inputs to the primary of one partition, as far as credit allows, and resends them. */
final class InputForwarder {
    private final EventLoop loop;
    private final OrderLimits limits;
    private final PrimaryLocator locator;
    private final QueueDelayController delayController = new QueueDelayController();
    private final BacklogPacer backlogPacer;
    private final InputScheduler scheduler;
    private long linkId;
    private long openNumber;
    private InputWindow window;

    InputForwarder(EventLoop loop, OrderLimits limits, PrimaryLocator locator, long linkId) {
        this.loop = loop;
        this.limits = limits;
        this.locator = locator;
        this.backlogPacer = new BacklogPacer(loop);
        this.window = new InputWindow(loop, limits, delayController);
        this.linkId = linkId;
        this.scheduler = new InputScheduler(loop, delayController, () -> isPrimaryAccepting() && window.hasCredit());
    }

    InputScheduler getScheduler() {
        return scheduler;
    }

    BacklogPacer getBacklogPacer() {
        return backlogPacer;
    }

    OrderLimits getOrderLimits() {
        return limits;
    }

    QueueDelayController getDelayController() {
        return delayController;
    }

    long getAcknowledgedCount() {
        return window.getFirstSequence() - 1;
    }

    /** Returns whether the input to which {@link #forward} gave {@code linkSequence} has been matched. */
    boolean isAcknowledged(long linkSequence) {
        return linkSequence < window.getFirstSequence();
    }

    boolean isPrimaryAccepting() {
        ReplicaLink primary = locator.getPrimary();
        return primary != null
                && primary.getProber().isResponsiveWithin(limits.getMaxDelayNs())
                && !primary.isStalled();
    }

    boolean hasCredit(int session, int pendingCount) {
        return isPrimaryAccepting() && window.hasCredit(session, pendingCount);
    }

    /**
     * Sends an input to the primary, and returns its link sequence; see {@link InputWindow#send}. Requires
     * {@link #hasCredit}.
     */
    long forward(int session, DirectBuffer input, int offset, int cost, long arrivalNs) {
        return window.send(requireNonNull(locator.getPrimary()), session, input, offset, cost, arrivalNs);
    }

    /** Like {@link #forward}, but requires only a primary. {@link LoginLimiter} bounds the rate of these inputs. */
    long forwardLogin(int session, DirectBuffer input) {
        return forward(session, input, 0, 1, loop.getNowNs());
    }

    /** See {@link InputWindow#disableLogin}. */
    void disableForwardedLogin(long loginToken) {
        window.disableLogin(loginToken);
    }

    /** Appends the first message of a link. */
    OpenLinkEncoder appendOpenLink(Connection connection) {
        SeenEntry seenEntry = locator.getSeenEntry();
        DirectBuffer ids = HistoryIds.encodePayload(seenEntry.historyIds());
        return connection
                .append(new OpenLinkEncoder(), ids, 0, ids.capacity())
                .linkId(linkId)
                .nextLinkSequence(window.getFirstSequence())
                .seenEpoch(seenEntry.epoch())
                .seenPosition(seenEntry.position());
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
        window.resendAll(link);
        scheduler.forwardPendingInputs();
        link.getConnection().flush();
    }

    /** The answers to the inputs up to {@code linkSequence} have been read from {@code link}. */
    void acknowledge(ReplicaLink link, long linkSequence) {
        long firstSequence = window.getFirstSequence();
        window.acknowledge(linkSequence);
        backlogPacer.onAnswersRead(
                window.getFirstSequence() - firstSequence, link.getConnection().getReadStartNs());
    }

    /** Sizes the window for the lower of the primary's credit and {@code sourceCreditPerMs}. */
    void updateCredit(int sourceCreditPerMs) {
        ReplicaLink primary = locator.getPrimary();
        if (primary != null) {
            int creditPerMs = Math.min(primary.getCreditPerMs(), sourceCreditPerMs);
            if (creditPerMs > 0) {
                window.setCredit(creditPerMs, primary.getProber().getEstimator().getJitterMarginNs());
            }
        }
    }

    /** Forgets the forwarded inputs, and starts over like a new process. */
    void reset() {
        linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        delayController.clear();
        window = new InputWindow(loop, limits, delayController);
    }
}
