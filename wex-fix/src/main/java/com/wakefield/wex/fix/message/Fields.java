package com.wakefield.wex.fix.message;

import static com.wakefield.wex.fix.message.MessageWriter.TIMESTAMP_SECONDS_LENGTH;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXValueFormatException;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import org.agrona.collections.IntArrayList;

/**
 * A reusable view of a received message. Each getter throws an {@link InvalidFieldException} if its field is missing,
 * empty, repeated or malformed. Fields that nobody reads are not checked.
 */
public final class Fields {
    /** The result of {@link #getDecimal} for a well-formed number that is negative, too large or too precise. */
    public static final int OUT_OF_RANGE = -1;

    private static final int TAG_LIMIT = WexTags.MAX_TAG + 1;
    private static final int MAX_DIGIT_COUNT = 18;
    private static final short ABSENT = 0;
    private static final short REPEATED = -1;

    // A field's index plus one. Searching the message for each tag would cost more than parsing it.
    private final short[] ordinalsByTag = new short[TAG_LIMIT];
    private final IntArrayList indexedTags = new IntArrayList();
    private final FIXValue lastTimestampText = new FIXValue(TIMESTAMP_SECONDS_LENGTH + 1);
    private final FIXTimestamp timestamp = new FIXTimestamp();
    private long lastEpochSecond;
    private FIXMessage message = new FIXMessage(0, 0);

    public Fields wrap(FIXMessage newMessage) {
        while (!indexedTags.isEmpty()) {
            ordinalsByTag[indexedTags.popInt()] = ABSENT;
        }
        message = newMessage;
        for (int index = 0; index < message.getFieldCount(); index++) {
            int tag = message.tagAt(index);
            if (tag > 0 && tag < TAG_LIMIT) {
                ordinalsByTag[tag] = ordinalsByTag[tag] == ABSENT ? (short) (index + 1) : REPEATED;
                indexedTags.pushInt(tag);
            }
        }
        return this;
    }

    public boolean hasField(int tag) {
        return ordinalsByTag[tag] != ABSENT;
    }

    public FIXValue getValue(int tag) {
        int ordinal = ordinalsByTag[tag];
        if (ordinal == ABSENT) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
        }
        if (ordinal == REPEATED) {
            throw new InvalidFieldException(
                    tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "appears more than once");
        }
        FIXValue value = message.valueAt(ordinal - 1);
        if (value.isEmpty()) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "has no value");
        }
        return value;
    }

    /** Returns the text of the first field if that is a MsgType, which it is in every message that is not garbled. */
    public CharSequence getMsgType() {
        return message.getFieldCount() > 0 && message.tagAt(0) == FIX44Tags.MsgType ? message.valueAt(0) : "";
    }

    public char getChar(int tag) {
        FIXValue value = getValue(tag);
        if (value.length() != 1) {
            throw createFormatException(tag, "one character");
        }
        return value.charAt(0);
    }

    /** Returns whether the optional Boolean field {@code tag} is Y. */
    public boolean isSet(int tag) {
        char flag = hasField(tag) ? getChar(tag) : 'N';
        if (flag != 'Y' && flag != 'N') {
            throw createFormatException(tag, "Y or N");
        }
        return flag == 'Y';
    }

    /** Returns an integer from {@code min} to {@code max}. */
    public long getInteger(int tag, long min, long max) {
        FIXValue value = getValue(tag);
        try {
            long number = value.asInt();
            if (value.length() <= MAX_DIGIT_COUNT && number >= min && number <= max) {
                return number;
            }
        } catch (FIXValueFormatException e) {
            throw createFormatException(tag, "an integer");
        }
        throw createValueException(tag, max == Long.MAX_VALUE ? "at least " + min : "from " + min + " to " + max);
    }

    /**
     * Returns a decimal number times 10 to the power of {@code scale}, or {@link #OUT_OF_RANGE}. Philadelphia's own
     * conversion goes through a double, which would silently round a price.
     */
    public int getDecimal(int tag, int scale) {
        FIXValue value = getValue(tag);
        boolean isNegative = value.charAt(0) == '-';
        boolean isExact = true;
        boolean hasDigit = false;
        boolean hasPoint = false;
        int missingDecimals = scale;
        long units = 0;
        for (int index = isNegative ? 1 : 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character == '.' && !hasPoint) {
                hasPoint = true;
                continue;
            }
            if (character < '0' || character > '9') {
                throw createFormatException(tag, "a decimal number");
            }
            hasDigit = true;
            if (hasPoint && missingDecimals == 0) {
                isExact &= character == '0';
            } else {
                units = Math.min(10 * units + character - '0', Integer.MAX_VALUE + 1L);
                missingDecimals -= hasPoint ? 1 : 0;
            }
        }
        if (!hasDigit) {
            throw createFormatException(tag, "a decimal number");
        }
        for (; missingDecimals > 0; missingDecimals--) {
            units *= 10;
        }
        return isNegative || !isExact || units > Integer.MAX_VALUE ? OUT_OF_RANGE : (int) units;
    }

    /** Returns a price in units of $0.0001, or {@link #OUT_OF_RANGE}. */
    public int getPrice(int tag) {
        return getDecimal(tag, RequestParser.PRICE_SCALE);
    }

    /** Returns a UTC timestamp as seconds since 1970, whatever the precision of its fraction. */
    public long getEpochSecond(int tag) {
        FIXValue value = getValue(tag);
        if (!startsWithLastTimestamp(value)) {
            try {
                lastTimestampText.setString(value.subSequence(0, Math.min(value.length(), TIMESTAMP_SECONDS_LENGTH)));
                lastTimestampText.asTimestamp(timestamp);
                lastEpochSecond = MILLISECONDS.toSeconds(timestamp.getEpochMilli());
            } catch (FIXValueFormatException e) {
                lastTimestampText.reset();
                throw createFormatException(tag, "a UTC timestamp");
            }
        }
        return lastEpochSecond;
    }

    /** Returns the exception for a well-formed value that is not the {@code expected} one. */
    public static InvalidFieldException createValueException(int tag, String expected) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.ValueIsIncorrect, "must be " + expected);
    }

    private boolean startsWithLastTimestamp(FIXValue value) {
        int maxLength = Math.min(value.length(), lastTimestampText.length());
        int length = 0;
        while (length < maxLength && value.byteAt(length) == lastTimestampText.byteAt(length)) {
            length++;
        }
        return length == TIMESTAMP_SECONDS_LENGTH;
    }

    private static InvalidFieldException createFormatException(int tag, String expected) {
        return new InvalidFieldException(
                tag, SessionRejectReasonValues.IncorrectDataFormatForValue, "must be " + expected);
    }
}
