package com.wakefield.wex.system;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.wakefield.wex.config.ClusterDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs wex in a temporary directory, whose cluster directory is called D. A failed test's files are kept. */
abstract class SystemTestBase {
    static final String SMALL_CLUSTER = "--partitions 2 --gateways 2 --publishers 1 --relays 1 --sessions 20";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path workingDirectory;

    private final List<WexProcess> processes = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(process -> process.getHandle().destroyForcibly());
        if (ClusterDirectory.exists(workingDirectory.resolve("D"))) {
            runWex("cluster stop --dir D");
        }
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
