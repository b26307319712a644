package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandsIT extends SystemTestBase {
    private static final String START = "cluster start --dir D " + MINIMAL_CLUSTER;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            cluster status --dir D                      | cluster.toml: no such file
            cluster start --dir D --partitions 0        | the number of partitions is 0
            cluster start --dir D --sessions 70000      | the session count 70000 must be from 1
            cluster start --dir D --symbols missing.csv | missing.csv: no such file
            cluster start --dir D --set speed=11        | unknown setting 'speed'
            cluster start --dir D --base-port 65530     | would get port 65536
            node --dir D                                | (--name=NODE
            order enter --dir D hold 1 ACME 1           | 'hold' must be one of buy, sell
            order enter --dir D buy 1 ACME 1,5          | price '1,5' must be decimal dollars
            chaos --scenario flood                      | 'flood' must be one of random,
            """)
    void shouldNameTheCauseOfAnInvalidCommandAndCreateNothing(String commandLine, String expectedError) {
        assertThat(startWex(commandLine).expectFailure(expectedError).readErrors())
                .doesNotContain("\tat ");
        assertThat(workingDirectory.resolve("D")).doesNotExist();
    }

    @Test
    void shouldRefuseWhatConflictsWithARunningCluster() throws IOException {
        createCluster("");
        String pid =
                findNodes(hasField("name", "replica-0-0")).get(0).get("pid").asText();
        copyClusterDirectory("copy");

        runWex(START);
        startWex("cluster start --dir D --partitions 2").expectFailure("--partitions 2 contradicts", "which has 1");
        startWex("node --dir D --name replica-0-0").expectFailure("replica-0-0 is in use by process " + pid);
        startWex("node --dir copy --name replica-0-0 --data-root D/data")
                .expectFailure("data directory", "process " + pid);

        assertThat(findNodes(hasField("pid", pid))).hasSize(1);
    }

    @Test
    void shouldShowAPausedNodeAsDownAndStillStopIt() throws IOException, InterruptedException {
        createCluster("");
        String pid =
                findNodes(hasField("name", "replica-0-2")).get(0).get("pid").asText();

        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor())
                .isZero();

        assertThat(findNodes(hasField("pid", pid))).singleElement().matches(hasField("role", "down"));
        runWex("cluster stop --dir D");
        assertThat(findPids()).isEmpty();
    }

    @Test
    void shouldNameTheNodeThatCannotStartAndLeaveNothingRunning() throws IOException {
        createCluster("");
        JsonNode gateway = findNodes(hasField("kind", "gateway")).get(0);
        Endpoint endpoint = Endpoint.parse(gateway.at("/endpoints/order").asText());
        runWex("cluster stop --dir D");

        try (ServerSocket socket = new ServerSocket(endpoint.port(), 0, InetAddress.getByName(endpoint.host()))) {
            startWex(START).expectFailure("node gateway-0 exited", ":" + socket.getLocalPort());
        }

        assertThat(findPids()).isEmpty();
    }

    @Test
    void shouldRefuseToStartTheNodesOfSeveralHostsOnThisOne() {
        TextFiles.write(workingDirectory.resolve("hosts"), "a.invalid\nb.invalid\nc.invalid\n");
        runWex("cluster plan --hosts hosts --dir planned");

        startWex("cluster start --dir planned").expectFailure("are on 3 hosts; run 'wex node --host HOST' on each");

        assertThat(workingDirectory.resolve("planned/logs")).doesNotExist();
    }

    @Test
    void shouldNotMistakeAReusedPidForANode() throws IOException {
        TextFiles.write(workingDirectory.resolve("hosts"), "# rack 1\nalpha\r\nbeta\n\ngamma\n");
        assertThat(runWex("cluster plan --hosts hosts --dir D")).containsPattern("gamma +replica-0-2");
        Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
        try {
            Path pidDirectory = Files.createDirectory(workingDirectory.resolve("D/run"));
            Files.writeString(pidDirectory.resolve("gateway-0.pid"), unrelatedProcess.pid() + "\n");

            assertThat(startWex("cluster stop --dir D").expectSuccess().readErrors())
                    .contains("stopped 0 nodes");
            assertThat(unrelatedProcess.isAlive()).isTrue();
        } finally {
            unrelatedProcess.destroy();
        }
    }

    @Test
    void shouldRunTheNodesOfAHostForAsLongAsTheirParentLives() throws IOException {
        createCluster("");
        runWex("cluster stop --dir D");
        Files.move(workingDirectory.resolve("D/data"), workingDirectory.resolve("elsewhere"));

        WexProcess host = startWex("node --dir D --host 127.0.0.1 --data-root elsewhere");
        host.waitWhileRunning(() -> findNodes(hasField("ready", true)
                                .and(node -> node.get("data_dir").asText().contains("/elsewhere/")))
                        .size()
                == 4);

        killNodes(findNodes(hasField("kind", "gateway")));
        host.waitWhileRunning(() -> host.readErrors().contains("node gateway-0 exited with status 137"));
        assertThat(findPids()).hasSize(3);

        host.getHandle().destroyForcibly();
        WexProcess.waitUntil("exit of all nodes", () -> findPids().isEmpty());
    }
}
