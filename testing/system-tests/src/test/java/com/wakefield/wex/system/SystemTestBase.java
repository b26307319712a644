package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.text.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs wex in a temporary directory, whose cluster directory is called D. A failed test's files are kept. */
public abstract class SystemTestBase {
    public static final String SMALL_CLUSTER =
            "--partitions 2 --gateways 2 --fix-shards 0 --publishers 1 --relays 1 --sessions 20";
    public static final String TINY_CLUSTER =
            "--partitions 1 --gateways 1 --fix-shards 0 --publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000";
    public static final String MINIMAL_CLUSTER = "--partitions 1 --gateways 1 --fix-shards 0 --publishers 0 --relays 0";

    static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

    /** The errors of limits that no option raises. These commands have then had no effect. */
    private static final Map<String, String> STALL_ERRORS_BY_COMMAND = Map.of(
            "order enter ", "wex: the exchange answered busy",
            "book ", "wex: no book of ",
            "admin find-order ", "the refusals of a gateway are missing",
            "admin orders ", "no primary has answered");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    public Path workingDirectory;

    @RegisterExtension
    private final FailureDiagnostics diagnostics = new FailureDiagnostics(this::collectDiagnostics);

    private final List<WexProcess> processes = new CopyOnWriteArrayList<>();
    private final List<PortBlock> portBlocks = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(process -> process.getHandle().destroyForcibly());
        if (ClusterDirectory.exists(workingDirectory.resolve("D"))) {
            runWex("cluster stop --dir D");
        }
        portBlocks.forEach(PortBlock::close);
    }

    /** Returns the first of 99 ports that are reserved until the test ends. */
    public int reservePorts() {
        PortBlock block = PortBlock.reserve();
        portBlocks.add(block);
        return block.getBasePort();
    }

    /** Returns a --base-port option with reserved ports. */
    public String allocatePorts() {
        return " --base-port " + reservePorts();
    }

    /** Creates and starts a cluster in D on free ports. {@code options} add to or replace those of the minimal one. */
    public void createCluster(String options) {
        String defaults = Stream.of(MINIMAL_CLUSTER.split(" (?=--)"))
                .filter(option -> !options.contains(option.split(" ")[0]))
                .collect(Collectors.joining(" "));
        runWex("cluster start --dir D " + defaults + " " + options + allocatePorts());
    }

    /** Writes the files of a small cluster in D on three loopback addresses, without starting it. */
    public void planCluster(String options) {
        TextFiles.write(workingDirectory.resolve("hosts.txt"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n");
        runWex("cluster plan --dir D --hosts hosts.txt --sessions 4 --set reserved_orders=1000 " + options
                + allocatePorts());
    }

    public WexProcess startWex(String commandLine) {
        WexProcess process = new WexProcess(workingDirectory, commandLine);
        processes.add(process);
        return process;
    }

    /** Runs a command that must succeed, and returns its standard output. */
    public String runWex(String commandLine) {
        return runUntilServed(commandLine).expectSuccess().readOutput();
    }

    /** Repeats a command while it fails only because a node or a disk is stalled, and returns its last run. */
    public WexProcess runUntilServed(String commandLine) {
        List<WexProcess> runs = runWithRetries(commandLine);
        return runs.get(runs.size() - 1);
    }

    /** Returns every run. The default timeout of {@code wex order} is shorter than a stall of this machine. */
    private List<WexProcess> runWithRetries(String commandLine) {
        boolean needsTimeout = commandLine.startsWith("order ") && !commandLine.contains("--timeout");
        String timeoutOption = needsTimeout ? " --timeout " + STALL_TIMEOUT.toSeconds() : "";
        List<WexProcess> runs = new ArrayList<>();
        long deadlineNs = System.nanoTime() + STALL_TIMEOUT.toNanos();
        WexProcess run;
        do {
            run = startWex(commandLine + timeoutOption);
            runs.add(run);
        } while (run.waitForExit() != 0
                && isCausedByStall(commandLine, run.readErrors())
                && System.nanoTime() - deadlineNs < 0);
        return runs;
    }

    private static boolean isCausedByStall(String commandLine, String errors) {
        return STALL_ERRORS_BY_COMMAND.entrySet().stream()
                .anyMatch(entry -> commandLine.startsWith(entry.getKey()) && errors.contains(entry.getValue()));
    }

    /**
     * Returns the order ID in the first line of {@code output}. An attempt that got BUSY may have used up an earlier
     * one.
     */
    public static long parseOrderId(String output) {
        Matcher field = Pattern.compile(" order_id=(\\d+) ").matcher(output);
        assertThat(field.find()).as(output).isTrue();
        return Long.parseLong(field.group(1));
    }

    /** Returns how often a finished {@code wex order} got BUSY and sent its order again. */
    static long countRetries(WexProcess order) {
        return order.readErrors()
                .lines()
                .filter(line -> line.contains("answered busy"))
                .count();
    }

    /** Runs a {@code wex order enter} that must be its session's first of the day. */
    public void enterFirstOrder(String commandLine) {
        List<WexProcess> runs = runWithRetries(commandLine);
        WexProcess order = runs.get(runs.size() - 1).expectSuccess();
        assertThat(order.readOutput()).startsWith("accepted ");
        assertThat(parseOrderId(order.readOutput()))
                .isBetween(
                        1L,
                        1
                                + runs.stream()
                                        .mapToLong(SystemTestBase::countRetries)
                                        .sum());
    }

    /** Returns the lines of {@code wex order reports}, without the BUSY replies that a pause of this machine causes. */
    public static List<String> listEvents(String output) {
        return output.lines().filter(line -> !line.startsWith("busy ")).toList();
    }

    /** Starts {@code wex load} with {@code options}, and returns once it sends orders. */
    public WexProcess startLoad(String outputDirectory, String options) {
        WexProcess load = startWex("load --no-warm-up --output " + outputDirectory + " " + options);
        load.waitWhileRunning(() -> Files.exists(workingDirectory.resolve(outputDirectory + "/run.json")));
        return load;
    }

    /** Passes every record that a finished load wrote to {@code outputDirectory} to {@code listener}. */
    public void readHistories(String outputDirectory, HistoryListener listener) throws IOException {
        for (HistoryFile history : HistoryFile.findAll(workingDirectory.resolve(outputDirectory))) {
            try (HistoryReader reader = history.openReader()) {
                while (reader.readNext()) {
                    reader.dispatchRecord(listener);
                }
            }
        }
    }

    public static String fetchMetrics(String httpEndpoint) throws IOException {
        try (InputStream page =
                URI.create("http://" + httpEndpoint + "/metrics").toURL().openStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Returns the sum of the series of the metric {@code name} in {@code metricsPage}. */
    public static double sumMetric(String metricsPage, String name) {
        return metricsPage
                .lines()
                .filter(line -> line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Copies the files of D that another machine needs. */
    public void copyClusterDirectory(String name) throws IOException {
        new ConfigStore(workingDirectory.resolve("D")).loadVersion().files().write(workingDirectory.resolve(name));
        Files.copy(workingDirectory.resolve("D/cluster.secret"), workingDirectory.resolve(name + "/cluster.secret"));
    }

    public List<JsonNode> findNodes(Predicate<JsonNode> filter) {
        return parseJson(runWex("cluster status --dir D --json"))
                .get("nodes")
                .valueStream()
                .filter(filter)
                .toList();
    }

    /** Polls the status until {@code count} nodes match. One reading may miss a slow node or fall into an election. */
    public List<JsonNode> waitForNodes(int count, Predicate<JsonNode> filter) {
        return WexProcess.waitForValue(
                count + " matching nodes", () -> findNodes(filter), nodes -> nodes.size() == count);
    }

    /** Returns the primary of partition 0. */
    public JsonNode waitForPrimary() {
        return waitForNodes(1, hasField("partition", 0).and(hasField("role", "primary")))
                .get(0);
    }

    public List<Long> findPids() {
        return findNodes(node -> node.has("pid")).stream()
                .map(node -> node.get("pid").asLong())
                .toList();
    }

    public ClusterConfig loadClusterConfig() {
        return ClusterDirectory.load(workingDirectory.resolve("D"));
    }

    /** Kills {@code node} and deletes its data, like the loss of its machine. */
    public void destroyNode(JsonNode node) {
        killNodes(List.of(node));
        IoUtil.delete(workingDirectory.resolve(node.get("data_dir").asText()).toFile(), false);
    }

    public static Predicate<JsonNode> hasField(String key, Object value) {
        return node -> node.path(key).asText().equals(value.toString());
    }

    public void killNodes(List<JsonNode> nodes) {
        nodes.forEach(
                node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly());
        List<JsonNode> pids = nodes.stream().map(node -> node.get("pid")).toList();
        WexProcess.waitUntil(
                "exit of " + pids,
                () -> findNodes(node -> pids.contains(node.path("pid"))).isEmpty());
    }

    /** Sends the signal {@code name}, such as STOP or CONT, for which Java has no API. */
    public static void sendSignal(String name, List<JsonNode> nodes) throws IOException {
        String pids = nodes.stream().map(node -> " " + node.get("pid").asLong()).collect(Collectors.joining());
        Programs.runCommand(new ProcessBuilder("sh", "-c", "kill -" + name + pids));
    }

    public static JsonNode parseJson(String text) {
        try {
            return new ObjectMapper().readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String collectDiagnostics() throws IOException {
        StringBuilder text = new StringBuilder();
        for (WexProcess process : processes) {
            if (process.getHandle().isAlive()) {
                text.append("--- still running: ").append(process).append('\n');
            }
        }
        text.append("--- the ends of the nodes' logs\n").append(NodeLogs.mergeTails(workingDirectory));
        if (ClusterDirectory.exists(workingDirectory.resolve("D"))) {
            WexProcess status = startWex("cluster status --dir D");
            status.waitForExit();
            text.append("\n--- ").append(status.toString().replaceAll(" +(ENDPOINTS|\\w+=).*", ""));
        }
        return text.toString();
    }
}
