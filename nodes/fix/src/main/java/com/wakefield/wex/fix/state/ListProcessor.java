package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.ListFormatter;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.orders.ClOrdIds;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.fix.orders.SideIndex;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import com.wakefield.wex.protocol.codec.FixListStepInputDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;

/** Answers {@link ListRequests} in steps of bounded size, between which the shard's orders are applied. */
final class ListProcessor {
    private final Outbox outbox;

    ListProcessor(Outbox outbox) {
        this.outbox = outbox;
    }

    /** Applies a FixListStepInput. */
    void runStep(SessionState session, Frame step) {
        ListRequests requests = session.getListRequests();
        if (requests.isEmpty()) {
            return;
        }
        if (requests.decodeOldest().refusalReason() == FixReason.UNSUPPORTED_INSTRUCTION.getCode()) {
            sendRefusal(session, requests.decodeOldest());
            requests.removeOldest();
        } else if (requests.needsSymbols() ? sendSymbols(session, requests, step) : sendStatuses(session, requests)) {
            requests.removeOldest();
        }
    }

    private void sendRefusal(SessionState session, FixRequestInputDecoder request) {
        if (request.msgType() == FIX44MsgTypes.SecurityListRequest) {
            sendMessage(session, request, startSecurityList(session).reason(request.refusalReason()), true);
        } else {
            sendEndWithoutOrder(session, request, request.refusalReason());
        }
    }

    private FixOrderMessageEncoder startSecurityList(SessionState session) {
        return outbox.startOrderMessage(FIX44MsgTypes.SecurityList, '0').execSequence(++session.ownExecIdCount);
    }

    /** Returns whether the list is complete, like {@link #sendStatuses}. */
    private boolean sendSymbols(SessionState session, ListRequests requests, Frame step) {
        FixRequestInputDecoder request = requests.decodeOldest();
        DirectoryEntryDecoder entry = new DirectoryEntryDecoder();
        Frame frame = new Frame().setVersion(step.getVersion());
        int endOffset = step.getOffset() + step.getLength();
        for (int offset = step.getPayloadOffset(new FixListStepInputDecoder());
                offset < endOffset;
                offset += frame.getLength()) {
            frame.wrap(step.getBuffer(), offset).decode(entry);
            FixOrderMessageEncoder message =
                    startSecurityList(session).lastPrice(entry.tickSize()).lastQuantity(entry.luldTier());
            message.order().symbol(entry.symbol()).price(entry.referencePrice()).quantity(entry.collarBasisPoints());
            sendMessage(session, request, message, entry.remainingCount() == 0);
            requests.cursor = entry.symbol();
        }
        return entry.remainingCount() == 0;
    }

    private boolean sendStatuses(SessionState session, ListRequests requests) {
        FixRequestInputDecoder request = requests.decodeOldest();
        OrderTable orders = session.getOwnOrders();
        requests.cursor = orders.scanFirstOrderIds(requests.cursor, firstOrderId -> {
            if (matchesRequest(requireNonNull(orders.findByFirstOrderId(firstOrderId)), request)) {
                trySendStatus(session, request, requests.heldOrderId, false);
                requests.heldOrderId = firstOrderId;
            }
        });
        if (requests.cursor != 0) {
            return false;
        }
        // A partition that has not been replayed may have orders from before a loss of the journal.
        short reason = session.hasReplayedDay ? request.refusalReason() : FixReason.UNVERIFIABLE_RESEND.getCode();
        if (!trySendStatus(session, request, requests.heldOrderId, reason == 0) || reason != 0) {
            sendEndWithoutOrder(session, request, reason);
        }
        return true;
    }

    private static boolean matchesRequest(Order order, FixRequestInputDecoder request) {
        long symbol = request.request().symbol();
        return order.isOpen()
                && (symbol == Symbols.ALL || symbol == order.read().symbol())
                && (request.side() == 0 || SideIndex.coversSide(request.side(), SideIndex.getSide(order)));
    }

    /** Returns false if there is no such open order. */
    private boolean trySendStatus(
            SessionState session, FixRequestInputDecoder request, long firstOrderId, boolean isLast) {
        Order order = session.getOwnOrders().findByFirstOrderId(firstOrderId);
        if (order == null || !order.isOpen()) {
            return false;
        }
        FixOrderMessageEncoder message = startStatus();
        outbox.setOrder(order);
        sendMessage(session, request, message, isLast);
        return true;
    }

    private void sendEndWithoutOrder(SessionState session, FixRequestInputDecoder request, short reason) {
        FixOrderMessageEncoder message = startStatus()
                .reason(reason)
                .matchId(reason == FixReason.UNSUPPORTED_INSTRUCTION.getCode() ? request.refusedTag() : 0);
        long symbol = request.request().symbol();
        message.order()
                .symbol(symbol == Symbols.ALL ? RequestParser.INVALID_SYMBOL : symbol)
                .side(request.side() == 0 ? (byte) SideValues.Buy : request.side())
                .status((byte) OrdStatusValues.Rejected);
        ClOrdIds.copyId(request, message.order());
        sendMessage(session, request, message, true);
    }

    private FixOrderMessageEncoder startStatus() {
        return outbox.startOrderMessage(FIX44MsgTypes.ExecutionReport, ExecTypeValues.OrderStatus);
    }

    private void sendMessage(
            SessionState session, FixRequestInputDecoder request, FixOrderMessageEncoder message, boolean isLast) {
        ClOrdIds.copyIdToOrig(
                request, message.liquidity(isLast ? ListFormatter.LAST_MESSAGE : ListFormatter.INNER_MESSAGE));
        outbox.replyTo(session, request);
        outbox.sendOrderMessage(session);
    }
}
