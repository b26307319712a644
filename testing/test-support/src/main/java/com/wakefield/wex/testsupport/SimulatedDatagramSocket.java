package com.wakefield.wex.testsupport;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A simulated UDP socket. A datagram leaves after the CPU time that precedes it in its iteration. */
final class SimulatedDatagramSocket implements DatagramSocket, SimulatedChannel {
    /** An MTU of 1,500, less the headers of IPv6 and UDP. Longer datagrams are lost. */
    private static final int MAX_DATAGRAM_LENGTH = 1_452;

    /** About what Linux's default receive buffer holds. */
    private static final int MAX_QUEUED_COUNT = 128;

    private record Datagram(Endpoint source, ByteBuffer bytes) {}

    private final Simulation simulation;
    private final SimulatedSelector selector;
    private final Endpoint endpoint;
    private final @Nullable Endpoint peer;
    private final Queue<Datagram> input = new ArrayDeque<>();
    private Runnable readHandler = () -> {};
    private boolean readEnabled;

    SimulatedDatagramSocket(Simulation simulation, SimulatedSelector selector, int port, @Nullable Endpoint peer) {
        this.simulation = simulation;
        this.selector = selector;
        this.peer = peer;
        this.endpoint = simulation.getNetwork().bind(selector.getHost().getName(), port, this);
    }

    @Override
    public void setReadHandler(Runnable handler) {
        readHandler = handler;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        readEnabled = enabled;
    }

    @Override
    public @Nullable SocketAddress receive(ByteBuffer destination) {
        Datagram datagram = input.poll();
        if (datagram == null) {
            return null;
        }
        int length = Math.min(destination.remaining(), datagram.bytes().remaining());
        destination.put(datagram.bytes().limit(length));
        SimulatedProcess reader = simulation.getCurrentProcess();
        if (reader != null) {
            reader.chargeRead(length);
        }
        return InetSocketAddress.createUnresolved(
                datagram.source().host(), datagram.source().port());
    }

    @Override
    public void send(ByteBuffer source, @Nullable SocketAddress target) {
        simulation.beginSystemCall(0);
        byte[] bytes = new byte[source.remaining()];
        source.get(bytes);
        Endpoint targetEndpoint = target instanceof InetSocketAddress address
                ? new Endpoint(address.getHostString(), address.getPort())
                : requireNonNull(peer);
        SimulatedNetwork network = simulation.getNetwork();
        network.onDatagramSent(endpoint, targetEndpoint, bytes);
        SimulatedLink link = network.getLink(endpoint.host(), targetEndpoint.host());
        SimulatedProcess sender = simulation.getCurrentProcess();
        int copyCount = bytes.length > MAX_DATAGRAM_LENGTH ? 0 : link.drawDatagramCopyCount(simulation.getRandom());
        long sendNs = simulation.getNowNs() + (sender == null ? 0 : sender.getCpuTimeNs());
        for (int index = 0; index < copyCount; index++) {
            simulation.schedule(
                    link.drawDatagramArrivalNs(simulation.getRandom(), sendNs) - simulation.getNowNs(),
                    () -> network.deliverDatagram(endpoint, targetEndpoint, bytes));
        }
    }

    @Override
    public void close() {
        readEnabled = false;
        input.clear();
        simulation.getNetwork().unbind(endpoint, this);
        selector.removeChannel(this);
    }

    @Override
    public boolean isReady() {
        return readEnabled && !input.isEmpty();
    }

    @Override
    public void dispatchEvents() {
        if (isReady()) {
            readHandler.run();
        }
    }

    void onDatagram(Endpoint source, byte[] bytes) {
        if (peer == null || (peer.equals(source) && input.size() < MAX_QUEUED_COUNT)) {
            input.add(new Datagram(source, ByteBuffer.wrap(bytes)));
            if (isReady()) {
                selector.wakeUp();
            }
        }
    }
}
