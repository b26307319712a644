package com.wakefield.wex.transport.system;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.FatalException;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connected or connecting socket of a {@link NioNetwork}. */
final class NioSocket implements Socket, Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(NioSocket.class);

    /** A client's first two writes are its authentication and its login. */
    static final int PACED_READ_COUNT = 2;

    private final Runnable selectionCallback = this::onSelected;
    private @Nullable SelectionKey key;
    private @Nullable Handler handler;
    private @Nullable IOException failure;
    private int interestOps = SelectionKey.OP_READ;
    private @Nullable Queue<Runnable> pacedTasks;
    private int remainingPacedReadCount;
    private DescriptorBudget.@Nullable Share descriptors;
    private SendQueueReader sendQueueReader = SendQueueReader.PORTABLE;
    private boolean isolated;
    private boolean readQueued;
    private boolean lingers;
    private boolean closed;

    /** Starts to connect to the result of the finished {@code lookup}, and returns false if that failed immediately. */
    boolean connect(Selector selector, CompletableFuture<InetAddress> lookup, int port) {
        if (closed) {
            return true;
        }
        try {
            InetSocketAddress address = new InetSocketAddress(lookup.join(), port);
            SocketChannel channel = SocketChannel.open();
            SelectionKey registeredKey = register(selector, channel);
            if (!channel.connect(address)) {
                registeredKey.interestOps(SelectionKey.OP_CONNECT);
            }
            return true;
        } catch (CompletionException e) {
            failure = new IOException("unknown host", e);
            return false;
        } catch (IOException e) {
            failure = e;
            return false;
        }
    }

    SelectionKey register(Selector selector, SocketChannel channel) throws IOException {
        try {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            key = channel.register(selector, interestOps, this);
            return key;
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            closeChannel();
            throw e;
        }
    }

    /**
     * Makes the first reads and the close, which cost far more than other reads, wait in {@code queue}. The close
     * releases one descriptor of {@code share}.
     */
    void initializeAccepted(Queue<Runnable> queue, DescriptorBudget.Share share, SendQueueReader reader) {
        sendQueueReader = reader;
        descriptors = share;
        isolated = true;
        pacedTasks = queue;
        remainingPacedReadCount = PACED_READ_COUNT;
    }

    /** Runs a callback of this socket. See {@link Network#listen} for its exceptions. */
    void runIsolated(Runnable callback) {
        try {
            callback.run();
        } catch (FatalException | UncheckedIOException e) {
            throw e;
        } catch (RuntimeException e) {
            if (!isolated) {
                throw e;
            }
            LOG.error("closing a connection after an unexpected exception", e);
            if (failure == null && handler != null && !closed) {
                // The owner then releases its state as for any broken connection.
                failure = new IOException("internal error", e);
                runIsolated(handler::onReadable);
            }
            close();
        }
    }

    @Override
    public void propagateExceptions() {
        isolated = false;
    }

    /** Handles the selection of this socket's key. */
    @Override
    public void run() {
        runIsolated(selectionCallback);
    }

    @Override
    public void enableLingering() {
        lingers = true;
    }

    boolean isLingeringEnabled() {
        return lingers && !closed;
    }

    private void runQueuedRead() {
        readQueued = false;
        updateInterestOps();
        if (requireNonNull(key).isValid() && (interestOps & SelectionKey.OP_READ) != 0) {
            requireNonNull(handler).onReadable();
        }
    }

    void reportFailure() {
        if (!closed) {
            requireNonNull(handler).onReadable();
        }
    }

    @Override
    public void setHandler(Handler handler) {
        this.handler = handler;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
        if (closed) {
            return;
        }
        interestOps = (readable ? SelectionKey.OP_READ : 0) | (writable ? SelectionKey.OP_WRITE : 0);
        updateInterestOps();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        return isConnecting() ? 0 : getChannel().read(destination);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return isConnecting() ? 0 : getChannel().write(source);
    }

    @Override
    public int readUnacknowledgedBytes() {
        return key != null && key.isValid()
                ? sendQueueReader.readUnacknowledgedBytes((SocketChannel) key.channel())
                : 0;
    }

    @Override
    public int countUnreadBytes() {
        try {
            return isConnecting()
                    ? Integer.MAX_VALUE
                    : getChannel().socket().getInputStream().available();
        } catch (IOException e) {
            return Integer.MAX_VALUE;
        }
    }

    @Override
    public boolean isLoopback() {
        InetAddress address =
                key == null ? null : ((SocketChannel) key.channel()).socket().getInetAddress();
        return address != null && address.isLoopbackAddress();
    }

    @Override
    public boolean isConnecting() {
        return failure == null && (key == null || ((SocketChannel) key.channel()).isConnectionPending());
    }

    @Override
    public void close() {
        if (pacedTasks == null) {
            closed = true;
            closeChannel();
        } else if (!closed) {
            setInterest(false, false);
            closed = true;
            pacedTasks.add(this::closeChannel);
        }
    }

    private void closeChannel() {
        if (key != null) {
            CloseHelper.quietClose(key.channel());
        }
        if (descriptors != null) {
            descriptors.release();
        }
    }

    private void updateInterestOps() {
        if (key != null && key.isValid() && key.interestOps() != SelectionKey.OP_CONNECT) {
            key.interestOps(readQueued ? interestOps & ~SelectionKey.OP_READ : interestOps);
        }
    }

    private void readOrQueue() {
        if (remainingPacedReadCount == 0) {
            requireNonNull(handler).onReadable();
            return;
        }
        remainingPacedReadCount--;
        readQueued = true;
        updateInterestOps();
        requireNonNull(pacedTasks).add(() -> runIsolated(this::runQueuedRead));
    }

    private SocketChannel getChannel() throws IOException {
        if (failure != null) {
            throw failure;
        }
        return (SocketChannel) requireNonNull(key).channel();
    }

    private void onSelected() {
        SelectionKey selectedKey = requireNonNull(key);
        int readyOps = selectedKey.isValid() && !closed ? selectedKey.readyOps() : 0;
        if ((readyOps & SelectionKey.OP_CONNECT) != 0) {
            finishConnect(selectedKey);
        }
        if ((readyOps & SelectionKey.OP_READ) != 0) {
            readOrQueue();
        }
        if ((readyOps & SelectionKey.OP_WRITE) != 0 && selectedKey.isValid() && !closed) {
            requireNonNull(handler).onWritable();
        }
    }

    private void finishConnect(SelectionKey selectedKey) {
        try {
            if (getChannel().finishConnect()) {
                selectedKey.interestOps(interestOps);
            }
        } catch (IOException e) {
            failure = e;
            reportFailure();
        }
    }
}
