package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.server.PidFile;
import java.time.Duration;
import java.util.List;

/** Some nodes of this machine that have no supervisor, like those of {@code wex cluster start}. */
public record DetachedNodes(ClusterDirectory directory, List<NodeConfig> nodes) {
    /** Throws an IllegalStateException unless each node runs from this directory on this machine. */
    public void requireRunningHere() {
        for (NodeConfig node : nodes) {
            if (PidFile.findOwner(directory.getPidFile(node)).isEmpty()) {
                throw new IllegalStateException(node.name() + " has no supervisor and was not started from "
                        + directory.path() + " on this machine; run the command where 'wex cluster start' ran");
            }
        }
    }

    /** Stops those that are running, and waits until they have ended. */
    public void stopNodes() {
        Processes.terminateAll(
                Processes.findOwners(nodes.stream().map(directory::getPidFile).toList()));
    }

    /** Starts those that are not running, and waits until all are ready. */
    public void startNodes(Duration timeout) throws InterruptedException {
        LocalCluster.createDetached(directory).startNodes(nodes, timeout, message -> {});
    }
}
