package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A TCP proxy for the links between nodes, which cuts or delays them without privileges. Each node gets its own cluster
 * file in which the other nodes' ports are the proxy's, so the proxy knows both ends of every connection. A blocked
 * direction behaves like a network that drops packets: neither data nor a close arrives until the block ends.
 */
final class LinkProxy implements AutoCloseable {
    private static final Set<Service> PROXIED_SERVICES = Set.of(Service.REPLICATION, Service.LINK, Service.FEED);
    private static final int BUFFER_BYTES = 64 * 1024;

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Set<Pipe> pipes = new HashSet<>();
    private final Set<String> blockedReceivers = new HashSet<>();
    private final Set<String> blockedSenders = new HashSet<>();
    private final Set<List<String>> blockedPairs = new HashSet<>();
    private final Map<String, Long> delaysNsBySender = new HashMap<>();
    private final ByteBuffer readBuffer = ByteBuffer.allocate(BUFFER_BYTES);
    private volatile boolean closed;
    private final Thread thread = new Thread(() -> loop.runUntil(() -> closed, 0), "link-proxy");

    /** One socket of a proxied connection, and the node at its far end. */
    private record Side(String nodeName, Socket socket) {}

    /** The bytes of one read. An empty chunk is the end of the stream. */
    private record Chunk(ByteBuffer bytes, long dueNs) {}

    /** Handles the socket that {@code incoming} reads and {@code outgoing} writes. */
    private record SideHandler(Pipe incoming, Pipe outgoing) implements Socket.Handler {
        @Override
        public void onReadable() {
            incoming.readChunk();
        }

        @Override
        public void onWritable() {
            outgoing.writeDueChunks();
        }
    }

    /** Returns the cluster file with which {@code client} connects through this proxy. Call before {@link #start}. */
    ClusterFile addRoutes(NodeConfig client, ClusterFile file) {
        List<NodeConfig> nodes = file.nodes().stream()
                .map(node -> node.equals(client) ? node : addRoutes(client, node))
                .toList();
        return file.withNodes(nodes);
    }

    /** Returns {@code server} with the ports at which {@code client} reaches it through this proxy. */
    NodeConfig addRoutes(NodeConfig client, NodeConfig server) {
        NodeConfig route = server;
        for (Service service : server.ports().keySet()) {
            if (PROXIED_SERVICES.contains(service)) {
                route = route.withPort(service, openListener(client, server, service));
            }
        }
        return route;
    }

    void start() {
        thread.start();
    }

    /** Blocks or passes what {@code node} receives and what it sends. */
    void setBlocked(NodeConfig node, boolean inbound, boolean outbound) {
        CompletableFuture.runAsync(
                        () -> {
                            setMembership(blockedReceivers, node.name(), inbound);
                            setMembership(blockedSenders, node.name(), outbound);
                            pipes.forEach(Pipe::updateInterest);
                        },
                        loop::execute)
                .join();
    }

    /** Blocks or passes both directions between {@code first} and {@code second}. */
    void setPairBlocked(NodeConfig first, NodeConfig second, boolean blocked) {
        CompletableFuture.runAsync(
                        () -> {
                            setMembership(blockedPairs, List.of(first.name(), second.name()), blocked);
                            setMembership(blockedPairs, List.of(second.name(), first.name()), blocked);
                            pipes.forEach(Pipe::updateInterest);
                        },
                        loop::execute)
                .join();
    }

    /** Delays all that {@code node} sends from now on by {@code delayNs}. */
    void setDelayNs(NodeConfig node, long delayNs) {
        CompletableFuture.runAsync(() -> delaysNsBySender.put(node.name(), delayNs), loop::execute)
                .join();
    }

    void closeConnections(NodeConfig node) {
        loop.execute(() -> pipes.stream()
                .filter(pipe -> pipe.sender.nodeName.equals(node.name()))
                .toList()
                .forEach(Pipe::closeConnection));
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            loop.close();
        }
    }

    private int openListener(NodeConfig client, NodeConfig server, Service service) {
        Network network = loop.getNetwork();
        Network.Listener listener = network.listen(new Endpoint(server.host(), 0), socket -> {
            Side serverSide = new Side(server.name(), network.connect(server.getEndpoint(service)));
            Pipe pipe = new Pipe(new Side(client.name(), socket), serverSide);
            pipe.register();
            pipe.reverse.register();
        });
        return listener.getEndpoint().port();
    }

    private static <T> void setMembership(Set<T> elements, T element, boolean member) {
        if (member) {
            elements.add(element);
        } else {
            elements.remove(element);
        }
    }

    /** One direction of a proxied connection. */
    private final class Pipe {
        private final Queue<Chunk> chunks = new ArrayDeque<>();
        private final Timer delayTimer = loop.createTimer(this::writeDueChunks);
        private final Side sender;
        private final Side receiver;
        private final Pipe reverse;
        private boolean hasEnded;

        Pipe(Side sender, Side receiver) {
            this.sender = sender;
            this.receiver = receiver;
            this.reverse = new Pipe(this);
        }

        private Pipe(Pipe reverse) {
            this.sender = reverse.receiver;
            this.receiver = reverse.sender;
            this.reverse = reverse;
        }

        void register() {
            pipes.add(this);
            sender.socket.setHandler(new SideHandler(this, reverse));
            updateInterest();
        }

        void readChunk() {
            try {
                int byteCount = sender.socket.read(readBuffer.clear());
                if (byteCount != 0) {
                    hasEnded = byteCount < 0;
                    chunks.add(new Chunk(
                            ByteBuffer.wrap(Arrays.copyOf(readBuffer.array(), readBuffer.position())),
                            loop.refreshTime() + delaysNsBySender.getOrDefault(sender.nodeName, 0L)));
                    writeDueChunks();
                }
            } catch (IOException e) {
                closeConnection();
            }
        }

        void writeDueChunks() {
            try {
                while (hasDueChunk() && !isBlocked()) {
                    ByteBuffer bytes = chunks.element().bytes;
                    if (bytes.capacity() == 0) {
                        closeConnection();
                        return;
                    }
                    receiver.socket.write(bytes);
                    if (bytes.hasRemaining()) {
                        break;
                    }
                    chunks.remove();
                }
                if (!chunks.isEmpty() && !hasDueChunk()) {
                    delayTimer.schedule(chunks.element().dueNs - loop.getNowNs());
                }
                updateInterest();
                reverse.updateInterest();
            } catch (IOException e) {
                closeConnection();
            }
        }

        /** Sets the events of the sender's socket, which this pipe reads and the reverse pipe writes. */
        void updateInterest() {
            sender.socket.setInterest(
                    !isBlocked() && !hasEnded && !hasDueChunk(), !reverse.isBlocked() && reverse.hasDueChunk());
        }

        void closeConnection() {
            sender.socket.close();
            receiver.socket.close();
            delayTimer.cancel();
            reverse.delayTimer.cancel();
            pipes.remove(this);
            pipes.remove(reverse);
        }

        private boolean hasDueChunk() {
            return !chunks.isEmpty() && chunks.element().dueNs <= loop.getNowNs();
        }

        private boolean isBlocked() {
            return blockedSenders.contains(sender.nodeName)
                    || blockedReceivers.contains(receiver.nodeName)
                    || (!blockedPairs.isEmpty() && blockedPairs.contains(List.of(sender.nodeName, receiver.nodeName)));
        }
    }
}
