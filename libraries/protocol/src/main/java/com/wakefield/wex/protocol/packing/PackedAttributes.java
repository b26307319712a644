package com.wakefield.wex.protocol.packing;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Packs or unpacks the attribute values of one frame of {@link PackedOrders}. A value is its length byte and its bytes.
 * An account that the frame already has is one byte instead: 128 plus its index among the frame's distinct accounts.
 */
final class PackedAttributes {
    private static final int INDEX_FLAG = 0x80;
    private static final Attribute[] ATTRIBUTES = Attribute.values();

    /** The offsets of the accounts' length bytes in the frame. Accounts after these are always written in full. */
    private final int[] accountOffsets = new int[INDEX_FLAG];

    private int accountCount;

    /** After {@link #unpack}, the offset that follows the values. */
    private int endOffset;

    void clear() {
        accountCount = 0;
    }

    /** Returns the presence bits of {@code attributes}, which are valid for an order. Type 1 has bit 0. */
    static int computeMask(Attributes attributes) {
        int mask = 0;
        for (Attribute attribute : ATTRIBUTES) {
            mask |= attributes.findValueOffset(attribute) == Attributes.ABSENT ? 0 : 1 << (attribute.getType() - 1);
        }
        return mask;
    }

    /** Writes the values of {@code attributes} at {@code startOffset}, and returns the offset that follows them. */
    int pack(Attributes attributes, MutableDirectBuffer frame, int startOffset) {
        int offset = startOffset;
        for (Attribute attribute : ATTRIBUTES) {
            int valueOffset = attributes.findValueOffset(attribute);
            if (valueOffset != Attributes.ABSENT) {
                int length = 1 + attributes.getValueLength(valueOffset);
                frame.putBytes(offset, attributes.getBuffer(), valueOffset - 1, length);
                offset += attribute == Attribute.ACCOUNT ? packAccount(frame, offset, length) : length;
            }
        }
        return offset;
    }

    /**
     * Restores the attributes of {@code mask} from {@code startOffset} of {@code frame}, and returns their length.
     *
     * @throws ProtocolException if they are not what {@link #pack} writes
     */
    int unpack(int mask, DirectBuffer frame, int startOffset, MutableDirectBuffer output, int outputOffset) {
        endOffset = startOffset;
        int length = 0;
        for (int remainingMask = mask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            int type = Integer.numberOfTrailingZeros(remainingMask) + 1;
            Attribute attribute = Attribute.findByType(type);
            if (attribute == null) {
                throw new ProtocolException("PackedOrdersInput has undefined attribute type " + type);
            }
            int lengthOffset = readValue(attribute, frame);
            int valueLength = frame.getByte(lengthOffset);
            output.putByte(outputOffset + length, (byte) type);
            output.putBytes(outputOffset + length + 1, frame, lengthOffset, 1 + valueLength);
            length += Attribute.HEADER_LENGTH + valueLength;
        }
        return length;
    }

    int getEndOffset() {
        return endOffset;
    }

    /** Replaces the account at {@code offset} with its index if it has one, and returns its packed length. */
    private int packAccount(MutableDirectBuffer frame, int offset, int length) {
        for (int index = 0; index < accountCount; index++) {
            if (haveEqualBytes(frame, accountOffsets[index], offset, length)) {
                frame.putByte(offset, (byte) (INDEX_FLAG | index));
                return 1;
            }
        }
        addAccount(offset);
        return length;
    }

    /** Consumes one value, and returns the offset of the length byte of its full form. */
    private int readValue(Attribute attribute, DirectBuffer frame) {
        int offset = endOffset++;
        PackedOrders.checkLength(frame, endOffset);
        int code = Byte.toUnsignedInt(frame.getByte(offset));
        if (attribute == Attribute.ACCOUNT && code >= INDEX_FLAG && code - INDEX_FLAG < accountCount) {
            return accountOffsets[code - INDEX_FLAG];
        }
        if (code > attribute.getMaxLength()) {
            throw new ProtocolException("PackedOrdersInput has length code " + code + " for " + attribute.getKey());
        }
        endOffset += code;
        PackedOrders.checkLength(frame, endOffset);
        if (attribute == Attribute.ACCOUNT) {
            addAccount(offset);
        }
        return offset;
    }

    private void addAccount(int offset) {
        if (accountCount < accountOffsets.length) {
            accountOffsets[accountCount++] = offset;
        }
    }

    /** Compares from the end, because the accounts of a member tend to share their start. */
    private static boolean haveEqualBytes(DirectBuffer frame, int firstOffset, int secondOffset, int length) {
        int index = length - 1;
        while (index >= 0 && frame.getByte(firstOffset + index) == frame.getByte(secondOffset + index)) {
            index--;
        }
        return index < 0;
    }
}
