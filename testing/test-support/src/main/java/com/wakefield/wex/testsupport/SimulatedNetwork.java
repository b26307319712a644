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
    private final Map<Endpoint, SimulatedDatagramSocket> datagramSockets = new HashMap<>();

    private DatagramObserver datagramObserver = (source, target, bytes) -> {};
    private int socketBufferBytes = 256 * 1024;
    private int maxReadBytes = Integer.MAX_VALUE;
    private int nextEphemeralPort = FIRST_EPHEMERAL_PORT;

    /** Sees each datagram as it is sent, whether or not it arrives. */
    @FunctionalInterface
    public interface DatagramObserver {
        void onDatagram(Endpoint source, Endpoint target, byte[] bytes);
    }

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

    public void setDatagramObserver(DatagramObserver observer) {
        datagramObserver = observer;
    }

    /** Puts a datagram into the receive buffer of the socket at {@code target}, if there is one. */
    public void deliverDatagram(Endpoint source, Endpoint target, byte[] bytes) {
        SimulatedDatagramSocket socket = datagramSockets.get(target);
        if (socket != null) {
            socket.onDatagram(source, bytes);
        }
    }

    public int getSocketBufferBytes() {
        return socketBufferBytes;
    }

    int getMaxReadBytes() {
        return maxReadBytes;
    }

    Endpoint bind(String hostName, int port, SimulatedListener listener) {
        return bindPort(hostName, port, listeners, listener);
    }

    Endpoint bind(String hostName, int port, SimulatedDatagramSocket socket) {
        return bindPort(hostName, port, datagramSockets, socket);
    }

    void unbind(Endpoint endpoint, SimulatedDatagramSocket socket) {
        datagramSockets.remove(endpoint, socket);
    }

    void unbind(SimulatedListener listener) {
        listeners.remove(listener.getEndpoint(), listener);
    }

    @Nullable
    SimulatedListener findListener(Endpoint endpoint) {
        return listeners.get(endpoint);
    }

    void onDatagramSent(Endpoint source, Endpoint target, byte[] bytes) {
        datagramObserver.onDatagram(source, target, bytes);
    }

    private <T> Endpoint bindPort(String hostName, int port, Map<Endpoint, T> boundSockets, T socket) {
        Endpoint endpoint = new Endpoint(hostName, port == 0 ? nextEphemeralPort++ : port);
        if (boundSockets.putIfAbsent(endpoint, socket) != null) {
            throw new UncheckedIOException("cannot listen on " + endpoint, new BindException("Address already in use"));
        }
        return endpoint;
    }
}
