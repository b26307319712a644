package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.transport.BaseLatency;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.SlotQueue;
import com.wakefield.wex.transport.StageLatencies;
import com.wakefield.wex.transport.StageLatencies.Stage;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The inputs that a gateway has forwarded to one partition and that are not yet acknowledged. They are resent to each
 * new primary, which skips those that it already has.
 *
 * <p>The window is the primary's credit rate times the sum of the queueing allowance, the lowest recent acknowledgement
 * latency and an allowance for jitter. That bounds queueing in socket buffers and at the primary, while distance alone
 * never exhausts the window.
 */
final class InputWindow {
    static final int MAX_INPUT_LENGTH = Requests.INPUT_FRAME_LENGTH;

    private static final long QUEUEING_ALLOWANCE_NS = MILLISECONDS.toNanos(2);
    private static final int MIN_WINDOW_SIZE = 256;

    private final SlotQueue inputs = new SlotQueue(BitUtil.align(MAX_INPUT_LENGTH, Long.BYTES), MIN_WINDOW_SIZE, 1);
    private final Frame frame = new Frame();
    private final StageLatencies latencies;
    private final BaseLatency baseLatency = new BaseLatency();
    private int windowSize = MIN_WINDOW_SIZE;
    private long timedSequence;
    private long timedSendNs;

    InputWindow(StageLatencies latencies) {
        this.latencies = latencies;
    }

    /** Returns the sequence number of the oldest unacknowledged input. */
    long getFirstSequence() {
        return inputs.getHeadSequence();
    }

    boolean hasCredit() {
        return inputs.size() < windowSize;
    }

    void add(DirectBuffer input, int offset, int length, long nowNs) {
        if (timedSequence < inputs.getHeadSequence()) {
            timedSequence = inputs.getTailSequence();
            timedSendNs = nowNs;
        }
        int slotOffset = inputs.addSlot();
        inputs.getBuffer().putBytes(slotOffset, input, offset, length);
    }

    void acknowledge(long linkSequence, long nowNs) {
        if (linkSequence >= inputs.getTailSequence()) {
            throw new ProtocolException("linkSequence " + linkSequence + " was never sent");
        }
        if (linkSequence >= inputs.getHeadSequence()) {
            if (timedSequence >= inputs.getHeadSequence() && timedSequence <= linkSequence) {
                latencies.record(Stage.PARTITION, nowNs - timedSendNs);
                baseLatency.addSample(nowNs - timedSendNs, nowNs);
            }
            inputs.removeSlots((int) (linkSequence + 1 - inputs.getHeadSequence()));
        }
    }

    void setCredit(int creditPerMs, long jitterAllowanceNs) {
        long size = creditPerMs
                * (QUEUEING_ALLOWANCE_NS + jitterAllowanceNs + baseLatency.getNs())
                / MILLISECONDS.toNanos(1);
        windowSize = (int) Math.max(MIN_WINDOW_SIZE, size);
    }

    void resendAll(Connection connection) {
        for (long sequence = inputs.getHeadSequence(); sequence < inputs.getTailSequence(); sequence++) {
            frame.wrap(inputs.getBuffer(), inputs.getOffset(sequence));
            connection.appendFrames(frame.getBuffer(), frame.getOffset(), frame.getLength());
        }
    }
}
