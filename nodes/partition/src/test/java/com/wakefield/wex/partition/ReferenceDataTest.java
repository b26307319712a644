package com.wakefield.wex.partition;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceDataTest {
    private static final int TRADING_DAY = 20270108;
    private static final int PRICE = 10_0000;

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void shouldCountADelistedSymbolAgainstTheLimit(int freeCount, boolean isApplicable) {
        int bookCount = MAX_SYMBOLS_PER_PARTITION - freeCount;
        List<Listing> listings = IntStream.rangeClosed(1, bookCount)
                .mapToObj(index -> new Listing("S" + index, PRICE, 1, 0))
                .toList();
        ClusterConfig config = new ClusterConfig(
                TRADING_DAY,
                ClusterSettings.DEFAULTS,
                NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of()), List.of("host"), 1_000),
                listings,
                List.of(),
                "secret");
        List<SymbolStatus> books = IntStream.range(0, bookCount)
                .mapToObj(index -> new SymbolStatus(
                        Symbols.encode("S" + index),
                        MarketStatus.CLOSED,
                        false,
                        HaltReason.NONE,
                        index == 0,
                        0,
                        0,
                        PRICE,
                        PRICE,
                        0,
                        0,
                        false,
                        false))
                .toList();
        PartitionStatus status = new PartitionStatus(
                TRADING_DAY,
                0,
                0,
                MarketStatus.CLOSED,
                0,
                0,
                false,
                false,
                false,
                List.of(),
                List.of(),
                books,
                List.of());

        assertThat(ReferenceData.extract(config, 0).listDifferences(status))
                .extracting(difference -> difference.isApplicable(MarketStatus.CLOSED))
                .containsExactly(isApplicable);
    }
}
