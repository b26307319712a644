package com.wakefield.wex.matching;

import java.util.function.Consumer;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and encodes reports, and passes them to the listener in batches.
 *
 * <p>A listener that copied a report right after it was encoded would read with wider loads than the stores that wrote
 * it. The processor cannot forward those, and would wait for every earlier store, cache misses in the books included.
 *
 * <p>Fields are stored directly, at the offsets that SBE generates, because the generated encoder reloads and
 * bounds-checks its buffer for each one.
 */
public final class ReportWriter {
    /** The address of no order. */
    public static final long NO_ORDER = 0;

    private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final int FRAME_HEADER = Frame.encodeHeader(ReportEncoder.TEMPLATE_ID, Reports.MIN_FRAME_LENGTH);

    private final ReportBatch batch = new ReportBatch();
    private final byte[] frames = batch.getFrames();
    private final Consumer<ReportBatch> listener;
    private int length;
    private int partition;
    private long timestampNs;
    private long requestId;
    private int queuedUs;

    public ReportWriter(Consumer<ReportBatch> listener) {
        this.listener = listener;
    }

    void setPartition(int partition) {
        this.partition = partition;
    }

    public long getTimestampNs() {
        return timestampNs;
    }

    void setTimestampNs(long timestampNs) {
        this.timestampNs = timestampNs;
    }

    /** Makes the next report the answer to a request. */
    void beginAnswer(long requestId, int queuedUs) {
        this.requestId = requestId;
        this.queuedUs = queuedUs;
    }

    /** Passes the encoded reports to the listener. */
    void flush() {
        if (length > 0) {
            batch.setLength(length);
            listener.accept(batch);
            length = 0;
        }
    }

    void reportAccepted(Session session, long book, long order, int price) {
        encodeEvent(startReport(ReportType.ACCEPTED, session), book, order, Order.getOpenQuantity(order), price);
    }

    void reportReplaced(Session session, long book, long order, int quantity, int price, long previousOrderId) {
        long block = startReport(ReportType.REPLACED, session);
        encodeEvent(block, book, order, quantity, price);
        putLong(block + ReportEncoder.previousOrderIdEncodingOffset(), previousOrderId);
    }

    void reportCanceled(Session session, long book, long order, int quantity, int price, Reason reason) {
        long block = startReport(ReportType.CANCELED, session);
        encodeEvent(block, book, order, quantity, price);
        putByte(block + ReportEncoder.reasonEncodingOffset(), reason.value());
    }

    void reportFilled(
            Session session,
            long book,
            long order,
            int quantity,
            int price,
            long matchId,
            Liquidity liquidity,
            Session contraSession) {
        long block = startReport(ReportType.FILLED, session);
        encodeEvent(block, book, order, quantity, price);
        putLong(block + ReportEncoder.matchIdEncodingOffset(), matchId);
        putByte(block + ReportEncoder.liquidityEncodingOffset(), liquidity.value());
        appendAttributes(block, contraSession.contraAttribute, ARRAY_OFFSET, contraSession.contraAttributeLength);
    }

    /** Reports the break of {@code fill}, with the present state of its order unless {@code openOrder} is none. */
    public void reportBroken(Session session, long book, ReportDecoder fill, long openOrder) {
        boolean isOpen = openOrder != NO_ORDER;
        long block = startReport(ReportType.BROKEN, session);
        long orderId = isOpen ? Order.getOrderId(openOrder) : fill.orderId();
        encodeOrder(block, fill.symbol(), orderId, fill.firstOrderId(), fill.sideRaw(), fill.quantity(), fill.price());
        encodeOutcome(
                block,
                Book.getSymbolSequence(book),
                isOpen ? Order.getExchangeOrderId(openOrder) : fill.exchangeOrderId(),
                isOpen ? Order.getOpenQuantity(openOrder) : 0);
        putLong(block + ReportEncoder.previousOrderIdEncodingOffset(), fill.reportSequence());
        putLong(block + ReportEncoder.matchIdEncodingOffset(), fill.matchId());
        putByte(block + ReportEncoder.liquidityEncodingOffset(), fill.liquidityRaw());
        byte[] attributes = Attributes.copyFrom(fill).toByteArray();
        appendAttributes(
                block, Arrays.copyOf(attributes, attributes.length + Long.BYTES), ARRAY_OFFSET, attributes.length);
    }

    void reportMassCanceled(Session session, MassCancel massCancel) {
        beginAnswer(massCancel.requestId, massCancel.queuedUs);
        long block = startReport(ReportType.MASS_CANCELED, session);
        encodeOrder(block, massCancel.symbol, massCancel.orderId, 0, Side.NONE.value(), massCancel.canceledCount, 0);
        encodeOutcome(block, 0, 0, 0);
        if (massCancel.reason != Reason.MASS_CANCEL) {
            putByte(block + ReportEncoder.reasonEncodingOffset(), massCancel.reason.value());
        }
    }

    void reportRecovery(Session session, long survivingSequence, int keptOrderCount) {
        long block = startReport(ReportType.NOTICE, session);
        encodeOrder(block, 0, 0, 0, Side.NONE.value(), 0, 0);
        encodeOutcome(block, 0, 0, 0);
        putByte(block + ReportEncoder.reasonEncodingOffset(), Reason.PARTITION_RECOVERED.value());
        putLong(block + ReportEncoder.previousOrderIdEncodingOffset(), survivingSequence);
        putInt(block + ReportEncoder.leavesQuantityEncodingOffset(), keptOrderCount);
    }

    /** Reports a request that had no effect on any book. */
    void reportRefused(Session session, Request request, ReportType type, Reason reason) {
        short side = RequestValidator.isValidSide(request.side) ? request.side : Side.NONE.value();
        long block = startReport(type, session);
        encodeOrder(
                block, request.symbol, request.orderId, request.firstOrderId, side, request.quantity, request.price);
        encodeOutcome(block, 0, 0, 0);
        putByte(block + ReportEncoder.reasonEncodingOffset(), reason.value());
        if (request.hasAttributes) {
            Attributes attributes = request.getAttributes();
            DirectBuffer source = attributes.getBuffer();
            appendAttributes(
                    block, source.byteArray(), source.addressOffset() + attributes.getOffset(), attributes.getLength());
        }
    }

    /** Encodes the fields of every report, clears those that few use, and returns the block's offset in the array. */
    private long startReport(ReportType type, Session session) {
        if (length > ReportBatch.MAX_FRAME_OFFSET) {
            flush();
        }

        long block = ARRAY_OFFSET + length + Frame.HEADER_LENGTH;
        length += Reports.MIN_FRAME_LENGTH;
        putInt(block - Frame.HEADER_LENGTH, FRAME_HEADER);
        putByte(block + ReportEncoder.reportTypeEncodingOffset(), type.value());
        putByte(block + ReportEncoder.reasonEncodingOffset(), 0);
        putByte(block + ReportEncoder.liquidityEncodingOffset(), 0);
        putInt(block + ReportEncoder.sessionEncodingOffset(), session.id);
        putLong(block + ReportEncoder.reportSequenceEncodingOffset(), ++session.lastReportSequence);
        putLong(block + ReportEncoder.requestIdEncodingOffset(), requestId);
        putLong(block + ReportEncoder.previousOrderIdEncodingOffset(), 0);
        putLong(block + ReportEncoder.matchIdEncodingOffset(), 0);
        putLong(block + ReportEncoder.timestampNsEncodingOffset(), timestampNs);
        putShort(block + ReportEncoder.queuedUsEncodingOffset(), queuedUs);
        putShort(block + ReportEncoder.partitionEncodingOffset(), partition);
        beginAnswer(0, 0);
        return block;
    }

    /** Lengthens the newest report. {@code array} is null for native memory. It is read in whole words. */
    private void appendAttributes(long block, byte @Nullable [] array, long address, int attributesLength) {
        for (int offset = 0; offset < attributesLength; offset += Long.BYTES) {
            putLong(ARRAY_OFFSET + length + offset, UnsafeApi.getLong(array, address + offset));
        }
        length += attributesLength;
        long header = block - Frame.HEADER_LENGTH;
        putInt(header, UnsafeApi.getInt(frames, header) + attributesLength);
    }

    private void encodeEvent(long block, long book, long order, int quantity, int price) {
        encodeOrder(
                block,
                Book.getSymbol(book),
                Order.getOrderId(order),
                Order.getFirstOrderId(order),
                Order.getSide(order),
                quantity,
                price);
        encodeOutcome(
                block, Book.getSymbolSequence(book), Order.getExchangeOrderId(order), Order.getOpenQuantity(order));
        if (Order.hasExtension(order)) {
            appendAttributes(
                    block,
                    null,
                    OrderExtensions.getAttributesAddress(order),
                    OrderExtensions.getAttributesLength(order));
        }
    }

    private void encodeOrder(
            long block, long symbol, long orderId, long firstOrderId, short side, int quantity, int price) {
        putLong(block + ReportEncoder.symbolEncodingOffset(), symbol);
        putLong(block + ReportEncoder.orderIdEncodingOffset(), orderId);
        putLong(block + ReportEncoder.firstOrderIdEncodingOffset(), firstOrderId);
        putByte(block + ReportEncoder.sideEncodingOffset(), side);
        putInt(block + ReportEncoder.quantityEncodingOffset(), quantity);
        putInt(block + ReportEncoder.priceEncodingOffset(), price);
    }

    private void encodeOutcome(long block, long symbolSequence, long exchangeOrderId, int leavesQuantity) {
        putLong(block + ReportEncoder.symbolSequenceEncodingOffset(), symbolSequence);
        putLong(block + ReportEncoder.exchangeOrderIdEncodingOffset(), exchangeOrderId);
        putInt(block + ReportEncoder.leavesQuantityEncodingOffset(), leavesQuantity);
    }

    private void putByte(long offset, int value) {
        UnsafeApi.putByte(frames, offset, (byte) value);
    }

    private void putShort(long offset, int value) {
        UnsafeApi.putShort(frames, offset, (short) value);
    }

    private void putInt(long offset, int value) {
        UnsafeApi.putInt(frames, offset, value);
    }

    private void putLong(long offset, long value) {
        UnsafeApi.putLong(frames, offset, value);
    }
}
