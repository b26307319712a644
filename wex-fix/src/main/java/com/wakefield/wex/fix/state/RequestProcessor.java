package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.jspecify.annotations.Nullable;

/** Applies members' application messages: it refuses each, or turns it into a native request. */
final class RequestProcessor {
    private static final short NO_REASON = 0;

    private final FixState state;
    private final Outbox outbox;

    RequestProcessor(FixState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
    }

    void onRequest(SessionState session, FixRequestInputDecoder input) {
        state.getListener().onRequestInput();
        session.nextInboundSeqNum = input.msgSeqNum() + 1;
        if (input.msgType() == FIX44MsgTypes.OrderStatusRequest) {
            onStatusRequest(session, input);
            return;
        }
        Action action = input.request().action();
        long fingerprint = ClOrdIds.computeFingerprint(input);
        if (session.usedClOrdIds.contains(fingerprint)) {
            onDuplicate(session, input, fingerprint);
            return;
        }
        short reason = input.refusalReason();
        // Past the limit a cancel's ID is not recorded. Repeating it is harmless, as no new order can follow.
        if (session.usedClOrdIds.size() < state.getDay().maxClOrdIdCount()) {
            session.usedClOrdIds.add(fingerprint);
        } else if (!Requests.isCancel(action)) {
            reason = FixReason.CL_ORD_ID_LIMIT.getCode();
        }
        switch (action) {
            case ENTER -> onNewOrder(session, input, fingerprint, reason);
            case MASS_CANCEL -> onMassCancel(session, input, reason);
            default -> onCancelOrReplace(session, input, fingerprint, reason);
        }
    }

    /** Cancels all orders of {@code session} with a mass cancel that has no ClOrdID and gets no report. */
    void cancelAllOrders(SessionState session) {
        FixRequestInputEncoder encoder = new FixRequestInputEncoder();
        Frame input = new Frame().wrap(Frame.allocate(encoder), 0);
        encoder.request().action(Action.MASS_CANCEL);
        forward(session, input.decode(new FixRequestInputDecoder()), 0, Symbols.ALL);
    }

    /**
     * Answers {@code input} with the reject that belongs to its message type.
     *
     * @param order what the reject reports as the order's current state, if there is one
     */
    void sendReject(SessionState session, FixRequestInputDecoder input, @Nullable Order order, short reason) {
        FixOrderMessageEncoder message = switch (input.request().action()) {
            case ENTER -> outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.Rejected);
            case CANCEL ->
                outbox.startOrderMessage(FIX44MsgTypes.OrderCancelReject, CxlRejResponseToValues.OrderCancelRequest);
            case REPLACE ->
                outbox.startOrderMessage(
                        FIX44MsgTypes.OrderCancelReject, CxlRejResponseToValues.OrderCancelReplaceRequest);
            default -> startMassCancelReport(input);
        };
        if (order == null) {
            describeRejectedOrder(input, message.order());
        } else {
            outbox.setOrder(order);
        }
        ClOrdIds.copyId(input, message.order());
        ClOrdIds.copyTargetIdToOrig(input, message);
        message.reason(reason).execSequence(++session.ownExecIdCount);
        outbox.sendOrderMessage(session);
    }

    FixOrderMessageEncoder startMassCancelReport(FixRequestInputDecoder input) {
        long symbol = input.request().symbol();
        FixOrderMessageEncoder message = outbox.startOrderMessage(
                FIX44MsgTypes.OrderMassCancelReport,
                symbol == Symbols.ALL
                        ? MassCancelRequestTypeValues.CancelAllOrders
                        : MassCancelRequestTypeValues.CancelOrdersForASecurity);
        ClOrdIds.copyId(input, message.order().symbol(symbol));
        return message;
    }

    private void onNewOrder(SessionState session, FixRequestInputDecoder input, long fingerprint, short reason) {
        // Storing a busy order would make refusing it nearly as expensive as accepting it.
        if (reason == FixReason.BUSY.getCode()) {
            sendReject(session, input, null, reason);
            return;
        }
        OrderTable orders = session.getOwnOrders();
        Order order = orders.addOrder(reason == NO_REASON ? session.getNextRequestId() : 0);
        orders.addAlias(order, fingerprint);
        describeRejectedOrder(input, order.update());
        ClOrdIds.copyId(input, order.update());
        if (reason == NO_REASON) {
            order.update()
                    .status((byte) OrdStatusValues.PendingNew)
                    .leavesQuantity(input.request().quantity());
            forward(session, input, 0, input.request().symbol());
        } else {
            sendReject(session, input, order, reason);
            orders.retainClosedOrder(order);
        }
    }

    private void onCancelOrReplace(SessionState session, FixRequestInputDecoder input, long fingerprint, short reason) {
        Order order = findTarget(session, input);
        if (order == null || !order.isOpen()) {
            sendReject(session, input, order, (order == null ? FixReason.UNKNOWN_ORDER : FixReason.NOT_OPEN).getCode());
            return;
        }
        // The ID names the order even if the request fails, so a cancel works behind a replace that gets busy.
        if (reason != FixReason.CL_ORD_ID_LIMIT.getCode()
                || session.unrecordedAliasCount++ < SessionState.MAX_UNRECORDED_ALIAS_COUNT) {
            session.getOwnOrders().addAlias(order, fingerprint);
        }
        if (reason != NO_REASON) {
            sendReject(session, input, order, reason);
        } else if (input.request().action() == Action.REPLACE && !hasSameTerms(input, order.read())) {
            sendReject(session, input, order, FixReason.UNCHANGEABLE_FIELD.getCode());
        } else {
            forward(session, input, order.read().firstOrderId(), order.read().symbol());
        }
    }

    private void onMassCancel(SessionState session, FixRequestInputDecoder input, short reason) {
        if (reason == NO_REASON) {
            forward(session, input, 0, input.request().symbol());
        } else {
            sendReject(session, input, null, reason);
        }
    }

    private void onDuplicate(SessionState session, FixRequestInputDecoder input, long fingerprint) {
        boolean isNewOrder = input.request().action() == Action.ENTER;
        Order order = isNewOrder ? session.getOwnOrders().findByFingerprint(fingerprint) : findTarget(session, input);
        if (isNewOrder && order != null && Booleans.decode(input.possResend())) {
            outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.OrderStatus);
            outbox.setOrder(order);
            outbox.sendOrderMessage(session);
        } else {
            sendReject(session, input, order, FixReason.DUPLICATE_CL_ORD_ID.getCode());
        }
    }

    private void onStatusRequest(SessionState session, FixRequestInputDecoder input) {
        Order order = findTarget(session, input);
        FixOrderMessageEncoder message =
                outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.OrderStatus);
        ClOrdIds.copyIdToOrig(input, message);
        if (order == null) {
            describeRejectedOrder(
                    input, message.reason(FixReason.UNKNOWN_ORDER.getCode()).order());
            ClOrdIds.copyTargetId(input, message.order());
        } else {
            outbox.setOrder(order);
        }
        outbox.sendOrderMessage(session);
    }

    private void forward(SessionState session, FixRequestInputDecoder input, long firstOrderId, long symbol) {
        state.getListener().onRequest(session, session.pendingRequests.add(input, firstOrderId, symbol));
    }

    private static @Nullable Order findTarget(SessionState session, FixRequestInputDecoder input) {
        return session.getOwnOrders().findByFingerprint(ClOrdIds.computeTargetFingerprint(input));
    }

    private static boolean hasSameTerms(FixRequestInputDecoder replace, FixOrderDecoder order) {
        return replace.request().symbol() == order.symbol()
                && replace.request().orderType() == OrderType.LIMIT
                && replace.side() == order.side()
                && replace.timeInForce() == order.timeInForce();
    }

    private static void describeRejectedOrder(FixRequestInputDecoder input, FixOrderEncoder order) {
        RequestDecoder request = input.request();
        order.session(input.session())
                .symbol(request.symbol())
                .price(request.price())
                .quantity(request.quantity())
                .side(input.side())
                .timeInForce(input.timeInForce())
                .status((byte) OrdStatusValues.Rejected);
    }
}
