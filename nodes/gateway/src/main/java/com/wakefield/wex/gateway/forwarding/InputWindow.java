package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.SlotQueue;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.QueueDelayController;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The inputs that a gateway has forwarded to one partition and whose answers have not arrived. They are resent, with
 * their waits and deadlines, on each new link to a primary, which skips those that it already has.
 *
 * <p>The {@link CongestionWindow} limits their total cost. A session with less than half of its share in flight may
 * exceed it, so an overload falls on the sessions that send most.
 */
final class InputWindow {
    private static final int ARRIVAL_OFFSET = InputSlots.FRAME_AREA_LENGTH;
    private static final int SESSION_OFFSET = ARRIVAL_OFFSET + Long.BYTES;
    private static final int COST_OFFSET = SESSION_OFFSET + Integer.BYTES;
    private static final int SEND_TIME_OFFSET = COST_OFFSET + Integer.BYTES;
    private static final int COST_AT_SEND_OFFSET = SEND_TIME_OFFSET + Long.BYTES;
    private static final int SLOT_LENGTH = COST_AT_SEND_OFFSET + Long.BYTES;

    private static final int INITIAL_SLOT_COUNT = 256;

    /** A session with more than any window waiting would keep a queue in front of all others, so it gets less. */
    private static final int FLOOD_SHARE_DIVISOR = 8;

    /** A large batch is written in parts, to notice a full socket. */
    private static final int MAX_UNFLUSHED_BYTES = 32 * 1024;

    /**
     * Inputs that are sent within this time share one {@code InputTime}. They wait no longer for the iteration's end.
     */
    private static final long BATCH_DURATION_NS = MICROSECONDS.toNanos(200);

    /** {@link #resendAll} appends them at once, and a link closes if its unsent output exceeds its limit. */
    private static final int MAX_INPUT_COUNT =
            ConnectionOptions.INTERNAL.maxPendingBytes() / 2 / Requests.MAX_INPUT_FRAME_LENGTH;

    private static final long OUTDATED = Long.MIN_VALUE;

    private final EventLoop loop;
    private final OrderLimits limits;
    private final QueueDelayController delayController = new QueueDelayController();
    private final SlotQueue inputs = new SlotQueue(SLOT_LENGTH, INITIAL_SLOT_COUNT, 1);
    private final InputSlots frames = new InputSlots(inputs);

    private final CongestionWindow congestionWindow = new CongestionWindow();
    private final Frame frame = new Frame();
    private final OrderInputEncoder orderEncoder = new OrderInputEncoder();
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private int[] costsBySession = {};
    private int totalCost;
    private int activeSessionCount;

    /** The next sequence number when an input last had to wait. */
    private long heldSequence;

    private int usableSize;
    private long usableSizeNs = OUTDATED;
    private long pauseCheckNs;
    private long batchStartNs;

    InputWindow(EventLoop loop, OrderLimits limits) {
        this.loop = loop;
        this.limits = limits;
    }

    /** Returns the sequence number of the oldest unanswered input. */
    long getFirstSequence() {
        return inputs.getHeadSequence();
    }

    /** An input has to wait at the gateway. */
    void onInputHeld() {
        heldSequence = inputs.getTailSequence();
    }

    /** See {@link CongestionWindow#onLateAnswer}. */
    void onLateAnswer() {
        congestionWindow.onLateAnswer();
    }

    /** Returns whether a queue or a long silence holds inputs back, and not just the restart after an outage. */
    boolean isCongested() {
        return (isFull() && congestionWindow.isOverloaded()) || !isAnswering();
    }

    private boolean isFull() {
        return totalCost >= getSize();
    }

    /** Returns whether any session may send an input. */
    boolean hasCredit() {
        return totalCost < getUsableSize();
    }

    /** Returns whether {@code session}, which has {@code pendingCount} inputs waiting, may send one. */
    boolean hasCredit(int session, int pendingCount) {
        int sessionCost = session < costsBySession.length ? costsBySession[session] : 0;
        if (pendingCount > 0 && activeSessionCount > 1) {
            int maxSize = CongestionWindow.computeMaxSize(getOldestAgeNs());
            if (pendingCount > maxSize && sessionCost >= maxSize / FLOOD_SHARE_DIVISOR) {
                return false;
            }
        }
        return totalCost < getUsableSize() || 2L * (sessionCost + 1) * (activeSessionCount + 1) <= getUsableSize();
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
        buffer.putInt(slotOffset + SESSION_OFFSET, session);
        buffer.putInt(slotOffset + COST_OFFSET, cost);
        if (session >= costsBySession.length) {
            costsBySession = Arrays.copyOf(costsBySession, 2 * session);
        }
        activeSessionCount += costsBySession[session] == 0 ? 1 : 0;
        costsBySession[session] += cost;
        totalCost += cost;
        congestionWindow.onSend(cost);
        buffer.putLong(slotOffset + SEND_TIME_OFFSET, loop.getRunningClock().getNowNs());
        buffer.putInt(slotOffset + COST_AT_SEND_OFFSET, totalCost);
        Connection connection = primary.getConnection();
        boolean isBatchOld = loop.getNowNs() - batchStartNs > BATCH_DURATION_NS;
        if ((isBatchOld && primary.getTimeWriter().hasUnwrittenBatch())
                || connection.getPendingBytes() >= MAX_UNFLUSHED_BYTES) {
            flush(connection);
        }
        if (isBatchOld || connection.getPendingBytes() == 0) {
            startBatch(primary);
        }
        appendInput(primary, input, offset, arrivalNs);
        return inputs.getTailSequence() - 1;
    }

    /** {@code hasBacklog} tells whether cancels have been held for longer than an order may be. */
    void resendAll(ReplicaLink primary, boolean hasBacklog) {
        if (hasBacklog) {
            congestionWindow.restart(totalCost);
            usableSizeNs = OUTDATED;
        }
        startBatch(primary);
        for (long sequence = inputs.getHeadSequence(); sequence < inputs.getTailSequence(); sequence++) {
            int slotOffset = inputs.getOffset(sequence);
            long arrivalNs = inputs.getBuffer().getLong(slotOffset + ARRIVAL_OFFSET);
            appendInput(primary, frames.getFrameBuffer(slotOffset), frames.getFrameOffset(slotOffset), arrivalNs);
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

    /**
     * The inputs up to {@code linkSequence} are answered, not before {@code arrivalNs}. The nodes have measured a wait
     * of {@code queuedNs}.
     */
    void acknowledge(long linkSequence, long queuedNs, long arrivalNs) {
        if (linkSequence >= inputs.getTailSequence()) {
            throw new ProtocolException("linkSequence " + linkSequence + " was never sent");
        }
        if (linkSequence < inputs.getHeadSequence()) {
            return;
        }
        MutableDirectBuffer buffer = inputs.getBuffer();
        long sendNs = buffer.getLong(inputs.getOffset(linkSequence) + SEND_TIME_OFFSET);
        int costAtSend = buffer.getInt(inputs.getOffset(linkSequence) + COST_AT_SEND_OFFSET);
        int previousCost = totalCost;
        while (inputs.getHeadSequence() <= linkSequence) {
            int cost = buffer.getInt(inputs.getHeadOffset() + COST_OFFSET);
            int session = buffer.getInt(inputs.getHeadOffset() + SESSION_OFFSET);
            costsBySession[session] -= cost;
            activeSessionCount -= costsBySession[session] == 0 ? 1 : 0;
            totalCost -= cost;
            frames.removeHead();
        }
        long runningNs = loop.getRunningClock().getNowNs();
        detectPause(runningNs, arrivalNs);
        long latencyNs = delayController.onAcknowledge(linkSequence, runningNs);
        if (latencyNs >= 0) {
            loop.getStageLatencies().record(Stage.PARTITION, latencyNs);
        }
        usableSizeNs = OUTDATED;
        congestionWindow.onAnswer(
                costAtSend,
                previousCost,
                totalCost,
                runningNs - sendNs,
                delayController.getEstimator().getBaseRoundTripNs(),
                queuedNs,
                heldSequence > linkSequence,
                runningNs);
    }

    /**
     * Since the previous call, this process may have been paused, or the partition silent until {@code silenceEndNs}.
     */
    private void detectPause(long runningNs, long silenceEndNs) {
        long startNs = Math.max(pauseCheckNs, loop.getNowNs() - limits.getMaxDelayNs());
        long intervalNs = loop.getRunningClock().measureSinceNs(startNs);
        long silenceNs = Math.max(0, intervalNs - loop.getRunningClock().measureSinceNs(silenceEndNs));
        long lateNs =
                Math.max(0, getOldestAgeNs() - delayController.getEstimator().getBaseRoundTripNs());
        long ownPauseNs = loop.getNowNs() - startNs - intervalNs;
        congestionWindow.onPause(ownPauseNs + Math.min(silenceNs, lateNs), runningNs);
        pauseCheckNs = loop.getNowNs();
    }

    /**
     * Returns the size, or 0 at the capacity or while the partition does not answer. All inputs of one read share the
     * result.
     */
    private int getUsableSize() {
        if (inputs.getTailSequence() - inputs.getHeadSequence() >= MAX_INPUT_COUNT) {
            return 0;
        }
        if (usableSizeNs != loop.getNowNs()) {
            usableSizeNs = loop.getNowNs();
            usableSize = isAnswering() ? getSize() : 0;
        }
        return usableSize;
    }

    private int getSize() {
        return congestionWindow.getSize(getOldestAgeNs());
    }

    private long getOldestAgeNs() {
        return delayController.getOldestAgeNs(loop.getRunningClock().getNowNs());
    }

    /** A silent partition may only be paused, so it gets inputs until the oldest is later than an order may be. */
    boolean isAnswering() {
        return delayController.getTransitDelayNs(loop.getRunningClock().getNowNs()) <= limits.getMaxDelayNs();
    }

    /** An input's {@code queuedUs} counts until it is appended, and its batch's {@code InputTime} from then on. */
    private void startBatch(ReplicaLink primary) {
        batchStartNs = loop.getNowNs();
        primary.getTimeWriter().append(primary.getProber().getPeerClock().toPeerTimeNs(batchStartNs));
        primary.getProber().requestProbe();
    }

    private void flush(Connection connection) {
        boolean wasBlocked = connection.isWriteBlocked();
        connection.flushIfDue();
        if (connection.isWriteBlocked() && !wasBlocked) {
            long runningNs = loop.getRunningClock().getNowNs();
            detectPause(runningNs, loop.getEarliestArrivalNs());
            congestionWindow.onWriteBlocked(totalCost, runningNs);
            usableSizeNs = OUTDATED;
        }
    }

    /** The copy of an order gets its wait so far, and its deadline on the primary's clock. */
    private void appendInput(ReplicaLink primary, DirectBuffer source, int offset, long arrivalNs) {
        if (frame.wrap(source, offset).getType() != OrderInputEncoder.TEMPLATE_ID) {
            primary.getConnection().appendFrames(source, offset, frame.getLength());
            return;
        }
        frame.decode(orderDecoder);
        long waitNs = limits.measureWaitNs(MICROSECONDS.toNanos(orderDecoder.queuedUs()), arrivalNs);
        long deadlineNs = orderDecoder.deadlineNs();
        boolean isCancel = Requests.isCancel(orderDecoder.request().action());
        primary.getConnection()
                .appendCopy(orderEncoder, frame)
                .queuedUs(Requests.toQueuedUs(isCancel ? limits.computeQueuedNs(waitNs, deadlineNs) : waitNs))
                .deadlineNs(
                        isCancel
                                ? OrderLimits.NO_DEADLINE
                                : primary.getProber().getPeerClock().toPeerTimeNs(deadlineNs));
    }
}
