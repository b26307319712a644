package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.gateway.forwarding.PendingInputQueue.InputConsumer;
import com.wakefield.wex.gateway.forwarding.PendingInputQueue.InputPredicate;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RefusalCause;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The path of one login's inputs to one partition. Nothing is forwarded until the partition has confirmed the login and
 * returned the session's mark.
 */
public final class SessionRoute {
    /**
     * Past this many pending inputs, which in practice are cancels, TCP backpressure slows the member. That also delays
     * its requests for other partitions, so it applies only while this one takes inputs. Otherwise the limit is the
     * memory that {@code MemberConnections} allows.
     */
    static final int MAX_PENDING_COUNT = 250_000;

    /** A mass cancel takes the matcher about as long as this many orders, even if it removes none. */
    private static final int MASS_CANCEL_COST = 16;

    private final EventLoop loop;
    private final PartitionClient partition;
    private final InputForwarder forwarder;
    private final OrderLimits limits;
    private final MemberOutput output;
    private final int session;
    private final @Nullable HeldRefusals heldRefusals;
    private final int memberSessionCount;
    private final PendingInputQueue pendingInputs = new PendingInputQueue();
    private final CancelPacer cancelPacer = new CancelPacer();
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final InputPredicate overduePredicate = this::isHeldTooLong;
    private final InputConsumer forwardingHandler = this::forwardPendingInput;
    private final InputConsumer expiryHandler = this::refusePendingOrder;
    private final OrderInputEncoder massCancelEncoder = new OrderInputEncoder();
    private final UnsafeBuffer massCancelInput = Frame.allocate(massCancelEncoder);
    private boolean confirmed;

    /** At the confirmation. No earlier login's order above this ID has taken effect or will. */
    private long highestSequencedOrderId;

    private int clientFirstLoginNumber;

    private long lastLinkSequence;
    private long maxHoldNs;
    private boolean waiting;
    private boolean full;
    private boolean closed;

    /** {@code namesSentOrders} is whether the client's logins have {@code highestSentOrderId}. */
    public SessionRoute(
            EventLoop loop,
            PartitionClient partition,
            MemberOutput output,
            LoginId login,
            boolean namesSentOrders,
            int memberSessionCount) {
        this.memberSessionCount = memberSessionCount;
        this.heldRefusals = namesSentOrders ? null : new HeldRefusals(partition, output, login);
        this.loop = loop;
        this.partition = partition;
        this.forwarder = partition.getForwarder();
        this.limits = forwarder.getOrderLimits();
        this.output = output;
        this.session = login.session();
    }

    public boolean isConfirmed() {
        return confirmed;
    }

    /** Once the login is confirmed, this holds for every symbol that an earlier login can have traded here. */
    boolean hasSymbol(long symbol) {
        return partition.hasSymbol(symbol);
    }

    /** Returns whether the member awaits an answer that only the partition can give. */
    public boolean hasWaitingInput() {
        return pendingInputs.hasOverdueCancel() || !forwarder.isAcknowledged(lastLinkSequence);
    }

    /** Returns whether a partition that takes inputs has yet to answer one. */
    public boolean awaitsAnswer() {
        return confirmed
                && forwarder.isPrimaryAccepting()
                && (pendingInputs.size() > 0 || !forwarder.isAcknowledged(lastLinkSequence));
    }

    boolean hasOverdueCancel() {
        return pendingInputs.hasOverdueCancel();
    }

    public int getPendingBytes() {
        return waiting ? pendingInputs.size() * PendingInputQueue.SLOT_LENGTH : 0;
    }

    public void trimBuffers() {
        pendingInputs.trimCapacity();
        if (heldRefusals != null) {
            heldRefusals.trimCapacity();
        }
    }

    /** {@code status} shows this login as the session's current one. */
    public void onStatus(SessionStatusDecoder status) {
        if (heldRefusals != null) {
            heldRefusals.onSavedMark(status.highestOrderId());
        }
    }

    /** The partition has accepted the login, as {@code status} shows. */
    public void confirm(SessionStatusDecoder status) {
        confirmed = true;
        highestSequencedOrderId = status.highestSequencedOrderId();
        clientFirstLoginNumber = status.firstLoginNumber();
        forwarder.getScheduler().forwardPendingInputs();
    }

    /** Forwards {@code input}, which has waited since {@code arrivalNs}, or holds it, or refuses it as too old. */
    void submit(OrderInputDecoder input, long arrivalNs) {
        // If another copy may have taken effect, only the partition knows the answer. It expires this one too.
        if (isOverdue(input, arrivalNs, OrderLimits.MAX_QUEUED_NS)
                && !Requests.isCancel(input.request().action())
                && isUnusedId(input.request(), Booleans.decode(input.knownDuplicate()))) {
            boolean isUpstream = 2 * MICROSECONDS.toNanos(input.queuedUs()) > OrderLimits.MAX_QUEUED_NS;
            refuseAsBusy(input, isUpstream ? RefusalCause.UPSTREAM : RefusalCause.SOCKET);
        } else if (!waiting && mayForward(0)) {
            forward(input, arrivalNs);
        } else {
            pendingInputs.add(input, arrivalNs);
            startWaiting();
            updateFull();
        }
    }

    /**
     * Answers an enter or replace that is not forwarded. BUSY and REJECTED promise that no copy of the ID from this or
     * an earlier login takes effect. That is known only for a new ID above the partition's mark; any other gets
     * UNAVAILABLE.
     */
    void refuseOrder(OrderInputDecoder input, ReportType type, Reason reason) {
        boolean isFinal = isUnusedId(input.request(), Booleans.decode(input.knownDuplicate()));
        Frame refusal = output.encodeRefusal(
                input.request(),
                attributes.wrap(input),
                partition.getIndex(),
                isFinal ? type : ReportType.UNAVAILABLE,
                reason);
        if (isFinal && heldRefusals != null) {
            heldRefusals.addRefusal(refusal, loop.getNowNs() + limits.getMaxDelayNs());
        } else {
            output.sendRefusal(refusal);
        }
    }

    /** Removes the pending inputs that {@code filter} does not accept. The others keep their order. */
    void retainPendingInputs(Predicate<RequestDecoder> filter) {
        pendingInputs.retainInputs(filter);
    }

    /** Forwards up to {@code maxCount} pending inputs while the session has credit, and returns how many. */
    int forwardPendingInputs(int maxCount) {
        if (closed) {
            return 0;
        }

        expireOrders();
        int count = 0;
        while (count < maxCount && pendingInputs.size() > 0 && mayForward(pendingInputs.size())) {
            pendingInputs.removeOldest(forwardingHandler);
            count++;
        }
        return count;
    }

    void expireOrders() {
        maxHoldNs = forwarder.getMaxQueuedNs();
        pendingInputs.expireOrders(overduePredicate, expiryHandler);
    }

    /** Returns whether the scheduler must keep this route among its waiting routes. */
    boolean continueWaiting() {
        updateFull();
        waiting = !closed && pendingInputs.size() > 0;
        return waiting;
    }

    /** Drops the pending inputs. They are unanswered, so the member resends them after its next login. */
    public void close() {
        closed = true;
        pendingInputs.clear();
        if (heldRefusals != null) {
            heldRefusals.clear();
        }
    }

    private boolean isHeldTooLong(OrderInputDecoder input, long arrivalNs) {
        return isOverdue(input, arrivalNs, maxHoldNs);
    }

    private boolean isOverdue(OrderInputDecoder input, long arrivalNs, long maxQueuedNs) {
        long waitNs = limits.measureWaitNs(MICROSECONDS.toNanos(input.queuedUs()), arrivalNs);
        return limits.computeQueuedNs(waitNs, input.deadlineNs()) > maxQueuedNs;
    }

    private boolean isUnusedId(RequestDecoder request, boolean knownDuplicate) {
        return confirmed && request.orderId() > highestSequencedOrderId && !knownDuplicate;
    }

    private boolean mayForward(int pendingCount) {
        return confirmed && cancelPacer.admitsInput(loop.getNowNs()) && forwarder.hasCredit(session, pendingCount);
    }

    private void forward(OrderInputDecoder input, long arrivalNs) {
        if (Requests.isCancel(input.request().action())) {
            cancelPacer.onCancel(loop.getNowNs());
        } else {
            cancelPacer.onOrder();
        }
        int offset = input.offset() - Frame.HEADER_LENGTH;
        if (input.request().action() != Action.MASS_CANCEL) {
            lastLinkSequence = forwarder.forward(session, input.buffer(), offset, 1, arrivalNs);
            return;
        }
        massCancelInput.putBytes(0, input.buffer(), offset, Requests.INPUT_FRAME_LENGTH);
        if (input.firstLoginNumber() < 0) {
            // This client first sent it on a login whose number may have been stale in this partition.
            massCancelEncoder.firstLoginNumber(Math.max(-input.firstLoginNumber(), clientFirstLoginNumber));
        }
        // Each of the member's sessions takes the matcher at most as long as an order.
        int cost =
                MASS_CANCEL_COST + ((input.request().flags() & OrderFlags.ALL_SESSIONS) == 0 ? 0 : memberSessionCount);
        lastLinkSequence = forwarder.forward(session, massCancelInput, 0, cost, arrivalNs);
    }

    private void forwardPendingInput(OrderInputDecoder input, long arrivalNs) {
        loop.getStageLatencies().record(Stage.QUEUE, loop.getRunningClock().measureSinceNs(arrivalNs));
        forward(input, arrivalNs);
    }

    private void startWaiting() {
        if (!waiting) {
            waiting = true;
            forwarder.getScheduler().addWaitingRoute(this);
        }
    }

    private void updateFull() {
        if (full != (pendingInputs.size() >= MAX_PENDING_COUNT && forwarder.isPrimaryAccepting())) {
            full = !full;
            output.onRouteFullChange(full);
        }
    }

    private void refusePendingOrder(OrderInputDecoder input, long arrivalNs) {
        refuseAsBusy(input, confirmed && !forwarder.isStalled() ? RefusalCause.WINDOW : RefusalCause.STALL);
    }

    private void refuseAsBusy(OrderInputDecoder input, RefusalCause cause) {
        cancelPacer.onOrder();
        limits.recordRefusal(cause, input.deadlineNs());
        refuseOrder(input, ReportType.BUSY, Reason.NONE);
    }
}
