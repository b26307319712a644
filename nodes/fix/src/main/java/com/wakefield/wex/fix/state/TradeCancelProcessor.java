package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.orders.FillLog;
import com.wakefield.wex.fix.orders.FillLog.Fill;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Takes fills out of their orders, and sends ExecType H for each. The stored message refers to the fill's, so this
 * reads no disk; see {@link TradeCancelResolver}.
 */
final class TradeCancelProcessor {
    private final FixState state;
    private final Outbox outbox;

    /** The fills of one order, for a message about an order that is no longer held. */
    private static final class Totals {
        int quantity;
        long notional;

        void addFill(Fill fill) {
            quantity += fill.quantity();
            notional += fill.getNotional();
        }
    }

    TradeCancelProcessor(FixState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
    }

    /** Cancels the fills that the recovery {@code notice} voids. Each order returns to its state before them. */
    void cancelVoidFills(SessionState session, ReportDecoder notice) {
        if (state.getFormat().isBefore(FixFormat.V5)) {
            session.fills.removeFillsAfter(notice, notice.previousOrderId(), fill -> {});
            return;
        }
        List<Fill> voidFills = new ArrayList<>();
        session.fills.removeFillsAfter(notice, notice.previousOrderId(), voidFills::add);
        if (voidFills.isEmpty()) {
            return;
        }
        Map<Long, Totals> totalsByOrder = new HashMap<>();
        voidFills.forEach(fill -> totalsByOrder.putIfAbsent(fill.firstOrderId(), new Totals()));
        Map<Long, Long> fillSequencesByIndex = new HashMap<>();
        Stream.concat(voidFills.stream(), session.fills.listFills(notice, totalsByOrder::containsKey))
                .forEach(fill -> {
                    requireNonNull(totalsByOrder.get(fill.firstOrderId())).addFill(fill);
                    // A break has the message index of its fill, and a higher sequence.
                    fillSequencesByIndex.merge(fill.messageIndex(), fill.reportSequence(), Math::min);
                });
        OrderTable orders = session.getOrders(notice.session());
        for (Fill fill : voidFills) {
            Totals totals = requireNonNull(totalsByOrder.get(fill.firstOrderId()));
            totals.quantity -= fill.quantity();
            totals.notional -= fill.getNotional();
            if (fill.quantity() < 0) {
                undoBreak(session, fill, requireNonNull(fillSequencesByIndex.get(fill.messageIndex())), notice, totals);
                continue;
            }
            Order order = orders.findByFirstOrderId(fill.firstOrderId());
            if (order != null) {
                subtractFill(orders, order, fill);
            }
            long index = sendMessage(session, fill, notice, totals, 0);
            session.events.addTradeCancel(index, fill.reportSequence());
        }
    }

    /** Applies an operator's break, and returns the index of its message. */
    long breakFill(SessionState session, ReportDecoder report, int encodedPartition) {
        removeBrokenShares(
                session.getOrders(report.session()), report.firstOrderId(), report.quantity(), report.price());
        List<Fill> fills = session.fills
                .listFills(report, id -> id == report.firstOrderId())
                .toList();
        Optional<Fill> fill = fills.stream()
                .filter(candidate -> candidate.reportSequence() == report.previousOrderId())
                .findAny();
        Totals totals = new Totals();
        fills.forEach(totals::addFill);
        totals.quantity -= report.quantity();
        totals.notional -= (long) report.quantity() * report.price();
        // A sequence reset under FixFormat.V2 has discarded the stored fill.
        long index = fill.isPresent()
                ? sendMessage(session, fill.get(), report, totals, encodedPartition)
                : outbox.sendReport(
                        session,
                        SessionMessages.createMessage(
                                FIX44MsgTypes.News,
                                "the trade with SecondaryExecID " + report.matchId() + " is broken"),
                        true);
        session.fills.addFill(report, fill.map(Fill::messageIndex).orElse(FillLog.NO_MESSAGE));
        return index;
    }

    /** The shares do not reopen, so OrderQty and LeavesQty stay, and a filled order becomes canceled. */
    static void removeBrokenShares(OrderTable orders, long firstOrderId, int quantity, int price) {
        Order order = orders.findByFirstOrderId(firstOrderId);
        if (order == null) {
            orders.getFinalStates().addBrokenShares(firstOrderId, quantity, (long) quantity * price);
            return;
        }
        FixOrderDecoder current = order.read();
        FixOrderEncoder update = order.update()
                .filledQuantity(current.filledQuantity() - quantity)
                .filledNotional(current.filledNotional() - (long) quantity * price);
        if (order.isOpen()) {
            update.status(getOpenStatus(current));
        } else if (current.status() == OrdStatusValues.Filled) {
            update.status((byte) OrdStatusValues.Canceled);
        }
    }

    /**
     * FIX cannot cancel an ExecType H, so the fill is sent again. Before {@link FixFormat#V6}, only the News says so.
     */
    private void undoBreak(
            SessionState session, Fill voidBreak, long fillSequence, ReportDecoder notice, Totals totals) {
        OrderTable orders = session.getOrders(notice.session());
        removeBrokenShares(orders, voidBreak.firstOrderId(), voidBreak.quantity(), voidBreak.price());
        if (state.getFormat().isBefore(FixFormat.V6) || voidBreak.messageIndex() == FillLog.NO_MESSAGE) {
            return;
        }
        Order order = orders.findByFirstOrderId(voidBreak.firstOrderId());
        if (order != null
                && !order.isOpen()
                && order.read().filledQuantity() >= order.read().quantity()) {
            order.update().status((byte) OrdStatusValues.Filled);
        }
        session.fills.addReinstatement(voidBreak.messageIndex());
        session.events.addReinstatement(
                sendMessage(session, voidBreak, notice, totals, 0), fillSequence, voidBreak.reportSequence());
    }

    /** Sends ExecType H for a fill, and F for a break. */
    private long sendMessage(
            SessionState session, Fill fill, ReportDecoder cause, Totals totals, int encodedPartition) {
        FixTradeCancelMessageEncoder message = new FixTradeCancelMessageEncoder();
        int version = FixTradeCancelMessageEncoder.reinstatesSinceVersion()
                - (state.getFormat().isBefore(FixFormat.V6) ? 1 : 0);
        UnsafeBuffer buffer = Frame.encodeForVersion(
                message,
                version,
                fields -> fields.reinstatementCount(session.fills.getReinstatementCount(fill.messageIndex()))
                        .reinstates((short) (fill.quantity() < 0 ? 1 : 0)));
        message.wrap(buffer, Frame.HEADER_LENGTH)
                .fillIndex(fill.messageIndex())
                .transactNs(cause.timestampNs())
                .reason(cause.reasonRaw())
                .execSequence(cause.reportSequence())
                .symbolSequence(cause.reportType() == ReportType.BROKEN ? cause.symbolSequence() : 0)
                .partition(encodedPartition);
        Order order = session.getOrders(cause.session()).findByFirstOrderId(fill.firstOrderId());
        if (order == null) {
            message.order().filledQuantity(totals.quantity).filledNotional(totals.notional);
        } else {
            buffer.putBytes(
                    message.order().offset(),
                    order.read().buffer(),
                    order.read().offset(),
                    FixOrderDecoder.ENCODED_LENGTH);
        }
        if (cause.reportType() == ReportType.BROKEN) {
            message.order().exchangeOrderId(cause.exchangeOrderId());
        }
        long index = outbox.sendReport(session, new Frame().wrap(buffer, 0), true);
        session.routes.assignRoute(index, session.routes.findRouteNumber(fill.messageIndex()));
        return index;
    }

    private static byte getOpenStatus(FixOrderDecoder order) {
        return (byte) (order.filledQuantity() > 0 ? OrdStatusValues.PartiallyFilled : OrdStatusValues.New);
    }

    private static void subtractFill(OrderTable orders, Order order, Fill fill) {
        FixOrderDecoder current = order.read();
        order.update()
                .filledQuantity(current.filledQuantity() - fill.quantity())
                .filledNotional(current.filledNotional() - fill.getNotional());
        boolean wasFilled = current.status() == OrdStatusValues.Filled;
        if (wasFilled || order.isOpen()) {
            order.update()
                    .leavesQuantity(current.leavesQuantity() + fill.quantity())
                    .status(getOpenStatus(current));
        }
        if (wasFilled) {
            orders.reopenOrder(order);
        }
    }
}
