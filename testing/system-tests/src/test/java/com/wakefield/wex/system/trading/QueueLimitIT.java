package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a real kernel shows what the sockets of a stopped process hold. */
class QueueLimitIT extends SystemTestBase {
    @Test
    void shouldSequenceNoOrderLateAfterTheGatewayAndThenAllReplicasWereStopped() throws Exception {
        createCluster("--sessions 4 --set reserved_orders=1000");
        List<JsonNode> gateways = findNodes(hasField("kind", "gateway"));
        List<JsonNode> replicas = findNodes(hasField("kind", "replica"));
        WexProcess load = startLoad("O", "--dir D --profile steady --rate 4000 --seconds 5");

        for (List<JsonNode> nodes : List.of(gateways, replicas)) {
            Thread.sleep(1_000);
            sendSignal("STOP", nodes);
            Thread.sleep(1_000);
            sendSignal("CONT", nodes);
        }

        load.expectSuccess();
        JsonNode summary = parseJson(Files.readString(workingDirectory.resolve("O/summary.json")));
        assertThat(summary.get("busy").asLong()).isGreaterThan(1_000);
        assertThat(summary.get("cancels_refused").asLong()).isZero();
        assertThat(runWex("check O --dir D")).contains("Result: clean");
    }
}
