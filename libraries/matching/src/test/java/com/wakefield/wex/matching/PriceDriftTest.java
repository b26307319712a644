package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.book.LevelWindow;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The prices travel far enough for the level window to move several times in each direction. */
class PriceDriftTest extends EngineFixture {
    private static final int LEVEL_COUNT = 3 * LevelWindow.MAX_INITIAL_CAPACITY;

    @Test
    void shouldKeepEveryLevelWhileTheBestPriceRisesAndFalls() {
        for (int tick = 1; tick <= LEVEL_COUNT; tick++) {
            enterBuy(tick, 1, formatPrice(tick));
            assertBestBidsDescendFrom(tick);
        }
        List<String> expectedLevels = getLevels(Side.BUY);
        assertThat(expectedLevels).hasSize(LEVEL_COUNT);

        for (int soldCount = 1; soldCount < LEVEL_COUNT; soldCount++) {
            enterSell(soldCount, 1, formatPrice(1));
            enterBuy(LEVEL_COUNT + soldCount, 1, formatPrice(1));
            cancelBuy(LEVEL_COUNT + soldCount, 0);
            assertBestBidsDescendFrom(LEVEL_COUNT - soldCount);
            if (soldCount % 100 == 0) {
                assertThat(getLevels(Side.BUY)).isEqualTo(expectedLevels.subList(soldCount, LEVEL_COUNT));
            }
        }
    }

    @Test
    void shouldCountLevelsOnBothSidesOfTheWindowForAFillOrKill() {
        for (int tick = 1; tick <= LEVEL_COUNT; tick++) {
            enterBuy(tick, 1, formatPrice(tick));
        }
        // Too few orders to move the window.
        int bidCount = LEVEL_COUNT + 3;
        for (int orderId = LEVEL_COUNT + 1; orderId <= bidCount; orderId++) {
            enterBuy(orderId, 1, formatPrice(10 * orderId));
        }

        assertThat(enterOrder(ACME, Side.SELL, 1, bidCount, formatPrice(2), TimeInForce.FOK))
                .containsExactly(
                        "ACCEPTED #1 3075@1.02 leaves=3075", "CANCELED #1 3075@1.02 leaves=0 UNFILLED_REMAINDER");
        assertThat(enterOrder(ACME, Side.SELL, 2, bidCount - 1, formatPrice(2), TimeInForce.FOK))
                .endsWith("FILLED #2 1@1.02 leaves=0");
        assertThat(getLevels(Side.BUY)).containsExactly("1@1.01 orders=1");
    }

    /** With an order at every tick the window grows, and with one at every second tick it does not. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 2"})
    void shouldKeepEveryLevelOfAWideBookWhosePricesJump(long seed, int tickStep) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Integer> ticksByOrderIndex = new ArrayList<>();
        NavigableMap<Integer, Integer> orderCountsByTick = new TreeMap<>(Comparator.reverseOrder());
        int canceledCount = 0;
        for (int phase = 0; phase < 6; phase++) {
            int lowestTick = random.nextInt(1, 20_000);
            int width = random.nextInt(1, 8_000);
            for (int count = 0; count < 3 * width; count++) {
                int tick = tickStep * (lowestTick + random.nextInt(width));
                ticksByOrderIndex.add(tick);
                orderCountsByTick.merge(tick, 1, Integer::sum);
                enterBuy(ticksByOrderIndex.size(), 1, formatPrice(tick));
                if (ticksByOrderIndex.size() - canceledCount >= MAX_OPEN_ORDERS) {
                    orderCountsByTick.compute(
                            ticksByOrderIndex.get(canceledCount),
                            (unused, orderCount) -> orderCount == 1 ? null : orderCount - 1);
                    cancelBuy(++canceledCount, 0);
                }
            }

            assertThat(getLevels(Side.BUY))
                    .isEqualTo(orderCountsByTick.entrySet().stream()
                            .map(level -> level.getValue() + "@" + formatPrice(level.getKey()) + " orders="
                                    + level.getValue())
                            .toList());
            engine.validateInvariants();
        }
    }

    private void assertBestBidsDescendFrom(int bestTick) {
        int maxLevelCount = 10;
        int levelCount = engine.findBook(ACME)
                .forEachLevel(
                        Side.BUY,
                        maxLevelCount,
                        (index, price, quantity, orderCount) ->
                                assertThat(Prices.format(price)).isEqualTo(formatPrice(bestTick - index)));
        assertThat(levelCount).isEqualTo(Math.min(maxLevelCount, bestTick));
    }

    private static String formatPrice(int tick) {
        return Prices.format(Prices.UNITS_PER_DOLLAR + (long) tick * Prices.UNITS_PER_CENT);
    }
}
