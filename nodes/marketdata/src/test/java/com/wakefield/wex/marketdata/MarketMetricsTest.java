package com.wakefield.wex.marketdata;

import static com.wakefield.wex.marketdata.TestClusters.ACME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.RecordedMetrics;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MarketMetricsTest {
    private static final int PRICE = 100_000;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @Test
    void shouldReportTradesAndOnlyTheSymbolsWithEventsSinceThePreviousRead() {
        collectAfterOneSecond();
        feed.partition.enterOrder(ACME, Side.BUY, 300, PRICE);
        feed.partition.enterOrder(ACME, Side.SELL, 100, PRICE);

        Map<String, Double> metrics = collectAfterOneSecond();

        assertThat(metrics).containsEntry("day_trades", 1.0).containsEntry("resting_orders", 1.0);
        assertThat(metrics.get("hot_symbol_events_per_second symbol ACME")).isCloseTo(3, withinPercentage(10));
        assertThat(collectAfterOneSecond().keySet()).noneMatch(series -> series.startsWith("hot_symbol"));
    }

    private Map<String, Double> collectAfterOneSecond() {
        feed.runFor(1_000);
        return RecordedMetrics.collectFrom(feed.getNode("publisher-0-0"));
    }
}
