package com.wakefield.wex.matching.volatility;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Why Rule 201 restricts one symbol's short sales, if it does. */
public final class ShortSaleRestriction {
    boolean isFromPreviousDay;

    /** Whether a trade has triggered it under an earlier reference price, so that no break can lift it. */
    boolean isFinal;

    /** The unbroken trades at or below the trigger price, among those after trade {@link #previousTradeNumber}. */
    long triggerCount;

    long previousTradeNumber;

    public boolean isInEffect() {
        return isFromPreviousDay || isTriggeredToday();
    }

    /** Returns whether the next day is restricted too. */
    public boolean isTriggeredToday() {
        return isFinal || triggerCount > 0;
    }

    public void write(DataOutput output) throws IOException {
        output.writeBoolean(isFromPreviousDay);
        output.writeBoolean(isFinal);
        output.writeLong(triggerCount);
        output.writeLong(previousTradeNumber);
    }

    public void read(DataInput input) throws IOException {
        isFromPreviousDay = input.readBoolean();
        isFinal = input.readBoolean();
        triggerCount = input.readLong();
        previousTradeNumber = input.readLong();
    }
}
