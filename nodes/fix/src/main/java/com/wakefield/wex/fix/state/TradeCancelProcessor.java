package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Takes fills out of their orders, and sends ExecType H for each. The stored message refers to the fill's, so this
 * reads no disk; see {@link TradeCancelResolver}.
 */
final class TradeCancelProcessor {
    private final FixState state;
    private final Outbox outbox;

    TradeCancelProcessor(FixState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
    }

    /** Cancels the fills that the recovery {@code notice} voids. Each order returns to its state before them. */
    void cancelVoidFills(SessionState session, ReportDecoder notice) {
        session.fills.removeFillsAfter(notice, notice.previousOrderId(), fill -> {
            if (!state.getFormat().isBefore(FixFormat.V5)) {
                cancelFill(session, fill, notice);
            }
        });
    }

    private void cancelFill(SessionState session, FillLog.Fill fill, ReportDecoder cause) {
        FixTradeCancelMessageEncoder message = new FixTradeCancelMessageEncoder();
        UnsafeBuffer buffer = Frame.allocate(message);
        message.fillIndex(fill.messageIndex()).transactNs(cause.timestampNs()).reason(cause.reasonRaw());
        OrderTable orders = session.getOrders(cause.session());
        Order order = orders.findByFirstOrderId(fill.firstOrderId());
        if (order != null) {
            subtractFill(orders, order, fill);
            buffer.putBytes(
                    message.order().offset(),
                    order.read().buffer(),
                    order.read().offset(),
                    FixOrderDecoder.ENCODED_LENGTH);
        }
        long index = outbox.sendReport(session, new Frame().wrap(buffer, 0), true);
        session.events.addTradeCancel(index, fill.reportSequence());
        session.routes.assignRoute(index, session.routes.findRouteNumber(fill.messageIndex()));
    }

    private static void subtractFill(OrderTable orders, Order order, FillLog.Fill fill) {
        FixOrderDecoder current = order.read();
        order.update()
                .filledQuantity(current.filledQuantity() - fill.quantity())
                .filledNotional(current.filledNotional() - (long) fill.quantity() * fill.price());
        boolean wasFilled = current.status() == OrdStatusValues.Filled;
        if (wasFilled || order.isOpen()) {
            order.update()
                    .leavesQuantity(current.leavesQuantity() + fill.quantity())
                    .status((byte)
                            (current.filledQuantity() > 0 ? OrdStatusValues.PartiallyFilled : OrdStatusValues.New));
        }
        if (wasFilled) {
            orders.reopenOrder(order);
        }
    }
}
