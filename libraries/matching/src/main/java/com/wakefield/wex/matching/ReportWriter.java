package com.wakefield.wex.matching;

import static java.util.Objects.requireNonNull;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;
import static org.agrona.UnsafeApi.putShort;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Arrays;
import java.util.function.Consumer;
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
 * bounds-checks its buffer for each one. A null check of the array tells the compiler that they cannot alias native
 * memory or fields.
 */
public final class ReportWriter {
    /** The address of no order. */
    public static final long NO_ORDER = 0;

    private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final int FRAME_HEADER = Frame.encodeHeader(ReportEncoder.TEMPLATE_ID, Reports.MIN_FRAME_LENGTH);

    // The four enumerations start the block, and are stored as one integer of codes.
    private static final int TYPE_SHIFT = ReportEncoder.reportTypeEncodingOffset() * Byte.SIZE;
    private static final int SIDE_SHIFT = ReportEncoder.sideEncodingOffset() * Byte.SIZE;
    private static final int REASON_SHIFT = ReportEncoder.reasonEncodingOffset() * Byte.SIZE;
    private static final int LIQUIDITY_SHIFT = ReportEncoder.liquidityEncodingOffset() * Byte.SIZE;
    private static final int ACCEPTED = toCode(ReportType.ACCEPTED);
    private static final int REPLACED = toCode(ReportType.REPLACED);
    private static final int CANCELED = toCode(ReportType.CANCELED);
    private static final int FILLED = toCode(ReportType.FILLED);

    private final ReportBatch batch = new ReportBatch();
    private final byte[] frames = batch.getFrames();
    private final @Nullable Consumer<ReportBatch> listener;
    private int length;
    private int partition;
    private long timestampNs;
    private long requestId;
    private int queuedUs;

    public ReportWriter(@Nullable Consumer<ReportBatch> listener) {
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
        if (listener != null && length > 0) {
            batch.setLength(length);
            listener.accept(batch);
        }
        length = 0;
    }

    void reportAccepted(Session session, long book, long order, int price) {
        if (!skipReport(session)) {
            encodeEvent(ACCEPTED, session, book, order, Order.getOpenQuantity(order), price);
        }
    }

    void reportReplaced(Session session, long book, long order, int quantity, int price, long previousOrderId) {
        if (!skipReport(session)) {
            long block = encodeEvent(REPLACED, session, book, order, quantity, price);
            putLong(frames, block + ReportEncoder.previousOrderIdEncodingOffset(), previousOrderId);
        }
    }

    void reportCanceled(Session session, long book, long order, int quantity, int price, Reason reason) {
        if (!skipReport(session)) {
            encodeEvent(CANCELED | toCode(reason), session, book, order, quantity, price);
        }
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
        if (!skipReport(session)) {
            long block =
                    encodeEvent(FILLED | liquidity.value() << LIQUIDITY_SHIFT, session, book, order, quantity, price);
            putLong(frames, block + ReportEncoder.matchIdEncodingOffset(), matchId);
            appendAttributes(block, contraSession.contraAttribute, ARRAY_OFFSET, contraSession.contraAttributeLength);
        }
    }

    /** Reports the break of {@code fill}, with the present state of its order unless {@code openOrder} is none. */
    public void reportBroken(Session session, long book, ReportDecoder fill, long openOrder) {
        boolean isOpen = openOrder != NO_ORDER;
        long block = startReport(
                toCode(ReportType.BROKEN) | fill.sideRaw() << SIDE_SHIFT | fill.liquidityRaw() << LIQUIDITY_SHIFT,
                session);
        long orderId = isOpen ? Order.getOrderId(openOrder) : fill.orderId();
        encodeOrder(block, fill.symbol(), orderId, fill.firstOrderId(), fill.quantity(), fill.price());
        encodeOutcome(
                block,
                Book.getSymbolSequence(book),
                isOpen ? Order.getExchangeOrderId(openOrder) : fill.exchangeOrderId(),
                isOpen ? Order.getOpenQuantity(openOrder) : 0);
        putLong(frames, block + ReportEncoder.previousOrderIdEncodingOffset(), fill.reportSequence());
        putLong(frames, block + ReportEncoder.matchIdEncodingOffset(), fill.matchId());
        byte[] attributes = Attributes.copyFrom(fill).toByteArray();
        appendAttributes(
                block, Arrays.copyOf(attributes, attributes.length + Long.BYTES), ARRAY_OFFSET, attributes.length);
    }

    void reportMassCanceled(Session session, MassCancel massCancel) {
        beginAnswer(massCancel.requestId, massCancel.queuedUs);
        Reason reason = massCancel.reason == Reason.MASS_CANCEL ? Reason.NONE : massCancel.reason;
        long block = startReport(toCode(ReportType.MASS_CANCELED) | toCode(reason), session);
        encodeOrder(block, massCancel.symbol, massCancel.orderId, 0, massCancel.canceledCount, 0);
        encodeOutcome(block, 0, 0, 0);
    }

    void reportRecovery(Session session, long survivingSequence, int keptOrderCount) {
        long block = startReport(toCode(ReportType.NOTICE) | toCode(Reason.PARTITION_RECOVERED), session);
        encodeOrder(block, 0, 0, 0, 0, 0);
        encodeOutcome(block, 0, 0, keptOrderCount);
        putLong(frames, block + ReportEncoder.previousOrderIdEncodingOffset(), survivingSequence);
    }

    /** Reports a request that had no effect on any book. */
    void reportRefused(Session session, Request request, ReportType type, Reason reason) {
        short side = RequestValidator.isValidSide(request.side) ? request.side : Side.NONE.value();
        long block = startReport(toCode(type) | side << SIDE_SHIFT | toCode(reason), session);
        encodeOrder(block, request.symbol, request.orderId, request.firstOrderId, request.quantity, request.price);
        encodeOutcome(block, 0, 0, 0);
        if (request.hasAttributes) {
            Attributes attributes = request.getAttributes();
            DirectBuffer source = attributes.getBuffer();
            appendAttributes(
                    block, source.byteArray(), source.addressOffset() + attributes.getOffset(), attributes.getLength());
        }
    }

    /** Returns whether there is no listener, and then only counts a report of {@code session}. */
    private boolean skipReport(Session session) {
        if (listener != null) {
            return false;
        }
        session.lastReportSequence++;
        return true;
    }

    /** Encodes the fields of every report, clears those that few use, and returns the block's offset in the array. */
    private long startReport(int codes, Session session) {
        if (length > ReportBatch.MAX_FRAME_OFFSET) {
            flush();
        }

        byte[] array = requireNonNull(frames);
        long block = ARRAY_OFFSET + length + Frame.HEADER_LENGTH;
        length += Reports.MIN_FRAME_LENGTH;
        putInt(array, block - Frame.HEADER_LENGTH, FRAME_HEADER);
        putInt(array, block, codes);
        putInt(array, block + ReportEncoder.sessionEncodingOffset(), session.id);
        putLong(array, block + ReportEncoder.reportSequenceEncodingOffset(), ++session.lastReportSequence);
        putLong(array, block + ReportEncoder.requestIdEncodingOffset(), requestId);
        putLong(array, block + ReportEncoder.previousOrderIdEncodingOffset(), 0);
        putLong(array, block + ReportEncoder.matchIdEncodingOffset(), 0);
        putLong(array, block + ReportEncoder.timestampNsEncodingOffset(), timestampNs);
        putShort(array, block + ReportEncoder.queuedUsEncodingOffset(), (short) queuedUs);
        putShort(array, block + ReportEncoder.partitionEncodingOffset(), (short) partition);
        beginAnswer(0, 0);
        return block;
    }

    /** Lengthens the newest report. {@code array} is null for native memory. It is read in whole words. */
    private void appendAttributes(long block, byte @Nullable [] array, long address, int attributesLength) {
        for (int offset = 0; offset < attributesLength; offset += Long.BYTES) {
            putLong(frames, ARRAY_OFFSET + length + offset, UnsafeApi.getLong(array, address + offset));
        }
        length += attributesLength;
        long header = block - Frame.HEADER_LENGTH;
        putInt(frames, header, UnsafeApi.getInt(frames, header) + attributesLength);
    }

    private long encodeEvent(int codes, Session session, long book, long order, int quantity, int price) {
        long block = startReport(codes | Order.getSide(order) << SIDE_SHIFT, session);
        encodeOrder(
                block, Book.getSymbol(book), Order.getOrderId(order), Order.getFirstOrderId(order), quantity, price);
        encodeOutcome(
                block, Book.getSymbolSequence(book), Order.getExchangeOrderId(order), Order.getOpenQuantity(order));
        if (Order.hasExtension(order)) {
            appendAttributes(
                    block,
                    null,
                    OrderExtensions.getAttributesAddress(order),
                    OrderExtensions.getAttributesLength(order));
        }
        return block;
    }

    private void encodeOrder(long block, long symbol, long orderId, long firstOrderId, int quantity, int price) {
        byte[] array = requireNonNull(frames);
        putLong(array, block + ReportEncoder.symbolEncodingOffset(), symbol);
        putLong(array, block + ReportEncoder.orderIdEncodingOffset(), orderId);
        putLong(array, block + ReportEncoder.firstOrderIdEncodingOffset(), firstOrderId);
        putInt(array, block + ReportEncoder.quantityEncodingOffset(), quantity);
        putInt(array, block + ReportEncoder.priceEncodingOffset(), price);
    }

    private void encodeOutcome(long block, long symbolSequence, long exchangeOrderId, int leavesQuantity) {
        byte[] array = requireNonNull(frames);
        putLong(array, block + ReportEncoder.symbolSequenceEncodingOffset(), symbolSequence);
        putLong(array, block + ReportEncoder.exchangeOrderIdEncodingOffset(), exchangeOrderId);
        putInt(array, block + ReportEncoder.leavesQuantityEncodingOffset(), leavesQuantity);
    }

    private static int toCode(ReportType type) {
        return type.value() << TYPE_SHIFT;
    }

    private static int toCode(Reason reason) {
        return reason.value() << REASON_SHIFT;
    }
}
