package com.wakefield.wex.server.http;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads the stream at one path from a changing set of nodes, each with its own listener. Use it on the HTTP thread. */
public final class NodeStreams<L extends EventStreamClient.Listener> implements AutoCloseable {
    private record Link<L>(L listener, EventStreamClient client) {}

    private final EventLoop httpExecutor;
    private final NodeAccess access;
    private final String path;
    private final Function<NodeConfig, L> listenerFactory;
    private final Map<NodeConfig, Link<L>> linksByNode = new HashMap<>();

    public NodeStreams(
            EventLoop httpExecutor, NodeAccess access, String path, Function<NodeConfig, L> listenerFactory) {
        this.httpExecutor = httpExecutor;
        this.access = access;
        this.path = path;
        this.listenerFactory = listenerFactory;
    }

    /** Connects to those of {@code nodes} that are new or have moved, and disconnects from all that it lacks. */
    public void followNodes(List<NodeConfig> nodes) {
        Set<NodeConfig> followedNodes = Set.copyOf(nodes);
        linksByNode.forEach((node, link) -> {
            if (!followedNodes.contains(node)) {
                link.client().close();
            }
        });
        linksByNode.keySet().retainAll(followedNodes);
        nodes.forEach(node -> linksByNode.computeIfAbsent(node, this::openLink));
    }

    public List<L> getListeners() {
        return linksByNode.values().stream().map(Link::listener).toList();
    }

    /** Disconnects from all nodes. {@link #followNodes} may be called again. */
    @Override
    public void close() {
        followNodes(List.of());
    }

    private Link<L> openLink(NodeConfig node) {
        L listener = listenerFactory.apply(node);
        return new Link<>(
                listener, new EventStreamClient(httpExecutor, node.getEndpoint(Service.HTTP), path, access, listener));
    }
}
