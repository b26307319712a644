package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryIT extends SystemTestBase {
    @BeforeEach
    void startCluster() {
        createCluster("--gateways 2 --sessions 20");
    }

    @Test
    void shouldLoseNothingWhenAPrimaryAndAGatewayAreKilledUnderLoad() {
        List<String> outputDirectories = new ArrayList<>();

        // On a slow host, a load can end before the kill, or get only BUSY.
        WexProcess.waitUntil("a load with fills whose sessions lose their gateway", () -> {
            String outputDirectory = "O" + outputDirectories.size();
            outputDirectories.add(outputDirectory);
            JsonNode summary = killNodesUnderLoad(outputDirectory);
            assertThat(summary.get("unanswered").asLong()).isZero();
            return summary.get("fills").asLong() > 0
                    && !listInterruptedSessions(outputDirectory).isEmpty();
        });

        assertThat(startWex("check --dir D " + String.join(" ", outputDirectories))
                        .expectSafeHistory())
                .contains("against 3 journals");
    }

    /** Kills and restarts a gateway and the primary, and returns the summary of the load. */
    private JsonNode killNodesUnderLoad(String outputDirectory) {
        JsonNode gateway = findNodes(hasField("name", "gateway-0")).get(0);
        WexProcess load = startLoad(outputDirectory, "--dir D --profile steady --rate 4000 --seconds 12");

        killNodes(List.of(gateway, waitForPrimary()));
        List<Long> remainingPids = findPids();
        runWex("cluster start --dir D");
        load.expectSuccess();

        assertThat(remainingPids).hasSize(3);
        assertThat(findPids()).hasSize(5).containsAll(remainingPids);
        return parseJson(TextFiles.read(workingDirectory.resolve(outputDirectory + "/summary.json")));
    }

    /** Returns the sessions that sent a request after a login other than their first. */
    private Set<Integer> listInterruptedSessions(String outputDirectory) throws IOException {
        Map<Integer, Integer> loginCounts = new HashMap<>();
        Set<Integer> sessions = new HashSet<>();
        readHistories(outputDirectory, new HistoryListener() {
            @Override
            public void onStreamOpened(int session, StreamOpenedDecoder stream, long timeNs) {
                loginCounts.merge(session, 1, Integer::sum);
            }

            @Override
            public void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {
                if (loginCounts.getOrDefault(session, 0) > 1) {
                    sessions.add(session);
                }
            }
        });
        return sessions;
    }

    @Test
    void shouldKeepOrdersThroughAStopAndThroughAKillOfAllReplicas() {
        runWex("order enter --dir D buy 100 ACME 10.00");
        runWex("cluster stop --dir D");
        assertThat(findNodes(hasField("role", "down"))).hasSize(5);
        runWex("cluster start --dir D");
        runWex("order enter --dir D buy 200 ACME 9.00");

        killNodes(findNodes(hasField("kind", "replica")));
        runWex("cluster start --dir D");

        assertThat(runWex("order enter --dir D --session 2 sell 300 ACME 9.00")).startsWith("accepted");
        assertThat(runWex("order reports --dir D --session 2"))
                .containsPattern("filled .* quantity=100 price=10.00 .*\nfilled .* quantity=200 price=9.00 ");
    }

    @Test
    void shouldResumeAfterACleanRestartWhileAnotherReplicaIsDown() throws IOException {
        long orderId = parseOrderId(runWex("order enter --dir D buy 100 ACME 10.00"));
        killNodes(findNodes(hasField("name", "replica-0-2")));
        JsonNode stopping = findNodes(hasField("name", "replica-0-0")).get(0);
        ProcessHandle process = ProcessHandle.of(stopping.get("pid").asLong()).orElseThrow();

        sendSignal("TERM", List.of(stopping));
        WexProcess.waitUntil(
                "the exit of replica-0-0", () -> process.info().command().isEmpty());
        startWex("node --dir D --name replica-0-0");

        waitForNodes(2, hasField("kind", "replica").and(hasField("ready", true)));
        assertThat(runWex("order cancel --dir D " + orderId + " ACME")).startsWith("canceled");
    }

    @Test
    void shouldKeepOrdersAndReportsWhenEveryDiskIsWipedInTurn() {
        String acceptance = runWex("order enter --dir D buy 100 ACME 10.00");

        for (JsonNode replica : findNodes(hasField("kind", "replica"))) {
            destroyNode(replica);
            runWex("cluster start --dir D");
        }

        long orderId = parseOrderId(acceptance);
        assertThat(listEvents(runWex("order reports --dir D"))).containsExactly(acceptance.strip());
        assertThat(runWex("order cancel --dir D " + orderId + " ACME"))
                .startsWith("canceled session=1 order_id=" + orderId + " ");
    }
}
