package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.StageLatencies.Stage;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The path of one login's inputs to one partition. The login itself goes first, and nothing follows it until the
 * partition has confirmed it and returned the session's mark.
 */
final class SessionRoute {
    /** Past this many held inputs, which in practice are cancels, TCP backpressure slows the member. */
    static final int MAX_HELD_COUNT = 250_000;

    private final EventLoop loop;
    private final PartitionClient partition;
    private final MemberOutput output;
    private final HeldInputs heldInputs = new HeldInputs(this::refuseExpiredOrder);
    private @Nullable DirectBuffer unsentLogin;
    private boolean confirmed;
    private long mark;
    private boolean waiting;
    private boolean full;
    private boolean closed;

    SessionRoute(EventLoop loop, PartitionClient partition, MemberOutput output, DirectBuffer loginInput) {
        this.loop = loop;
        this.partition = partition;
        this.output = output;
        this.unsentLogin = loginInput;
        startWaiting();
        partition.forwardHeldInputs();
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** Once the login is confirmed, this holds for every symbol that an earlier login can have traded here. */
    boolean hasSymbol(long symbol) {
        return partition.hasSymbol(symbol);
    }

    int getHeldBytes() {
        return waiting ? heldInputs.size() * HeldInputs.SLOT_LENGTH : 0;
    }

    void trimBuffers() {
        heldInputs.trimCapacity();
    }

    /** The partition has accepted the login, and no order ID above {@code highestOrderId} has taken effect. */
    void confirm(long highestOrderId) {
        confirmed = true;
        mark = highestOrderId;
        partition.forwardHeldInputs();
    }

    /** Forwards an OrderInput frame, or holds it. */
    void submit(DirectBuffer input) {
        if (confirmed && !waiting && partition.hasCredit()) {
            partition.forward(input, 0, input.capacity());
        } else {
            heldInputs.add(input, loop.getNowNs());
            startWaiting();
            updateFull();
        }
    }

    /**
     * Answers an enter or replace that is not forwarded. BUSY and REJECTED promise that no copy of the ID took effect.
     * That is known only for a new ID above the mark of this login; any other gets UNAVAILABLE.
     */
    void refuseOrder(RequestDecoder request, boolean knownDuplicate, ReportType type, Reason reason) {
        boolean isUnusedId = confirmed && request.orderId() > mark && !knownDuplicate;
        output.refuse(request, partition.getIndex(), isUnusedId ? type : ReportType.UNAVAILABLE, reason);
    }

    /** Forwards up to {@code maxCount} held inputs while the partition has credit, and returns how many. */
    int forwardHeldInputs(int maxCount) {
        if (closed) {
            return 0;
        }
        if (unsentLogin != null) {
            partition.forward(unsentLogin, 0, unsentLogin.capacity());
            unsentLogin = null;
        }
        expireHeldOrders();
        int count = 0;
        while (confirmed && count < maxCount && heldInputs.size() > 0 && partition.hasCredit()) {
            loop.getStageLatencies().record(Stage.QUEUE, heldInputs.forwardOldest(partition, loop.getNowNs()));
            count++;
        }
        return count;
    }

    void expireHeldOrders() {
        heldInputs.expireOrders(loop.getNowNs(), partition.getMaxWaitNs());
    }

    /** Returns whether the partition must keep this route among its waiting routes. */
    boolean continueWaiting() {
        updateFull();
        waiting = !closed && (unsentLogin != null || heldInputs.size() > 0);
        return waiting;
    }

    /** Drops the held inputs. They are unanswered, so the member resends them after its next login. */
    void close() {
        closed = true;
    }

    private void startWaiting() {
        if (!waiting) {
            waiting = true;
            partition.addWaitingRoute(this);
        }
    }

    private void updateFull() {
        if (full != (heldInputs.size() >= MAX_HELD_COUNT)) {
            full = !full;
            output.onRouteFullChange(full);
        }
    }

    private void refuseExpiredOrder(OrderInputDecoder input) {
        partition.countBusyReply();
        refuseOrder(input.request(), Booleans.decode(input.knownDuplicate()), ReportType.BUSY, Reason.NONE);
    }
}
