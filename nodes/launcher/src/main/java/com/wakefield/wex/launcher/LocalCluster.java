package com.wakefield.wex.launcher;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.PidFile;
import com.wakefield.wex.transport.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Starts the nodes of a cluster on this machine, and controls the processes that it started. Thread-safe. */
public final class LocalCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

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

    /** Returns a cluster whose nodes outlive this process. */
    public static LocalCluster createDetached(ClusterDirectory directory) {
        return new LocalCluster(directory, node -> NodeProcess.startDetached(directory, node));
    }

    /**
     * Starts each node that is not running, and waits until all are ready.
     *
     * @throws IllegalStateException at the timeout, or if a node exits
     */
    public void startNodes(Duration timeout, Consumer<String> progress) throws InterruptedException {
        startNodes(directory.getNodes(), timeout, progress, node -> false);
    }

    void startNodes(
            List<NodeConfig> nodes, Duration timeout, Consumer<String> progress, Predicate<NodeConfig> hasStarted)
            throws InterruptedException {
        // Starting is part of every poll: a node killed a moment ago looks alive until the kernel has removed it.
        pollStatuses(nodes, timeout, progress, statuses -> {
            int startedCount = startMissingNodes(statuses);
            if (startedCount > 0) {
                progress.accept(
                        "starting " + startedCount + " of " + statuses.size() + " nodes in " + directory.path());
            }
            return statuses.stream()
                    .allMatch(status -> status.ready() || (status.role() != null && hasStarted.test(status.node())));
        });
    }

    public void waitUntilReady(List<NodeConfig> nodes, Duration timeout) throws InterruptedException {
        pollStatuses(
                nodes, timeout, message -> {}, statuses -> statuses.stream().allMatch(NodeStatus::ready));
    }

    /** Waits until exactly one replica of {@code partition} is the primary, and returns it. */
    public NodeConfig waitForPrimary(int partition, Duration timeout) throws InterruptedException {
        return waitForPrimary(
                directory.getNodes().stream()
                        .filter(node -> node.partition() == partition)
                        .toList(),
                timeout);
    }

    /** Waits until exactly one of {@code nodes} is a primary, and returns it. */
    public NodeConfig waitForPrimary(List<NodeConfig> nodes, Duration timeout) throws InterruptedException {
        List<NodeStatus> lastStatuses = pollStatuses(
                nodes,
                timeout,
                message -> {},
                statuses -> findPrimaries(statuses).size() == 1);
        return findPrimaries(lastStatuses).get(0);
    }

    /** Starts {@code node} without waiting until it is ready. */
    public synchronized NodeProcess startNode(NodeConfig node) {
        if (stopped) {
            throw new IllegalStateException("cannot start " + node.name() + ": the cluster has been stopped");
        }
        try {
            NodeProcess child = starter.startNode(node);
            children.put(node, child);
            return child;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + node.name() + ": " + e, e);
        }
    }

    /** Sends SIGKILL to all of {@code nodes} at once, and waits until they have ended. */
    public synchronized void killNodes(List<NodeConfig> nodes) {
        Processes.killAll(removeChildren(nodes));
    }

    /** Sends SIGTERM to all of {@code nodes} at once, and waits until they have drained and ended. */
    public void terminateNodes(List<NodeConfig> nodes) {
        Processes.terminateAll(removeChildren(nodes));
    }

    /** Sends SIGSTOP or SIGCONT to {@code nodes}, in their order, and waits until it has taken effect. */
    public void setPaused(List<NodeConfig> nodes, boolean paused) throws IOException, InterruptedException {
        requireNoExit();
        Processes.setPaused(nodes.stream().map(this::getProcess).toList(), paused);
    }

    /** Throws an IllegalStateException with the cause if a node has exited without {@link #killNodes}. */
    public synchronized void requireNoExit() {
        for (Map.Entry<NodeConfig, NodeProcess> entry : List.copyOf(children.entrySet())) {
            NodeProcess child = entry.getValue();
            if (!child.getProcess().isAlive() && !child.needsRestart()) {
                if (PidFile.findOwner(directory.getPidFile(entry.getKey())).isEmpty()) {
                    throw new NodeFailureException(child.describeExit());
                }
                // Another command has started the same node first.
                children.remove(entry.getKey());
            }
        }
    }

    /** Stops the nodes that this object started, and refuses to start more. */
    public synchronized void stopNodes() {
        stopped = true;
        Processes.terminateAll(children.keySet().stream().map(this::getProcess).toList());
        children.clear();
    }

    public synchronized boolean hasStartedAllNodes() {
        return children.size() == directory.getNodes().size();
    }

    private synchronized int startMissingNodes(List<NodeStatus> statuses) {
        children.values().removeIf(NodeProcess::needsRestart);
        int previousCount = children.size();
        for (NodeStatus status : statuses) {
            if (status.pid().isEmpty() && !children.containsKey(status.node())) {
                startNode(status.node());
            }
        }
        return children.size() - previousCount;
    }

    private synchronized List<ProcessHandle> removeChildren(List<NodeConfig> nodes) {
        requireNoExit();
        List<ProcessHandle> processes = nodes.stream().map(this::getProcess).toList();
        nodes.forEach(children::remove);
        return processes;
    }

    private synchronized ProcessHandle getProcess(NodeConfig node) {
        NodeProcess child = Objects.requireNonNull(children.get(node), () -> "node " + node.name() + " is not running");
        return child.getProcess().toHandle();
    }

    /** Returns the first statuses of {@code nodes} that meet {@code condition}. */
    private List<NodeStatus> pollStatuses(
            List<NodeConfig> nodes, Duration timeout, Consumer<String> progress, Predicate<List<NodeStatus>> condition)
            throws InterruptedException {
        long startNs = System.nanoTime();
        Duration nextProgressTime = PROGRESS_INTERVAL;
        while (true) {
            List<NodeStatus> statuses = StatusReader.readStatuses(directory, nodes);
            if (condition.test(statuses)) {
                return statuses;
            }
            requireNoExit();
            for (NodeStatus status : statuses) {
                if (status.error().isPresent()) {
                    throw new NodeFailureException(status.error().get());
                }
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
            if (elapsed.compareTo(timeout) > 0) {
                throw new IllegalStateException("not ready after " + timeout.toSeconds() + " s: "
                        + describeUnreadyNodes(statuses) + "; see " + directory.getLogDirectory());
            }
            if (elapsed.compareTo(nextProgressTime) > 0) {
                progress.accept("waiting for " + describeUnreadyNodes(statuses));
                nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }

    private static List<NodeConfig> findPrimaries(List<NodeStatus> statuses) {
        return statuses.stream()
                .filter(status -> status.role() == Node.Role.PRIMARY)
                .map(NodeStatus::node)
                .toList();
    }

    private static String describeUnreadyNodes(List<NodeStatus> statuses) {
        return statuses.stream()
                .filter(status -> !status.ready())
                .map(status -> status.node().name() + " (" + status.formatRole() + ")")
                .collect(joining(", "));
    }

    /** A node has ended by itself, or can never be seen as ready. */
    public static final class NodeFailureException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        NodeFailureException(String message) {
            super(message);
        }
    }
}
