package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The layout of a history: a sequence of equally long blocks, which suits direct I/O.
 *
 * <pre>
 * offset  size  field
 *      0     4  "WEXH"
 *      4     4  format version
 *      8     4  CRC-32C of the rest of the block
 *     12     4  offset of the end of the records
 *     16     8  what to add to a recorded time to get nanoseconds since 1970
 *     24     -  records: a type byte, then a message compressed by {@link OrderRecordCodec} or its type's {@link DeltaCodec}
 * </pre>
 *
 * <p>Every message starts with a time and the session or subscriber that it concerns. The last record is {@link #END}.
 */
final class HistoryFormat {
    static final int MAGIC = 0x48584557;

    /**
     * Version 3 added the record types from {@link #FLUSH}, version 4 those from {@link #STALE_MARK}, version 5
     * {@link #MAX_ORDER_DELAY} and {@link #ATTRIBUTES_FLAG}, and version 6 the {@link OrderRecordCodec}.
     */
    static final int VERSION = 6;

    static final int OLDEST_VERSION = 2;
    static final int ATTRIBUTES_VERSION = 5;
    static final int ORDER_CODEC_VERSION = 6;

    static final int VERSION_OFFSET = 4;
    static final int CHECKSUM_OFFSET = 8;
    static final int LIMIT_OFFSET = 12;
    static final int CLOCK_ORIGIN_OFFSET = 16;
    static final int HEADER_LENGTH = 24;

    static final int TIME_OFFSET = 0;
    static final int CLIENT_OFFSET = 8;
    static final int DEPTH_OFFSET = 12;
    static final int BODY_OFFSET = 16;
    static final int SYMBOL_SEQUENCE_OFFSET = 24;
    static final int DIGEST_OFFSET = 32;
    static final int STALE_OFFSET = 12;
    static final int DELIVERY_OFFSET = 12;
    static final int SEQ_NUM_COUNT_OFFSET = 24;
    static final int MAX_MESSAGE_LENGTH = 128;

    /** More than a {@link DeltaCodec} needs for any message. */
    static final int MAX_ENCODED_LENGTH = SparseNumbers.MAX_ENCODED_LENGTH;

    // A history holds only the fields that StreamOpened had in this message version.
    static final int STREAM_OPENED_VERSION = 3;
    static final int STREAM_OPENED_LENGTH = StreamOpenedDecoder.cancelOnDisconnectMsEncodingOffset();

    /** In the type byte of a request or report: a length byte and its attributes follow the message. */
    static final int ATTRIBUTES_FLAG = 0x80;

    static final byte REQUEST = 0;
    static final byte REPORT = 1;
    static final byte STREAM_OPENED = 2;
    static final byte BOOK = 3;
    static final byte SUBSCRIPTION = 4;
    static final byte CATCH_UP_ALLOWANCE = 5;
    static final byte READING_STOPPED = 6;
    static final byte READING_RESUMED = 7;
    static final byte LOAD_EASED = 8;
    static final byte END = 9;
    static final byte FIX_MESSAGE = 10;
    static final byte FLUSH = 11;
    static final byte SEND_INTERRUPTED = 12;
    static final byte STALE_MARK = 13;
    static final byte RECORDER_PAUSED = 14;
    static final byte INJECTED_OUTAGE = 15;
    static final byte RETRANSMISSION_DELAY = 16;
    static final byte MAX_ORDER_DELAY = 17;

    private HistoryFormat() {}

    /** Returns one codec for each record type, indexed by type. */
    static DeltaCodec[] createCodecs() {
        DeltaCodec[] codecs = new DeltaCodec[MAX_ORDER_DELAY + 1];
        Arrays.setAll(codecs, type -> new DeltaCodec(getPaddedMessageLength(type)));
        return codecs;
    }

    static int getPaddedMessageLength(int type) {
        return BitUtil.align(getMessageLength(type), Long.BYTES);
    }

    static int computeChecksum(UnsafeBuffer block) {
        ByteBuffer bytes = block.byteBuffer() == null ? ByteBuffer.wrap(block.byteArray()) : block.byteBuffer();
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(LIMIT_OFFSET, block.capacity() - LIMIT_OFFSET));
        return (int) checksum.getValue();
    }

    /** Completes the header of a block whose records and limit are written. */
    static void sealBlock(UnsafeBuffer block, long clockOriginNs) {
        block.putInt(0, MAGIC, ByteOrder.LITTLE_ENDIAN);
        block.putInt(VERSION_OFFSET, VERSION, ByteOrder.LITTLE_ENDIAN);
        block.putLong(CLOCK_ORIGIN_OFFSET, clockOriginNs, ByteOrder.LITTLE_ENDIAN);
        block.putInt(CHECKSUM_OFFSET, computeChecksum(block), ByteOrder.LITTLE_ENDIAN);
    }

    private static int getMessageLength(int type) {
        return switch (type) {
            case REQUEST -> BODY_OFFSET + RequestDecoder.ENCODED_LENGTH;
            case REPORT -> BODY_OFFSET + ReportDecoder.BLOCK_LENGTH;
            case STREAM_OPENED -> BODY_OFFSET + STREAM_OPENED_LENGTH;
            case BOOK -> DIGEST_OFFSET + Long.BYTES;
            case FIX_MESSAGE -> SEQ_NUM_COUNT_OFFSET + Long.BYTES;
            case SUBSCRIPTION,
                    CATCH_UP_ALLOWANCE,
                    FLUSH,
                    STALE_MARK,
                    RECORDER_PAUSED,
                    RETRANSMISSION_DELAY,
                    MAX_ORDER_DELAY -> BODY_OFFSET + Long.BYTES;
            default -> BODY_OFFSET;
        };
    }
}
