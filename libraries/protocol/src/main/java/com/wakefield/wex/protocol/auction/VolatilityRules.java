package com.wakefield.wex.protocol.auction;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.VolatilityRulesInputDecoder;
import com.wakefield.wex.protocol.codec.VolatilityRulesInputEncoder;
import org.agrona.DirectBuffer;

/**
 * The settings of docs/market-controls.md that are in force at one position of a journal.
 *
 * @param meanMs the age of the oldest trades that count for a band reference
 * @param holdMs the least time between two moves of a band reference
 * @param limitStateMs how long a limit state lasts before the symbol pauses
 * @param pauseMs how long a paused symbol collects orders
 * @param testsShortSales whether Rule 201 applies
 */
public record VolatilityRules(int meanMs, int holdMs, int limitStateMs, int pauseMs, boolean testsShortSales) {
    /** In force until a {@code VolatilityRulesInput}, so changing these changes what a journal means. */
    public static final VolatilityRules INITIAL = new VolatilityRules(300_000, 30_000, 15_000, 300_000, false);

    /** Trades leave the mean in this many groups. */
    public static final int MEAN_BUCKET_COUNT = 60;

    public static final int MAX_TIER = 2;

    public VolatilityRules {
        if (meanMs < 1 || pauseMs < 1) {
            throw new IllegalArgumentException("meanMs " + meanMs + " and pauseMs " + pauseMs + " must be above 0");
        }
    }

    public static VolatilityRules decode(VolatilityRulesInputDecoder input) {
        return new VolatilityRules(
                input.meanMs(),
                input.holdMs(),
                input.limitStateMs(),
                input.pauseMs(),
                Booleans.decode(input.testsShortSales()));
    }

    public DirectBuffer encodeInput() {
        VolatilityRulesInputEncoder encoder = new VolatilityRulesInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.meanMs(meanMs)
                .holdMs(holdMs)
                .limitStateMs(limitStateMs)
                .pauseMs(pauseMs)
                .testsShortSales(Booleans.encode(testsShortSales));
        return frame;
    }
}
