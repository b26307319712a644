package com.wakefield.wex.fix.message;

import static com.wakefield.wex.fix.message.FieldValue.MALFORMED;

import java.time.Month;
import java.time.Year;

/** Converts the dates and UTC timestamps in one array. It caches the last second, which most messages share. */
final class TimeParser {
    private static final int DATE_LENGTH = "YYYYMMDD".length();
    private static final int TIME_OFFSET = "YYYYMMDD-".length();
    private static final int MAX_FRACTION_DIGITS = 12;
    private static final int MILLI_DIGITS = 3;
    private static final int DAYS_BEFORE_1970 = 719_162;

    private final byte[] bytes;
    private long cachedDateWord;
    private long cachedTimeWord;
    private long cachedEpochSecond = MALFORMED;

    TimeParser(byte[] bytes) {
        this.bytes = bytes;
    }

    boolean isDate(int offset, int length) {
        return length == DATE_LENGTH && parseEpochDay(offset) != MALFORMED;
    }

    /** See {@link FieldValue#parseEpochMilli}. */
    long parseEpochMilli(int offset, int length) {
        if (length < MessageWriter.TIMESTAMP_SECONDS_LENGTH || bytes[offset + DATE_LENGTH] != '-') {
            return MALFORMED;
        }
        long dateWord = AsciiWords.getWord(bytes, offset);
        long timeWord = AsciiWords.getWord(bytes, offset + TIME_OFFSET);
        if (dateWord != cachedDateWord || timeWord != cachedTimeWord) {
            cachedDateWord = dateWord;
            cachedTimeWord = timeWord;
            cachedEpochSecond = parseEpochSecond(offset);
        }
        int milli = parseFractionAsMillis(offset, length);
        return cachedEpochSecond == MALFORMED || milli < 0 ? MALFORMED : cachedEpochSecond * 1_000 + milli;
    }

    private long parseEpochSecond(int offset) {
        long epochDay = parseEpochDay(offset);
        if (epochDay == MALFORMED || bytes[offset + 11] != ':' || bytes[offset + 14] != ':') {
            return MALFORMED;
        }
        int hour = parseTwoDigits(offset + 9);
        int minute = parseTwoDigits(offset + 12);
        int second = parseTwoDigits(offset + 15);
        // Second 60 is a leap second.
        if ((hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 60) {
            return MALFORMED;
        }
        return ((epochDay * 24 + hour) * 60 + minute) * 60 + second;
    }

    /** Converts the first eight characters. {@code LocalDate} would allocate, and throw for an invalid date. */
    private long parseEpochDay(int offset) {
        int century = parseTwoDigits(offset);
        int yearOfCentury = parseTwoDigits(offset + 2);
        int monthNumber = parseTwoDigits(offset + 4);
        int day = parseTwoDigits(offset + 6);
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
    private int parseFractionAsMillis(int offset, int length) {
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
    private int parseTwoDigits(int offset) {
        int tens = bytes[offset] - '0';
        int ones = bytes[offset + 1] - '0';
        return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -1 : 10 * tens + ones;
    }
}
