package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.AttributeFields;
import com.wakefield.wex.fix.message.ExecIds;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.orders.ClOrdIds;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.fix.orders.SideIndex;
import com.wakefield.wex.fix.orders.UsedClOrdIds;
import com.wakefield.wex.fix.store.EventIndex;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Applies native reports: it updates orders and pending requests, and sends the corresponding FIX messages. */
final class ReportProcessor {
    private final FixState state;
    private final Outbox outbox;
    private final RequestProcessor requests;
    private final TradeCancelProcessor tradeCancels;
    private final AttributeDecoder attributes = new AttributeDecoder();
    private boolean followsRestart;

    ReportProcessor(FixState state, Outbox outbox, RequestProcessor requests) {
        this.state = state;
        this.outbox = outbox;
        this.requests = requests;
        this.tradeCancels = new TradeCancelProcessor(state, outbox);
    }

    /** States whether the next report follows a restart of its partition, as the login that delivers it was told. */
    void setFollowsRestart(boolean followsRestart) {
        this.followsRestart = followsRestart;
    }

    void onReport(SessionState session, ReportDecoder report) {
        long previousSequence = session.getLastSequence(report);
        if (report.reportSequence() != 0 && !tryAdvanceStream(session, report)) {
            return;
        }
        if (session.isReread(report)) {
            restoreOrder(session.getOrders(report.session()), report);
            return;
        }
        // The second answer to a resent cancel finds no pending request, and neither does any report to a drop copy.
        FixRequestInputDecoder pending = session.pendingRequests.findAnswered(report);
        if (pending != null && session.awaitsReplay(pending.request()) && mayAnswerLostRequest(session, report)) {
            // That partition has not been sent this copy. All copies of a digest marker have the same order ID.
            pending = null;
        }
        switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED, FILLED -> onEvent(session, report, pending);
            case BROKEN -> {
                long index = tradeCancels.breakFill(
                        session, report, ExecIds.encodePartition(report.partition(), followsRestart));
                if (!session.getIdentity().isDropCopy()) {
                    session.events.addNotice(report.partition(), report.reportSequence(), index, index);
                }
            }
            case NOTICE -> {
                boolean hasVoidReports = previousSequence > report.previousOrderId();
                onPartitionRecovered(session, report, hasVoidReports);
                if (hasVoidReports && state.getFormat().isBefore(FixFormat.V4)) {
                    session.dropCopies.forEach(dropCopy -> dropCopy.missedNews.add(formatLateNews(report)));
                } else if (hasVoidReports && session.getIdentity().isDropCopy()) {
                    rewindStream(session, report);
                }
            }
            default -> {
                if (pending != null) {
                    onOtherAnswer(session, report, pending);
                }
            }
        }
        if (pending == null
                && mayAnswerLostRequest(session, report)
                && !session.getIdentity().isDropCopy()) {
            recoverClOrdId(session, report);
        }
        requests.getSideCancels().continueRequests(session);
    }

    /** The second answer to a held mass cancel must not make it a duplicate of itself. */
    private static boolean mayAnswerLostRequest(SessionState session, ReportDecoder report) {
        return session.hasReplayedDay
                ? session.hasLostHistory || report.orderId() >= session.getNextRequestId()
                : report.reportSequence() != 0 && !session.isReplayed(report.partition());
    }

    private static void recoverClOrdId(SessionState session, ReportDecoder report) {
        if (UsedClOrdIds.isDigest(report.requestId())) {
            session.pendingRequests.skipSequencesThrough(report.orderId());
            session.usedClOrdIds.addRecovered(report.requestId());
            Order order = session.getOwnOrders().findByFirstOrderId(report.firstOrderId());
            if (order != null) {
                session.getOwnOrders().addAlias(order, report.requestId());
            }
        }
    }

    /** Sends {@code dropCopy} the messages that {@code report} has caused in {@code source}, apart from refusals. */
    void copyReport(SessionState source, SessionState dropCopy, ReportDecoder report) {
        if (!source.events.contains(report.partition(), report.reportSequence())) {
            onReport(dropCopy, report);
            return;
        }
        long previousSequence = Math.max(0, dropCopy.getLastSequence(report));
        if (!tryAdvanceStream(dropCopy, report) || dropCopy.isReread(report)) {
            return;
        }
        long sequence = report.reportSequence();
        switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED, FILLED ->
                outbox.sendCopy(dropCopy, report, source.events.findFirstIndex(report.partition(), sequence), sequence);
            case NOTICE, BROKEN -> {
                if (report.reportType() == ReportType.NOTICE
                        && !state.getFormat().isBefore(FixFormat.V6)) {
                    // The stream lacks the notices that this one voids, but their corrections of fills remain.
                    source.events
                            .listCorrectingNotices(report.partition(), previousSequence, sequence)
                            .forEach(index -> copyNotice(source.events, dropCopy, report, index, previousSequence));
                }
                long newsIndex = source.events.findFirstIndex(report.partition(), sequence);
                copyNotice(source.events, dropCopy, report, newsIndex, previousSequence);
            }
            default -> {}
        }
    }

    /**
     * Omits the messages about fills after {@code previousSequence}, which the drop copy lacks. A later break refers to
     * a reinstated fill's new ExecID, so a drop copy that has the fill first gets the void break too.
     */
    private void copyNotice(
            EventIndex events, SessionState dropCopy, ReportDecoder report, long newsIndex, long previousSequence) {
        long[] indexes = LongStream.rangeClosed(newsIndex, events.getLastIndexOfNotice(newsIndex))
                .filter(index -> events.findCanceledSequence(index) <= previousSequence)
                .toArray();
        LongStream missedBreakIndexes = LongStream.of(indexes)
                .map(events::findVoidBreakSequence)
                .filter(sequence -> sequence > previousSequence)
                .sorted()
                .map(sequence -> events.findFirstIndex(report.partition(), sequence));
        LongStream.concat(missedBreakIndexes, LongStream.of(indexes))
                .forEach(index -> outbox.sendCopy(dropCopy, report, index, 0));
    }

    /**
     * Refuses the new orders and replaces before {@code firstRequestId} that are still unanswered. Their logins are
     * fenced and they are never sent again, so they have had no effect and cannot have one.
     */
    void onCaughtUp(SessionState session, long firstRequestId) {
        session.pendingRequests.forEach(pending -> {
            if (pending.request().orderId() < firstRequestId
                    && !Requests.isCancel(pending.request().action())) {
                refuse(session, pending, FixReason.BUSY.getCode(), 0);
            }
        });
    }

    /** Returns false for a repeat. A login resumes from the applied positions, and a drop copy's may be ahead. */
    private static boolean tryAdvanceStream(SessionState session, ReportDecoder report) {
        if (report.reportSequence() <= session.getLastSequence(report)) {
            return false;
        }
        session.streamPositions.set(report.session(), report.partition(), report.reportSequence());
        return true;
    }

    private void onEvent(SessionState session, ReportDecoder report, @Nullable FixRequestInputDecoder pending) {
        OrderTable orders = session.getOrders(report.session());
        Order order = findOrAddOrder(orders, report);
        boolean precedesJournal = !order.hasClOrdId()
                && report.reportType() == ReportType.ACCEPTED
                && !session.getIdentity().isDropCopy();
        FixOrderMessageEncoder message = outbox.startOrderMessage(
                        FIX44MsgTypes.ExecutionReport, applyEvent(order, report))
                .transactNs(report.timestampNs())
                .execSequence(report.reportSequence())
                .partition(ExecIds.encodePartition(report.partition(), followsRestart))
                .symbolSequence(report.symbolSequence())
                .matchId(report.matchId())
                .lastQuantity(report.quantity())
                .lastPrice(report.price())
                .liquidity(report.liquidityRaw())
                .reason(report.reasonRaw())
                .queuedUs(report.queuedUs());
        outbox.addExchangeAttributes(attributes.wrap(report).retainExchangeAttributes());
        boolean isSideCancel = pending != null && SideCancelProcessor.isPartOfSideCancel(pending);
        if (report.reportType() == ReportType.ACCEPTED && !session.getIdentity().isDropCopy()) {
            orders.indexOrderId(order);
        } else if (isSideCancel) {
            message.reason(Reason.MASS_CANCEL.value());
        } else if (pending != null) {
            if (order.hasClOrdId() || state.getFormat().isBefore(FixFormat.V4)) {
                ClOrdIds.copyIdToOrig(order.read(), message);
            } else {
                ClOrdIds.copyTargetIdToOrig(pending, message);
            }
            ClOrdIds.copyId(pending, order.update());
        }
        byte side = SideIndex.getSide(order);
        long index = sendEvent(session, order, pending);
        if (!session.getIdentity().isDropCopy()) {
            session.events.addEvent(report.partition(), report.reportSequence(), index);
        }
        if (report.reportType() == ReportType.FILLED) {
            session.fills.addFill(report, index);
        }
        if (pending != null) {
            requests.completeRequest(session);
        }
        if (precedesJournal) {
            session.hasLostHistory = true;
            session.hasUnrecoverableClOrdIds |= !UsedClOrdIds.isDigest(report.requestId())
                    && !state.getFormat().isBefore(FixFormat.V5);
            requests.getSideCancels()
                    .onReplayedOrder(session, report.partition(), report.firstOrderId(), report.symbol(), side);
        }
    }

    /**
     * The partition cancels the orders that it knows, or keeps them. The orders whose acceptance it has lost are
     * canceled here. A trading session cannot undo a void cancel or replace, so with {@code hasVoidReports} it keeps no
     * order.
     */
    private void onPartitionRecovered(SessionState session, ReportDecoder notice, boolean hasVoidReports) {
        long lastSurvivingSequence = notice.previousOrderId();
        boolean hasKeptOrders = notice.leavesQuantity() > 0;
        boolean cancelsKeptOrders =
                hasKeptOrders && hasVoidReports && !session.getIdentity().isDropCopy();
        String text = formatNewsPrefix(notice) + " are void, and "
                + (cancelsKeptOrders ? "all of this session's" : "its") + " open orders are "
                + (hasKeptOrders && !cancelsKeptOrders ? "kept" : "canceled");
        if (!state.getFormat().isBefore(FixFormat.V6)) {
            // A recovered shard repeats the News, when valid reports have long followed it.
            text += "; valid reports resume at ExecID " + formatExecId(notice, notice.reportSequence());
        }
        long newsIndex = outbox.sendReport(session, SessionMessages.createMessage(FIX44MsgTypes.News, text), true);
        tradeCancels.cancelVoidFills(session, notice);
        session.getOrders(notice.session())
                .forEachOpenOrderAcceptedAfter(notice.partition(), lastSurvivingSequence, order -> {
                    order.update().status((byte) OrdStatusValues.Canceled).leavesQuantity(0);
                    outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.Canceled)
                            .reason(notice.reasonRaw())
                            .execSequence(++session.ownExecIdCount);
                    sendEvent(session, order, null);
                });
        session.events.addNotice(
                notice.partition(),
                notice.reportSequence(),
                newsIndex,
                session.getMessageStore().getLastIndex());
        if (cancelsKeptOrders) {
            requests.cancelAllOrders(session);
        }
    }

    /** Valid reports have followed such a notice by the time of its News, so that names both ends of the void ones. */
    private static String formatLateNews(ReportDecoder notice) {
        return formatNewsPrefix(notice) + " and before " + formatExecId(notice, notice.reportSequence()) + " are void";
    }

    private static String formatNewsPrefix(ReportDecoder notice) {
        return "partition " + notice.partition() + " has lost data: its reports after ExecID "
                + formatExecId(notice, notice.previousOrderId());
    }

    private static String formatExecId(ReportDecoder notice, long reportSequence) {
        return ExecIds.formatPrefix(notice.session(), notice.partition(), reportSequence);
    }

    /** Void reports may have closed orders that the drop copy no longer holds, so it reads the surviving ones again. */
    private void rewindStream(SessionState dropCopy, ReportDecoder notice) {
        OrderTable orders = dropCopy.getOrders(notice.session());
        orders.forEachOpenOrderAcceptedAfter(notice.partition(), 0, orders::retainClosedOrder);
        dropCopy.streamPositions.set(notice.session(), notice.partition(), 0);
        dropCopy.rereadEnds.set(notice.session(), notice.partition(), notice.reportSequence());
        dropCopy.awaitsLogin = true;
        state.getListener().onRewind(dropCopy);
    }

    private void restoreOrder(OrderTable orders, ReportDecoder report) {
        switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED, FILLED -> {
                Order order = findOrAddOrder(orders, report);
                applyEvent(order, report);
                if (!order.isOpen()) {
                    orders.retainClosedOrder(order);
                }
            }
            case BROKEN ->
                TradeCancelProcessor.removeBrokenShares(
                        orders, report.firstOrderId(), report.quantity(), report.price());
            default -> {}
        }
    }

    private Order findOrAddOrder(OrderTable orders, ReportDecoder event) {
        Order order = orders.findByFirstOrderId(event.firstOrderId());
        if (order == null) {
            order = addForeignOrder(orders, event);
        }
        if (event.reportType() == ReportType.ACCEPTED) {
            orders.setAcceptanceSequence(order, event.reportSequence());
        }
        return order;
    }

    /** Completes the started execution report with {@code order}, sends it, and returns its index. */
    private long sendEvent(SessionState session, Order order, @Nullable FixRequestInputDecoder answered) {
        outbox.setOrder(order);
        if (answered != null) {
            outbox.reportTo(session, answered);
        }
        long index = outbox.sendOrderMessage(session);
        if (state.getFormat().isBefore(FixFormat.V4)) {
            session.dropCopies.forEach(outbox::sendOrderMessage);
        }
        if (!order.isOpen()) {
            closeOrder(session, order, answered != null && SideCancelProcessor.isPartOfSideCancel(answered));
        }
        return index;
    }

    private static void closeOrder(SessionState session, Order order, boolean isSideCancel) {
        session.sideCancels.onOrderClosed(order.read().firstOrderId(), isSideCancel);
        session.getOrders(order.read().session()).retainClosedOrder(order);
    }

    private void onOtherAnswer(SessionState session, ReportDecoder report, FixRequestInputDecoder pending) {
        switch (report.reportType()) {
            case MASS_CANCELED -> onMassCanceled(session, report, pending);
            case REJECTED -> refuse(session, pending, report.reasonRaw(), report.queuedUs());
            case NOT_OPEN -> refuse(session, pending, FixReason.NOT_OPEN.getCode(), report.queuedUs());
            case DUPLICATE -> {
                // A resent mass cancel gets this while its first copy is still running.
                if (PendingRequests.isDigestMarker(pending)) {
                    onMassCanceled(session, report, pending);
                } else if (!Requests.isCancel(pending.request().action())) {
                    refuse(session, pending, FixReason.BUSY.getCode(), report.queuedUs());
                }
            }
            default -> {
                // An order is sent only once, so UNAVAILABLE says as much as BUSY.
                if (!Requests.isCancel(pending.request().action())) {
                    refuse(session, pending, FixReason.BUSY.getCode(), report.queuedUs());
                }
            }
        }
    }

    private void onMassCanceled(SessionState session, ReportDecoder report, FixRequestInputDecoder pending) {
        int expectedAnswerCount =
                Requests.isForAllPartitions(pending.request()) ? state.getDay().partitionCount() : 1;
        if (session.pendingRequests.addMassCancelAnswer(report.partition(), report.quantity()) < expectedAnswerCount) {
            return;
        }
        if (pending.msgType() == FIX44MsgTypes.OrderMassCancelRequest) {
            requests.startMassCancelReport(session, pending)
                    .transactNs(report.timestampNs())
                    .lastQuantity((int) session.pendingRequests.getCanceledCount());
            outbox.sendOrderMessage(session);
        }
        long symbol = pending.request().symbol();
        boolean followsFirstReplay =
                !session.hasReplayedDay && report.reportSequence() != 0 && session.isReplayed(report.partition());
        requests.completeRequest(session);
        if (followsFirstReplay && symbol != Symbols.ALL) {
            requests.getSideCancels().onSymbolReplayed(session, symbol);
        }
    }

    private void refuse(SessionState session, FixRequestInputDecoder pending, short reason, int queuedUs) {
        if (SideCancelProcessor.isPartOfSideCancel(pending) || PendingRequests.isDigestMarker(pending)) {
            requests.completeRequest(session);
            return;
        }
        RequestDecoder request = pending.request();
        OrderTable orders = session.getOwnOrders();
        boolean isEnter = request.action() == Action.ENTER;
        Order order = orders.findByFirstOrderId(isEnter ? request.orderId() : request.firstOrderId());
        if (isEnter) {
            requireNonNull(order)
                    .update()
                    .status((byte) OrdStatusValues.Rejected)
                    .leavesQuantity(0);
        }
        if (order == null
                && request.action() != Action.MASS_CANCEL
                && !state.getFormat().isBefore(FixFormat.V4)) {
            order = requests.restoreTarget(session, pending);
        }
        // Only an ExecutionReport has QueuedMicros.
        requests.startReject(session, pending, order, reason)
                .queuedUs(isEnter && state.getFormat() != FixFormat.V2 ? queuedUs : 0);
        outbox.sendOrderMessage(session);
        if (isEnter) {
            closeOrder(session, requireNonNull(order), false);
        }
        requests.completeRequest(session);
    }

    /** Adds an order that did not enter through this session, which is normal for a drop copy. */
    private Order addForeignOrder(OrderTable orders, ReportDecoder report) {
        Order order = orders.addOrder(report.firstOrderId());
        order.setAttributes(attributes.wrap(report).retainOrderAttributes());
        order.update()
                .session(report.session())
                .symbol(report.symbol())
                .side((byte) AttributeFields.getSideValue(report.side(), attributes.getShortSale()))
                .status((byte) OrdStatusValues.PendingNew);
        if (!state.getFormat().isBefore(FixFormat.V4)) {
            // The first report is no acceptance if a recovery has reopened an order that a trading session no longer
            // holds.
            order.update()
                    .firstExchangeOrderId(report.exchangeOrderId())
                    .quantity(report.quantity())
                    .price(report.price());
        }
        return order;
    }

    /** Updates {@code order} and returns the event's ExecType. */
    private char applyEvent(Order order, ReportDecoder report) {
        FixOrderDecoder current = order.read();
        FixOrderEncoder update = order.update()
                .orderId(report.orderId())
                .exchangeOrderId(report.exchangeOrderId())
                .leavesQuantity(report.leavesQuantity());
        char execType = switch (report.reportType()) {
            case ACCEPTED -> {
                update.firstExchangeOrderId(report.exchangeOrderId())
                        .quantity(report.quantity())
                        .price(report.price());
                yield ExecTypeValues.New;
            }
            case REPLACED -> {
                // FIX amends an OrderQty below CumQty to CumQty.
                int minQuantity = state.getFormat() == FixFormat.V2 ? 0 : current.filledQuantity();
                update.quantity(Math.max(report.quantity(), minQuantity)).price(report.price());
                yield ExecTypeValues.Replaced;
            }
            case FILLED -> {
                update.filledQuantity(current.filledQuantity() + report.quantity())
                        .filledNotional(current.filledNotional() + (long) report.quantity() * report.price());
                yield ExecTypeValues.Trade;
            }
            default -> applyCancel(order, report);
        };
        update.status((byte) computeStatus(current, execType));
        return execType;
    }

    private static char applyCancel(Order order, ReportDecoder report) {
        if (report.leavesQuantity() == 0) {
            return report.reason() == Reason.MARKET_CLOSED ? ExecTypeValues.Expired : ExecTypeValues.Canceled;
        }
        order.update().quantity(order.read().quantity() - report.quantity());
        return ExecTypeValues.Restated;
    }

    private static char computeStatus(FixOrderDecoder order, char execType) {
        if (order.leavesQuantity() > 0) {
            return order.filledQuantity() > 0 ? OrdStatusValues.PartiallyFilled : OrdStatusValues.New;
        }
        return switch (execType) {
            case ExecTypeValues.Canceled -> OrdStatusValues.Canceled;
            case ExecTypeValues.Expired -> OrdStatusValues.Expired;
            default -> OrdStatusValues.Filled;
        };
    }
}
