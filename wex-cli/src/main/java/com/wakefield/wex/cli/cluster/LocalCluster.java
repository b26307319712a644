package com.wakefield.wex.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Starts the nodes of a cluster on this machine, and controls the processes that it started. Thread-safe. */
public final class LocalCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** Creates a node's process. */
    public interface NodeStarter {
        NodeProcess startNode(NodeConfig node) throws IOException;
    }

    private final ClusterDirectory directory;
    private final NodeStarter starter;
    private final Map<NodeConfig, NodeProcess> children = new LinkedHashMap<>();
    private boolean stopped;

    public LocalCluster(ClusterDirectory directory, NodeStarter starter) {
        this.directory = directory;
        this.starter = starter;
    }

    /**
     * Starts each node that is not running, and waits until all are ready.
     *
     * @throws IllegalStateException at the timeout, or if a node exits
     */
    public void startNodes(Duration timeout, Consumer<String> progress) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        Duration nextProgressTime = PROGRESS_INTERVAL;
        for (List<NodeStatus> pending = findPendingNodes(); !pending.isEmpty(); pending = findPendingNodes()) {
            requireNoExit();
            // Repeated because a node that was killed a moment ago looks alive until the kernel has removed it.
            int startedCount = startMissingNodes(pending);
            if (startedCount > 0) {
                progress.accept("starting " + startedCount + " of "
                        + directory.getNodes().size() + " nodes in " + directory.path());
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
            if (elapsed.compareTo(timeout) > 0) {
                throw new IllegalStateException(
                        "not ready after " + timeout.toSeconds() + " s: " + describeNodes(pending) + "; see "
                                + directory.getLogFile(pending.get(0).node()));
            }
            if (elapsed.compareTo(nextProgressTime) > 0) {
                progress.accept("waiting for " + describeNodes(pending));
                nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }

    /** Starts {@code node} without waiting until it is ready. */
    public synchronized NodeProcess startNode(NodeConfig node) throws IOException {
        if (stopped) {
            throw new IllegalStateException("cannot start " + node.name() + ": the cluster has been stopped");
        }
        NodeProcess child = starter.startNode(node);
        children.put(node, child);
        return child;
    }

    /** Sends SIGKILL to all of {@code nodes} at once, and waits until they have ended. */
    public synchronized void killNodes(List<NodeConfig> nodes) {
        requireNoExit();
        Processes.killAll(nodes.stream().map(this::getProcess).toList());
        nodes.forEach(children::remove);
    }

    public synchronized ProcessHandle getProcess(NodeConfig node) {
        return Objects.requireNonNull(children.get(node), () -> "node " + node.name() + " is not running")
                .getProcess()
                .toHandle();
    }

    /** Throws an IllegalStateException with the cause if a node has exited without {@link #killNodes}. */
    public synchronized void requireNoExit() {
        for (NodeProcess child : children.values()) {
            if (!child.getProcess().isAlive()) {
                throw new NodeExitException(child.describeExit());
            }
        }
    }

    /** Stops the nodes that this object started, and refuses to start more. */
    public synchronized void stopNodes() {
        stopped = true;
        Processes.terminateAll(children.keySet().stream().map(this::getProcess).toList());
        children.clear();
    }

    synchronized boolean hasStartedAllNodes() {
        return children.size() == directory.getNodes().size();
    }

    private synchronized int startMissingNodes(List<NodeStatus> statuses) throws IOException {
        int previousCount = children.size();
        for (NodeStatus status : statuses) {
            if (status.pid().isEmpty() && !children.containsKey(status.node())) {
                startNode(status.node());
            }
        }
        return children.size() - previousCount;
    }

    private List<NodeStatus> findPendingNodes() {
        return StatusReader.readStatuses(directory).stream()
                .filter(status -> !status.ready())
                .toList();
    }

    private static String describeNodes(List<NodeStatus> statuses) {
        return statuses.stream()
                .map(status -> status.node().name() + " (" + status.formatRole() + ")")
                .collect(joining(", "));
    }

    /** A node has ended by itself. */
    static final class NodeExitException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        NodeExitException(String message) {
            super(message);
        }
    }
}
