package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import java.nio.ByteBuffer;

/** Copies bytes in both directions between two sockets, until either closes. */
final class SocketProxy {
    private static final int INPUT_CAPACITY = 16 * 1024;
    private static final int MAX_PENDING_BYTES = 64 * 1024;
    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(5);

    private final End client;
    private final End server;
    private final Timer readTimer;

    SocketProxy(EventLoop loop, Socket clientSocket, Endpoint serverEndpoint) {
        client = new End(clientSocket);
        server = new End(loop.getNetwork().connect(serverEndpoint));
        readTimer = loop.createTimer(this::updateReading);
    }

    boolean isClosed() {
        return client.connection.isClosed();
    }

    void close() {
        readTimer.cancel();
        client.connection.close();
        server.connection.close();
    }

    private void updateReading() {
        client.connection.setReadEnabled(!server.isFull());
        server.connection.setReadEnabled(!client.isFull());
        if (client.isFull() || server.isFull()) {
            readTimer.schedule(READ_PAUSE_NS);
        }
    }

    private final class End implements ByteConnection.Handler {
        private final ByteConnection connection;

        End(Socket socket) {
            connection = new ByteConnection(socket, this, INPUT_CAPACITY);
        }

        boolean isFull() {
            return connection.getPendingBytes() > MAX_PENDING_BYTES;
        }

        @Override
        public void onInput(ByteBuffer input) {
            ByteConnection destination = (this == client ? server : client).connection;
            destination.appendBytes(input);
            destination.flush();
            updateReading();
        }

        @Override
        public void onClose() {
            close();
        }
    }
}
