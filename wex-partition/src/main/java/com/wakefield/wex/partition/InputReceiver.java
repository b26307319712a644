package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.JournalEnd;
import org.jspecify.annotations.Nullable;

/** Numbers the inputs that arrive on one gateway connection, checks their format, and passes them to the sequencer. */
final class InputReceiver {
    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final LoginInputDecoder loginDecoder = new LoginInputDecoder();
    private Sequencer.@Nullable LinkProgress progress;
    private long epoch;
    private long nextLinkSequence;

    InputReceiver(Replica<PartitionState> replica, Sequencer sequencer) {
        this.replica = replica;
        this.sequencer = sequencer;
    }

    void onOpenLink(OpenLinkDecoder openLink) {
        epoch = openLink.epoch();
        nextLinkSequence = openLink.nextLinkSequence();
        replica.verifySeenEntry(epoch, new JournalEnd(openLink.seenEpoch(), openLink.seenPosition()));
        progress = replica.canAppend(epoch) ? sequencer.getProgress(openLink.linkId()) : null;
    }

    void onOrderInput(Frame input) {
        Requests.checkFormat(input.decode(orderDecoder).request());
        append(input, orderDecoder.session(), input.getPayloadLength(orderDecoder));
    }

    void onLoginInput(Frame input) {
        CancelOnDisconnect.checkGracePeriodMs(input.decode(loginDecoder).cancelOnDisconnectMs());
        append(input, loginDecoder.session(), input.getPayloadLength(loginDecoder));
    }

    // A malformed input must not be journaled: it would stop every replica, again at each replay.
    private void append(Frame input, int session, int excessLength) {
        if (session < 1 || session > MarketRules.MAX_SESSION || excessLength != 0) {
            throw new ProtocolException("malformed input of session " + session + " with length " + input.getLength());
        }
        long linkSequence = nextLinkSequence++;
        if (progress != null && replica.canAppend(epoch)) {
            sequencer.appendLinkInput(progress, linkSequence, input);
        }
    }
}
