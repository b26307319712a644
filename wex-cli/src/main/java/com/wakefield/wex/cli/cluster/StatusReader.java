package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.server.Health;
import com.wakefield.wex.server.PidFile;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Asks all nodes for their health in parallel, so that unresponsive ones cost one timeout together. */
final class StatusReader {
    private static final int TIMEOUT_MS = 2_000;
    private static final int MAX_RESPONSE_BYTES = 65_536;

    private StatusReader() {}

    /** Returns the status of each of {@code nodes}, in their order. */
    static List<NodeStatus> readStatuses(ClusterDirectory directory, List<NodeConfig> nodes) {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            List<CompletableFuture<NodeStatus>> futures = nodes.stream()
                    .map(node -> CompletableFuture.supplyAsync(() -> readStatus(directory, node), executor))
                    .toList();
            return futures.stream().map(CompletableFuture::join).toList();
        } finally {
            executor.shutdown();
        }
    }

    private static NodeStatus readStatus(ClusterDirectory directory, NodeConfig node) {
        OptionalLong localPid = PidFile.findOwner(directory.getPidFile(node));
        // Without its process, a loopback node's port can only belong to some other program or cluster.
        boolean canAnswer = localPid.isPresent()
                ? !Processes.isPaused(localPid.getAsLong())
                : !node.host().equals(LoopbackPorts.HOST);
        Optional<Health> response = canAnswer ? fetchHealth(node.getEndpoint(Service.HTTP)) : Optional.empty();
        return response.filter(health -> health.name().equals(node.name()))
                .filter(health -> health.pid() == localPid.orElse(health.pid()))
                .map(health -> new NodeStatus(
                        node, health.role(), health.ready(), OptionalLong.of(health.pid()), health.dataDirectory()))
                .orElseGet(() -> new NodeStatus(
                        node,
                        null,
                        false,
                        localPid,
                        directory.getDataDirectory(node).toString()));
    }

    private static Optional<Health> fetchHealth(Endpoint endpoint) {
        try {
            URI uri = new URI("http", null, endpoint.host(), endpoint.port(), Health.PATH, null, null);
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            boolean ready = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? connection.getInputStream() : connection.getErrorStream()) {
                return body == null
                        ? Optional.empty()
                        : Optional.of(Health.parseJson(body.readNBytes(MAX_RESPONSE_BYTES)));
            }
        } catch (IOException | URISyntaxException e) {
            return Optional.empty();
        }
    }
}
