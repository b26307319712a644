package com.wakefield.wex.system;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.wakefield.wex.cli.cluster.LoopbackPorts;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs wex in a temporary directory, whose cluster directory is called D. A failed test's files are kept. */
abstract class SystemTestBase {
    static final String SMALL_CLUSTER =
            "--partitions 2 --gateways 2 --fix-shards 0 --publishers 1 --relays 1 --sessions 20";
    static final String TINY_CLUSTER =
            "--partitions 1 --gateways 1 --fix-shards 0 --publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000";
    static final String MINIMAL_CLUSTER = "--partitions 1 --gateways 1 --fix-shards 0 --publishers 0 --relays 0";

    private static final int PORTS_PER_CLUSTER = 100;
    private static final Map<Integer, SystemTestBase> TESTS_BY_BASE_PORT = new ConcurrentHashMap<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path workingDirectory;

    private final List<WexProcess> processes = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(process -> process.getHandle().destroyForcibly());
        if (ClusterDirectory.exists(workingDirectory.resolve("D"))) {
            runWex("cluster stop --dir D");
        }
        TESTS_BY_BASE_PORT.values().removeIf(this::equals);
    }

    /** Returns a --base-port option. A concurrent test's ports look free while its cluster is starting or stopped. */
    String allocatePorts() {
        synchronized (TESTS_BY_BASE_PORT) {
            int basePort = IntStream.generate(() -> LoopbackPorts.findFreeRange(PORTS_PER_CLUSTER))
                    .filter(port -> TESTS_BY_BASE_PORT.keySet().stream()
                            .allMatch(other -> Math.abs(port - other) >= PORTS_PER_CLUSTER))
                    .findFirst()
                    .orElseThrow();
            TESTS_BY_BASE_PORT.put(basePort, this);
            return " --base-port " + basePort;
        }
    }

    /** Creates and starts a cluster in D on free ports. {@code options} add to or replace those of the minimal one. */
    void createCluster(String options) {
        String defaults = Stream.of(MINIMAL_CLUSTER.split(" (?=--)"))
                .filter(option -> !options.contains(option.split(" ")[0]))
                .collect(Collectors.joining(" "));
        runWex("cluster start --dir D " + defaults + " " + options + allocatePorts());
    }

    WexProcess startWex(String commandLine) {
        WexProcess process = new WexProcess(workingDirectory, commandLine);
        processes.add(process);
        return process;
    }

    /** Runs a command that must succeed, and returns its standard output. */
    String runWex(String commandLine) {
        return startWex(commandLine).expectSuccess().readOutput();
    }

    /** Copies the files of D that another machine needs. */
    void copyClusterDirectory(String name) throws IOException {
        new ConfigStore(workingDirectory.resolve("D")).loadVersion().files().write(workingDirectory.resolve(name));
        Files.copy(workingDirectory.resolve("D/cluster.secret"), workingDirectory.resolve(name + "/cluster.secret"));
    }

    List<JsonNode> findNodes(Predicate<JsonNode> filter) {
        return parseJson(runWex("cluster status --dir D --json"))
                .get("nodes")
                .valueStream()
                .filter(filter)
                .toList();
    }

    static Predicate<JsonNode> hasField(String key, Object value) {
        return node -> node.path(key).asText().equals(value.toString());
    }

    void killNodes(List<JsonNode> nodes) {
        nodes.forEach(
                node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly());
        List<JsonNode> pids = nodes.stream().map(node -> node.get("pid")).toList();
        WexProcess.waitUntil(
                "exit of " + pids,
                () -> findNodes(node -> pids.contains(node.path("pid"))).isEmpty());
    }

    static JsonNode parseJson(String text) {
        try {
            return new ObjectMapper().readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
