package com.wakefield.wex.system.trading;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.TestCertificate;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What connections to a FIX port can do to the node. */
class FixPortIT extends SystemTestBase {
    private static final String START_COMMAND =
            "cluster start --dir D --partitions 1 --gateways 1 --publishers 0 --relays 0 --sessions 2 --set reserved_orders=1000";
    private static final int FILE_LIMIT = 400;
    private static final int MEMBER_COUNT = 200;
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss").withZone(ZoneOffset.UTC);

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(sockets);
    }

    @Test
    void shouldNotLogThePasswordOfAPlaintextLogonToATlsPort() throws IOException {
        runWex(START_COMMAND + allocatePorts());
        runWex("cluster stop --dir D");
        Path clusterFile = workingDirectory.resolve("D/cluster.toml");
        Files.writeString(
                clusterFile,
                TextFiles.read(clusterFile)
                        + TestCertificate.generate(workingDirectory).formatTable("fix"));
        runWex("cluster start --dir D");
        Credentials credentials =
                loadClusterConfig().getAccounts(AccessProtocol.FIX).get(0).credentials();

        assertThat(tryLogOn(findFixGateway("primary"), credentials)).isFalse();

        String logs = WexProcess.waitForValue("the TLS error", this::readFixLogs, text -> text.contains("TLS error"));
        assertThat(logs)
                .doesNotContain(
                        credentials.password(),
                        HexFormat.of().formatHex(credentials.password().getBytes(ISO_8859_1)))
                .contains("the peer does not speak TLS");
    }

    @Test
    void shouldLeaveDescriptorsForFilesWhenTooManyMembersLogOn() throws IOException {
        ProcessBuilder start = Launcher.createProcessBuilder(
                (START_COMMAND + " --fix-sessions " + MEMBER_COUNT + allocatePorts()).split(" +"));
        List<String> command =
                new ArrayList<>(List.of("sh", "-c", "ulimit -n " + FILE_LIMIT + " && exec \"$@\"", "sh"));
        command.addAll(start.command());
        start.environment().put("WEX_JAVA_OPTS", WexProcess.JAVA_OPTIONS);
        Programs.runCommand(start.command(command).directory(workingDirectory.toFile()));
        List<JsonNode> gateways = findNodes(hasField("kind", "fix-gateway"));
        JsonNode backup = findFixGateway("backup");

        int admittedCount = 0;
        for (Account account : loadClusterConfig().getAccounts(AccessProtocol.FIX)) {
            admittedCount += tryLogOn(backup, account.credentials()) ? 1 : 0;
            for (JsonNode gateway : gateways) {
                assertThat(new File("/proc/" + gateway.get("pid") + "/fd").list())
                        .hasSizeLessThan(FILE_LIMIT - 32);
            }
        }

        assertThat(admittedCount).isGreaterThan(MEMBER_COUNT / 4);
    }

    private JsonNode findFixGateway(String role) {
        return WexProcess.waitForValue(
                        "a FIX " + role, () -> findNodes(hasField("shard_role", role)), nodes -> !nodes.isEmpty())
                .get(0);
    }

    private String readFixLogs() {
        return IntStream.range(0, 3)
                .mapToObj(index -> TextFiles.read(workingDirectory.resolve("D/logs/fix-gateway-0-" + index + ".log")))
                .collect(Collectors.joining());
    }

    /** Returns whether the node answers with a FIX message. The connection stays open. */
    private boolean tryLogOn(JsonNode node, Credentials credentials) throws IOException {
        Endpoint endpoint = Endpoint.parse(node.at("/endpoints/fix").asText());
        String body = "35=A|49=" + credentials.username() + "|56=WEX|34=1|52=" + TIMESTAMP.format(Instant.now())
                + "|98=0|108=0|554=" + credentials.password() + "|";
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\001');
        Socket socket = new Socket(endpoint.host(), endpoint.port());
        sockets.add(socket);
        socket.setSoTimeout((int) SECONDS.toMillis(120));
        try {
            socket.getOutputStream()
                    .write((message + "10=%03d\001".formatted(message.chars().sum() % 256)).getBytes(ISO_8859_1));
            return socket.getInputStream().read() == '8';
        } catch (SocketException e) {
            return false;
        }
    }
}
