package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.simulator.cluster.RunLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomScenarioTest {
    private static final int SEED_COUNT = 200;

    @Test
    void shouldKeepEveryInvariantUnderEveryKindOfFault() {
        Campaign campaign = new Campaign(false, System.err::println);

        campaign.runSeeds(1, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()), 1);

        assertThat(campaign.getFailuresBySeed())
                .as("failures by seed; reproduce one with testing/simulator/simulate --trace --seed SEED")
                .isEmpty();
        assertThat(campaign.getCountsByEvent().keySet())
                .containsAll(Stream.of(Fault.values())
                        .map(fault -> "fault: " + fault)
                        .toList())
                .contains("FILLED", "BUSY", "UNAVAILABLE", "DUPLICATE", "subscriber: stale book")
                .contains(
                        "day: the next day, with a replica down", "day: a new cluster", "stopped: its data is foreign");
    }

    @Test
    void shouldKeepEveryInvariantThroughAuctions() {
        Campaign campaign = new Campaign(true, System.err::println);

        campaign.runSeeds(
                1, SEED_COUNT * 3 / 4, Math.min(4, Runtime.getRuntime().availableProcessors()), 1);

        assertThat(campaign.getFailuresBySeed())
                .as("failures by seed; reproduce one with testing/simulator/simulate --auctions --trace --seed SEED")
                .isEmpty();
        assertThat(campaign.getCountsByEvent().keySet())
                .contains(
                        "auction: trade",
                        "auction: deferred cancel",
                        "auction: continued after a failover",
                        "market: broken fill",
                        "market: short sale rejected",
                        "market: fill of a reserve order",
                        "market: order stopped at a band",
                        "market: failover in a pause");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldReproduceARunExactlyFromItsSeed(long seed) {
        assertThat(traceSeed(seed)).hasSizeGreaterThan(100).isEqualTo(traceSeed(seed));
    }

    private static List<String> traceSeed(long seed) {
        List<String> lines = new ArrayList<>();
        RandomScenario.runSeed(seed, false, new RunLog(lines::add));
        return lines;
    }
}
