package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The open sockets of one {@link SimulatedProcess}. It reports those that are ready in random order. */
final class SimulatedSelector implements Network {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final List<SimulatedChannel> channels = new ArrayList<>();
    private final List<SimulatedChannel> readyChannels = new ArrayList<>();

    SimulatedSelector(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.process = process;
    }

    @Override
    public Listener listen(Endpoint endpoint, Consumer<Socket> acceptor) {
        SimulatedListener listener = new SimulatedListener(simulation.getNetwork(), this, endpoint.port(), acceptor);
        channels.add(listener);
        return listener;
    }

    @Override
    public Socket connect(Endpoint endpoint) {
        SimulatedSocket socket = createSocket(simulation.getHost(endpoint.host()));
        socket.connect(endpoint);
        return socket;
    }

    @Override
    public DatagramSocket bindDatagramSocket(Endpoint endpoint) {
        return addDatagramSocket(new SimulatedDatagramSocket(simulation, this, endpoint.port(), null));
    }

    @Override
    public DatagramSocket connectDatagramSocket(Endpoint endpoint) {
        return addDatagramSocket(new SimulatedDatagramSocket(simulation, this, 0, endpoint));
    }

    @Override
    public int poll(long timeoutNs) {
        readyChannels.clear();
        for (SimulatedChannel channel : channels) {
            if (channel.isReady()) {
                readyChannels.add(simulation.getRandom().nextInt(readyChannels.size() + 1), channel);
            }
        }
        readyChannels.forEach(SimulatedChannel::dispatchEvents);
        return readyChannels.size();
    }

    @Override
    public void wakeUp() {
        process.wake();
    }

    SimulatedHost getHost() {
        return process.getHost();
    }

    SimulatedSocket createSocket(SimulatedHost remoteHost) {
        SimulatedSocket socket =
                new SimulatedSocket(simulation, this, new PacketQueue(simulation, getHost(), remoteHost));
        channels.add(socket);
        return socket;
    }

    boolean hasReadyChannel() {
        for (SimulatedChannel channel : channels) {
            if (channel.isReady()) {
                return true;
            }
        }
        return false;
    }

    void removeChannel(SimulatedChannel channel) {
        channels.remove(channel);
    }

    <T extends SimulatedChannel> List<T> getChannels(Class<T> type) {
        return channels.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private DatagramSocket addDatagramSocket(SimulatedDatagramSocket socket) {
        channels.add(socket);
        return socket;
    }
}
