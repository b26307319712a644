package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.InputTimeDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.SeenReportDecoder;
import com.wakefield.wex.replication.LostReport;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the inputs that arrive on one gateway connection, checks their format and their age, and passes them to the
 * sequencer.
 */
final class InputReceiver {
    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final StallDetector stallDetector;
    private final Sequencer sequencer;
    private final LoginFilter loginFilter;
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final LoginInputDecoder loginDecoder = new LoginInputDecoder();
    private final OrderInputEncoder orderEncoder = new OrderInputEncoder();
    private final Frame orderCopy = new Frame();
    private final UnsafeBuffer orderBuffer = Requests.allocateInput(orderEncoder);
    private final AttributeDecoder attributes = new AttributeDecoder();
    private Sequencer.@Nullable LinkProgress progress;
    private long epoch;
    private long nextLinkSequence;
    private long expectedArrivalNs = Long.MAX_VALUE;
    private long pathDelayNs;
    private long forwarderQueuedNs;
    private boolean refusesOrders;

    InputReceiver(
            EventLoop loop,
            Replica<PartitionState> replica,
            Sequencer sequencer,
            StallDetector stallDetector,
            LoginFilter loginFilter) {
        this.loginFilter = loginFilter;
        this.loop = loop;
        this.stallDetector = stallDetector;
        this.replica = replica;
        this.sequencer = sequencer;
    }

    void onOpenLink(OpenLinkDecoder openLink) {
        epoch = openLink.epoch();
        nextLinkSequence = openLink.nextLinkSequence();
        replica.verifySeenEntry(
                new JournalEnd(openLink.seenEpoch(), openLink.seenPosition()), openLink.seenEpochChecksum());
        progress = replica.canAppend(epoch) ? sequencer.getProgress(openLink.linkId()) : null;
    }

    void onSeenReport(SeenReportDecoder report) {
        if (replica.canAppend(epoch) && report.session() >= 1 && report.session() <= MarketRules.MAX_SESSION) {
            sequencer.verifySeenReport(
                    new LostReport(report.session(), report.reportSequence(), report.timestampNs()),
                    Booleans.decode(report.isNumberReused()));
        }
    }

    void onInputTime(InputTimeDecoder time) {
        expectedArrivalNs = time.expectedArrivalNs();
        pathDelayNs = time.pathDelayNs();
        forwarderQueuedNs = time.maxQueuedNs();
        // The time of the read does not show a pause of this process since then.
        refusesOrders = stallDetector.refusesOrders(loop.refreshTime());
    }

    /** Adds the time for which the input was delayed on its way here, and marks an order that is too old to trade. */
    void onOrderInput(Frame input, long socketArrivalNs) {
        boolean isOrder = !Requests.isCancel(
                Requests.checkFormat(input.decode(orderDecoder).request()).action());
        attributes.wrap(orderDecoder);
        checkInput(input, orderDecoder.session(), attributes.isValidForOrder() ? 0 : attributes.getLength());
        // The path can be faster than its estimate, so the sockets' wait counts too, back to when the input was sent.
        long earliestArrivalNs = Math.max(socketArrivalNs - forwarderQueuedNs, expectedArrivalNs - pathDelayNs);
        long delayNs = loop.getNowNs() - Math.min(loop.getNowNs(), Math.min(expectedArrivalNs, earliestArrivalNs));
        int queuedUs = Requests.toQueuedUs(MICROSECONDS.toNanos(orderDecoder.queuedUs()) + delayNs);
        orderBuffer.putBytes(0, input.getBuffer(), input.getOffset(), input.getLength());
        orderEncoder
                .queuedUs(queuedUs)
                .expired(Booleans.encode(isOrder && (queuedUs > MarketRules.MAX_QUEUED_US || refusesOrders)));
        append(orderCopy.wrap(orderBuffer, 0));
    }

    void onLoginInput(Frame input, Connection link) {
        CancelOnDisconnect.checkGracePeriodMs(input.decode(loginDecoder).cancelOnDisconnectMs());
        checkInput(input, loginDecoder.session(), input.getPayloadLength(loginDecoder));
        append(replica.canAppend(epoch) ? loginFilter.filterInput(input, loginDecoder, link) : input);
    }

    // A malformed input must not be journaled: it would stop every replica, again at each replay.
    private static void checkInput(Frame input, int session, int excessLength) {
        if (session < 1 || session > MarketRules.MAX_SESSION || excessLength != 0) {
            throw new ProtocolException("malformed input of session " + session + " with length " + input.getLength());
        }
    }

    private void append(Frame input) {
        long linkSequence = nextLinkSequence++;
        if (progress != null && replica.canAppend(epoch)) {
            sequencer.appendLinkInput(progress, linkSequence, input, loop.getNowNs());
        }
    }
}
