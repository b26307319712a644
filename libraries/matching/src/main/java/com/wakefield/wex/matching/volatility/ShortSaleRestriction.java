package com.wakefield.wex.matching.volatility;

import com.wakefield.wex.matching.snapshot.SnapshotCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Why Rule 201 restricts one symbol's short sales, if it does. */
public final class ShortSaleRestriction {
    boolean isFromPreviousDay;

    /**
     * Whether a trade has triggered it before a new reference price under version 4 of the rules. No break lifts it.
     */
    boolean isFinal;

    /**
     * The unbroken trades at or below the trigger price of their time, among those after trade
     * {@link #previousTradeNumber}.
     */
    long triggerCount;

    long previousTradeNumber;

    /** The trigger prices since that trade, other than the present one, by the number of the last trade under each. */
    final NavigableMap<Long, Integer> earlierTriggerPrices = new TreeMap<>();

    public boolean isInEffect() {
        return isFromPreviousDay || isTriggeredToday();
    }

    /** Returns whether the next day is restricted too. */
    public boolean isTriggeredToday() {
        return isFinal || triggerCount > 0;
    }

    /** Stops counting the trades up to {@code lastTradeNumber}. */
    void forgetTriggers(long lastTradeNumber) {
        triggerCount = 0;
        earlierTriggerPrices.clear();
        previousTradeNumber = lastTradeNumber;
    }

    public void write(DataOutput output) throws IOException {
        output.writeBoolean(isFromPreviousDay);
        output.writeBoolean(isFinal);
        output.writeLong(triggerCount);
        output.writeLong(previousTradeNumber);
        output.writeInt(earlierTriggerPrices.size());
        for (Map.Entry<Long, Integer> entry : earlierTriggerPrices.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue());
        }
    }

    public void read(DataInput input, int formatVersion) throws IOException {
        isFromPreviousDay = input.readBoolean();
        isFinal = input.readBoolean();
        triggerCount = input.readLong();
        previousTradeNumber = input.readLong();
        int priceCount = formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION ? input.readInt() : 0;
        for (int remaining = priceCount; remaining > 0; remaining--) {
            earlierTriggerPrices.put(input.readLong(), input.readInt());
        }
    }
}
