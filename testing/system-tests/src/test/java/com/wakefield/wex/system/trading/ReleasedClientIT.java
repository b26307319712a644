package com.wakefield.wex.system.trading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.SystemTestBase;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedClientIT extends SystemTestBase {
    private static final Path FIXTURE = Path.of("src/test/resources/released-client");

    @ParameterizedTest
    @ValueSource(strings = {"d91f78b", "fbfc45e", "d7052dd", "c99d415"})
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldServeTheClientLibraryOfARelease(String commit) throws IOException {
        createCluster(TINY_CLUSTER + " --set max_sweep_orders=2");
        Process member = startMember(commit, loadClusterConfig());

        try (BufferedReader output = member.inputReader(UTF_8)) {
            assertThat(output.readLine())
                    .isEqualTo("reports [ACCEPTED, ACCEPTED, FILLED, FILLED, REPLACED, CANCELED, MASS_CANCELED]");
            assertThat(output.readLine()).isEqualTo("volume 40");
            assertThat(output.readLine()).isEqualTo("trading until the next line of input");
            pausePrimaryUntilFailover();
            member.outputWriter().append('\n').flush();
            assertThat(output.readLine()).isEqualTo("drop copy equal true");
        } finally {
            member.destroyForcibly();
        }
    }

    private void pausePrimaryUntilFailover() throws IOException {
        JsonNode primary = waitForPrimary();
        sendSignal("STOP", List.of(primary));
        try {
            waitForNodes(
                    1,
                    hasField("role", "primary")
                            .and(hasField("pid", primary.get("pid").asLong()).negate()));
        } finally {
            sendSignal("CONT", List.of(primary));
        }
    }

    private static Process startMember(String commit, ClusterConfig config) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                FIXTURE.resolve("wex-client-" + commit + ".jar") + File.pathSeparator + listThirdPartyJars(),
                FIXTURE.resolve("ReleasedMember.java").toString(),
                config.getNodes(NodeKind.GATEWAY)
                        .get(0)
                        .getEndpoint(Service.ORDER)
                        .toString(),
                config.getNodes(NodeKind.RELAY).get(0).getEndpoint(Service.FEED).toString(),
                Integer.toString(config.tradingDay())));
        for (AccessProtocol protocol : List.of(AccessProtocol.NATIVE, AccessProtocol.DROP_COPY, AccessProtocol.FEED)) {
            Account account = config.accounts().stream()
                    .filter(candidate -> candidate.protocol() == protocol)
                    .findFirst()
                    .orElseThrow();
            command.addAll(List.of(
                    account.credentials().username(), account.credentials().password()));
        }
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    private static String listThirdPartyJars() throws IOException {
        try (Stream<Path> jars = Files.list(Path.of("../../cli/target/dist/lib"))) {
            return jars.filter(jar -> !jar.getFileName().toString().startsWith("wex-"))
                    .map(Path::toString)
                    .collect(joining(File.pathSeparator));
        }
    }
}
