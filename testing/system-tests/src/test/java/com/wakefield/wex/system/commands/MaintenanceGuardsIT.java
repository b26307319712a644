package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commands and edits that must neither stop a replica set nor undo earlier maintenance. */
class MaintenanceGuardsIT extends SystemTestBase {
    private static final String OPTIONS = " --sessions 2 --symbols listed.csv --set reserved_orders=1000";

    @BeforeEach
    void writeSymbols() {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\n");
    }

    @Test
    void shouldKeepNodesDrainedOnTheNextDay() {
        createCluster("--gateways 2 --publishers 2 --relays 2" + OPTIONS);
        List<String> names = List.of("replica-0-0", "gateway-0", "publisher-0-0", "relay-1-0");
        runWex("admin close --dir D");
        runWex("admin drain --dir D " + String.join(" ", names));

        runWex("admin next-day --dir D --confirm 2999-01-02");
        runWex("admin open --dir D");
        enterFirstOrder("order enter --dir D buy 1 ACME 10");

        waitForNodes(
                names.size(),
                hasField("ready", false)
                        .and(hasField("role", "down").negate())
                        .and(node -> names.contains(node.get("name").asText())));
    }

    @Test
    void shouldRestartTwoReplicasInTurnForConcurrentCommands() {
        createCluster(OPTIONS);

        List<WexProcess> commands = Stream.of("replica-0-1", "replica-0-2")
                .map(name -> startWex("admin restart --dir D --timeout 300 " + name))
                .toList();
        commands.forEach(WexProcess::expectSuccess);

        // Each line starts with its time.
        assertThat(Stream.of("replica-0-1", "replica-0-2")
                        .map(name -> TextFiles.read(workingDirectory.resolve("D/logs/" + name + ".log")))
                        .flatMap(log -> log.lines()
                                .dropWhile(line -> !line.contains("has requested a restart"))
                                .filter(line -> line.matches(".*(has requested a restart|loaded the state).*"))
                                .limit(2))
                        .sorted()
                        .map(line -> line.contains("has requested a restart")))
                .containsExactly(true, false, true, false);
    }

    @Test
    void shouldRestartOneNodeForOverlappingCommands() {
        createCluster(OPTIONS);
        String command = "admin restart --dir D gateway-0";

        List<WexProcess> commands =
                Stream.generate(() -> startWex(command)).limit(3).toList();

        commands.forEach(WexProcess::expectSuccess);
        enterFirstOrder("order enter --dir D buy 1 ACME 10");
    }

    @Test
    void shouldMaintainGatewaysAndRelaysWhileAPartitionIsDown() {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\nZETA,10\n");
        createCluster("--partitions 2 --gateways 2 --publishers 1 --relays 1" + OPTIONS);
        killNodes(findNodes(hasField("partition", 1).and(hasField("kind", "replica"))));

        runWex("admin restart --parallel gateway-0 relay-1-0 publisher-0-0 publisher-1-0 --dir D --timeout 10");
        runWex("admin drain gateway-0 --dir D --timeout 10");

        startWex("admin drain gateway-1 --dir D").expectFailure("no other node is ready");
    }

    @Test
    void shouldRefuseAClientPortThatAnotherProgramUses() throws IOException {
        createCluster(OPTIONS);
        int port = reservePorts();
        Path file = workingDirectory.resolve("D/cluster.toml");
        ClusterFile clusterFile = ClusterFile.read(file);
        clusterFile
                .withNodes(clusterFile.nodes().stream()
                        .map(node -> node.name().equals("gateway-0") ? node.withPort(Service.ORDER, port) : node)
                        .toList())
                .write(file);
        runWex("admin close --dir D");

        for (String command : List.of(
                "admin publish-config --dir D", "admin next-day --dir D --confirm --start-timeout 90 2999-01-02")) {
            try (ServerSocket socket = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
                startWex(command).expectFailure("gateway-0 would exit", "127.0.0.1:" + socket.getLocalPort());
            }
            runWex(command);
        }

        // The gateway itself now listens on the port.
        runWex("admin next-day --dir D 2999-01-03 --confirm");
    }

    @Test
    void shouldRefuseAClusterFileThatWouldStopNodes() throws IOException {
        createCluster(OPTIONS);
        Path file = workingDirectory.resolve("D/cluster.toml");
        String text = TextFiles.read(file);
        List<Long> pids = findPids();

        TextFiles.write(file, text.replace("127.0.0.1", "localhost"));
        startWex("admin publish-config --dir D").expectFailure("replica-0-0 does not run with the host");
        TextFiles.write(file, text.replace("gateway-0", "renamed"));
        startWex("admin publish-config --dir D").expectFailure("removes gateway-0");
        TextFiles.write(file, text + "\n[tls.http]\ncertificate = \"http.pem\"\nprivate_key = \"http.key\"\n");
        startWex("admin publish-config --dir D").expectFailure("http.pem: no such file");

        Path certificates = Files.createDirectory(workingDirectory.resolve("certificates"));
        TextFiles.write(file, text + TestCertificate.generate(certificates).formatTable("http"));
        runWex("admin publish-config --dir D");
        IoUtil.delete(certificates.toFile(), false);
        runWex("admin close --dir D");
        startWex("admin next-day --dir D --confirm 2999-01-02").expectFailure("would exit", "no such file");

        TextFiles.write(file, text);
        assertThat(findPids()).isEqualTo(pids);
    }

    @Test
    void shouldKeepTheEndedDayInTheOldDataRootAfterAnEdit() {
        createCluster(OPTIONS);
        int endingDay = loadClusterConfig().tradingDay();
        runWex("admin close --dir D");
        Path file = workingDirectory.resolve("D/cluster.toml");
        ClusterFile.read(file).withDataRoot(Path.of("new-root")).write(file);
        runWex("admin publish-config --dir D");

        runWex("admin next-day --dir D --confirm 2999-01-02");

        assertThat(runWex("journal verify --dir D/days/" + endingDay))
                .containsPattern("journal: [1-9]\\d* intact records");
        assertThat(workingDirectory.resolve("D/new-root/replica-0-0/node.lock")).exists();
    }

    @Test
    void shouldPublishOnlyACertificateThatNamesEveryHost() throws IOException {
        createCluster(OPTIONS);
        runWex("admin add-node gateway-1 --dir D --kind gateway --host 127.0.0.2");
        Path file = workingDirectory.resolve("D/cluster.toml");
        TextFiles.write(
                file,
                TextFiles.read(file)
                        + TestCertificate.generate(workingDirectory).formatTable("http"));

        startWex("admin publish-config --dir D").expectFailure("gateway-1", "127.0.0.2");

        // The nodes use TLS only after their restart.
        waitForNodes(5, hasField("ready", true));
    }

    @Test
    void shouldRestartNoNodeIfOneCouldNotStartAgain() throws IOException {
        createCluster(OPTIONS);
        List<Long> pids = findPids();
        Path file = workingDirectory.resolve("D/cluster.toml");
        String validText = TextFiles.read(file);

        TextFiles.write(
                file,
                validText
                        + TestCertificate.generate(workingDirectory, "-startdate", "-60d")
                                .formatTable("http"));
        startWex("admin restart --dir D").expectFailure("could not start again", "valid only from");
        TextFiles.write(file, validText);
        Files.createSymbolicLink(
                workingDirectory.resolve("D/data/replica-0-1/archive"), workingDirectory.resolve("volume"));
        startWex("admin restart --dir D").expectFailure("replica-0-1 keeps running", "mount the archive");

        assertThat(findPids()).isEqualTo(pids);
    }

    @Test
    void shouldAuditAFailedAdditionOfANodeAndCorrectItsPorts() throws IOException {
        createCluster(OPTIONS);
        String command = "admin add-node gateway-1 --dir D --kind gateway --host 127.0.0.2 --base-port ";

        try (ServerSocket socket =
                new ServerSocket(reservePorts(), 0, InetAddress.getByAddress(new byte[] {127, 0, 0, 2}))) {
            startWex(command + socket.getLocalPort()).expectFailure("cannot listen");
            runWex(command + (socket.getLocalPort() + 10));
        }

        assertThat(runWex("admin audit --dir D")).containsPattern("add-node .* \\(failed\\)");
        waitForNodes(5, hasField("ready", true));
    }

    @Test
    void shouldIgnoreRefusedEditsAndLetThemBeUndone() {
        createCluster(OPTIONS);
        runWex("order enter --dir D --session 1 buy 1 ACME 10");
        runWex("order enter --dir D --session 2 sell 1 ACME 10");
        runWex("cluster stop --dir D");
        Path file = workingDirectory.resolve("D/credentials.csv");
        String text = TextFiles.read(file);
        TextFiles.write(file, text.replace("member-2", "renamed"));

        startWex("cluster start --dir D").expectFailure("session 2 has another member");
        assertThat(Path.of(runWex("admin close --dir D").strip())).content().contains(",member-2,2,");

        TextFiles.write(file, text);
        runWex("admin publish-config --dir D");
        runWex("admin next-day --dir D --confirm 2999-01-02");
    }

    @Test
    void shouldRefuseASymbolsOptionWithOtherCollars() {
        createCluster(OPTIONS);
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price,collar_percent\nACME,10,5\n");

        startWex("cluster start --dir D --symbols listed.csv").expectFailure("another collar for ACME");
    }
}
