package com.wakefield.wex.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.cli.admin.BacklogPoller.State;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullCopiesTest {
    private final List<NodeConfig> nodes = IntStream.range(0, 3)
            .mapToObj(index -> new NodeConfig("replica-0-" + index, NodeKind.REPLICA, "host", Map.of(), 0, index, 1))
            .toList();

    @ParameterizedTest
    @CsvSource({
        "ready ready ready, COMPLETE",
        "ready ready down, COMPLETE",
        "ready drained down, COMPLETE",
        "ready ready fetching, ABSENT",
        "ready fetching down, LAGGING",
        "ready fetching fetching, LAGGING",
        "fetching ready down, LAGGING",
        "down fetching fetching, COMPLETE"
    })
    void shouldWaitOnlyForTheSecondFullCopyOfASetWhoseFirstNodeIsThePrimary(String conditions, State expectedState) {
        Map<NodeConfig, NodeState> states = new HashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            String condition = conditions.split(" ", -1)[index];
            boolean drained = condition.equals("drained");
            Role role = index == 0 ? Role.PRIMARY : Role.BACKUP;
            if (!condition.equals("down")) {
                states.put(
                        nodes.get(index),
                        new NodeState(1, false, role, condition.equals("ready"), List.of(), false, drained, drained));
            }
        }

        assertThat(FullCopies.describeSet("partition-0", nodes, states).state()).isEqualTo(expectedState);
    }
}
