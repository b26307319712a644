package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Consumer;

/** Maps the endpoints of a private cluster to loopback ports that the operating system assigns. */
public final class LoopbackNetwork implements Network {
    /** Listening here takes a free port, and connecting here is refused. */
    private static final Endpoint UNBOUND = new Endpoint("127.0.0.1", 0);

    private final Network network;
    private final Map<Endpoint, Endpoint> boundEndpoints;

    /** {@code boundEndpoints} is shared by the nodes of the cluster, which must all run on one thread. */
    public LoopbackNetwork(Network network, Map<Endpoint, Endpoint> boundEndpoints) {
        this.network = network;
        this.boundEndpoints = boundEndpoints;
    }

    @Override
    public Listener listen(Endpoint endpoint, Consumer<Socket> acceptor) {
        Listener listener = network.listen(UNBOUND, acceptor);
        boundEndpoints.put(endpoint, listener.getEndpoint());
        return listener;
    }

    @Override
    public Socket connect(Endpoint endpoint) {
        return network.connect(boundEndpoints.getOrDefault(endpoint, UNBOUND));
    }

    /** Takes the port number of the TCP listener at {@code endpoint}, or any port if that one is in use for UDP. */
    @Override
    public DatagramSocket bindDatagramSocket(Endpoint endpoint) {
        try {
            return network.bindDatagramSocket(boundEndpoints.getOrDefault(endpoint, UNBOUND));
        } catch (UncheckedIOException e) {
            return network.bindDatagramSocket(UNBOUND);
        }
    }

    @Override
    public int getSenderThreadCount() {
        return network.getSenderThreadCount();
    }

    @Override
    public DatagramSocket connectDatagramSocket(Endpoint endpoint) {
        return network.connectDatagramSocket(boundEndpoints.getOrDefault(endpoint, UNBOUND));
    }

    @Override
    public int poll(long timeoutNs) {
        return network.poll(timeoutNs);
    }

    @Override
    public void wakeUp() {
        network.wakeUp();
    }
}
