package com.wakefield.wex.config.market;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingsTest {
    private final List<Listing> listings = Listings.generate(Listings.DEFAULT_COUNT);

    @Test
    void shouldGiveTheHottestSymbolItsShareOfTheLoad() {
        assertThat(listings).hasSize(4_000);
        assertThat(listings.get(0).weight()).isCloseTo(0.027, within(0.0005));
    }

    @Test
    void shouldBalancePartitionsByWeight() {
        Map<Integer, Double> weights = Listings.assignPartitions(listings, 16).stream()
                .collect(groupingBy(Listing::partition, summingDouble(Listing::weight)));

        assertThat(weights.values())
                .hasSize(16)
                .allSatisfy(weight -> assertThat(weight).isCloseTo(1.0 / 16, within(0.0002)));
    }

    @Test
    void shouldBalanceTheOtherSymbolsAroundAPinnedOne() {
        List<Listing> listings = List.of(
                new Listing("HOT", 1, 3, 0).withPinned(true), new Listing("B", 1, 4, 0), new Listing("C", 1, 1, 1));

        assertThat(Listings.assignPartitions(listings, 2))
                .extracting(Listing::partition)
                .containsExactly(0, 1, 0);
    }

    @Test
    void shouldAssignNoSymbolToAFullPartition() {
        List<Listing> listings = IntStream.range(0, 100_000)
                .mapToObj(index -> new Listing("S" + index, 1, index == 0 ? 1e6 : 1, 0))
                .toList();

        assertThat(Listings.assignPartitions(listings, 2).stream()
                        .filter(listing -> listing.partition() == 1)
                        .count())
                .isEqualTo(MAX_SYMBOLS_PER_PARTITION);
        assertThatThrownBy(() -> Listings.assignPartitions(listings, 1))
                .hasMessage("100000 symbols exceed 65535 for each of 1 partitions");
    }
}
