package com.wakefield.wex.fix.connection;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bytes of one FIX connection, through a {@link ProxyLink} if it is proxied and a {@link TlsLayer} if set. */
public final class FixTransport implements ByteConnection.Handler {
    /** Also the most that one member can have read in one iteration of the event loop. */
    static final int INPUT_CAPACITY = 16 * 1024;

    private final EventLoop loop;
    private final ByteConnection.Handler handler;
    private final Socket socket;
    private final ByteConnection connection;
    private final @Nullable TlsLayer tlsLayer;
    private final ArrivalEstimator arrivalEstimator;
    private @Nullable ProxyLink proxyLink;
    private ReadScheduler.@Nullable Reader reader;
    private int unconsumedLength;
    private boolean hasReceivedInput;
    private boolean readEnabled = true;

    /** {@code arrivalEstimator} has timed {@code socket} since it was accepted. */
    public FixTransport(
            EventLoop loop,
            Socket socket,
            ArrivalEstimator arrivalEstimator,
            @Nullable FixTls tls,
            ByteConnection.Handler handler) {
        this.loop = loop;
        this.handler = handler;
        this.socket = socket;
        this.arrivalEstimator = arrivalEstimator;
        this.connection = new ByteConnection(loop, socket, this, INPUT_CAPACITY);
        this.tlsLayer =
                tls == null ? null : new TlsLayer(loop, tls, connection, this::appendOutput, handler, INPUT_CAPACITY);
    }

    /** Makes this one end of a {@link ProxyLink}. The accepting end does so by itself, at the first frame. */
    ProxyLink openProxyLink() {
        hasReceivedInput = true;
        proxyLink = new ProxyLink(loop, connection, arrivalEstimator, this::onPayload, INPUT_CAPACITY);
        return proxyLink;
    }

    public void append(ByteBuffer message) {
        if (tlsLayer == null) {
            appendOutput(message);
        } else {
            tlsLayer.append(message);
        }
    }

    /** Ends a batch of messages, which the event loop then writes when its flush policy allows. */
    public void finishBatch() {
        if (tlsLayer != null) {
            tlsLayer.encryptOutput();
        }
    }

    /** Writes the appended messages now. */
    public void flush() {
        finishBatch();
        connection.flush();
        loop.refreshTime();
    }

    public void setReadScheduler(ReadScheduler scheduler) {
        reader = scheduler.createReader();
    }

    /** Returns whether the socket holds input that has waited for longer than the queue limit. */
    public boolean hasBacklog() {
        return connection.wasReadFull() && loop.getNowNs() - getSocketArrivalNs() > OrderLimits.MAX_QUEUED_NS;
    }

    /** Returns the number of bytes of finished batches that the socket has not accepted yet. */
    public int getPendingBytes() {
        return connection.getPendingBytes();
    }

    /**
     * Returns the earliest time at which the current input can have reached the exchange, here or at a backup's proxy.
     */
    public long getArrivalNs() {
        return proxyLink == null ? getSocketArrivalNs() : proxyLink.getArrivalNs();
    }

    /** Returns since when the current input can have queued in the socket, less its wait in a backup's proxy. */
    public long getWaitStartNs() {
        return arrivalEstimator.getQueueStartNs() - (proxyLink == null ? 0 : proxyLink.getQueuedNs());
    }

    /** Returns since when the input of the latest read may have waited in the socket. */
    public long getSocketArrivalNs() {
        return arrivalEstimator.getArrivalNs();
    }

    public void setReadEnabled(boolean enabled) {
        if (!enabled) {
            arrivalEstimator.onReadDisabled();
        } else if (!readEnabled && !isClosed()) {
            arrivalEstimator.onReadEnabled(socket);
        }
        readEnabled = enabled;
        connection.setReadEnabled(enabled);
    }

    public boolean isClosed() {
        return connection.isClosed();
    }

    public void close() {
        connection.close();
    }

    @Override
    public int getMaxReadLength() {
        loop.refreshTime();
        int length = reader == null ? INPUT_CAPACITY : reader.startRead(hasBacklog());
        if (length == 0) {
            arrivalEstimator.onReadDisabled();
        }
        return length;
    }

    @Override
    public void onInput(ByteBuffer input) {
        int length = input.limit() - unconsumedLength;
        // The socket counts as empty from before the read, because the thread may have been paused since.
        arrivalEstimator.onRead(length, connection.wasReadFull());
        arrivalEstimator.onReadEnd(socket);
        loop.refreshTime();
        if (!hasReceivedInput && input.hasRemaining()) {
            hasReceivedInput = true;
            if (ProxyLink.isFrameStart(input.get(0))) {
                openProxyLink();
            }
        }
        if (proxyLink == null) {
            onPayload(input);
        } else {
            proxyLink.decodeInput(input);
        }
        unconsumedLength = input.remaining();
        if (reader != null) {
            reader.finishRead(length, connection.wasReadFull(), getSocketArrivalNs());
        }
    }

    @Override
    public void onClose() {
        // The loop's time is from before its wait for input, so a grace period that started at it would end early.
        loop.refreshTime();
        handler.onClose();
        if (tlsLayer != null) {
            tlsLayer.onClose();
        }
    }

    private void appendOutput(ByteBuffer bytes) {
        if (proxyLink == null) {
            connection.appendBytes(bytes);
        } else {
            proxyLink.appendData(bytes, loop.getNowNs());
        }
    }

    private void onPayload(ByteBuffer input) {
        if (tlsLayer == null) {
            handler.onInput(input);
        } else {
            tlsLayer.decryptInput(input);
        }
    }
}
