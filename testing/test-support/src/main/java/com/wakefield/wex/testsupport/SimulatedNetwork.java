package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.Endpoint;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The links between the hosts of a {@link Simulation}, and the settings of their TCP stacks. */
public final class SimulatedNetwork {
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private final Map<List<String>, SimulatedLink> links = new LinkedHashMap<>();
    private final Map<Endpoint, SimulatedListener> listeners = new HashMap<>();

    private int socketBufferBytes = 256 * 1024;
    private int maxReadBytes = Integer.MAX_VALUE;
    private int nextEphemeralPort = FIRST_EPHEMERAL_PORT;

    /** Returns the one-way link that carries what {@code sourceHost} sends to {@code targetHost}. */
    public SimulatedLink getLink(String sourceHost, String targetHost) {
        return links.computeIfAbsent(List.of(sourceHost, targetHost), key -> new SimulatedLink());
    }

    /** Blocks both directions between two hosts. Connections stay open, and resume after {@link #heal}. */
    public void partition(String firstHost, String secondHost) {
        getLink(firstHost, secondHost).setBlocked(true);
        getLink(secondHost, firstHost).setBlocked(true);
    }

    /** Unblocks every link, and restores its default latency and loss. */
    public void heal() {
        links.values().forEach(SimulatedLink::reset);
    }

    /** Limits the bytes written and not yet read, per direction of a connection. */
    public void setSocketBufferBytes(int byteCount) {
        socketBufferBytes = byteCount;
    }

    /** Limits the bytes that one read returns. */
    public void setMaxReadBytes(int byteCount) {
        maxReadBytes = byteCount;
    }

    public int getSocketBufferBytes() {
        return socketBufferBytes;
    }

    int getMaxReadBytes() {
        return maxReadBytes;
    }

    Endpoint bind(String hostName, int port, SimulatedListener listener) {
        Endpoint endpoint = new Endpoint(hostName, port == 0 ? nextEphemeralPort++ : port);
        if (listeners.putIfAbsent(endpoint, listener) != null) {
            throw new UncheckedIOException("cannot listen on " + endpoint, new BindException("Address already in use"));
        }
        return endpoint;
    }

    void unbind(SimulatedListener listener) {
        listeners.remove(listener.getEndpoint(), listener);
    }

    @Nullable
    SimulatedListener findListener(Endpoint endpoint) {
        return listeners.get(endpoint);
    }
}
