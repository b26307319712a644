package com.wakefield.wex.load;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.transport.Endpoint;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SessionPlanTest {
    private final ClusterConfig config = new ClusterConfig(
            2027_01_08,
            ClusterSettings.DEFAULTS,
            NodePlanner.planNodes(new NodeCounts(1, 8, 0, List.of()), List.of("127.0.0.1"), 1),
            Listings.generate(10),
            Accounts.generate(600, new SplittableRandom(1)),
            "secret");
    private final List<SessionPlan> sessions = planShard("1/1");

    @Test
    void shouldBalanceGatewaysBeforeAndAfterOneFails() {
        Endpoint failed = sessions.get(sessions.size() - 1).gateways().get(0);

        assertBalanced(
                sessions.stream()
                        .collect(groupingBy(plan -> plan.gateways().get(0)))
                        .values(),
                8);
        assertBalanced(
                sessions.stream()
                        .collect(groupingBy(
                                plan -> plan.gateways().get(plan.gateways().indexOf(failed) == 0 ? 1 : 0)))
                        .values(),
                7);
    }

    @Test
    void shouldGiveEachSessionToExactlyOneShard() {
        List<List<SessionPlan>> shards = List.of(planShard("1/3"), planShard("2/3"), planShard("3/3"));

        assertThat(shards.stream().flatMap(List::stream)).hasSize(600).containsExactlyElementsOf(sessions);
        assertBalanced(shards, 3);
    }

    private void assertBalanced(Collection<List<SessionPlan>> groups, int expectedCount) {
        double meanCores = SessionPlan.estimateTotalCores(sessions) / expectedCount;
        assertThat(groups)
                .hasSize(expectedCount)
                .allSatisfy(group ->
                        assertThat(SessionPlan.estimateTotalCores(group)).isCloseTo(meanCores, withinPercentage(5)));
    }

    @Test
    void shouldGiveNoSessionToASubscriberShard() {
        String options = " --subscriber-shards=2 --subscribers=10";

        assertThat(planShard("1/3" + options)).containsExactlyElementsOf(sessions);
        assertThat(planShard("2/3" + options)).isEmpty();
    }

    @Test
    void shouldDivideARankAmongItsSessions() {
        assertThat(planShard("1/1 --sessions=4 --sessions-per-rank=2"))
                .extracting(SessionPlan::peakRate)
                .containsExactlyInAnyOrder(500_000.0, 500_000.0, 250_000.0, 250_000.0);
    }

    @Test
    void shouldLeaveNoShardEmptyWhenOneSessionExceedsAShare() {
        assertThat(SessionPlan.splitByCost(sessions, 150)).noneMatch(List::isEmpty);
    }

    private List<SessionPlan> planShard(String shard) {
        LoadOptions options =
                LoadOptions.parse(("--output=unused --profile=surge --rate=1500000 --shard=" + shard).split(" "));
        options.conclude();
        return SessionPlan.planShard(config, options, new ProfileTraffic(config, options));
    }
}
