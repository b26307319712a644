package com.wakefield.wex.testsupport;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. */
final class SimulatedSocket implements Socket, SimulatedChannel {
    private static final int WRITES_PER_FRAGMENTED_WRITE = 16;

    private final Simulation simulation;
    private final SimulatedSelector selector;
    private final PacketQueue outgoingPackets;
    private final ReceiveBuffer input = new ReceiveBuffer();
    private @Nullable SimulatedSocket peer;
    private @Nullable Handler handler;
    private @Nullable String failure;
    private boolean established;
    private boolean endOfStream;
    private boolean closed;
    private boolean aborted;
    private boolean readInterest = true;
    private boolean writeInterest;

    SimulatedSocket(Simulation simulation, SimulatedSelector selector, PacketQueue outgoingPackets) {
        this.simulation = simulation;
        this.selector = selector;
        this.outgoingPackets = outgoingPackets;
    }

    void connect(Endpoint endpoint) {
        outgoingPackets.send(() -> {
            SimulatedListener listener = simulation.getNetwork().findListener(endpoint);
            if (listener == null || closed || outgoingPackets.isRefused()) {
                fail("Connection refused");
                return;
            }
            SimulatedSocket accepted = listener.addConnection(selector.getHost());
            peer = accepted;
            accepted.peer = this;
            accepted.established = true;
            accepted.outgoingPackets.send(this::onEstablished);
        });
    }

    /** Resets both ends at once, as a firewall between them can, and discards the data in flight. */
    void abort() {
        if (established) {
            aborted = true;
            fail("Connection reset");
            requireNonNull(peer).fail("Connection reset");
        }
    }

    @Override
    public void setHandler(Handler handler) {
        this.handler = handler;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
        readInterest = readable;
        writeInterest = writable;
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        if (closed || input.getReadableLength() == 0) {
            throwIfFailed();
            return endOfStream ? -1 : 0;
        }
        int maxLength =
                Math.min(destination.remaining(), simulation.getNetwork().getMaxReadBytes());
        int length = Math.min(maxLength, input.getReadableLength());
        input.read(destination, length);
        SimulatedProcess reader = simulation.getCurrentProcess();
        if (reader != null) {
            reader.chargeRead(length);
        }
        requireNonNull(peer).wakeIfReady();
        return length;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        simulation.beginSystemCall(0);
        SimulatedProcess writer = simulation.getCurrentProcess();
        if (writer != null) {
            writer.chargeSocketCall();
        }
        if (outgoingPackets.isRefused()) {
            abort();
        }
        throwIfFailed();
        int length = Math.min(source.remaining(), getWritableLength());
        if (length > 0) {
            requireNonNull(peer).input.append(source, length);
            boolean fragmented = simulation.getRandom().nextInt(WRITES_PER_FRAGMENTED_WRITE) == 0;
            int firstLength = fragmented ? simulation.getRandom().nextInt(length) : 0;
            sendData(firstLength);
            sendData(length - firstLength);
        }
        return length;
    }

    @Override
    public int countUnreadBytes() {
        return input.getReadableLength();
    }

    @Override
    public boolean isConnecting() {
        return !established && failure == null;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            failure = "Socket closed";
            selector.removeChannel(this);
            if (input.getReadableLength() > 0) {
                sendReset();
            } else if (peer != null) {
                outgoingPackets.send(peer::onEndOfStream);
            }
        }
    }

    @Override
    public boolean isReady() {
        return isReadable() || isWritable();
    }

    @Override
    public void dispatchEvents() {
        if (isReadable()) {
            requireNonNull(handler).onReadable();
        }
        if (isWritable()) {
            requireNonNull(handler).onWritable();
        }
    }

    private boolean isReadable() {
        return (input.getReadableLength() > 0 || endOfStream || failure != null) && readInterest && isRegistered();
    }

    private boolean isWritable() {
        return writeInterest && isRegistered() && (failure != null || getWritableLength() > 0);
    }

    private boolean isRegistered() {
        return handler != null && !closed;
    }

    private int getWritableLength() {
        int capacity = simulation.getNetwork().getSocketBufferBytes();
        return established ? Math.max(0, capacity - requireNonNull(peer).input.getLength()) : 0;
    }

    private void sendData(int length) {
        SimulatedSocket receiver = requireNonNull(peer);
        if (length > 0) {
            outgoingPackets.send(() -> receiver.onData(length));
        }
    }

    private void sendReset() {
        SimulatedSocket receiver = requireNonNull(peer);
        outgoingPackets.send(() -> receiver.fail("Connection reset"));
    }

    private void onEstablished() {
        established = true;
        wakeIfReady();
    }

    private void onData(int length) {
        if (closed) {
            sendReset();
        } else if (!aborted && !requireNonNull(peer).aborted) {
            input.markArrived(length);
            wakeIfReady();
        }
    }

    private void onEndOfStream() {
        endOfStream = true;
        wakeIfReady();
    }

    private void fail(String message) {
        failure = message;
        wakeIfReady();
    }

    private void wakeIfReady() {
        if (isReady()) {
            selector.wakeUp();
        }
    }

    private void throwIfFailed() throws IOException {
        if (failure != null) {
            throw new IOException(failure);
        }
    }
}
