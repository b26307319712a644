package com.wakefield.wex.marketdata.itch;

import static java.nio.ByteOrder.BIG_ENDIAN;

import com.wakefield.wex.transport.OutputBuffer;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * One GLIMPSE snapshot: the Add Order packets of the resting orders, which ITCH messages update while it is built. They
 * are in native memory, because millions of objects would make the garbage collector pause the feeds. Each packet is
 * preceded by the offset of the previous one in its hash bucket, and a removed order's quantity is 0.
 */
final class GlimpseSnapshot {
    // Offsets in a sequenced packet.
    private static final int TYPE_OFFSET = 3;
    private static final int LOCATE_OFFSET = 4;
    private static final int ORDER_ID_OFFSET = 14;
    private static final int ADD_QUANTITY_OFFSET = 23;
    private static final int ADD_PRICE_OFFSET = 35;
    private static final int REMOVED_QUANTITY_OFFSET = 22;
    private static final int REPLACE_ORDER_ID_OFFSET = 22;
    private static final int REPLACE_QUANTITY_OFFSET = 30;
    private static final int REPLACE_PRICE_OFFSET = 34;

    private static final int PACKET_LENGTH = SoupPackets.HEADER_LENGTH + ItchEncoder.ADD_LENGTH;
    private static final int LINK_LENGTH = Integer.BYTES;
    private static final int MIN_BUCKET_COUNT = 1 << 12;
    private static final int READ_LENGTH = 64 * 1024;

    private final OutputBuffer records = new OutputBuffer();
    private final MutableDirectBuffer orders = records.getBuffer();
    private final int bucketCount;
    private int[] bucketOffsets = new int[0];
    private @Nullable ByteBuffer referenceData;
    private long nextSequence;

    /** The open cursors, and one more until the snapshot is finished. */
    private int userCount = 1;

    GlimpseSnapshot(int expectedOrderCount) {
        bucketCount = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_BUCKET_COUNT, expectedOrderCount));
    }

    /** Applies the order messages whose stock locate is at most {@code maxLocate}. A worker may call this. */
    void applyMessages(ByteBuffer packets, int maxLocate) {
        if (bucketOffsets.length == 0) {
            bucketOffsets = new int[bucketCount];
        }
        for (int offset = 0; offset < packets.limit(); offset += SoupPackets.getPacketLength(packets, offset)) {
            if (packets.getChar(offset + LOCATE_OFFSET) <= maxLocate) {
                applyMessage(packets, offset);
            }
        }
    }

    /** Releases the snapshot to its cursors. {@code referencePackets} are copied, and precede the orders. */
    void finish(ByteBuffer referencePackets, long nextSequence) {
        this.referenceData = ByteBuffer.allocate(referencePackets.remaining())
                .put(referencePackets)
                .flip();
        this.nextSequence = nextSequence;
        release();
    }

    PacketCursor openCursor() {
        userCount++;
        return new Cursor();
    }

    private void release() {
        if (--userCount == 0) {
            records.release();
        }
    }

    private void applyMessage(ByteBuffer packets, int offset) {
        switch (packets.get(offset + TYPE_OFFSET)) {
            case 'A' -> {
                int order = allocateOrder(packets.getLong(offset + ORDER_ID_OFFSET));
                orders.putBytes(order, packets, offset, PACKET_LENGTH);
            }
            case 'E', 'X' -> {
                int order = findOrder(packets, offset);
                setQuantity(order, getQuantity(order) - packets.getInt(offset + REMOVED_QUANTITY_OFFSET));
            }
            case 'D' -> setQuantity(findOrder(packets, offset), 0);
            case 'U' -> replaceOrder(packets, offset);
            default -> {}
        }
    }

    private void replaceOrder(ByteBuffer packets, int offset) {
        long orderId = packets.getLong(offset + REPLACE_ORDER_ID_OFFSET);
        int previousOrder = findOrder(packets, offset);
        int order = allocateOrder(orderId);
        orders.putBytes(order, orders, previousOrder, PACKET_LENGTH);
        orders.putLong(order + ORDER_ID_OFFSET, orderId, BIG_ENDIAN);
        orders.putInt(order + ADD_PRICE_OFFSET, packets.getInt(offset + REPLACE_PRICE_OFFSET), BIG_ENDIAN);
        setQuantity(order, packets.getInt(offset + REPLACE_QUANTITY_OFFSET));
        setQuantity(previousOrder, 0);
    }

    /** Returns the offset for a new packet. */
    private int allocateOrder(long orderId) {
        int bucket = Hashing.hash(orderId, bucketCount - 1);
        int linkOffset = records.claim(LINK_LENGTH + PACKET_LENGTH);
        orders.putInt(linkOffset, bucketOffsets[bucket]);
        bucketOffsets[bucket] = linkOffset + LINK_LENGTH;
        return bucketOffsets[bucket];
    }

    /** Returns the offset of the packet of the order that the message at {@code offset} refers to. */
    private int findOrder(ByteBuffer packets, int offset) {
        long orderId = packets.getLong(offset + ORDER_ID_OFFSET);
        for (int order = bucketOffsets[Hashing.hash(orderId, bucketCount - 1)];
                order != 0;
                order = orders.getInt(order - LINK_LENGTH)) {
            if (orders.getLong(order + ORDER_ID_OFFSET, BIG_ENDIAN) == orderId) {
                return order;
            }
        }
        throw new IllegalStateException("an ITCH message refers to order " + orderId + ", which is not resting");
    }

    private int getQuantity(int order) {
        return orders.getInt(order + ADD_QUANTITY_OFFSET, BIG_ENDIAN);
    }

    private void setQuantity(int order, int quantity) {
        orders.putInt(order + ADD_QUANTITY_OFFSET, quantity, BIG_ENDIAN);
    }

    private final class Cursor implements PacketCursor {
        private final ByteBuffer chunk = ByteBuffer.allocate(READ_LENGTH);
        private int nextOrder = LINK_LENGTH;
        private boolean started;
        private boolean ended;

        @Override
        public long getFirstSequence() {
            return 1;
        }

        @Override
        public ByteBuffer readBytes() {
            if (referenceData == null || ended) {
                return chunk.limit(0);
            }
            if (!started) {
                started = true;
                return referenceData.duplicate();
            }
            for (chunk.clear();
                    chunk.remaining() >= PACKET_LENGTH && !ended;
                    nextOrder += LINK_LENGTH + PACKET_LENGTH) {
                if (nextOrder > records.getPendingBytes()) {
                    ItchEncoder.writeEndOfSnapshot(length -> chunk, nextSequence);
                    ended = true;
                } else if (getQuantity(nextOrder) > 0) {
                    orders.getBytes(nextOrder, chunk, PACKET_LENGTH);
                }
            }
            return chunk.flip();
        }

        @Override
        public void close() {
            release();
        }
    }
}
