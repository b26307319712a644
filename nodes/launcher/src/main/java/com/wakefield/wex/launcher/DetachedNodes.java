package com.wakefield.wex.launcher;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.server.PidFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Some nodes of this machine that have no supervisor, like those of {@code wex cluster start}. */
public record DetachedNodes(ClusterDirectory directory, List<NodeConfig> nodes) {
    private static final String RESTART_DIRECTORY_NAME = "restarts";
    private static final String MARKER_SUFFIX = ".unfinished";

    /** Throws an IllegalStateException unless each node runs from this directory on this machine. */
    public void requireRunningHere() {
        for (NodeConfig node : nodes) {
            if (PidFile.findOwner(directory.getPidFile(node)).isEmpty()) {
                throw new IllegalStateException(node.name() + " has no supervisor and was not started from "
                        + directory.path() + " on this machine; run the command where 'wex cluster start' ran");
            }
        }
    }

    /**
     * Returns a lock for each node that has run from this directory. It keeps another restart from stopping the process
     * that the caller has just started.
     */
    public List<LockFile> lockNodes(Duration timeout) throws IOException {
        List<LockFile> locks = new ArrayList<>();
        // Every command locks in the order of the cluster file.
        for (NodeConfig node : directory.getNodes()) {
            if (nodes.contains(node) && Files.exists(directory.getPidFile(node))) {
                Files.createDirectories(directory.path().resolve(RESTART_DIRECTORY_NAME));
                Path file = getRestartFile(node, ".lock");
                locks.add(LockFile.tryAcquire(file, timeout).orElseThrow(() -> {
                    locks.forEach(LockFile::close);
                    return new IllegalStateException(
                            "after " + timeout.toSeconds() + " s, another restart still holds " + file);
                }));
            }
        }
        return locks;
    }

    /** Records whether a command is restarting the nodes, which no supervisor would start if it were killed. */
    public void markAsRestarting(boolean isRestarting) throws IOException {
        for (NodeConfig node : nodes) {
            if (isRestarting) {
                Files.writeString(getRestartFile(node, MARKER_SUFFIX), "");
            } else {
                Files.deleteIfExists(getRestartFile(node, MARKER_SUFFIX));
            }
        }
    }

    /** Returns those whose restart a killed command has left unfinished. Call this with their locks held. */
    public DetachedNodes findUnfinishedRestarts() {
        return new DetachedNodes(
                directory,
                nodes.stream()
                        .filter(node -> Files.exists(getRestartFile(node, MARKER_SUFFIX)))
                        .toList());
    }

    /** Stops those that are running, and waits until they have ended. */
    public void stopNodes() {
        Processes.terminateAll(
                Processes.findOwners(nodes.stream().map(directory::getPidFile).toList()));
    }

    /** Starts those that are not running, and waits until all are ready. */
    public void startNodes(Duration timeout) throws InterruptedException {
        startNodes(timeout, node -> false);
    }

    /** Like {@link #startNodes(Duration)}, but {@code hasStarted} may accept a node that answers and is not ready. */
    public void startNodes(Duration timeout, Predicate<NodeConfig> hasStarted) throws InterruptedException {
        LocalCluster.createDetached(directory).startNodes(nodes, timeout, message -> {}, hasStarted);
    }

    private Path getRestartFile(NodeConfig node, String suffix) {
        return directory.path().resolve(RESTART_DIRECTORY_NAME).resolve(node.name() + suffix);
    }
}
