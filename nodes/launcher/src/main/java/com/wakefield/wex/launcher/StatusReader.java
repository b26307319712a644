package com.wakefield.wex.launcher;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.PidFile;
import com.wakefield.wex.server.monitor.Health;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Asks all nodes for their health in parallel, so that unresponsive ones cost one timeout together. */
public final class StatusReader {
    private StatusReader() {}

    /** Returns the status of each of {@code nodes}, in their order. */
    public static List<NodeStatus> readStatuses(ClusterDirectory directory, List<NodeConfig> nodes) {
        HealthClient client = new HealthClient(directory.clusterFile().tls());
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            List<CompletableFuture<NodeStatus>> futures = nodes.stream()
                    .map(node -> CompletableFuture.supplyAsync(() -> readStatus(directory, node, client), executor))
                    .toList();
            return futures.stream().map(CompletableFuture::join).toList();
        } finally {
            executor.shutdown();
        }
    }

    private static NodeStatus readStatus(ClusterDirectory directory, NodeConfig node, HealthClient client) {
        OptionalLong localPid = PidFile.findOwner(directory.getPidFile(node));
        // Without its process, a loopback node's port can only belong to some other program or cluster.
        boolean canAnswer = localPid.isPresent()
                ? !Processes.isPaused(localPid.getAsLong())
                : !node.host().equals(LoopbackPorts.HOST);
        String dataDirectory = directory.getDataDirectory(node).toString();
        try {
            Optional<Health> response = canAnswer ? client.fetchHealth(node) : Optional.empty();
            return response.filter(health -> health.name().equals(node.name()))
                    .filter(health -> health.pid() == localPid.orElse(health.pid()))
                    .map(health -> new NodeStatus(
                            node,
                            health.role(),
                            health.ready(),
                            OptionalLong.of(health.pid()),
                            health.dataDirectory(),
                            health.release(),
                            health.error().map(cause -> node.name() + " " + cause)))
                    .orElseGet(() -> new NodeStatus(node, null, false, localPid, dataDirectory, "", Optional.empty()));
        } catch (CertificateException e) {
            String error = "the certificate of " + node.name() + " is not acceptable: " + e.getMessage();
            return new NodeStatus(node, null, false, localPid, dataDirectory, "", Optional.of(error));
        }
    }
}
