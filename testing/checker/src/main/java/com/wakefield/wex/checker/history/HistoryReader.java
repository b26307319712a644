package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;
import org.agrona.concurrent.UnsafeBuffer;

/** A cursor over the records of one history. A damaged or truncated history raises {@link UncheckedIOException}. */
public final class HistoryReader implements AutoCloseable {
    private static final FixDelivery[] FIX_DELIVERIES = FixDelivery.values();

    private final String name;
    private final BlockSource source;
    private final DeltaCodec[] codecs = HistoryFormat.createCodecs();
    private final OrderRecordCodec orderCodec = new OrderRecordCodec(false);
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[HistoryFormat.MAX_MESSAGE_LENGTH + Attributes.MAX_REPORT_LENGTH]);
    private final RequestDecoder request = new RequestDecoder().wrap(message, HistoryFormat.BODY_OFFSET);
    private final AttributeDecoder attributes = new AttributeDecoder();

    /** Its frame header overwrites bytes of the message that a report does not use. */
    private final ReportEncoder reportEncoder = new ReportEncoder().wrap(message, HistoryFormat.BODY_OFFSET);

    private final ReportDecoder report = new ReportDecoder()
            .wrap(message, HistoryFormat.BODY_OFFSET, ReportDecoder.BLOCK_LENGTH, ReportDecoder.SCHEMA_VERSION);
    private final StreamOpenedDecoder stream = new StreamOpenedDecoder()
            .wrap(
                    message,
                    HistoryFormat.BODY_OFFSET,
                    HistoryFormat.STREAM_OPENED_LENGTH,
                    HistoryFormat.STREAM_OPENED_VERSION);
    private UnsafeBuffer block = new UnsafeBuffer();
    private long blockCount;
    private int version;
    private int offset;
    private int limit;
    private byte type;

    HistoryReader(String name, BlockSource source) {
        this.name = name;
        this.source = source;
    }

    /** Advances to the next record, and returns false if there is none. */
    public boolean readNext() {
        if (type != HistoryFormat.END) {
            if (offset == limit) {
                readBlock();
            }
            boolean hasAttributes = (block.getByte(offset) & HistoryFormat.ATTRIBUTES_FLAG) != 0;
            type = (byte) (Byte.toUnsignedInt(block.getByte(offset)) & ~HistoryFormat.ATTRIBUTES_FLAG);
            offset++;
            offset += version >= HistoryFormat.ORDER_CODEC_VERSION && OrderRecordCodec.supportsType(type)
                    ? orderCodec.decodeMessage(type, block, offset, message)
                    : codecs[type].decode(block, offset, message, 0);
            int attributesLength = hasAttributes ? Byte.toUnsignedInt(block.getByte(offset++)) : 0;
            attributes.wrap(block, offset, attributesLength);
            offset += attributesLength;
            if (type == HistoryFormat.REPORT) {
                attributes.setAsPayload(reportEncoder);
            }
        }
        return type != HistoryFormat.END;
    }

    /** Returns the time of the current record, in nanoseconds since 1970. */
    public long getTimeNs() {
        return getField(HistoryFormat.TIME_OFFSET)
                + block.getLong(HistoryFormat.CLOCK_ORIGIN_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns whether the current record's format is from before attributes and {@code transit_allowance_ms}. */
    public boolean predatesAttributes() {
        return version < HistoryFormat.ATTRIBUTES_VERSION;
    }

    public boolean isRequest() {
        return type == HistoryFormat.REQUEST;
    }

    /** Returns false if the current record is a request or report in a symbol that {@code filter} does not accept. */
    public boolean matchesSymbol(LongPredicate filter) {
        return switch (type) {
            case HistoryFormat.REQUEST -> filter.test(request.symbol());
            case HistoryFormat.REPORT -> filter.test(report.symbol());
            default -> true;
        };
    }

    /** Passes the current record to {@code listener}. */
    public void dispatchRecord(HistoryListener listener) {
        long timeNs = getTimeNs();
        int client = message.getInt(HistoryFormat.CLIENT_OFFSET, ByteOrder.LITTLE_ENDIAN);
        switch (type) {
            case HistoryFormat.REQUEST -> listener.onRequest(client, request, attributes, timeNs);
            case HistoryFormat.REPORT -> listener.onReport(client + report.session(), report, timeNs);
            case HistoryFormat.STREAM_OPENED -> listener.onStreamOpened(client, stream, timeNs);
            case HistoryFormat.FIX_MESSAGE ->
                listener.onFixMessage(
                        client,
                        FIX_DELIVERIES[message.getInt(HistoryFormat.DELIVERY_OFFSET, ByteOrder.LITTLE_ENDIAN)],
                        getField(HistoryFormat.BODY_OFFSET),
                        getField(HistoryFormat.BODY_OFFSET) + getField(HistoryFormat.SEQ_NUM_COUNT_OFFSET));
            case HistoryFormat.BOOK ->
                listener.onBook(
                        client,
                        getField(HistoryFormat.BODY_OFFSET),
                        getField(HistoryFormat.SYMBOL_SEQUENCE_OFFSET),
                        message.getInt(HistoryFormat.DEPTH_OFFSET, ByteOrder.LITTLE_ENDIAN),
                        getField(HistoryFormat.DIGEST_OFFSET),
                        timeNs);
            case HistoryFormat.SUBSCRIPTION ->
                listener.onSubscription(client, getField(HistoryFormat.BODY_OFFSET), timeNs);
            case HistoryFormat.CATCH_UP_ALLOWANCE ->
                listener.onCatchUpAllowance(client, getField(HistoryFormat.BODY_OFFSET));
            case HistoryFormat.READING_STOPPED -> listener.onReadingStopped(client, timeNs);
            case HistoryFormat.READING_RESUMED -> listener.onReadingResumed(client, timeNs);
            case HistoryFormat.LOAD_EASED -> listener.onLoadEased(timeNs);
            case HistoryFormat.STALE_MARK ->
                listener.onStaleMark(
                        client,
                        getField(HistoryFormat.BODY_OFFSET),
                        message.getInt(HistoryFormat.STALE_OFFSET, ByteOrder.LITTLE_ENDIAN) != 0,
                        timeNs);
            case HistoryFormat.RECORDER_PAUSED ->
                listener.onRecorderPaused(getField(HistoryFormat.BODY_OFFSET), timeNs);
            case HistoryFormat.INJECTED_OUTAGE -> listener.onInjectedOutage(timeNs);
            case HistoryFormat.FLUSH -> listener.onFlush(getField(HistoryFormat.BODY_OFFSET), client, timeNs);
            case HistoryFormat.RETRANSMISSION_DELAY ->
                listener.onRetransmissionDelay(getField(HistoryFormat.BODY_OFFSET));
            case HistoryFormat.MAX_ORDER_DELAY ->
                listener.onMaxOrderDelay(client, getField(HistoryFormat.BODY_OFFSET), timeNs);
            case HistoryFormat.SEND_INTERRUPTED -> listener.onSendInterrupted(client);
            default -> throw new IllegalStateException("history " + name + " has no current record");
        }
    }

    @Override
    public void close() {
        source.close();
    }

    private long getField(int fieldOffset) {
        return message.getLong(fieldOffset, ByteOrder.LITTLE_ENDIAN);
    }

    private void readBlock() {
        UnsafeBuffer next = source.readBlock();
        if (next == null) {
            throw createFormatException("is truncated after " + blockCount
                    + " blocks: its recorder is still running or was killed, or the file was copied in part");
        }
        if (next.getInt(0, ByteOrder.LITTLE_ENDIAN) != HistoryFormat.MAGIC) {
            throw createFormatException("is damaged or not a history: block " + blockCount + " has no header");
        }
        version = next.getInt(HistoryFormat.VERSION_OFFSET, ByteOrder.LITTLE_ENDIAN);
        if (version < HistoryFormat.OLDEST_VERSION || version > HistoryFormat.VERSION) {
            throw createFormatException("has format version " + version + ", expected " + HistoryFormat.OLDEST_VERSION
                    + " to " + HistoryFormat.VERSION);
        }
        if (next.getInt(HistoryFormat.CHECKSUM_OFFSET, ByteOrder.LITTLE_ENDIAN)
                != HistoryFormat.computeChecksum(next)) {
            throw createFormatException("is damaged: block " + blockCount + " has a wrong checksum");
        }
        block = next;
        blockCount++;
        offset = HistoryFormat.HEADER_LENGTH;
        limit = next.getInt(HistoryFormat.LIMIT_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }

    private UncheckedIOException createFormatException(String problem) {
        String description = "history " + name + " " + problem;
        return new UncheckedIOException(description, new IOException(description));
    }
}
