package com.wakefield.wex.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StartConditionsTest {
    private static final ClusterDay SECOND_DAY = TestReplicaSet.FIRST_DAY.createNextDay(2027_01_11);

    @Test
    void shouldStayRecoveredOnlyAsTheSameReplicaOfTheSameSet() {
        try (Simulation simulation = new Simulation(1)) {
            StartConditions conditions = new StartConditions(
                    simulation.getHost("host").getDisk("record"),
                    Optional.of(createOptions(TestReplicaSet.FIRST_DAY, "partition-0", 0)));

            assertThat(conditions.startsRecovered(createOptions(SECOND_DAY, "partition-0", 0)))
                    .isTrue();
            assertThat(conditions.startsRecovered(createOptions(SECOND_DAY, "partition-1", 0)))
                    .isFalse();
            assertThat(conditions.startsRecovered(createOptions(SECOND_DAY, "partition-0", 1)))
                    .isFalse();
        }
    }

    private static ReplicaOptions createOptions(ClusterDay day, String setName, int index) {
        List<Endpoint> endpoints = Collections.nCopies(ReplicaOptions.REPLICA_COUNT, new Endpoint("host", 1));
        return new ReplicaOptions(
                day, setName, endpoints, index, List.of(1, 1, 1), "secret", true, 1 << 20, LogSizes.DEFAULTS, 0);
    }
}
