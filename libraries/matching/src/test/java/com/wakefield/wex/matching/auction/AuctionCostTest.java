package com.wakefield.wex.matching.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.InputWriter;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Each test compares this thread's processor time for two sizes of a state, which the host's speed does not affect.
 * Work that grew with the size would differ by several hundred times.
 */
class AuctionCostTest {
    private static final int MAX_COST_RATIO = 20;
    private static final int REPETITION_COUNT = 3;

    @Test
    void shouldComputeAnImbalanceInATimeThatDoesNotGrowWithTheLevels() {
        long smallBookNs = findMinimum(() -> measureImbalances(500));

        assertThat(findMinimum(() -> measureImbalances(250_000))).isLessThan(MAX_COST_RATIO * smallBookNs);
    }

    @Test
    void shouldRunAuctionsInATimeThatDoesNotGrowWithTheSessionsThatMassCancel() {
        long fewSessionsNs = findMinimum(() -> measureOpening(2));

        assertThat(findMinimum(() -> measureOpening(30_000))).isLessThan(MAX_COST_RATIO * fewSessionsNs);
    }

    /** The on-close buys have distinct prices above the collar, and a further one precedes each imbalance. */
    private static long measureImbalances(int levelCount) {
        try (MatchingEngine engine = MatchingEngine.createWithoutReports()) {
            InputWriter inputs = startDay(engine, 1);
            OrderBook book = engine.getBooks().get(0);
            for (int orderId = 1; orderId <= levelCount; orderId++) {
                enterOrder(inputs, 1, orderId, 1, Side.BUY, 200_000 + 100 * orderId, TimeInForce.ON_CLOSE);
            }
            assertThat(engine.computeImbalance(book).getSurplus()).isEqualTo(levelCount);
            long startNs = getProcessorTimeNs();
            for (int count = 1; count <= 300; count++) {
                enterOrder(inputs, 1, levelCount + count, 1, Side.BUY, 200_000 + 100 * count, TimeInForce.ON_CLOSE);
                assertThat(engine.computeImbalance(book).getSurplus()).isEqualTo(levelCount + count);
            }
            return getProcessorTimeNs() - startNs;
        }
    }

    /** Each symbol but the first has an auction with one trade, while the sessions of a blocked member have orders. */
    private static long measureOpening(int blockedSessionCount) {
        int symbolCount = 10_000;
        try (MatchingEngine engine = MatchingEngine.createWithoutReports()) {
            InputWriter inputs = startDay(engine, symbolCount);
            inputs.send(AuctionInputs.encodePreOpen());
            inputs.send(AuctionInputs.encodeHalt(1, HaltReason.NONE));
            inputs.send(AuctionInputs.encodeResumption(1, 1));
            for (int symbol = 2; symbol <= symbolCount; symbol++) {
                enterOrder(inputs, 1, 2 * symbol, symbol, Side.BUY, 100_000, TimeInForce.DAY);
                enterOrder(inputs, 1, 2 * symbol + 1, symbol, Side.SELL, 100_000, TimeInForce.DAY);
            }
            for (int session = 2; session <= 1 + blockedSessionCount; session++) {
                inputs.addSession(session);
                inputs.send(ControlInputs.encodeSessionRules(session, SessionRules.createUnlimited(1)));
                enterOrder(inputs, session, 1, 1, Side.BUY, 100_000, TimeInForce.DAY);
            }
            inputs.send(ControlInputs.encodeKillSwitch(1, true));
            inputs.send(ControlInputs.encodeMarketHours(true));
            long startNs = getProcessorTimeNs();
            while (engine.needsAuctionStep()) {
                inputs.send(AuctionInputs.encodeStep());
            }
            long elapsedNs = getProcessorTimeNs() - startNs;
            assertThat(engine.hasUnfinishedMassCancel()).isTrue();
            assertThat(engine.findBook(symbolCount).getVolume()).isEqualTo(1);
            return elapsedNs;
        }
    }

    private static InputWriter startDay(MatchingEngine engine, int symbolCount) {
        InputWriter inputs = new InputWriter(engine);
        inputs.startDay(MarketRules.VERSION, 1_000_000);
        LongStream.rangeClosed(1, symbolCount).forEach(inputs::listSymbol);
        inputs.addSession(1);
        return inputs;
    }

    private static void enterOrder(
            InputWriter inputs, int session, int orderId, int symbol, Side side, int price, TimeInForce timeInForce) {
        inputs.sendRequest(
                session,
                Action.ENTER,
                symbol,
                request -> request.orderId(orderId)
                        .side(side)
                        .quantity(1)
                        .price(price)
                        .timeInForce(timeInForce));
    }

    private static long findMinimum(LongSupplier measurement) {
        return LongStream.generate(measurement).limit(REPETITION_COUNT).min().orElseThrow();
    }

    private static long getProcessorTimeNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
