package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.gateway.forwarding.InputSlots;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.QueueDelayController;
import com.wakefield.wex.transport.SlotQueue;
import com.wakefield.wex.transport.StageLatencies.Stage;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RunningClock;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The inputs that a gateway has forwarded to one partition and whose answers have not arrived. They are resent, with
 * their waits and deadlines, on each new link to a primary, which skips those that it already has.
 *
 * <p>Their total cost is limited to the partition's credit rate times the sum of the queueing allowance, the lowest
 * recent latency and the link's jitter. So distance alone never exhausts the window. A session may have a multiple of
 * the free part in flight, so the sessions that send most leave room for the others.
 */
final class InputWindow {
    private static final int ARRIVAL_OFFSET = InputSlots.FRAME_AREA_LENGTH;
    private static final int DEADLINE_OFFSET = ARRIVAL_OFFSET + Long.BYTES;
    private static final int EARLIER_QUEUED_OFFSET = DEADLINE_OFFSET + Long.BYTES;
    private static final int SESSION_OFFSET = EARLIER_QUEUED_OFFSET + Long.BYTES;
    private static final int COST_OFFSET = SESSION_OFFSET + Integer.BYTES;
    private static final int SLOT_LENGTH = COST_OFFSET + Integer.BYTES;

    private static final long QUEUEING_ALLOWANCE_NS = MILLISECONDS.toNanos(2);
    private static final int MIN_WINDOW_SIZE = 256;

    /** One session can use 4/5 of the window, and each of n sessions 4/(4n + 1). */
    private static final int SESSION_SHARE_OF_FREE_SIZE = 4;

    // A session with more than a whole window waiting would keep its share full, as a queue in front of all others.
    private static final int FLOOD_SHARE_DIVISOR = 8;
    private static final int MIN_FLOOD_SIZE = 1_024;

    /** A large batch is written in parts, to notice a full socket. */
    private static final int MAX_UNFLUSHED_BYTES = 32 * 1024;

    /** Per round trip, after a full socket has halved the window. */
    private static final double CONGESTION_WINDOW_GROWTH = 1.05;

    /** Inputs that are sent within this time share one {@code InputTime}. */
    private static final long BATCH_DURATION_NS = MICROSECONDS.toNanos(200);

    private final EventLoop loop;
    private final OrderLimits limits;
    private final QueueDelayController delayController;
    private final SlotQueue inputs = new SlotQueue(SLOT_LENGTH, MIN_WINDOW_SIZE, 1);
    private final InputSlots frames = new InputSlots(inputs);

    /** Each answer ends a step of this clock, so the partition's silences are its pauses. */
    private final RunningClock answerClock = new RunningClock(0);

    private final Frame frame = new Frame();
    private final OrderInputEncoder orderEncoder = new OrderInputEncoder();
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private int[] costsBySession = {};
    private int totalCost;
    private boolean hasStandingQueue;
    private int windowSize = MIN_WINDOW_SIZE;
    private int congestionWindowSize = Integer.MAX_VALUE;
    private long batchStartNs;

    InputWindow(EventLoop loop, OrderLimits limits, QueueDelayController delayController) {
        this.loop = loop;
        this.limits = limits;
        this.delayController = delayController;
    }

    /** Returns the sequence number of the oldest unanswered input. */
    long getFirstSequence() {
        return inputs.getHeadSequence();
    }

    /**
     * Late answers show a queue. A silent partition may only be paused, so it gets inputs until the oldest is later
     * than an order may be.
     */
    boolean hasCredit() {
        return totalCost < windowSize
                && !hasStandingQueue
                && delayController.getTransitDelayNs(loop.getRunningClock().getNowNs()) <= limits.getMaxDelayNs();
    }

    /** Returns whether {@code session}, which has {@code pendingCount} inputs waiting, may send one. */
    boolean hasCredit(int session, int pendingCount) {
        int sessionCost = session < costsBySession.length ? costsBySession[session] : 0;
        if (pendingCount > windowSize && sessionCost >= Math.max(MIN_FLOOD_SIZE, windowSize / FLOOD_SHARE_DIVISOR)) {
            return false;
        }
        return sessionCost < SESSION_SHARE_OF_FREE_SIZE * (windowSize - totalCost) && hasCredit();
    }

    /**
     * Sends the input at {@code offset}, which has waited since {@code arrivalNs} and costs as much as {@code cost}
     * orders. Returns its sequence number.
     */
    long send(ReplicaLink primary, int session, DirectBuffer input, int offset, int cost, long arrivalNs) {
        delayController.onSend(inputs.getTailSequence(), loop.getRunningClock().getNowNs());
        int slotOffset = frames.addFrame(input, offset);
        MutableDirectBuffer buffer = inputs.getBuffer();
        buffer.putLong(slotOffset + ARRIVAL_OFFSET, arrivalNs);
        if (frame.wrap(input, offset).getType() == OrderInputDecoder.TEMPLATE_ID) {
            // Each copy that is sent overwrites these fields.
            buffer.putLong(
                    slotOffset + DEADLINE_OFFSET, frame.decode(orderDecoder).deadlineNs());
            buffer.putLong(slotOffset + EARLIER_QUEUED_OFFSET, MICROSECONDS.toNanos(orderDecoder.queuedUs()));
        }
        buffer.putInt(slotOffset + SESSION_OFFSET, session);
        buffer.putInt(slotOffset + COST_OFFSET, cost);
        if (session >= costsBySession.length) {
            costsBySession = Arrays.copyOf(costsBySession, 2 * session);
        }
        costsBySession[session] += cost;
        totalCost += cost;
        if (loop.getNowNs() - batchStartNs > BATCH_DURATION_NS
                || primary.getConnection().getPendingBytes() == 0) {
            startBatch(primary);
        }
        appendInput(primary, slotOffset);
        if (primary.getConnection().getPendingBytes() >= MAX_UNFLUSHED_BYTES) {
            flush(primary.getConnection());
        }
        return inputs.getTailSequence() - 1;
    }

    void resendAll(ReplicaLink primary) {
        startBatch(primary);
        for (long sequence = inputs.getHeadSequence(); sequence < inputs.getTailSequence(); sequence++) {
            appendInput(primary, inputs.getOffset(sequence));
        }
    }

    /** Makes any later resend of the LoginInput with {@code loginToken} an input without effect. */
    void disableLogin(long loginToken) {
        for (long sequence = inputs.getHeadSequence(); sequence < inputs.getTailSequence(); sequence++) {
            Frame input = frame.wrap(inputs.getBuffer(), inputs.getOffset(sequence));
            if (input.getType() == LoginInputDecoder.TEMPLATE_ID
                    && input.decode(new LoginInputDecoder()).loginToken() == loginToken) {
                new LoginInputEncoder()
                        .wrap(inputs.getBuffer(), input.getOffset() + Frame.HEADER_LENGTH)
                        .loginNumber(0)
                        .loginFlags((short) 0);
            }
        }
    }

    void acknowledge(long linkSequence) {
        if (linkSequence >= inputs.getTailSequence()) {
            throw new ProtocolException("linkSequence " + linkSequence + " was never sent");
        }
        boolean hasAnswers = inputs.getHeadSequence() <= linkSequence;
        while (inputs.getHeadSequence() <= linkSequence) {
            int cost = inputs.getBuffer().getInt(inputs.getHeadOffset() + COST_OFFSET);
            costsBySession[inputs.getBuffer().getInt(inputs.getHeadOffset() + SESSION_OFFSET)] -= cost;
            totalCost -= cost;
            frames.removeHead();
        }
        long runningNs = loop.getRunningClock().getNowNs();
        long latencyNs = delayController.onAcknowledge(linkSequence, runningNs);
        if (hasAnswers) {
            answerClock.advanceTo(runningNs);
            long queueDelayNs = delayController.getQueueDelayNs(runningNs);
            hasStandingQueue = answerClock.measureSinceNs(runningNs - queueDelayNs) > OrderLimits.MAX_QUEUED_NS;
        }
        if (latencyNs >= 0) {
            loop.getStageLatencies().record(Stage.PARTITION, latencyNs);
            congestionWindowSize = (int) Math.min(Integer.MAX_VALUE, congestionWindowSize * CONGESTION_WINDOW_GROWTH);
        }
    }

    void setCredit(int creditPerMs, long jitterMarginNs) {
        long durationNs = QUEUEING_ALLOWANCE_NS
                + jitterMarginNs
                + delayController.getEstimator().getBaseRoundTripNs();
        long creditSize = creditPerMs * durationNs / MILLISECONDS.toNanos(1);
        windowSize = (int) Math.max(MIN_WINDOW_SIZE, Math.min(creditSize, congestionWindowSize));
    }

    /** An input's {@code queuedUs} counts until it is appended, and its batch's {@code InputTime} from then on. */
    private void startBatch(ReplicaLink primary) {
        batchStartNs = loop.getNowNs();
        primary.getTimeWriter().append(primary.getProber().getPeerClock().toPeerTimeNs(batchStartNs));
        primary.getProber().requestProbe();
    }

    /** Behind a full socket, the inputs of all sessions would wait in one line. Here, each session has its own. */
    private void flush(Connection connection) {
        boolean wasBlocked = connection.isWriteBlocked();
        connection.flushUnlessPaced();
        if (connection.isWriteBlocked() && !wasBlocked) {
            congestionWindowSize = Math.max(MIN_WINDOW_SIZE, totalCost / 2);
            windowSize = Math.min(windowSize, congestionWindowSize);
        }
    }

    private void appendInput(ReplicaLink primary, int slotOffset) {
        MutableDirectBuffer buffer = inputs.getBuffer();
        long arrivalNs = buffer.getLong(slotOffset + ARRIVAL_OFFSET);
        Frame input = frame.wrap(frames.getFrameBuffer(slotOffset), frames.getFrameOffset(slotOffset));
        if (input.getType() == OrderInputEncoder.TEMPLATE_ID) {
            long waitNs = limits.measureWaitNs(buffer.getLong(slotOffset + EARLIER_QUEUED_OFFSET), arrivalNs);
            long deadlineNs = buffer.getLong(slotOffset + DEADLINE_OFFSET);
            orderEncoder.wrap(frames.getFrameBuffer(slotOffset), input.getOffset() + Frame.HEADER_LENGTH);
            if (Requests.isCancel(input.decode(orderDecoder).request().action())) {
                orderEncoder
                        .queuedUs(Requests.toQueuedUs(limits.computeQueuedNs(waitNs, deadlineNs)))
                        .deadlineNs(OrderLimits.NO_DEADLINE);
            } else {
                orderEncoder
                        .queuedUs(Requests.toQueuedUs(waitNs))
                        .deadlineNs(primary.getProber().getPeerClock().toPeerTimeNs(deadlineNs));
            }
        }
        primary.getConnection().appendFrames(input.getBuffer(), input.getOffset(), input.getLength());
    }
}
