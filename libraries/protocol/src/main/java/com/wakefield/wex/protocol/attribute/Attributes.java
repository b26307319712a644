package com.wakefield.wex.protocol.attribute;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The encoded {@link Attribute}s of an order or a report, which are the payload of its frame: for each a type byte, a
 * length byte and the value, in ascending order of the types. A reader skips the types that it does not know.
 *
 * <p>An instance is immutable unless it is an {@link AttributeDecoder}. Build one from {@link #NONE}, and reuse it:
 *
 * <pre>Attributes.NONE.withAccount("A-17").withCapacity(Capacity.AGENCY)</pre>
 */
public sealed class Attributes permits AttributeDecoder {
    public static final Attributes NONE = new Attributes(new byte[0]);

    /** The longest values of all attributes that a member may set. */
    public static final int MAX_ORDER_LENGTH = 100;

    /** 128 reports with this many bytes of attributes still fit one record of the output log. */
    public static final int MAX_REPORT_LENGTH = 136;

    public static final int ABSENT = -1;

    DirectBuffer buffer;
    int offset;
    int length;

    Attributes(DirectBuffer buffer, int length) {
        this.buffer = buffer;
        this.length = length;
    }

    Attributes(byte[] bytes) {
        this(new UnsafeBuffer(bytes), bytes.length);
    }

    /**
     * Returns a copy of the attributes of {@code report}. An {@link AttributeDecoder} reads them without allocation.
     */
    public static Attributes copyFrom(ReportDecoder report) {
        return new AttributeDecoder().wrap(report).copy();
    }

    public final Attributes withShortSale(ShortSale shortSale) {
        return with(Attribute.SHORT_SALE, shortSale.getValue());
    }

    public final Attributes withCapacity(Capacity capacity) {
        return with(Attribute.CAPACITY, capacity.getValue());
    }

    public final Attributes withAccount(String account) {
        return with(Attribute.ACCOUNT, account);
    }

    public final Attributes withTag(String tag) {
        return with(Attribute.TAG, tag);
    }

    /** At least 100 makes a day limit order a reserve order, and 0 a hidden one. */
    public final Attributes withDisplayQuantity(int quantity) {
        return with(Attribute.DISPLAY_QUANTITY, Integer.toString(quantity));
    }

    public final Attributes withMinQuantity(int quantity) {
        return with(Attribute.MIN_QUANTITY, Integer.toString(quantity));
    }

    /**
     * Returns a copy in which {@code attribute} has {@code value}, or is absent if that is empty.
     *
     * @throws IllegalArgumentException if {@code value} is invalid
     */
    public final Attributes with(Attribute attribute, String value) {
        if (!value.isEmpty() && !attribute.isValid(value)) {
            throw new IllegalArgumentException(
                    attribute.getKey() + " '" + value + "' is invalid, expected " + attribute.describeValidValues());
        }
        int headLength = findFirstFrom(attribute.getType()) - offset;
        int tailOffset = findFirstFrom(attribute.getType() + 1);
        int tailLength = offset + length - tailOffset;
        int valueLength = value.isEmpty() ? 0 : Attribute.HEADER_LENGTH + value.length();
        byte[] bytes = new byte[headLength + valueLength + tailLength];
        buffer.getBytes(offset, bytes, 0, headLength);
        buffer.getBytes(tailOffset, bytes, headLength + valueLength, tailLength);
        if (!value.isEmpty()) {
            attribute.encode(value, new UnsafeBuffer(bytes), headLength);
        }
        return new Attributes(bytes);
    }

    public final ShortSale getShortSale() {
        return ShortSale.getByCode(getCode(Attribute.SHORT_SALE));
    }

    public final Capacity getCapacity() {
        return Capacity.getByCode(getCode(Attribute.CAPACITY));
    }

    public final String getAccount() {
        return getValue(Attribute.ACCOUNT);
    }

    public final String getTag() {
        return getValue(Attribute.TAG);
    }

    /** Returns {@link #ABSENT} for an order that is displayed whole. */
    public final int getDisplayQuantity() {
        return getNumber(Attribute.DISPLAY_QUANTITY);
    }

    /** Returns {@link #ABSENT} if there is none. */
    public final int getMinQuantity() {
        return getNumber(Attribute.MIN_QUANTITY);
    }

    public final String getContraMember() {
        return getValue(Attribute.CONTRA_MEMBER);
    }

    /** Returns the value of {@code attribute}, or an empty string. */
    public final String getValue(Attribute attribute) {
        int valueOffset = findValueOffset(attribute);
        return valueOffset == ABSENT
                ? ""
                : buffer.getStringWithoutLengthAscii(valueOffset, getValueLength(valueOffset));
    }

    /** Returns the value of {@code attribute} as files and printed lines have it, or an empty string. */
    public final String formatValue(Attribute attribute) {
        if (findValueOffset(attribute) == ABSENT) {
            return "";
        }
        return switch (attribute) {
            case SHORT_SALE -> getShortSale().name().toLowerCase(Locale.ROOT);
            case CAPACITY -> getCapacity().name().toLowerCase(Locale.ROOT).replace('_', '-');
            default -> getValue(attribute);
        };
    }

    /** Returns the offset of the value of {@code attribute} in {@link #getBuffer}, or {@link #ABSENT}. */
    public final int findValueOffset(Attribute attribute) {
        int position = findFirstFrom(attribute.getType());
        return isComplete(position) && getType(position) == attribute.getType()
                ? position + Attribute.HEADER_LENGTH
                : ABSENT;
    }

    /** Returns the length of the value at a result of {@link #findValueOffset}. */
    public final int getValueLength(int valueOffset) {
        return Byte.toUnsignedInt(buffer.getByte(valueOffset - 1));
    }

    /** Returns whether {@code attribute} has the same value here as in {@code other}, or is absent in both. */
    public final boolean hasSameValue(Attribute attribute, Attributes other) {
        int valueOffset = findValueOffset(attribute);
        int otherOffset = other.findValueOffset(attribute);
        if (valueOffset == ABSENT || otherOffset == ABSENT) {
            return valueOffset == otherOffset;
        }
        boolean isSame = getValueLength(valueOffset) == other.getValueLength(otherOffset);
        for (int index = 0; isSame && index < getValueLength(valueOffset); index++) {
            isSame = buffer.getByte(valueOffset + index) == other.buffer.getByte(otherOffset + index);
        }
        return isSame;
    }

    /** Returns whether these are valid values of distinct attributes that a member may set, in ascending order. */
    public final boolean isValidForOrder() {
        int previousType = 0;
        for (int position = offset; position < offset + length; position = getNextPosition(position)) {
            Attribute attribute = isComplete(position) ? Attribute.findByType(getType(position)) : null;
            int valueOffset = position + Attribute.HEADER_LENGTH;
            if (attribute == null
                    || !attribute.isSetByMember()
                    || attribute.getType() <= previousType
                    || !attribute.isValid(buffer, valueOffset, getValueLength(valueOffset))) {
                return false;
            }
            previousType = attribute.getType();
        }
        return true;
    }

    public final boolean isEmpty() {
        return length == 0;
    }

    public final DirectBuffer getBuffer() {
        return buffer;
    }

    public final int getOffset() {
        return offset;
    }

    public final int getLength() {
        return length;
    }

    /** Writes the encoded attributes, and returns their length. */
    public final int copyTo(MutableDirectBuffer destination, int destinationOffset) {
        if (length != 0) {
            destination.putBytes(destinationOffset, buffer, offset, length);
        }
        return length;
    }

    /** Makes these the payload of the frame that {@code message} is wrapped around. Its buffer must have room. */
    public final void setAsPayload(MessageEncoderFlyweight message) {
        MutableDirectBuffer destination = message.buffer();
        int frameLength = Frame.HEADER_LENGTH + message.sbeBlockLength() + length;
        copyTo(destination, message.offset() + message.sbeBlockLength());
        destination.putInt(
                message.offset() - Frame.HEADER_LENGTH,
                Frame.encodeHeader(message.sbeTemplateId(), frameLength),
                ByteOrder.LITTLE_ENDIAN);
    }

    public final byte[] toByteArray() {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    /** Returns an immutable instance with these attributes. */
    public Attributes copy() {
        return this;
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof Attributes attributes && Arrays.equals(toByteArray(), attributes.toByteArray());
    }

    @Override
    public final int hashCode() {
        return Arrays.hashCode(toByteArray());
    }

    /** Returns {@code " key=value"} for each attribute. A value with a space or a quote is quoted as in CSV. */
    @Override
    public final String toString() {
        StringBuilder text = new StringBuilder();
        for (Attribute attribute : Attribute.values()) {
            String value = formatValue(attribute);
            if (value.contains(" ") || value.contains("\"")) {
                value = '"' + value.replace("\"", "\"\"") + '"';
            }
            if (!value.isEmpty()) {
                text.append(' ').append(attribute.getKey()).append('=').append(value);
            }
        }
        return text.toString();
    }

    /** Returns the position of the first attribute whose type is at least {@code minType}, or of the end. */
    final int findFirstFrom(int minType) {
        int position = offset;
        while (isComplete(position) && getType(position) < minType) {
            position = getNextPosition(position);
        }
        return position;
    }

    private int getNumber(Attribute attribute) {
        int valueOffset = findValueOffset(attribute);
        return valueOffset == ABSENT || !attribute.isValid(buffer, valueOffset, getValueLength(valueOffset))
                ? ABSENT
                : buffer.parseNaturalIntAscii(valueOffset, getValueLength(valueOffset));
    }

    private char getCode(Attribute attribute) {
        int valueOffset = findValueOffset(attribute);
        return valueOffset == ABSENT || getValueLength(valueOffset) == 0 ? 0 : (char) buffer.getByte(valueOffset);
    }

    private boolean isComplete(int position) {
        return position + Attribute.HEADER_LENGTH <= offset + length && getNextPosition(position) <= offset + length;
    }

    private int getType(int position) {
        return Byte.toUnsignedInt(buffer.getByte(position));
    }

    private int getNextPosition(int position) {
        int valueOffset = position + Attribute.HEADER_LENGTH;
        return valueOffset + getValueLength(valueOffset);
    }
}
