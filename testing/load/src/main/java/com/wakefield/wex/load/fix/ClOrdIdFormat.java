package com.wakefield.wex.load.fix;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * The generator's ClOrdIDs, from which a report's numeric IDs follow without a table. An ID is the second in which its
 * run began, above a counter. A ClOrdID is as long as a UUID: that second and three counters, in eight hexadecimal
 * digits each.
 */
final class ClOrdIdFormat {
    private static final int COUNTER_BITS = 30;
    private static final int PART_LENGTH = 8;
    private static final int PART_COUNT = 4;
    private static final int BITS_PER_DIGIT = 4;
    private static final HexFormat HEX = HexFormat.of();

    private final StringBuilder text = new StringBuilder();
    private final int[] parts = new int[PART_COUNT];

    /** Returns the ID below all request and order IDs of a run that begins at {@code wallClockNs}. */
    static long getBaseId(long wallClockNs) {
        return NANOSECONDS.toSeconds(wallClockNs) << COUNTER_BITS;
    }

    /** Returns the ClOrdID of a request, which is valid until the next call. A cancel has {@code orderId} 0. */
    CharSequence formatIds(long requestId, long orderId, long firstOrderId) {
        text.setLength(0);
        appendPart(requestId >>> COUNTER_BITS);
        appendPart(getCounter(requestId));
        appendPart(getCounter(orderId));
        appendPart(getCounter(firstOrderId));
        return text;
    }

    /** Makes the getters return the IDs in {@code clOrdId}, or 0 if it has another client's format. */
    ClOrdIdFormat parseIds(CharSequence clOrdId) {
        Arrays.fill(parts, 0);
        for (int index = 0; index < clOrdId.length(); index++) {
            char digit = clOrdId.charAt(index);
            if (clOrdId.length() != PART_COUNT * PART_LENGTH || !HexFormat.isHexDigit(digit)) {
                Arrays.fill(parts, 0);
                break;
            }
            parts[index / PART_LENGTH] = (parts[index / PART_LENGTH] << BITS_PER_DIGIT) | HexFormat.fromHexDigit(digit);
        }
        return this;
    }

    long getRequestId() {
        return composeId(parts[1]);
    }

    long getOrderId() {
        return composeId(parts[2]);
    }

    long getFirstOrderId() {
        return composeId(parts[3]);
    }

    private long composeId(int counter) {
        return counter == 0 ? 0 : (Integer.toUnsignedLong(parts[0]) << COUNTER_BITS) + counter;
    }

    private static long getCounter(long id) {
        return id & ((1 << COUNTER_BITS) - 1);
    }

    private void appendPart(long part) {
        for (int shift = Integer.SIZE - BITS_PER_DIGIT; shift >= 0; shift -= BITS_PER_DIGIT) {
            text.append(HEX.toLowHexDigit((int) part >>> shift));
        }
    }
}
