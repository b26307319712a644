package com.wakefield.wex.load.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.fix.message.MessageReader;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps a TCP connection open to one of a session's FIX gateways, and tries the next when it closes or falls silent.
 */
final class FixConnector implements ByteConnection.Handler {
    static final int HEARTBEAT_INTERVAL_SECONDS = 1;

    private static final long HEARTBEAT_INTERVAL_NS = SECONDS.toNanos(HEARTBEAT_INTERVAL_SECONDS);
    private static final long IDLE_TIMEOUT_NS = 2 * HEARTBEAT_INTERVAL_NS;
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final int INPUT_CAPACITY = 64 * 1024;

    private final EventLoop loop;
    private final List<Endpoint> endpoints;
    private final Listener listener;
    private final MessageReader reader = new MessageReader();
    private final Timer timer;
    private ByteConnection connection;
    private int endpointIndex;
    private long lastInputNs;
    private long lastOutputNs;
    private boolean flushNeeded;

    /** Receives the events of each connection in turn. */
    interface Listener extends MessageReader.Listener {
        void onReconnect();

        void onHeartbeatDue();

        void onDisconnect(Endpoint endpoint);
    }

    FixConnector(EventLoop loop, List<Endpoint> endpoints, Listener listener) {
        this.loop = loop;
        this.endpoints = endpoints;
        this.listener = listener;
        connection = openConnection();
        timer = loop.createTimer(this::checkConnection);
        timer.scheduleRepeating(CHECK_INTERVAL_NS);
        loop.addAgent(this::flushOutput);
    }

    /** Queues {@code message}. All messages of one iteration of the event loop are written together. */
    void appendMessage(ByteBuffer message) {
        connection.appendBytes(message);
        flushNeeded = true;
    }

    void disconnect() {
        connection.flush();
        connection.close();
    }

    /** Disconnects and stops reconnecting. */
    void close() {
        timer.cancel();
        disconnect();
    }

    @Override
    public void onInput(ByteBuffer input) {
        lastInputNs = loop.refreshTime();
        reader.read(input, listener);
    }

    @Override
    public void onClose() {
        listener.onDisconnect(endpoints.get(endpointIndex));
    }

    private ByteConnection openConnection() {
        lastInputNs = loop.getNowNs();
        return new ByteConnection(loop, loop.getNetwork().connect(endpoints.get(endpointIndex)), this, INPUT_CAPACITY);
    }

    private int flushOutput(long nowNs) {
        if (!flushNeeded) {
            return 0;
        }
        flushNeeded = false;
        lastOutputNs = nowNs;
        connection.flush();
        return 1;
    }

    private void checkConnection() {
        if (connection.isClosed()) {
            endpointIndex = (endpointIndex + 1) % endpoints.size();
            connection = openConnection();
            listener.onReconnect();
        } else if (loop.getNowNs() - lastInputNs > IDLE_TIMEOUT_NS) {
            connection.close();
        } else if (loop.getNowNs() - lastOutputNs > HEARTBEAT_INTERVAL_NS - CHECK_INTERVAL_NS) {
            listener.onHeartbeatDue();
        }
    }
}
