package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixStartDayInputEncoder;
import org.agrona.DirectBuffer;

/** Encodes the first input of a shard's journal. */
public final class StartDayInputs {
    private StartDayInputs() {}

    public static DirectBuffer encodeNewDay(FixState.Day day, long hashSeed) {
        return startInput(day, hashSeed).buffer();
    }

    /** Encodes the input of a journal that replaces a lost one, of a day that began at {@code dayStartNs}. */
    public static DirectBuffer encodeRecovery(FixState.Day day, long hashSeed, long dayStartNs) {
        return startInput(day, hashSeed)
                .followsLostJournal(Booleans.encode(true))
                .dayStartNs(dayStartNs)
                .buffer();
    }

    private static FixStartDayInputEncoder startInput(FixState.Day day, long hashSeed) {
        FixStartDayInputEncoder encoder = new FixStartDayInputEncoder();
        Frame.allocate(encoder);
        return encoder.hashSeed(hashSeed)
                .tradingDay(day.tradingDay())
                .maxClOrdIdCount(day.maxClOrdIdCount())
                .formatVersion(FixFormat.CURRENT.getVersion())
                .partitionCount(day.partitionCount())
                .shard(day.shard())
                .shardCount(day.shardCount());
    }
}
