package com.wakefield.wex.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.fix.dictionary.FieldType;
import java.util.Objects;

/** A reusable view of one field of a received message. No conversion allocates or rounds. */
public final class FieldValue implements CharSequence {
    /** The result of a conversion if the text has the wrong syntax. */
    static final long MALFORMED = Long.MIN_VALUE;

    /** The result of {@link #parseDecimal} for a well-formed number that is negative, too large or too precise. */
    static final int OUT_OF_RANGE = -1;

    private final byte[] bytes;
    private final TimeParser timeParser;
    private int tag;
    private int offset;
    private int length;

    FieldValue(byte[] bytes, TimeParser timeParser) {
        this.bytes = bytes;
        this.timeParser = timeParser;
    }

    void wrap(int newTag, int newOffset, int newLength) {
        tag = newTag;
        offset = newOffset;
        length = newLength;
    }

    int getTag() {
        return tag;
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        return (char) Byte.toUnsignedInt(bytes[offset + Objects.checkIndex(index, length)]);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return toString().substring(start, end);
    }

    @Override
    public String toString() {
        return new String(bytes, offset, length, ISO_8859_1);
    }

    public boolean contentEquals(CharSequence text) {
        return regionEquals(0, length, text);
    }

    /** Returns whether the characters from {@code start} to just before {@code end} are {@code text}. */
    boolean regionEquals(int start, int end, CharSequence text) {
        if (end - start != text.length() || end > length) {
            return false;
        }
        for (int index = start; index < end; index++) {
            if (charAt(index) != text.charAt(index - start)) {
                return false;
            }
        }
        return true;
    }

    boolean containsNul() {
        return AsciiWords.findByte(bytes, offset, offset + length, '\0') < offset + length;
    }

    void copyTo(byte[] destination) {
        System.arraycopy(bytes, offset, destination, 0, length);
    }

    boolean hasSyntax(FieldType type) {
        return switch (type) {
            case TEXT, MULTIPLE_VALUES, DATA -> true;
            case CHARACTER -> length == 1;
            case BOOLEAN -> length == 1 && (bytes[offset] == 'Y' || bytes[offset] == 'N');
            case INTEGER -> parseInteger() != MALFORMED;
            case DECIMAL -> parseDecimal(0) != MALFORMED;
            case DATE -> timeParser.isDate(offset, length);
            case TIMESTAMP -> parseEpochMilli() != MALFORMED;
        };
    }

    /** Returns an integer, whose magnitude saturates at {@code Long.MAX_VALUE}, or {@link #MALFORMED}. */
    long parseInteger() {
        boolean isNegative = length > 0 && bytes[offset] == '-';
        int start = isNegative ? 1 : 0;
        long number = 0;
        for (int index = start; index < length; index++) {
            int digit = bytes[offset + index] - '0';
            if (digit < 0 || digit > 9) {
                return MALFORMED;
            }
            number = number >= Long.MAX_VALUE / 10 ? Long.MAX_VALUE : 10 * number + digit;
        }
        if (length == start) {
            return MALFORMED;
        }
        return isNegative ? -number : number;
    }

    /** Returns a decimal number times 10 to the power of {@code scale}, {@link #OUT_OF_RANGE} or {@link #MALFORMED}. */
    long parseDecimal(int scale) {
        boolean isNegative = length > 0 && bytes[offset] == '-';
        boolean isExact = true;
        boolean hasDigit = false;
        boolean hasPoint = false;
        int missingDecimals = scale;
        long units = 0;
        for (int index = isNegative ? 1 : 0; index < length; index++) {
            byte character = bytes[offset + index];
            if (character == '.' && !hasPoint) {
                hasPoint = true;
                continue;
            }
            if (character < '0' || character > '9') {
                return MALFORMED;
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
            return MALFORMED;
        }
        for (; missingDecimals > 0; missingDecimals--) {
            units *= 10;
        }
        return isNegative || !isExact || units > Integer.MAX_VALUE ? OUT_OF_RANGE : units;
    }

    /** Returns YYYYMMDD-HH:MM:SS with an optional fraction as milliseconds since 1970, or {@link #MALFORMED}. */
    long parseEpochMilli() {
        return timeParser.parseEpochMilli(offset, length);
    }
}
