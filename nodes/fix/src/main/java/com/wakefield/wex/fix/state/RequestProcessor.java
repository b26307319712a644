package com.wakefield.wex.fix.state;

import static com.wakefield.wex.fix.state.ReplaceValidator.NO_TAG;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.orders.ClOrdIdSet;
import com.wakefield.wex.fix.orders.ClOrdIds;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.fix.orders.UsedClOrdIds;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixAliasInputDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies members' application messages: it refuses each, or turns it into a native request. */
final class RequestProcessor {
    private static final short NO_REASON = 0;

    // The IDs that a session has not used up stay in memory up to this fraction of its used ones.
    private static final int UNRECORDED_ALIAS_DIVISOR = 20;
    private static final int MIN_UNRECORDED_ALIAS_LIMIT = 1_000;

    /** The ClOrdIDs of member-wide mass cancels that a session may use past its limit. */
    private static final int MAX_EXTRA_CL_ORD_ID_COUNT = 1_000;

    private final FixState state;
    private final Outbox outbox;
    private final SideCancelProcessor sideCancels;

    /** Those of the input that {@link #onRequest} is applying. */
    private final AttributeDecoder attributes = new AttributeDecoder();

    private final PendingRequests.DuplicateHandler duplicateHandler = this::answerDuplicate;

    RequestProcessor(FixState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
        this.sideCancels = new SideCancelProcessor(outbox, this);
    }

    SideCancelProcessor getSideCancels() {
        return sideCancels;
    }

    void onRequest(SessionState session, FixRequestInputDecoder input) {
        if (input.msgType() == FIX44MsgTypes.OrderStatusRequest) {
            onStatusRequest(session, input);
            return;
        }
        UsedClOrdIds clOrdId = selectClOrdId(session, input);
        if (clOrdId.isUsed()) {
            // A reject that came first could be taken for the original's.
            if (!session.pendingRequests.tryAddDuplicate(clOrdId.findKey(), input)) {
                answerDuplicate(session, input);
            }
            return;
        }
        session.unresolvedAliases.remove(input.buffer(), ClOrdIds.getOffset(input));
        attributes.wrap(input);
        Action action = input.request().action();
        short reason = checkCancelFinality(session, input);
        // Busy would say that no earlier copy has taken effect.
        if (mayRepeatLostRequest(session, input)) {
            reason = FixReason.UNVERIFIABLE_RESEND.getCode();
        } else if (reason == NO_REASON && !Requests.isCancel(action) && !canForwardOrder(session, input)) {
            reason = FixReason.BUSY.getCode();
        }
        // Past the limit a cancel's ID is not recorded. Repeating it is harmless, as the session has no later order.
        long key = ClOrdIdSet.NO_KEY;
        boolean isMemberWide = coversOtherSessions(input);
        if ((!session.exceededMemoryShare && clOrdId.size() < state.getDay().maxClOrdIdCount())
                || (isMemberWide && session.extraClOrdIdCount++ < MAX_EXTRA_CL_ORD_ID_COUNT)) {
            clOrdId.markUsed();
            key = clOrdId.createKey();
        } else if ((isMemberWide || !Requests.isCancel(action)) && reason != FixReason.UNVERIFIABLE_RESEND.getCode()) {
            reason = FixReason.CL_ORD_ID_LIMIT.getCode();
        }
        switch (action) {
            case ENTER -> onNewOrder(session, input, isV2() ? clOrdId.createKey() : key, reason);
            case MASS_CANCEL -> onMassCancel(session, input, key, reason);
            default -> onCancelOrReplace(session, input, key, reason);
        }
    }

    void onAlias(SessionState session, FixAliasInputDecoder input) {
        int offset = input.offset() + FixAliasInputDecoder.clOrdIdEncodingOffset();
        int targetOffset = input.offset() + FixAliasInputDecoder.targetClOrdIdEncodingOffset();
        Order order = findOrder(session, input.buffer(), targetOffset);
        if (order != null) {
            addRefusedClOrdId(session, input.buffer(), offset, order);
        } else if (!isUsed(session, input.buffer(), offset)) {
            addUnresolvedAlias(session, input.buffer(), offset, targetOffset);
        }
    }

    /** Removes the selected pending request, whose answer has been sent, and answers its duplicates. */
    void completeRequest(SessionState session) {
        session.pendingRequests.removeSelected(session, duplicateHandler);
    }

    /** Cancels all orders of {@code session} with a mass cancel that has no ClOrdID and gets no report. */
    void cancelAllOrders(SessionState session) {
        forwardOwnCancel(session, Action.MASS_CANCEL, "", 0, Symbols.ALL);
    }

    /** Forwards a cancel or mass cancel that has no MsgType. {@code clOrdId} only determines its digest. */
    void forwardOwnCancel(SessionState session, Action action, String clOrdId, long firstOrderId, long symbol) {
        forward(session, createOwnInput(action, clOrdId), ClOrdIdSet.NO_KEY, firstOrderId, symbol);
    }

    /** Lets a replay of the partitions of {@code symbol} show that {@code clOrdId} is used. */
    void forwardDigestMarker(SessionState session, String clOrdId, long symbol) {
        FixRequestInputDecoder input = createOwnInput(Action.MASS_CANCEL, clOrdId);
        state.getListener()
                .onRequest(
                        session,
                        session.pendingRequests.addDigestMarker(input, computeDigest(input), symbol),
                        Attributes.NONE,
                        0);
    }

    private static FixRequestInputDecoder createOwnInput(Action action, String clOrdId) {
        FixRequestInputEncoder encoder = new FixRequestInputEncoder();
        Frame input = new Frame().wrap(Frame.allocate(encoder), 0);
        encoder.clOrdId(clOrdId).request().action(action);
        return input.decode(new FixRequestInputDecoder());
    }

    /**
     * Starts the reject that belongs to the message type of {@code input}.
     *
     * @param order what the reject reports as the order's current state, if there is one
     */
    FixOrderMessageEncoder startReject(
            SessionState session, FixRequestInputDecoder input, @Nullable Order order, short reason) {
        FixOrderMessageEncoder message = switch (input.request().action()) {
            case ENTER -> outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.Rejected);
            case CANCEL ->
                outbox.startOrderMessage(FIX44MsgTypes.OrderCancelReject, CxlRejResponseToValues.OrderCancelRequest);
            case REPLACE ->
                outbox.startOrderMessage(
                        FIX44MsgTypes.OrderCancelReject, CxlRejResponseToValues.OrderCancelReplaceRequest);
            default -> startMassCancelReport(session, input);
        };
        if (order == null) {
            describeRejectedOrder(input, message.order());
        } else {
            outbox.setOrder(order);
        }
        ClOrdIds.copyId(input, message.order());
        if (order == null || !order.hasClOrdId() || input.request().action() == Action.ENTER || isV2()) {
            ClOrdIds.copyTargetIdToOrig(input, message);
        } else {
            ClOrdIds.copyIdToOrig(order.read(), message);
        }
        if (reason == FixReason.BUSY.getCode()) {
            state.getListener().onBusyReply();
        } else if (input.request().action() == Action.CANCEL) {
            state.getListener().onCancelRefused(session);
        }
        outbox.replyTo(session, input);
        return message.reason(reason).execSequence(++session.ownExecIdCount);
    }

    FixOrderMessageEncoder startMassCancelReport(SessionState session, FixRequestInputDecoder input) {
        long symbol = input.request().symbol();
        FixOrderMessageEncoder message = outbox.startOrderMessage(
                FIX44MsgTypes.OrderMassCancelReport,
                symbol == Symbols.ALL
                        ? MassCancelRequestTypeValues.CancelAllOrders
                        : MassCancelRequestTypeValues.CancelOrdersForASecurity);
        ClOrdIds.copyId(input, message.order().symbol(symbol).side(input.side()));
        outbox.replyTo(session, input);
        return message.liquidity((short) (isBeforeV5() ? 0 : 1));
    }

    /**
     * Returns the refusal reason of {@code input}, whose ClOrdID is new. An order with PossResend that predates a
     * cancel was lost before it, and must not take effect after that cancel's answer.
     */
    private static short checkCancelFinality(SessionState session, FixRequestInputDecoder input) {
        if (Requests.isCancel(input.request().action())) {
            session.lastCancelMemberTimeMs = Math.max(session.lastCancelMemberTimeMs, input.memberTimeMs());
        } else if (input.refusalReason() == NO_REASON
                && Booleans.decode(input.possResend())
                && session.lastCancelMemberTimeMs != 0
                && input.memberTimeMs() <= session.lastCancelMemberTimeMs) {
            return FixReason.BUSY.getCode();
        }
        return input.refusalReason();
    }

    private boolean coversOtherSessions(FixRequestInputDecoder input) {
        return OrderFlags.coversAllSessions(input.request().flags())
                && input.refusalReason() == NO_REASON
                && !isBeforeV6();
    }

    /** Even a complete replay lacks the ClOrdIDs that were forwarded under an earlier format, or not at all. */
    private boolean mayRepeatLostRequest(SessionState session, FixRequestInputDecoder input) {
        boolean isUnverified = Booleans.decode(input.possResend())
                ? session.hasLostHistory || Booleans.decode(input.precedesReplay())
                : lacksEarlierOrders(session) || (Booleans.decode(input.precedesReplay()) && !isBeforeV5());
        return isUnverified && !Requests.isCancel(input.request().action()) && !isBeforeV4();
    }

    private boolean lacksEarlierOrders(SessionState session) {
        return session.hasUnrecoverableClOrdIds || (session.hasLostHistory && !session.hasReplayedDay && !isBeforeV4());
    }

    /** An order needs all earlier ClOrdIDs of its partition, and must not overtake a part of a mass cancel. */
    private static boolean canForwardOrder(SessionState session, FixRequestInputDecoder order) {
        return !Booleans.decode(order.precedesReplay())
                && !session.unsentCancels.hasSymbol(order.request().symbol());
    }

    private void onNewOrder(SessionState session, FixRequestInputDecoder input, long key, short reason) {
        // Storing a busy order would make refusing it nearly as expensive as accepting it. Without a key none is found.
        // An unverified ClOrdID may belong to an open order.
        if (reason == FixReason.BUSY.getCode()
                || reason == FixReason.UNVERIFIABLE_RESEND.getCode()
                || key == ClOrdIdSet.NO_KEY) {
            startRejectWithTag(session, input, null, reason);
            outbox.setOrderAttributes(attributes);
            outbox.sendOrderMessage(session);
            return;
        }
        OrderTable orders = session.getOwnOrders();
        Order order = orders.addOrder(reason == NO_REASON ? session.getNextRequestId() : 0);
        orders.addAlias(order, key);
        describeRejectedOrder(input, order.update());
        ClOrdIds.copyId(input, order.update());
        order.setFlags(input.request().flags(), state.getFormat());
        order.setAttributes(attributes);
        order.setRouteNumber(input.routeNumber());
        if (reason == NO_REASON) {
            order.update()
                    .status((byte) OrdStatusValues.PendingNew)
                    .leavesQuantity(input.request().quantity());
            if (!state.forwardsSideMasks()) {
                orders.indexSide(order);
            }
            forward(session, input, key, 0, input.request().symbol());
        } else {
            sendReject(session, input, order, reason);
            orders.retainClosedOrder(order);
        }
    }

    private void onCancelOrReplace(SessionState session, FixRequestInputDecoder input, long key, short reason) {
        Order order = findTarget(session, input);
        long refusedTarget = session.hasReplayedDay
                ? 0
                : findRefusedTarget(session, input.buffer(), ClOrdIds.getTargetOffset(input));
        if (order == null) {
            addUnresolvedAlias(session, input.buffer(), ClOrdIds.getOffset(input), ClOrdIds.getTargetOffset(input));
        }
        if (order == null && reason == FixReason.UNVERIFIABLE_RESEND.getCode()) {
            sendReject(session, input, null, reason);
            return;
        }
        // The ID names the order even if the request fails, so a cancel works behind a replace that gets busy.
        if (order != null && (order.isOpen() || !isBeforeV4())) {
            addAlias(session, input, order, key);
        }
        if (reason == NO_REASON && input.request().action() == Action.CANCEL && mustHoldCancel(session, order)) {
            session.pendingRequests.holdCancel(input, computeDigest(input), key, refusedTarget);
            return;
        }
        if (order == null || !order.isOpen()) {
            rejectForTarget(session, input, order);
            return;
        }
        int changedTag = input.request().action() == Action.REPLACE
                ? ReplaceValidator.findChangedTag(input, attributes, order, state.getFormat())
                : NO_TAG;
        if (reason != NO_REASON) {
            sendReject(session, input, order, reason);
        } else if (changedTag != NO_TAG) {
            startReject(session, input, order, FixReason.UNCHANGEABLE_FIELD.getCode())
                    .matchId(isV2() ? NO_TAG : changedTag);
            outbox.sendOrderMessage(session);
        } else {
            forward(
                    session,
                    input,
                    key,
                    order.read().firstOrderId(),
                    order.read().symbol());
            session.pendingRequests.setTargetKey(session.getOwnOrders().getFirstKey(order));
        }
    }

    /** Until some partition has been replayed, a new day looks the same as a lost journal. */
    private boolean mustHoldCancel(SessionState session, @Nullable Order target) {
        if (isBeforeV4() || session.hasReplayedDay) {
            return false;
        }
        return target == null
                ? session.hasLostHistory || session.replayedPartitions.isEmpty()
                : session.awaitsReplay(target);
    }

    /** Forwards or refuses the selected request {@code held}, unless it has to wait for a further replay. */
    void releaseCancel(SessionState session, FixRequestInputDecoder held) {
        Order order = isUsed(session, held.buffer(), ClOrdIds.getTargetOffset(held))
                ? null
                : findRefusedOrder(session, session.pendingRequests.getHeldTarget());
        if (order == null) {
            order = findTarget(session, held, session.pendingRequests.getHeldOrderId());
        }
        if (mustHoldCancel(session, order)) {
            return;
        }
        if (order == null || !order.isOpen()) {
            rejectForTarget(session, held, order);
            completeRequest(session);
        } else {
            session.pendingRequests.releaseCancel(
                    order.read(), session.getOwnOrders().getFirstKey(order));
            state.getListener().onRequest(session, held.request(), Attributes.NONE, 0);
        }
    }

    private void rejectForTarget(SessionState session, FixRequestInputDecoder input, @Nullable Order target) {
        FixReason reason = FixReason.NOT_OPEN;
        if (target == null) {
            // A cancel has no symbol, so its order could be in any partition.
            boolean isUnverified = hasUnreplayedPartition(session)
                    && (input.request().action() == Action.CANCEL || Booleans.decode(input.precedesReplay()));
            reason = isUnverified ? FixReason.UNVERIFIABLE_RESEND : FixReason.UNKNOWN_ORDER;
        }
        sendReject(session, input, target, reason.getCode());
    }

    /** Such a partition may have orders from before a loss of the journal that nothing has revealed. */
    private boolean hasUnreplayedPartition(SessionState session) {
        return !session.hasReplayedDay && !isBeforeV5();
    }

    private void addAlias(SessionState session, FixRequestInputDecoder input, Order order, long key) {
        if (key != ClOrdIdSet.NO_KEY) {
            session.getOwnOrders().addAlias(order, key);
        } else if (isBeforeV4()) {
            session.getOwnOrders().addAlias(order, createUnrecordedKey(session, input));
        } else {
            addRefusedClOrdId(session, input.buffer(), ClOrdIds.getOffset(input), order);
        }
    }

    private void addUnresolvedAlias(SessionState session, DirectBuffer buffer, int offset, int targetOffset) {
        long targetDigest = mustHoldCancel(session, null) ? resolveDigest(session, buffer, targetOffset) : 0;
        if (targetDigest != 0 && session.exceededMemoryShare) {
            addRefusedClOrdId(session, buffer, offset, targetDigest);
        } else if (targetDigest != 0) {
            session.unresolvedAliases.add(buffer, offset, targetDigest);
        }
    }

    /** Returns the digest under which a replay makes the order of the ClOrdID at {@code offset} known. */
    private long resolveDigest(SessionState session, DirectBuffer buffer, int offset) {
        long refusedTarget = findRefusedTarget(session, buffer, offset);
        long digest = UsedClOrdIds.isDigest(refusedTarget)
                ? refusedTarget
                : session.unresolvedAliases.findTargetDigest(buffer, offset);
        return digest == 0 ? UsedClOrdIds.computeDigest(buffer, offset) : digest;
    }

    private long createUnrecordedKey(SessionState session, FixRequestInputDecoder input) {
        int limit = getUnrecordedAliasLimit(session);
        boolean isAllowed = input.request().action() == Action.CANCEL ? isV2() : session.unrecordedAliasCount++ < limit;
        return isAllowed ? selectClOrdId(session, input).createKey() : ClOrdIdSet.NO_KEY;
    }

    void addRefusedClOrdId(SessionState session, DirectBuffer buffer, int offset, Order order) {
        if (order.read().firstOrderId() != 0) {
            session.refusedClOrdIds.add(
                    buffer, offset, order.read().firstOrderId(), getUnrecordedAliasLimit(session), outbox);
        }
    }

    void addRefusedClOrdId(SessionState session, DirectBuffer buffer, int offset, long targetDigest) {
        session.refusedClOrdIds.addUnresolved(buffer, offset, targetDigest, getUnrecordedAliasLimit(session), outbox);
    }

    private static int getUnrecordedAliasLimit(SessionState session) {
        return Math.max(MIN_UNRECORDED_ALIAS_LIMIT, session.usedClOrdIds.size() / UNRECORDED_ALIAS_DIVISOR);
    }

    private void onMassCancel(SessionState session, FixRequestInputDecoder input, long key, short reason) {
        if (SideCancelProcessor.isSideCancel(input) && sideCancels.tryStart(session, input, key)) {
            return;
        }
        if (reason == NO_REASON) {
            forward(session, input, key, 0, input.request().symbol());
        } else {
            sendReject(session, input, null, reason);
        }
    }

    void answerDuplicate(SessionState session, FixRequestInputDecoder input) {
        boolean isNewOrder = input.request().action() == Action.ENTER;
        Order order =
                isNewOrder ? findOrder(session, input.buffer(), ClOrdIds.getOffset(input)) : findTarget(session, input);
        if (order == null && input.request().action() != Action.MASS_CANCEL && !isBeforeV4()) {
            order = restoreOldOrder(session, input);
        }
        if (isNewOrder && order != null && Booleans.decode(input.possResend())) {
            FixOrderMessageEncoder message =
                    outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.OrderStatus);
            outbox.setOrder(order);
            if (!order.hasClOrdId()) {
                ClOrdIds.copyId(input, message.order());
            }
            outbox.reportTo(session, input);
            outbox.sendOrderMessage(session);
        } else if (order == null && mayRepeatLostRequest(session, input)) {
            sendReject(session, input, null, FixReason.UNVERIFIABLE_RESEND.getCode());
        } else {
            sendReject(session, input, order, FixReason.DUPLICATE_CL_ORD_ID.getCode());
        }
    }

    /**
     * Returns the final state of the order that {@code duplicate} names, if that was accepted and is no longer held.
     */
    private @Nullable Order restoreOldOrder(SessionState session, FixRequestInputDecoder duplicate) {
        int offset = duplicate.request().action() == Action.ENTER
                ? ClOrdIds.getOffset(duplicate)
                : ClOrdIds.getTargetOffset(duplicate);
        Order order = createDetachedOrder(duplicate, offset);
        session.usedClOrdIds
                .select(duplicate.buffer(), offset, state.getFormat())
                .copyFinalState(session.getOwnOrders(), order.update());
        return order.read().status() == OrdStatusValues.Rejected ? null : order;
    }

    /** Returns the final state of the target of the selected request {@code pending}, which is no longer held. */
    Order restoreTarget(SessionState session, FixRequestInputDecoder pending) {
        Order order = createDetachedOrder(pending, ClOrdIds.getTargetOffset(pending));
        session.getOwnOrders().getFinalStates().copyTo(session.pendingRequests.getTargetKey(), order.update());
        return order;
    }

    private static Order createDetachedOrder(FixRequestInputDecoder input, int clOrdIdOffset) {
        Order order = Order.createDetached();
        describeRejectedOrder(input, order.update());
        ClOrdIds.setClOrdId(order.update(), input.buffer(), clOrdIdOffset);
        return order;
    }

    private void onStatusRequest(SessionState session, FixRequestInputDecoder input) {
        Order order = findTarget(session, input);
        FixOrderMessageEncoder message =
                outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.OrderStatus);
        ClOrdIds.copyIdToOrig(input, message);
        if (order == null) {
            boolean isUnverified = lacksEarlierOrders(session) || hasUnreplayedPartition(session);
            FixReason reason = isUnverified ? FixReason.UNVERIFIABLE_RESEND : FixReason.UNKNOWN_ORDER;
            describeRejectedOrder(input, message.reason(reason.getCode()).order());
        } else {
            outbox.setOrder(order);
        }
        if (order == null || !order.hasClOrdId()) {
            ClOrdIds.copyTargetId(input, message.order());
        }
        outbox.replyTo(session, input);
        outbox.sendOrderMessage(session);
    }

    private void sendReject(SessionState session, FixRequestInputDecoder input, @Nullable Order order, short reason) {
        startRejectWithTag(session, input, order, reason);
        outbox.sendOrderMessage(session);
    }

    private void startRejectWithTag(
            SessionState session, FixRequestInputDecoder input, @Nullable Order order, short reason) {
        startReject(session, input, order, reason)
                .matchId(reason == input.refusalReason() ? input.refusedTag() : NO_TAG);
    }

    private void forward(SessionState session, FixRequestInputDecoder input, long key, long firstOrderId, long symbol) {
        PendingRequests pending = session.pendingRequests;
        RequestDecoder request =
                pending.add(input, computeDigest(input), isV2() ? ClOrdIdSet.NO_KEY : key, firstOrderId, symbol);
        if (request.action() == Action.MASS_CANCEL && !isV2()) {
            pending.setFirstLoginNumber(session.loginNumber);
        }
        state.getListener()
                .onRequest(
                        session,
                        request,
                        request.action() == Action.ENTER ? attributes : Attributes.NONE,
                        pending.getFirstLoginNumber());
    }

    private long computeDigest(FixRequestInputDecoder input) {
        return isBeforeV4() ? 0 : UsedClOrdIds.computeDigest(input.buffer(), ClOrdIds.getOffset(input));
    }

    private UsedClOrdIds selectClOrdId(SessionState session, FixRequestInputDecoder input) {
        return session.usedClOrdIds.select(input.buffer(), ClOrdIds.getOffset(input), state.getFormat());
    }

    private @Nullable Order findTarget(SessionState session, FixRequestInputDecoder input) {
        return findTarget(session, input, input.targetOrderId());
    }

    private @Nullable Order findTarget(SessionState session, FixRequestInputDecoder input, long orderId) {
        Order order = findOrder(session, input.buffer(), ClOrdIds.getTargetOffset(input));
        return order == null ? session.getOwnOrders().findByOrderId(orderId) : order;
    }

    private @Nullable Order findOrder(SessionState session, DirectBuffer buffer, int offset) {
        UsedClOrdIds clOrdId = session.usedClOrdIds.select(buffer, offset, state.getFormat());
        Order order = clOrdId.findOrder(session.getOwnOrders());
        if (order == null && !clOrdId.isUsed()) {
            order = findRefusedOrder(session, session.refusedClOrdIds.findFirstOrderId(buffer, offset));
        }
        return order != null || clOrdId.isRecovered()
                ? order
                : session.getOwnOrders().findByAlias(session.unresolvedAliases.findTargetDigest(buffer, offset));
    }

    private boolean isUsed(SessionState session, DirectBuffer buffer, int offset) {
        return session.usedClOrdIds.select(buffer, offset, state.getFormat()).isUsed();
    }

    /** Returns what {@link RefusedClOrdIds} has for the ClOrdID at {@code offset}, or 0 if that is used. */
    private long findRefusedTarget(SessionState session, DirectBuffer buffer, int offset) {
        return isUsed(session, buffer, offset) ? 0 : session.refusedClOrdIds.findFirstOrderId(buffer, offset);
    }

    private static @Nullable Order findRefusedOrder(SessionState session, long refusedTarget) {
        OrderTable orders = session.getOwnOrders();
        return UsedClOrdIds.isDigest(refusedTarget)
                ? orders.findByAlias(refusedTarget)
                : orders.findByFirstOrderId(refusedTarget);
    }

    boolean isBeforeV6() {
        return state.getFormat().isBefore(FixFormat.V6);
    }

    boolean isBeforeV5() {
        return state.getFormat().isBefore(FixFormat.V5);
    }

    private boolean isBeforeV4() {
        return state.getFormat().isBefore(FixFormat.V4);
    }

    private boolean isV2() {
        return state.getFormat() == FixFormat.V2;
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
