package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.store.Routes;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.FixCopiedMessageEncoder;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Builds the messages that inputs cause, and gives each its MsgSeqNum by storing it. */
final class Outbox {
    private final FixState state;
    private final FixOrderMessageEncoder message = new FixOrderMessageEncoder();
    private final UnsafeBuffer buffer = Frame.allocateWithRoom(message, Attributes.MAX_REPORT_LENGTH);
    private final FixOrderDecoder messageOrder = new FixOrderDecoder();
    private final Frame frame = new Frame();
    private final UnsafeBuffer exchangeAttributes =
            new UnsafeBuffer(new byte[Attributes.MAX_REPORT_LENGTH - Attributes.MAX_ORDER_LENGTH]);
    private final FixCopiedMessageEncoder copy = new FixCopiedMessageEncoder();
    private final Frame copyFrame = new Frame().wrap(Frame.allocate(copy), 0);
    private final CRC32C entryChecksum = new CRC32C();
    private @Nullable OutputAppender output;
    private long timestampNs;
    private boolean isFill;
    private int routeNumber;
    private int orderAttributesLength;
    private int exchangeAttributesLength;

    Outbox(FixState state) {
        this.state = state;
    }

    void startEntry(long entryTimestampNs, OutputAppender entryOutput) {
        timestampNs = entryTimestampNs;
        output = entryOutput;
        entryChecksum.reset();
    }

    /** Returns a checksum of the messages of the current entry. */
    long getEntryChecksum() {
        return entryChecksum.getValue();
    }

    /** Starts an order message whose other fields are 0. Finish it with {@link #sendOrderMessage}. */
    FixOrderMessageEncoder startOrderMessage(char msgType, char subtype) {
        Arrays.fill(
                buffer.byteArray(),
                Frame.HEADER_LENGTH,
                Frame.HEADER_LENGTH + FixOrderMessageEncoder.BLOCK_LENGTH,
                (byte) 0);
        orderAttributesLength = 0;
        exchangeAttributesLength = 0;
        routeNumber = Routes.NO_ROUTE;
        isFill = msgType == FIX44MsgTypes.ExecutionReport && subtype == ExecTypeValues.Trade;
        return message.msgType((byte) msgType).subtype((byte) subtype).transactNs(timestampNs);
    }

    void setOrder(Order order) {
        buffer.putBytes(
                message.order().offset(), order.read().buffer(), order.read().offset(), FixOrderDecoder.ENCODED_LENGTH);
        setOrderAttributes(order.getAttributes());
        routeNumber = order.getRouteNumber();
    }

    /** Routes the message to the sender of {@code request}, instead of that of the order. */
    void replyTo(SessionState session, FixRequestInputDecoder request) {
        routeNumber = session.pendingRequests.getRouteNumber(request);
    }

    /** Like {@link #replyTo} for a report of an order, which keeps the order's route if {@code request} has none. */
    void reportTo(SessionState session, FixRequestInputDecoder request) {
        if (session.pendingRequests.getRouteNumber(request) != Routes.NO_ROUTE
                && !state.getFormat().isBefore(FixFormat.V6)) {
            replyTo(session, request);
        }
    }

    void setOrderAttributes(Attributes attributes) {
        orderAttributesLength = attributes.copyTo(buffer, message.limit());
    }

    /** Adds attributes that follow the order's. Their types must ascend from those of the previous call. */
    void addExchangeAttributes(Attributes attributes) {
        exchangeAttributesLength += attributes.copyTo(exchangeAttributes, exchangeAttributesLength);
    }

    /** Returns the message's index in the session's store. */
    long sendOrderMessage(SessionState session) {
        correctFilledStatus();
        reserveLogonSeqNum(session);
        buffer.putBytes(message.limit() + orderAttributesLength, exchangeAttributes, 0, exchangeAttributesLength);
        Frame.encode(message, buffer, 0, orderAttributesLength + exchangeAttributesLength);
        long index = sendReport(session, frame.wrap(buffer, 0), isFill);
        session.routes.assignRoute(index, routeNumber);
        return index;
    }

    /** A session can get reports before its first Logon. They start at MsgSeqNum 2, as after a Logon. */
    void reserveLogonSeqNum(SessionState session) {
        if (session.getMessageStore().getNextSeqNum() == 1) {
            send(session, SessionMessages.createMessage(FIX44MsgTypes.Heartbeat, ""));
        }
    }

    /** Sends {@code dropCopy} a message of the session of {@code report}; see FixCopiedMessage. */
    void sendCopy(SessionState dropCopy, ReportDecoder report, long firstIndex, long reportSequence) {
        copy.sourceSession(report.session())
                .partition(report.partition())
                .firstIndex(firstIndex)
                .reportSequence(reportSequence);
        sendReport(dropCopy, copyFrame, true);
    }

    /**
     * Sends a message that a sequence reset repeats, and returns its index. {@link FixFormat#V3} repeats it only if it
     * {@code concernsFills} or the member is logged off.
     */
    long sendReport(SessionState session, Frame report, boolean concernsFills) {
        long index = send(session, report);
        session.getMessageStore()
                .getUnconfirmedReports()
                .onReport(index, concernsFills || state.getFormat() != FixFormat.V3);
        return index;
    }

    /** Appends a record that holds no messages to the output log, and returns its position. */
    long appendBlock(UnsafeBuffer block) {
        entryChecksum.update(block.byteArray());
        return requireNonNull(output).append(block, 0, block.capacity());
    }

    /** Returns the message's index in the session's store. */
    long send(SessionState session, Frame sentMessage) {
        long index = session.getMessageStore().append(sentMessage, timestampNs, requireNonNull(output), entryChecksum);
        state.getListener().onMessage(session);
        return index;
    }

    /** Broken shares do not reopen, so such an order ends below its OrderQty. FIX calls that canceled. */
    private void correctFilledStatus() {
        FixOrderDecoder order = messageOrder.wrap(buffer, message.order().offset());
        if (order.status() == OrdStatusValues.Filled
                && order.filledQuantity() < order.quantity()
                && !state.getFormat().isBefore(FixFormat.V6)) {
            message.order().status((byte) OrdStatusValues.Canceled);
        }
    }
}
