package com.wakefield.wex.partition;

import com.wakefield.wex.partition.admission.BacklogMonitor;
import com.wakefield.wex.partition.admission.HeldOrders;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.InputTimeDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.SeenReportDecoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.RoundTripEstimator;
import org.jspecify.annotations.Nullable;

/** Numbers the inputs that arrive on one gateway connection, checks their format, and passes them to the sequencer. */
final class InputReceiver {
    private final EventLoop loop;
    private final Replica<PartitionState> replica;

    private final Sequencer sequencer;
    private final LoginFilter loginFilter;
    private final DisconnectMonitor disconnectMonitor;
    private final HeldOrders heldOrders;
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final OrderInputDecoder heldOrderDecoder = new OrderInputDecoder();
    private final LoginInputDecoder loginDecoder = new LoginInputDecoder();
    private final AttributeDecoder attributes = new AttributeDecoder();

    /** From a batch's write to its arrival. The gateway's estimate of this clock is early, so that is a round trip. */
    private final RoundTripEstimator transit = new RoundTripEstimator();

    private Sequencer.@Nullable LinkProgress progress;
    private long epoch;
    private long nextLinkSequence;

    /** When the current batch reached the socket at the earliest. A gateway of the first release has no batches. */
    private long batchArrivalNs = Long.MAX_VALUE;

    private long upstreamQueuedNs;
    private long measuredNs;
    private long measuredArrivalNs;
    private long socketWaitNs;
    private long socketBusyNs;

    InputReceiver(
            EventLoop loop,
            Replica<PartitionState> replica,
            Sequencer sequencer,
            LoginFilter loginFilter,
            DisconnectMonitor disconnectMonitor,
            BacklogMonitor backlog) {
        this.heldOrders = new HeldOrders(backlog, this::appendHeldOrder);
        this.loginFilter = loginFilter;
        this.disconnectMonitor = disconnectMonitor;
        this.loop = loop;

        this.replica = replica;
        this.sequencer = sequencer;
    }

    void onOpenLink(Frame frame) {
        heldOrders.releaseAll();
        OpenLinkDecoder openLink = frame.decode(new OpenLinkDecoder());
        epoch = openLink.epoch();
        socketWaitNs = 0;
        nextLinkSequence = openLink.nextLinkSequence();
        replica.verifyObservedEntry(new SavedEntry(
                openLink.seenEpoch(), openLink.seenPosition(), HistoryIds.decodePayload(frame, openLink)));
        progress = replica.canAppend(epoch) ? sequencer.getProgress(openLink.linkId()) : null;
    }

    /** Call this before handling a message that must not overtake the link's orders. */
    void releaseHeldOrders() {
        heldOrders.releaseAll();
    }

    void onLoginRenewal(int session) {
        if (replica.canAppend(epoch)
                && session >= 1
                && session <= MarketRules.MAX_SESSION
                && replica.getStateMachine().getStreamHistories().needsLoginRenewal(session)) {
            sequencer.appendOwnInput(ControlInputs.encodeLoginRenewal(session));
        }
    }

    void onSeenReport(SeenReportDecoder report) {
        if (replica.canAppend(epoch) && report.session() >= 1 && report.session() <= MarketRules.MAX_SESSION) {
            sequencer.verifySeenReport(report.session(), report.reportSequence(), report.forkHistoryId());
        }
    }

    /** Returns the standing wait of the last order in this link's socket, or 0 if no further order can renew it. */
    long getStandingWaitNs() {
        return replica.canAppend(epoch) ? BacklogMonitor.computeStandingWaitNs(socketWaitNs, socketBusyNs) : 0;
    }

    /**
     * Dates the whole batch, with the bounds from the socket's {@code ArrivalEstimator}. If the rest of it arrives
     * later, the socket was full, and it has waited for the gateway's next write.
     */
    void onInputTime(InputTimeDecoder time, long socketArrivalNs, long queueStartNs) {
        measuredNs = 0;
        long nowNs = loop.getNowNs();
        transit.addSample(Math.max(0, nowNs - time.sentNs() - time.queuedNs()), nowNs - socketArrivalNs, nowNs);
        long sentNs = time.sentNs() + transit.getBaseRoundTripNs();
        // A forwarder states an upper bound, which can exceed the whole time since.
        upstreamQueuedNs = Math.max(0, Math.min(time.queuedNs(), nowNs - sentNs));
        batchArrivalNs = Math.max(queueStartNs, sentNs + upstreamQueuedNs);
    }

    /** {@code input} has waited in the socket since {@code socketArrivalNs} at most. */
    void onOrderInput(Frame input, long socketArrivalNs) {
        Requests.checkFormat(input.decode(orderDecoder).request(), true);
        attributes.wrap(orderDecoder);
        checkInput(
                input,
                orderDecoder.session(),
                attributes.isValidForOrder()
                        ? input.getLength() - Requests.INPUT_FRAME_LENGTH - attributes.getLength()
                        : attributes.getLength());
        long arrivalNs = batchArrivalNs == Long.MAX_VALUE ? socketArrivalNs : batchArrivalNs;
        if (arrivalNs != measuredArrivalNs || loop.getNowNs() != measuredNs) {
            measureWaits(arrivalNs, socketArrivalNs);
        }
        if (!heldOrders.tryHold(input, upstreamQueuedNs + socketWaitNs)) {
            append(input, orderDecoder.session(), upstreamQueuedNs + socketWaitNs);
        }
    }

    /** Returns the number of held orders that this call has passed to the sequencer. */
    int doWork() {
        return heldOrders.releaseBatch();
    }

    void onLoginInput(Frame input, Connection link) {
        CancelOnDisconnect.checkGracePeriodMs(input.decode(loginDecoder).cancelOnDisconnectMs());
        checkInput(input, loginDecoder.session(), input.getPayloadLength(loginDecoder));
        heldOrders.releaseAll();
        Frame filtered = replica.canAppend(epoch) ? loginFilter.filterInput(input, loginDecoder, link) : input;
        if (append(filtered, loginDecoder.session(), 0) && replica.canAppend(epoch)) {
            loginFilter.onLoginSequenced(filtered.decode(loginDecoder));
        }
    }

    void onMarkInput(Frame input) {
        MarkInputDecoder mark = input.decode(new MarkInputDecoder());
        checkInput(input, mark.session(), input.getPayloadLength(mark));
        if (!heldOrders.tryHold(input, 0)) {
            append(input, mark.session(), 0);
        }
    }

    // A malformed input must not be journaled: it would stop every replica, again at each replay.
    private static void checkInput(Frame input, int session, int excessLength) {
        if (session < 1 || session > MarketRules.MAX_SESSION || excessLength != 0) {
            throw new ProtocolException("malformed input of session " + session + " with length " + input.getLength());
        }
    }

    /** The orders of one batch and one read have the same waits. No pause of this node excuses a wait upstream. */
    private void measureWaits(long arrivalNs, long socketArrivalNs) {
        measuredNs = loop.getNowNs();
        measuredArrivalNs = arrivalNs;
        socketWaitNs = loop.getRunningClock().measureSinceNs(arrivalNs);
        socketBusyNs = loop.getRunningClock().measureSinceNs(socketArrivalNs);
    }

    private void appendHeldOrder(Frame input) {
        boolean isOrder = input.getType() == OrderInputDecoder.TEMPLATE_ID;
        int session = isOrder
                ? input.decode(heldOrderDecoder).session()
                : input.decode(new MarkInputDecoder()).session();
        append(input, session, 0);
    }

    /** Returns whether {@code input} is new to the journal. It has waited {@code waitNs} beyond its queuedUs. */
    private boolean append(Frame input, int session, long waitNs) {
        long linkSequence = nextLinkSequence++;
        if (progress == null || !replica.canAppend(epoch)) {
            return false;
        }
        disconnectMonitor.onInput(session);
        return sequencer.appendLinkInput(
                progress, linkSequence, input, loop.getRunningClock().getNowNs() - waitNs);
    }
}
