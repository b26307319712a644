package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExampleIT extends SystemTestBase {
    private static final String SOURCE_DIRECTORY = "../../examples/src/main/java/com/wakefield/wex/examples/";
    private static final int QUOTED_SYMBOL_COUNT = 200;
    private static final Pattern FILL =
            Pattern.compile("(?m)^filled session=(\\d+) .* symbol=(\\S+) side=(\\S+) quantity=(\\d+) ");

    private final List<Process> examples = new ArrayList<>();
    private int loadCount;

    @AfterEach
    void stopExamples() {
        examples.forEach(Process::destroyForcibly);
    }

    @Test
    void shouldNameAMissingJvmOption() throws IOException, InterruptedException {
        startExample(
                        "FirstOrder",
                        List.of("127.0.0.1:" + reservePorts(), "native-1", "password", "20270108"),
                        "-Xshare:auto")
                .waitFor();

        assertThat(readExampleOutput().get(0))
                .contains("needs the JVM option --add-opens java.base/jdk.internal.misc=ALL-UNNAMED");
    }

    @Test
    void shouldRunTheExampleAsTheManualDoes() throws IOException, InterruptedException {
        createCluster("");
        ClusterConfig config = loadClusterConfig();
        Credentials credentials = config.accounts().get(0).credentials();

        startExample(
                        "FirstOrder",
                        List.of(
                                joinEndpoints(config, NodeKind.GATEWAY, Service.ORDER),
                                credentials.username(),
                                credentials.password(),
                                Integer.toString(config.tradingDay())))
                .waitFor();

        assertThat(readExampleOutput()).endsWith("ACCEPTED", "CANCELED");
    }

    @Test
    void shouldQuoteThroughAFailoverAndARestartAndAgreeWithTheDropCopy() throws IOException {
        TextFiles.write(
                workingDirectory.resolve("symbols.csv"),
                IntStream.range(0, QUOTED_SYMBOL_COUNT)
                        .mapToObj(index -> "Q" + index + ",20\n")
                        .collect(Collectors.joining("", "symbol,reference_price\n", "")));
        createCluster("--gateways 2 --publishers 1 --relays 1 --sessions 2 --symbols symbols.csv");
        ClusterConfig config = loadClusterConfig();
        Account account = findAccounts(config, AccessProtocol.NATIVE).get(1);
        Process quoter = startQuoter(config, account);
        Path checkpoint =
                workingDirectory.resolve("state/" + account.credentials().username() + ".checkpoint");
        runLoadsUntil(() -> Files.exists(checkpoint) && readQuoterState().contains("="));

        WexProcess load = startNextLoad();
        killNodes(List.of(waitForPrimary()));
        waitForPrimary();
        quoter.destroyForcibly().onExit().join();
        startQuoter(config, account);
        load.expectSuccess();
        runLoadsUntil(() -> readPositions(config, account).size() > QUOTED_SYMBOL_COUNT / 4);

        Map<String, Long> positions = readPositions(config, account);
        WexProcess.waitForValue(
                "the positions " + positions,
                this::readQuoterState,
                state -> state.matches("[1-9]\\d\\d orders, positions " + Pattern.quote(positions.toString())));
    }

    private WexProcess startNextLoad() {
        return startLoad("O" + ++loadCount, "--dir D --profile steady --rate 3000 --seconds 15 --sessions 1");
    }

    private void runLoadsUntil(Callable<Boolean> condition) {
        WexProcess.waitUntil("enough fills of the quotes", () -> {
            startNextLoad().expectSuccess();
            return condition.call();
        });
    }

    /** Returns the non-zero positions by the drop copy of {@code account}. */
    private Map<String, Long> readPositions(ClusterConfig config, Account account) {
        String dropCopy = findAccounts(config, AccessProtocol.DROP_COPY)
                .get(1)
                .credentials()
                .username();
        Map<String, Long> positions = new TreeMap<>();
        FILL.matcher(runWex("order reports --dir D --session " + dropCopy))
                .results()
                .filter(fill -> Integer.parseInt(fill.group(1)) == account.session())
                .forEach(fill -> positions.merge(
                        fill.group(2),
                        Long.parseLong(fill.group(4)) * (fill.group(3).equals("buy") ? 1 : -1),
                        Long::sum));
        positions.values().removeIf(shares -> shares == 0);
        return positions;
    }

    private Process startQuoter(ClusterConfig config, Account account) throws IOException {
        Credentials feed = findAccounts(config, AccessProtocol.FEED).get(0).credentials();
        List<String> arguments = new ArrayList<>(List.of(
                joinEndpoints(config, NodeKind.GATEWAY, Service.ORDER),
                account.credentials().username(),
                account.credentials().password(),
                joinEndpoints(config, NodeKind.RELAY, Service.FEED),
                feed.username(),
                feed.password(),
                workingDirectory.resolve("state").toString()));
        config.listings().stream().map(Listing::symbol).forEach(arguments::add);
        return startExample("Quoter", arguments);
    }

    private Process startExample(String name, List<String> arguments) throws IOException {
        return startExample(name, arguments, "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    }

    private Process startExample(String name, List<String> arguments, String jvmOption) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                jvmOption,
                "-cp",
                "../../cli/target/dist/lib/*",
                SOURCE_DIRECTORY + name + ".java"));
        command.addAll(arguments);
        examples.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(workingDirectory.resolve("example.txt").toFile())
                .start());
        return examples.get(examples.size() - 1);
    }

    private List<String> readExampleOutput() throws IOException {
        return Files.readAllLines(workingDirectory.resolve("example.txt"));
    }

    private String readQuoterState() throws IOException {
        return readExampleOutput().stream().reduce("", (earlier, later) -> later);
    }

    private static List<Account> findAccounts(ClusterConfig config, AccessProtocol protocol) {
        return config.accounts().stream()
                .filter(account -> account.protocol() == protocol)
                .toList();
    }

    private static String joinEndpoints(ClusterConfig config, NodeKind kind, Service service) {
        return config.getNodes(kind).stream()
                .map(node -> node.getEndpoint(service).toString())
                .collect(Collectors.joining(","));
    }
}
