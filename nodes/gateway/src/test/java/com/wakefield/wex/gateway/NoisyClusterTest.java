package com.wakefield.wex.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TimedMember.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pause or a late packet is no overload. Every process, the members' included, pauses at random. */
class NoisyClusterTest {
    @Test
    void shouldRefuseAlmostNothingOnSmallMachinesThatLoseAQuarterOfTheirTime() {
        try (NoisyCluster cluster = new NoisyCluster(1, 120, 1_400)) {
            cluster.startPauses(300, 6_000, 10);
            cluster.startJitter(500, 4_000, 20);

            List<Answer> answers = cluster.sendOrders(375, 1_000);

            assertThat(countRefused(answers)).as("%s", cluster.countRefusals()).isLessThan(answers.size() / 400);
            assertThat(cluster.countRefusals()).doesNotContainKey("GATEWAY window");
        }
    }

    @Test
    void shouldKeepMostOfTheCapacityInAnOverloadWithPauses() {
        try (NoisyCluster cluster = new NoisyCluster(1, 10, 1_400)) {
            cluster.startPauses(500, 5_000, 60);

            List<Answer> answers = cluster.sendOrders(2_000, 400);

            assertThat(answers.size() - countRefused(answers)).isGreaterThan(650 * 400);
        }
    }

    private static long countRefused(List<Answer> answers) {
        return answers.stream().filter(answer -> !answer.isAccepted()).count();
    }
}
