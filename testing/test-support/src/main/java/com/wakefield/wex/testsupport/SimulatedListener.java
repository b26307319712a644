package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** A listening socket. Like a kernel, it completes connections before the process accepts them. */
final class SimulatedListener implements Network.Listener, SimulatedChannel {
    private final SimulatedNetwork network;
    private final SimulatedSelector selector;
    private final Consumer<Socket> acceptor;
    private final Endpoint endpoint;
    private final ArrayDeque<SimulatedSocket> backlog = new ArrayDeque<>();

    SimulatedListener(SimulatedNetwork network, SimulatedSelector selector, int port, Consumer<Socket> acceptor) {
        this.network = network;
        this.selector = selector;
        this.acceptor = acceptor;
        this.endpoint = network.bind(selector.getHost().getName(), port, this);
    }

    /** Returns the server's end of a new connection from {@code clientHost}. */
    SimulatedSocket addConnection(SimulatedHost clientHost) {
        SimulatedSocket socket = selector.createSocket(clientHost);
        backlog.add(socket);
        selector.wakeUp();
        return socket;
    }

    @Override
    public Endpoint getEndpoint() {
        return endpoint;
    }

    @Override
    public boolean isReady() {
        return !backlog.isEmpty();
    }

    @Override
    public void dispatchEvents() {
        if (isReady()) {
            acceptor.accept(backlog.remove());
        }
    }

    @Override
    public void close() {
        network.unbind(this);
        selector.removeChannel(this);
        backlog.forEach(SimulatedSocket::close);
        backlog.clear();
    }
}
