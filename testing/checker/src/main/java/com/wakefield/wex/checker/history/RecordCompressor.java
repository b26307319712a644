package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.DeltaCodec;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns the raw records of a {@link HistoryWriter} into the blocks of {@link HistoryFormat}. A raw record is a header
 * with its type and the length of its attributes, its message, and its attributes, padded to whole words.
 */
final class RecordCompressor implements BlockConsumer {
    static final int ATTRIBUTES_LENGTH_OFFSET = Integer.BYTES;
    static final int RAW_HEADER_LENGTH = Long.BYTES;

    /** The type that follows the last record of a raw block. */
    static final int NO_RECORD = -1;

    /** The attributes' length is stored in one byte. */
    static final int MAX_RAW_LENGTH = RAW_HEADER_LENGTH + HistoryFormat.MAX_MESSAGE_LENGTH + 256;

    private final BlockSink sink;
    private final DeltaCodec[] codecs = HistoryFormat.createCodecs();
    private final OrderRecordCodec orderCodec = new OrderRecordCodec(true);
    private UnsafeBuffer block;
    private int offset = HistoryFormat.HEADER_LENGTH;
    private boolean failed;

    RecordCompressor(BlockSink sink) {
        this.sink = sink;
        this.block = sink.claimBlock();
    }

    static int computeAttributesOffset(int type) {
        return RAW_HEADER_LENGTH + HistoryFormat.getPaddedMessageLength(type);
    }

    static int computeRawLength(int type, int attributesLength) {
        return computeAttributesOffset(type) + ((attributesLength + Long.BYTES - 1) & -Long.BYTES);
    }

    @Override
    public void consumeBlock(UnsafeBuffer records) {
        if (failed) {
            return;
        }
        failed = true;
        for (int rawOffset = 0; records.getInt(rawOffset) != NO_RECORD; ) {
            rawOffset += compressRecord(records, rawOffset);
        }
        failed = false;
    }

    @Override
    public void close() {
        try {
            if (!failed) {
                commitBlock();
            }
        } finally {
            sink.close();
        }
    }

    private int compressRecord(UnsafeBuffer records, int rawOffset) {
        int type = records.getInt(rawOffset);
        int attributesLength = records.getInt(rawOffset + ATTRIBUTES_LENGTH_OFFSET);
        if (offset + 2 + HistoryFormat.MAX_ENCODED_LENGTH + attributesLength > block.capacity()) {
            commitBlock();
            block = sink.claimBlock();
            offset = HistoryFormat.HEADER_LENGTH;
        }
        block.putByte(offset, (byte) (attributesLength == 0 ? type : type | HistoryFormat.ATTRIBUTES_FLAG));
        int messageOffset = rawOffset + RAW_HEADER_LENGTH;
        offset++;
        offset += OrderRecordCodec.supportsType(type)
                ? orderCodec.encodeMessage(type, records, messageOffset, block, offset)
                : codecs[type].encode(records, messageOffset, block, offset);
        if (attributesLength > 0) {
            block.putByte(offset, (byte) attributesLength);
            block.putBytes(offset + 1, records, rawOffset + computeAttributesOffset(type), attributesLength);
            offset += 1 + attributesLength;
        }
        return computeRawLength(type, attributesLength);
    }

    private void commitBlock() {
        block.putInt(HistoryFormat.LIMIT_OFFSET, offset, ByteOrder.LITTLE_ENDIAN);
        sink.commitBlock(block);
    }
}
