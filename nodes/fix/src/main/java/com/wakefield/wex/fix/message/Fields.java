package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.dictionary.FieldType;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * A reusable view of the fields of a received message, from MsgType to just before CheckSum. Each getter throws an
 * {@link InvalidFieldException} if its field is missing, empty, repeated or malformed.
 */
public final class Fields {
    /** The result of {@link #getDecimal} for a well-formed number that is negative, too large or too precise. */
    public static final int OUT_OF_RANGE = FieldValue.OUT_OF_RANGE;

    private static final FixDictionary DICTIONARY = FixDictionary.INSTANCE;
    private static final int MAX_TAG_DIGITS = 9;
    private static final short ABSENT = 0;
    private static final short REPEATED = -1;

    private final byte[] bytes;
    private final TimeParser timeParser;
    // A field's index plus one. Searching the message for each tag would cost more than parsing it.
    private final short[] ordinalsByTag = new short[DICTIONARY.getTagLimit()];
    private FieldValue[] values = {};
    private int bodyStart;
    private int bodyEnd;
    private int count;
    private int malformedDataTag;

    Fields(byte[] bytes) {
        this.bytes = bytes;
        this.timeParser = new TimeParser(bytes);
    }

    /**
     * Splits the bytes from {@code start} to just before {@code end}, the last of which is SOH. Returns false if they
     * are garbled.
     */
    boolean parse(int start, int end) {
        clear();
        bodyStart = start;
        bodyEnd = end;
        int offset = start;
        while (offset < end && offset >= 0) {
            offset = parseField(offset, end);
        }
        // The bytes after a data field with a wrong length need not be fields, and such a message gets a Reject.
        return (offset == end || malformedDataTag != 0) && count > 0 && values[0].getTag() == FIX44Tags.MsgType;
    }

    /** Returns the bytes that {@link MessageReader#parseBody} turns into these fields again. */
    public byte[] copyBody() {
        return Arrays.copyOfRange(bytes, bodyStart, bodyEnd);
    }

    /** Returns whether {@code tag} appears once, with a value. */
    boolean hasSingleValue(int tag) {
        return ordinalsByTag[tag] > ABSENT && !values[ordinalsByTag[tag] - 1].isEmpty();
    }

    int getCount() {
        return count;
    }

    FieldValue getValueAt(int index) {
        return values[index];
    }

    /** Returns the tag of the first data field that disagrees with its length field, or 0. */
    int getMalformedDataTag() {
        return malformedDataTag;
    }

    public boolean hasField(int tag) {
        return ordinalsByTag[tag] != ABSENT;
    }

    public FieldValue getValue(int tag) {
        int ordinal = ordinalsByTag[tag];
        if (ordinal == ABSENT) {
            throw InvalidFieldException.forMissingTag(tag);
        }
        if (ordinal == REPEATED) {
            throw new InvalidFieldException(
                    tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "appears more than once");
        }
        FieldValue value = values[ordinal - 1];
        if (value.isEmpty()) {
            throw InvalidFieldException.forEmptyValue(tag);
        }
        return value;
    }

    /** Returns a text that a reply can repeat from a NUL-padded field of {@code maxLength} bytes. */
    FieldValue getIdentifier(int tag, int maxLength) {
        FieldValue value = getValue(tag);
        if (!hasIdentifier(tag, maxLength)) {
            throw InvalidFieldException.forValue(tag, "at most " + maxLength + " bytes long, without NUL");
        }
        return value;
    }

    boolean hasIdentifier(int tag, int maxLength) {
        return hasSingleValue(tag)
                && getValue(tag).length() <= maxLength
                && !getValue(tag).containsNul();
    }

    /** See {@link FixDictionary#encodeMsgType}. */
    public char getMsgType() {
        return FixDictionary.encodeMsgType(values[0]);
    }

    public CharSequence getMsgTypeText() {
        return values[0];
    }

    public char getChar(int tag) {
        return getValue(tag, FieldType.CHARACTER).charAt(0);
    }

    /** Returns whether the optional Boolean field {@code tag} is Y. */
    public boolean isSet(int tag) {
        return hasField(tag) && getValue(tag, FieldType.BOOLEAN).charAt(0) == 'Y';
    }

    /** Returns whether {@code tag} appears once, with {@code value}. It does not throw. */
    public boolean hasValue(int tag, String value) {
        return hasSingleValue(tag) && getValue(tag).contentEquals(value);
    }

    public void checkBoolean(int tag) {
        if (hasField(tag)) {
            getValue(tag, FieldType.BOOLEAN);
        }
    }

    /** Returns an integer from {@code min} to {@code max}, and below {@code Long.MAX_VALUE}. */
    public long getInteger(int tag, long min, long max) {
        long number = checkConversion(tag, getValue(tag).parseInteger(), FieldType.INTEGER);
        if (number < min || number > max || number == Long.MAX_VALUE) {
            throw InvalidFieldException.forValue(
                    tag, max == Long.MAX_VALUE && number < min ? "at least " + min : "from " + min + " to " + max);
        }
        return number;
    }

    /** Returns a decimal number times 10 to the power of {@code scale}, or {@link #OUT_OF_RANGE}. */
    public int getDecimal(int tag, int scale) {
        return (int) checkConversion(tag, getValue(tag).parseDecimal(scale), FieldType.DECIMAL);
    }

    /** Returns a price in units of $0.0001, or {@link #OUT_OF_RANGE}. */
    public int getPrice(int tag) {
        return getDecimal(tag, RequestParser.PRICE_SCALE);
    }

    /** Returns a UTC timestamp as milliseconds since 1970, whatever the precision of its fraction. */
    public long getEpochMilli(int tag) {
        return checkConversion(tag, getValue(tag).parseEpochMilli(), FieldType.TIMESTAMP);
    }

    /** Like {@link #getEpochMilli}, but returns 0 instead of throwing. */
    public long getEpochMilliOrZero(int tag) {
        return hasSingleValue(tag) ? Math.max(0, getValue(tag).parseEpochMilli()) : 0;
    }

    /** Returns whether a UTC timestamp has a fraction of a second. */
    public boolean hasFraction(int tag) {
        return getValue(tag).length() > MessageWriter.TIMESTAMP_SECONDS_LENGTH;
    }

    /** Returns a UTC timestamp as whole seconds since 1970. */
    public long getEpochSecond(int tag) {
        return Math.floorDiv(getEpochMilli(tag), 1_000);
    }

    @Override
    public String toString() {
        return Arrays.stream(values, 0, count)
                .map(value -> value.getTag() + "=" + value + "|")
                .collect(Collectors.joining());
    }

    private FieldValue getValue(int tag, FieldType type) {
        FieldValue value = getValue(tag);
        if (!value.hasSyntax(type)) {
            throw InvalidFieldException.forSyntax(tag, type);
        }
        return value;
    }

    private static long checkConversion(int tag, long result, FieldType type) {
        if (result == FieldValue.MALFORMED) {
            throw InvalidFieldException.forSyntax(tag, type);
        }
        return result;
    }

    private void clear() {
        for (int index = 0; index < count; index++) {
            if (isIndexed(values[index].getTag())) {
                ordinalsByTag[values[index].getTag()] = ABSENT;
            }
        }
        count = 0;
        malformedDataTag = 0;
    }

    /** Returns the offset of the next field, or -1 if no tag starts at {@code start}. */
    private int parseField(int start, int end) {
        int digitsStart = bytes[start] == '-' ? start + 1 : start;
        int offset = digitsStart;
        int tag = 0;
        for (; bytes[offset] >= '0' && bytes[offset] <= '9'; offset++) {
            tag = 10 * tag + bytes[offset] - '0';
        }
        if (bytes[offset] != '=' || offset == digitsStart || offset - digitsStart > MAX_TAG_DIGITS) {
            return -1;
        }
        tag = digitsStart == start ? tag : -tag;
        int valueStart = offset + 1;
        int searchStart = DICTIONARY.findLengthTag(tag) == 0 ? valueStart : findDataEnd(tag, valueStart, end);
        int valueEnd = AsciiWords.findByte(bytes, searchStart, end, MessageWriter.SOH);
        addField(tag, valueStart, valueEnd - valueStart);
        return valueEnd + 1;
    }

    /** A data field may contain SOH. Returns {@code valueStart} if the previous field does not give its length. */
    private int findDataEnd(int tag, int valueStart, int end) {
        if (count > 0 && values[count - 1].getTag() == DICTIONARY.findLengthTag(tag)) {
            long length = values[count - 1].parseInteger();
            if (length >= 0 && length < end - valueStart && bytes[valueStart + (int) length] == MessageWriter.SOH) {
                return valueStart + (int) length;
            }
        }
        malformedDataTag = malformedDataTag == 0 ? tag : malformedDataTag;
        return valueStart;
    }

    private void addField(int tag, int offset, int length) {
        if (count == values.length) {
            FieldValue[] previous = values;
            values = new FieldValue[2 * count + 1];
            Arrays.setAll(
                    values, index -> index < previous.length ? previous[index] : new FieldValue(bytes, timeParser));
        }
        values[count++].wrap(tag, offset, length);
        if (isIndexed(tag)) {
            ordinalsByTag[tag] = ordinalsByTag[tag] == ABSENT ? (short) count : REPEATED;
        }
    }

    private boolean isIndexed(int tag) {
        return tag >= 0 && tag < ordinalsByTag.length;
    }
}
