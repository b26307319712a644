package com.wakefield.wex.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.codec.PackedOrdersInputDecoder;
import com.wakefield.wex.protocol.packing.OrderUnpacker;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one record of a replicated log. A record of the journal is called an entry. A position is a byte
 * offset from the start of the log.
 *
 * <pre>
 * offset  size  field
 *      0     4  CRC-32C of the rest of the record
 *      4     3  length of the record, this header included
 *      7     1  format version, which is also the {@link ProtocolVersion} of the payload
 *      8     8  position of this record
 *     16     8  epoch of the primary that wrote it
 *     24     8  timestamp, in nanoseconds since 1970
 *     32     4  checksum of the previous record
 *     36     -  payload
 * </pre>
 */
public final class LogRecord {
    public static final int CHECKSUM_OFFSET = 0;
    public static final int LENGTH_OFFSET = 4;
    public static final int VERSION_OFFSET = 7;
    public static final int POSITION_OFFSET = 8;
    public static final int EPOCH_OFFSET = 16;
    public static final int TIMESTAMP_OFFSET = 24;
    public static final int PREVIOUS_CHECKSUM_OFFSET = 32;
    public static final int HEADER_LENGTH = 36;
    public static final int MAX_LENGTH = 32 * 1024;
    public static final int MAX_PAYLOAD_LENGTH = MAX_LENGTH - HEADER_LENGTH;

    private static final int LENGTH_MASK = 0xff_ffff;

    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private @Nullable OrderUnpacker unpacker;

    /** Points this view at the record whose header is at {@code offset}. */
    public LogRecord wrap(DirectBuffer buffer, int offset) {
        this.buffer = buffer;
        this.offset = offset;
        return this;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getChecksum() {
        return buffer.getInt(offset + CHECKSUM_OFFSET, LITTLE_ENDIAN);
    }

    public int getLength() {
        return buffer.getInt(offset + LENGTH_OFFSET, LITTLE_ENDIAN) & LENGTH_MASK;
    }

    public int getFormatVersion() {
        return Byte.toUnsignedInt(buffer.getByte(offset + VERSION_OFFSET));
    }

    public long getPosition() {
        return buffer.getLong(offset + POSITION_OFFSET, LITTLE_ENDIAN);
    }

    public long getEndPosition() {
        return getPosition() + getLength();
    }

    public long getEpoch() {
        return buffer.getLong(offset + EPOCH_OFFSET, LITTLE_ENDIAN);
    }

    public long getTimestampNs() {
        return buffer.getLong(offset + TIMESTAMP_OFFSET, LITTLE_ENDIAN);
    }

    public int getPreviousChecksum() {
        return buffer.getInt(offset + PREVIOUS_CHECKSUM_OFFSET, LITTLE_ENDIAN);
    }

    public int getPayloadOffset() {
        return offset + HEADER_LENGTH;
    }

    public int getPayloadLength() {
        return getLength() - HEADER_LENGTH;
    }

    /**
     * Passes each input of this entry to {@code handler}, through the reusable view {@code input}. A packed order is
     * passed as its {@code OrderInput}.
     */
    public void forEachInput(Frame input, InputHandler handler) {
        long timestampNs = getTimestampNs();
        int limit = offset + getLength();
        int inputOffset = getPayloadOffset();
        while (inputOffset < limit) {
            inputOffset += input.setVersion(getFormatVersion())
                    .wrap(buffer, inputOffset)
                    .getLength();
            if (input.getType() == PackedOrdersInputDecoder.TEMPLATE_ID) {
                forEachPackedOrder(input, handler);
            } else {
                handler.onInput(timestampNs, input);
            }
        }
    }

    private void forEachPackedOrder(Frame input, InputHandler handler) {
        if (unpacker == null) {
            unpacker = new OrderUnpacker();
        }
        unpacker.wrap(input);
        input.setVersion(ProtocolVersion.CURRENT);
        while (unpacker.hasNextOrder()) {
            handler.onInput(getTimestampNs(), input.wrap(unpacker.readOrder(), 0));
        }
    }
}
