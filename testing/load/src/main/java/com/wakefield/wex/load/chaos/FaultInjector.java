package com.wakefield.wex.load.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Applies faults to the nodes of a run, and records each in its faults.log. Thread-safe. */
final class FaultInjector {
    private static final long SHORT_PAUSE_MS = 15;
    private static final long LINK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FaultTestRun testRun;
    private final LocalCluster cluster;
    private final ClusterConfig config;
    private final PrintWriter progress;
    private final FeedOutages feedOutages;
    private final List<Fault> faults = new CopyOnWriteArrayList<>();

    FaultInjector(FaultTestRun testRun, PrintWriter progress) {
        this.testRun = testRun;
        this.cluster = testRun.getCluster();
        this.config = testRun.getDirectory().loadConfig();
        this.progress = progress;
        this.feedOutages = new FeedOutages(config.nodes());
    }

    ClusterConfig getConfig() {
        return config;
    }

    boolean hasFeedOutage() {
        return feedOutages.hasOutage();
    }

    boolean hasPartitionOutage() {
        return feedOutages.hasPartitionOutage();
    }

    List<Fault> getFaults() {
        return List.copyOf(faults);
    }

    List<NodeConfig> findPrimaries() throws InterruptedException {
        List<NodeConfig> primaries = new ArrayList<>();
        for (int partition = 0; partition < config.getPartitionCount(); partition++) {
            primaries.add(cluster.waitForPrimary(partition, FaultTestRun.READY_TIMEOUT));
        }
        return primaries;
    }

    List<NodeConfig> findFixPrimaries() throws InterruptedException {
        List<NodeConfig> primaries = new ArrayList<>();
        for (int shard = 0; shard < config.getFixShardCount(); shard++) {
            primaries.add(cluster.waitForPrimary(config.getFixGateways(shard), FaultTestRun.READY_TIMEOUT));
        }
        return primaries;
    }

    void waitUntilReady(List<NodeConfig> nodes) throws InterruptedException {
        cluster.waitUntilReady(nodes, FaultTestRun.READY_TIMEOUT);
        feedOutages.onReady(nodes);
    }

    void killNodes(List<NodeConfig> nodes) throws IOException {
        recordFaults(Fault.Type.KILL, nodes);
        feedOutages.onStopped(nodes);
        cluster.killNodes(nodes);
    }

    void stopNodes(List<NodeConfig> nodes) throws IOException {
        recordFaults(Fault.Type.STOP, nodes);
        feedOutages.onStopped(nodes);
        cluster.terminateNodes(nodes);
    }

    void restartNodes(List<NodeConfig> nodes) throws IOException {
        logEvent("restart", nodes);
        for (NodeConfig node : nodes) {
            cluster.startNode(node);
        }
    }

    void pauseNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
        recordFaults(Fault.Type.PAUSE, nodes);
        feedOutages.onUnreachable(nodes);
        cluster.setPaused(nodes, true);
    }

    void resumeNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
        logEvent("resume", nodes);
        cluster.setPaused(nodes, false);
        feedOutages.onReachable(nodes);
    }

    /** Pauses {@code nodes} for about half of the time, in steps that are too short for a failover. */
    void slowDownNodes(List<NodeConfig> nodes, long durationMs) throws IOException, InterruptedException {
        recordFaults(Fault.Type.PAUSE, nodes);
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < TimeUnit.MILLISECONDS.toNanos(durationMs)) {
            cluster.setPaused(nodes, true);
            Thread.sleep(SHORT_PAUSE_MS);
            cluster.setPaused(nodes, false);
            Thread.sleep(SHORT_PAUSE_MS);
        }
        logEvent("resume", nodes);
    }

    void cutLinks(Fault.Type type, NodeConfig node) throws IOException {
        recordFaults(type, List.of(node));
        testRun.getProxy().setBlocked(node, type != Fault.Type.CUT_OUTBOUND, type != Fault.Type.CUT_INBOUND);
        feedOutages.onUnreachable(List.of(node));
    }

    /** Cuts {@code replicas} off from all gateways, and from no other node, for {@code durationMs}. */
    void cutGatewayLinks(List<NodeConfig> replicas, long durationMs) throws IOException, InterruptedException {
        recordFaults(Fault.Type.CUT_LINKS, replicas);
        setGatewayLinksBlocked(replicas, true);
        Thread.sleep(durationMs);
        logEvent("restore-links", replicas);
        setGatewayLinksBlocked(replicas, false);
    }

    void delayLinks(List<NodeConfig> nodes) throws IOException {
        recordFaults(Fault.Type.DELAY_LINKS, nodes);
        nodes.forEach(node -> testRun.getProxy().setDelayNs(node, LINK_DELAY_NS));
    }

    void restoreLinks(NodeConfig node) throws IOException {
        logEvent("restore-links", List.of(node));
        testRun.getProxy().setBlocked(node, false, false);
        testRun.getProxy().setDelayNs(node, 0);
        feedOutages.onReachable(List.of(node));
    }

    void resetLinks(NodeConfig node) throws IOException {
        recordFaults(Fault.Type.RESET_LINKS, List.of(node));
        testRun.getProxy().closeConnections(node);
    }

    void restartWithEmptyDisk(NodeConfig node) throws IOException {
        killAndDeleteData(Fault.Type.WIPE_DISK, node);
        restartNodes(List.of(node));
    }

    /** Restarts {@code node}, and returns once it has logged {@code logText}, or after {@code timeout}. */
    void restartUntilLogged(NodeConfig node, String logText, Duration timeout)
            throws IOException, InterruptedException {
        Path logFile = testRun.getDirectory().getLogFile(node);
        int logLength = Files.readString(logFile, ISO_8859_1).length();
        restartNodes(List.of(node));
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < timeout.toNanos()) {
            if (Files.readString(logFile, ISO_8859_1).indexOf(logText, logLength) >= 0) {
                logEvent("found '" + logText + "' in the log of", List.of(node));
                return;
            }
            Thread.sleep(1);
        }
    }

    /** Copies the node's files. The node is paused meanwhile, so the copy is a state that its disk really had. */
    void saveDiskImage(NodeConfig node) throws IOException, InterruptedException {
        logEvent("save-disk-image", List.of(node));
        cluster.setPaused(List.of(node), true);
        Path dataDirectory = testRun.getDirectory().getDataDirectory(node);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, getImageDirectory(node).resolve(dataDirectory.relativize(path)));
            }
        }
        resumeNodes(List.of(node));
    }

    void restartFromDiskImage(NodeConfig node) throws IOException {
        killAndDeleteData(Fault.Type.ROLL_BACK_DISK, node);
        Files.move(getImageDirectory(node), testRun.getDirectory().getDataDirectory(node));
        restartNodes(List.of(node));
    }

    void killAndDeleteData(Fault.Type type, NodeConfig node) throws IOException {
        recordFaults(type, List.of(node));
        cluster.killNodes(List.of(node));
        feedOutages.onStopped(List.of(node));
        IoUtil.delete(testRun.getDirectory().getDataDirectory(node).toFile(), false);
    }

    private void setGatewayLinksBlocked(List<NodeConfig> replicas, boolean blocked) {
        for (NodeConfig gateway : config.getNodes(NodeKind.GATEWAY)) {
            replicas.forEach(replica -> testRun.getProxy().setPairBlocked(gateway, replica, blocked));
        }
    }

    private Path getImageDirectory(NodeConfig node) {
        return testRun.getDirectory().getDataRoot().resolve(node.name() + ".image");
    }

    private void recordFaults(Fault.Type type, List<NodeConfig> nodes) throws IOException {
        nodes.forEach(node -> faults.add(new Fault(type, node)));
        logEvent(EnumNames.format(type), nodes);
    }

    private void logEvent(String event, List<NodeConfig> nodes) throws IOException {
        String line = event + " "
                + String.join(" ", nodes.stream().map(NodeConfig::name).toList());
        progress.println(line);
        Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        Files.writeString(testRun.getPath().resolve("faults.log"), time + " " + line + "\n", CREATE, APPEND);
    }
}
