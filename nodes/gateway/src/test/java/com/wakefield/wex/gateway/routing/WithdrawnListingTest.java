package com.wakefield.wex.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithdrawnListingTest {
    @Test
    void shouldRouteASymbolToThePartitionOfItsLatestListing() {
        Directory directory = new Directory(
                createConfig(new Listing("ONE", 10_0000, 1, 0)),
                new OrderLimits(new Simulation(1).startProcess("host").getLoop(), 0));

        directory.applyConfig(createConfig(new Listing("TWO", 10_0000, 1, 0)));
        directory.applyConfig(createConfig(new Listing("TWO", 10_0000, 1, 0), new Listing("ONE", 10_0000, 1, 1)));

        assertThat(directory.findPartition(Symbols.encode("ONE"))).isOne();
    }

    private static ClusterConfig createConfig(Listing... listings) {
        return new ClusterConfig(
                2027_01_08, ClusterSettings.DEFAULTS, List.of(), List.of(listings), List.of(), "secret");
    }
}
