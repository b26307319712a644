package com.wakefield.wex.fix.message;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;

/**
 * Formats ExecIDs. A partition that has restarted may have been restored from a backup, and then uses report sequences
 * again. So the ExecID of a later event ends with a <i>time suffix</i> from the event's timestamp.
 */
public final class ExecIds {
    /** A bit of {@code FixOrderMessage.partition}, whose block cannot grow. */
    private static final int TIME_SUFFIX_FLAG = 0x8000;

    /** 11.5 days, in twelve digits. */
    private static final long TIME_SUFFIX_PERIOD_US = 1_000_000_000_000L;

    private ExecIds() {}

    /** Returns the value of {@code FixOrderMessage.partition}. */
    public static int encodePartition(int partition, boolean hasTimeSuffix) {
        return partition | (hasTimeSuffix ? TIME_SUFFIX_FLAG : 0);
    }

    /** Returns an event's ExecID without any time suffix. */
    public static String formatPrefix(int session, int partition, long reportSequence) {
        return session + "-" + partition + "-" + reportSequence;
    }

    /** Returns the partition in {@code encodedPartition}, a result of {@link #encodePartition}. */
    public static int decodePartition(int encodedPartition) {
        return encodedPartition & ~TIME_SUFFIX_FLAG;
    }

    static void addField(MessageWriter writer, int tag, FixOrderMessageDecoder stored) {
        if (stored.subtype() == ExecTypeValues.OrderStatus) {
            writer.addInteger(tag, 0);
            return;
        }
        writer.addInteger(tag, stored.order().session()).appendChar('-');
        if (stored.symbolSequence() == 0) {
            writer.appendChar('G');
        } else {
            writer.appendInteger(decodePartition(stored.partition()));
        }
        writer.appendChar('-').appendInteger(stored.execSequence());
        if ((stored.partition() & TIME_SUFFIX_FLAG) != 0) {
            writer.appendChar('-').appendInteger(NANOSECONDS.toMicros(stored.transactNs()) % TIME_SUFFIX_PERIOD_US);
        }
    }
}
