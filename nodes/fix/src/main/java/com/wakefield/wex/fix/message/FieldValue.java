package com.wakefield.wex.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.fix.dictionary.FieldType;
import java.time.Month;
import java.time.Year;
import java.util.Objects;

/** A reusable view of one field of a received message. No conversion keeps state, allocates or rounds. */
public final class FieldValue implements CharSequence {
    /** The result of a conversion if the text has the wrong syntax. */
    static final long MALFORMED = Long.MIN_VALUE;

    /** The result of {@link #parseDecimal} for a well-formed number that is negative, too large or too precise. */
    static final int OUT_OF_RANGE = -1;

    private static final int DATE_LENGTH = "YYYYMMDD".length();
    private static final int MAX_FRACTION_DIGITS = 12;
    private static final int MILLI_DIGITS = 3;
    private static final int DAYS_BEFORE_1970 = 719_162;

    private final byte[] bytes;
    private int tag;
    private int offset;
    private int length;

    FieldValue(byte[] bytes) {
        this.bytes = bytes;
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
        for (int index = offset; index < offset + length; index++) {
            if (bytes[index] == 0) {
                return true;
            }
        }
        return false;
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
            case DATE -> length == DATE_LENGTH && parseEpochDay() != MALFORMED;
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
        if (length < MessageWriter.TIMESTAMP_SECONDS_LENGTH
                || bytes[offset + 8] != '-'
                || bytes[offset + 11] != ':'
                || bytes[offset + 14] != ':') {
            return MALFORMED;
        }
        long epochDay = parseEpochDay();
        int hour = parseTwoDigits(9);
        int minute = parseTwoDigits(12);
        int second = parseTwoDigits(15);
        int milli = parseFractionAsMillis();
        // Second 60 is a leap second.
        if (epochDay == MALFORMED || (hour | minute | second | milli) < 0 || hour > 23 || minute > 59 || second > 60) {
            return MALFORMED;
        }
        return (((epochDay * 24 + hour) * 60 + minute) * 60 + second) * 1_000 + milli;
    }

    /** Converts the first eight characters. {@code LocalDate} would allocate, and throw for an invalid date. */
    private long parseEpochDay() {
        int century = parseTwoDigits(0);
        int yearOfCentury = parseTwoDigits(2);
        int monthNumber = parseTwoDigits(4);
        int day = parseTwoDigits(6);
        int year = 100 * century + yearOfCentury;
        if ((century | yearOfCentury) < 0 || year < 1 || monthNumber < 1 || monthNumber > 12 || day < 1) {
            return MALFORMED;
        }
        Month month = Month.of(monthNumber);
        boolean isLeapYear = Year.isLeap(year);
        if (day > month.length(isLeapYear)) {
            return MALFORMED;
        }
        int earlierYears = year - 1;
        long daysBeforeYear = 365L * earlierYears + earlierYears / 4 - earlierYears / 100 + earlierYears / 400;
        return daysBeforeYear - DAYS_BEFORE_1970 + (month.firstDayOfYear(isLeapYear) - 1) + (day - 1);
    }

    /** Returns -1 if the fraction is malformed. */
    private int parseFractionAsMillis() {
        int pointOffset = offset + MessageWriter.TIMESTAMP_SECONDS_LENGTH;
        int digitCount = offset + length - pointOffset - 1;
        if (digitCount >= 0 && (bytes[pointOffset] != '.' || digitCount == 0 || digitCount > MAX_FRACTION_DIGITS)) {
            return -1;
        }
        int milli = 0;
        for (int index = 0; index < Math.max(digitCount, MILLI_DIGITS); index++) {
            int digit = index < digitCount ? bytes[pointOffset + 1 + index] - '0' : 0;
            if (digit < 0 || digit > 9) {
                return -1;
            }
            milli = index < MILLI_DIGITS ? 10 * milli + digit : milli;
        }
        return milli;
    }

    /** Returns -1 unless both characters are digits. */
    private int parseTwoDigits(int index) {
        int tens = bytes[offset + index] - '0';
        int ones = bytes[offset + index + 1] - '0';
        return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -1 : 10 * tens + ones;
    }
}
