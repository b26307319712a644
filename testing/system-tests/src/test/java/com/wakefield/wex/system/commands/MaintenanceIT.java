package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MaintenanceIT extends SystemTestBase {
    private static final int CLUSTER_SIZE = 8;

    private WexProcess subscriber;

    @BeforeEach
    void startCluster() {
        createCluster("--gateways 2 --publishers 1 --relays 2 --sessions 8");
    }

    @Test
    void shouldLoseNothingThroughAHandoverADrainAndARollingRestartUnderLoad() throws IOException {
        List<Long> pids = findPids();
        WexProcess load = startLoad();
        double epoch = readEpoch(waitForPrimary());

        // A slow host causes handovers of its own, so the first primary may have its role again.
        assertThat(startWex("admin handover --dir D --partition 0")
                        .expectSuccess()
                        .readErrors())
                .containsPattern("replica-0-\\d has handed over");
        JsonNode successor = waitForPrimary();
        String newPrimary = successor.get("name").asText();
        assertThat(readEpoch(successor)).isGreaterThan(epoch);
        runWex("admin drain --dir D gateway-0 relay-1-0");
        startWex("admin drain --dir D gateway-1").expectFailure("no other node is ready to take over");
        runWex("admin restart --dir D gateway-0 relay-1-0 " + newPrimary);

        assertCleanHistory(load);
        assertThat(waitForNodes(CLUSTER_SIZE, hasField("ready", true)))
                .filteredOn(node -> !pids.contains(node.get("pid").asLong()))
                .hasSize(3);
    }

    @Test
    void shouldTradeThroughAddedNodesAndThroughReplicasAtNewAddresses() {
        WexProcess load = startLoad();
        startWex("admin replace --dir D replica-0-0 --new-host 127.0.0.2").expectFailure("stop replica-0-0 first");

        for (int index = 0; index < 3; index++) {
            destroyNode(findNodes(hasField("name", "replica-0-" + index)).get(0));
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
        List<Long> pids = findPids();

        runWex("admin restart --dir D --parallel");

        assertThat(findPids())
                .doesNotContainAnyElementsOf(pids)
                .hasSameElementsAs(supervisor
                        .getHandle()
                        .children()
                        .map(ProcessHandle::pid)
                        .toList());
        killNodes(findNodes(hasField("name", "replica-0-0")));
        startWex("admin restart --dir D --timeout 1 replica-0-1")
                .expectFailure("replica-0-0", "a restart of replica-0-1 would stop trading");
    }

    private static double readEpoch(JsonNode replica) throws IOException {
        return sumMetric(fetchMetrics(replica.get("endpoints").get("http").asText()), "wex_epoch");
    }

    private WexProcess startLoad() {
        subscriber = startWex("book ACME --dir D --watch --interval-ms 100");
        subscriber.waitWhileRunning(() -> subscriber.readOutput().contains(" sequence "));
        return startLoad("O", "--dir D --profile steady --rate 2000 --seconds 15 --subscribers 10");
    }

    private void assertCleanHistory(WexProcess load) {
        load.expectSuccess();
        assertThat(startWex("check O --dir D").expectSafeHistory()).contains("against 3 journals");
        // The check leaves out the time of the catch-up, so this shows that there is one.
        String acceptance = runWex("order enter --dir D --session 8 buy 1 ACME 0.01");
        long sequence = parseSequences(acceptance, " symbol_sequence=(\\d+)")
                .findFirst()
                .orElseThrow();
        subscriber.waitWhileRunning(() -> parseSequences(subscriber.readOutput(), " sequence (\\d+) ")
                .anyMatch(shownSequence -> shownSequence >= sequence));
    }

    private static LongStream parseSequences(String output, String regex) {
        return Pattern.compile(regex).matcher(output).results().mapToLong(match -> Long.parseLong(match.group(1)));
    }
}
