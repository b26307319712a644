package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MaintenanceIT extends SystemTestBase {
    private static final int CLUSTER_SIZE = 8;

    @BeforeEach
    void startCluster() {
        createCluster("--gateways 2 --publishers 1 --relays 2 --sessions 8");
    }

    @Test
    void shouldLoseNothingThroughAHandoverADrainAndARollingRestartUnderLoad() {
        List<String> pids = findValues(node -> true, "pid");
        List<String> primary = findValues(hasField("role", "primary"), "name");
        WexProcess load = startLoad();

        runWex("admin handover --dir D --partition 0");
        List<String> newPrimary = findValues(hasField("role", "primary"), "name");
        assertThat(newPrimary).hasSize(1).isNotEqualTo(primary);
        runWex("admin drain --dir D gateway-0 relay-1-0");
        startWex("admin drain --dir D gateway-1").expectFailure("no other node is ready to take over");
        runWex("admin restart --dir D gateway-0 relay-1-0 " + newPrimary.get(0));

        assertCleanHistory(load);
        assertThat(findValues(hasField("ready", true), "pid"))
                .hasSize(CLUSTER_SIZE)
                .filteredOn(pid -> !pids.contains(pid))
                .hasSize(3);
    }

    @Test
    void shouldTradeThroughAddedNodesAndThroughReplicasAtNewAddresses() {
        WexProcess load = startLoad();
        startWex("admin replace --dir D replica-0-0 --new-host 127.0.0.2").expectFailure("stop replica-0-0 first");

        for (int index = 0; index < 3; index++) {
            List<JsonNode> replica = findNodes(hasField("name", "replica-0-" + index));
            killNodes(replica);
            IoUtil.delete(new File(replica.get(0).get("data_dir").asText()), false);
            runWex("admin replace --dir D replica-0-" + index + " --new-host 127.0.0." + (2 + index));
        }
        assertCleanHistory(load);
        List<JsonNode> oldNodes = findNodes(hasField("kind", "gateway").or(hasField("kind", "relay")));
        runWex("admin add-node --dir D gateway-2 --kind gateway --host 127.0.0.5" + allocatePorts());
        runWex("admin add-node --dir D relay-1-2 --kind relay --host 127.0.0.5" + allocatePorts());
        killNodes(oldNodes);

        assertThat(runWex("order enter --dir D --session 8 buy 100 ACME 0.01")).startsWith("accepted");
        assertThat(runWex("book ACME --dir D")).contains("last trade");
    }

    @Test
    void shouldRestartEveryNodeUnderASupervisorButNoReplicaWhosePeerIsDown() {
        runWex("cluster stop --dir D");
        WexProcess supervisor = startWex("node --dir D --host 127.0.0.1");
        supervisor.waitWhileRunning(() -> findNodes(hasField("ready", true)).size() == CLUSTER_SIZE);
        List<String> pids = findValues(node -> true, "pid");

        runWex("admin restart --dir D --parallel");

        assertThat(findValues(node -> true, "pid"))
                .doesNotContainAnyElementsOf(pids)
                .hasSameElementsAs(supervisor
                        .getHandle()
                        .children()
                        .map(child -> Long.toString(child.pid()))
                        .toList());
        killNodes(findNodes(hasField("name", "replica-0-0")));
        startWex("admin restart --dir D --timeout 1 replica-0-1")
                .expectFailure("replica-0-0", "a restart of replica-0-1 would stop trading");
    }

    private WexProcess startLoad() {
        WexProcess load = startWex(
                "load --dir D --output O --profile steady --rate 2000 --seconds 15 --subscribers 10 --no-warm-up");
        load.waitWhileRunning(() -> Files.exists(workingDirectory.resolve("O/run.json")));
        return load;
    }

    private void assertCleanHistory(WexProcess load) {
        load.expectSuccess();
        assertThat(runWex("check O --dir D")).contains("against 3 journals", "Result: clean");
    }

    private List<String> findValues(Predicate<JsonNode> filter, String key) {
        return findNodes(filter).stream().map(node -> node.get(key).asText()).toList();
    }
}
