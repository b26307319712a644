package com.wakefield.wex.transport.system;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A connected or connecting socket of a {@link NioNetwork}. */
final class NioSocket implements Socket {
    /** A client's first two writes are its authentication and its login. */
    private static final int PACED_READ_COUNT = 2;

    private @Nullable SelectionKey key;
    private @Nullable Handler handler;
    private @Nullable IOException connectFailure;
    private int interestOps = SelectionKey.OP_READ;
    private @Nullable Queue<Runnable> pacedTasks;
    private int remainingPacedReadCount;
    private boolean readQueued;
    private boolean closeQueued;

    /** Starts to connect, and returns false if that failed immediately. */
    boolean connect(Selector selector, Endpoint endpoint) {
        try {
            InetSocketAddress address = NioNetwork.resolve(endpoint);
            SocketChannel channel = SocketChannel.open();
            SelectionKey registeredKey = register(selector, channel);
            if (!channel.connect(address)) {
                registeredKey.interestOps(SelectionKey.OP_CONNECT);
            }
            return true;
        } catch (IOException e) {
            connectFailure = e;
            return false;
        }
    }

    SelectionKey register(Selector selector, SocketChannel channel) throws IOException {
        try {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            key = channel.register(selector, interestOps, (Runnable) this::onSelected);
            return key;
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw e;
        }
    }

    /** Makes the first reads and the close, which cost far more than other reads, wait in {@code queue}. */
    void enablePacing(Queue<Runnable> queue) {
        pacedTasks = queue;
        remainingPacedReadCount = PACED_READ_COUNT;
    }

    private void runQueuedRead() {
        readQueued = false;
        updateInterestOps();
        if (requireNonNull(key).isValid() && (interestOps & SelectionKey.OP_READ) != 0) {
            requireNonNull(handler).onReadable();
        }
    }

    void reportFailure() {
        requireNonNull(handler).onReadable();
    }

    @Override
    public void setHandler(Handler handler) {
        this.handler = handler;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
        if (closeQueued) {
            return;
        }
        interestOps = (readable ? SelectionKey.OP_READ : 0) | (writable ? SelectionKey.OP_WRITE : 0);
        updateInterestOps();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        return getChannel().read(destination);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        SocketChannel channel = getChannel();
        return channel.isConnectionPending() ? 0 : channel.write(source);
    }

    @Override
    public boolean isConnecting() {
        return key != null && ((SocketChannel) key.channel()).isConnectionPending();
    }

    @Override
    public void close() {
        if (pacedTasks == null) {
            closeChannel();
        } else if (!closeQueued) {
            setInterest(false, false);
            closeQueued = true;
            pacedTasks.add(this::closeChannel);
        }
    }

    private void closeChannel() {
        if (key != null) {
            CloseHelper.quietClose(key.channel());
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
        requireNonNull(pacedTasks).add(this::runQueuedRead);
    }

    private SocketChannel getChannel() throws IOException {
        if (connectFailure != null) {
            throw connectFailure;
        }
        return (SocketChannel) requireNonNull(key).channel();
    }

    private void onSelected() {
        SelectionKey selectedKey = requireNonNull(key);
        int readyOps = selectedKey.isValid() && !closeQueued ? selectedKey.readyOps() : 0;
        if ((readyOps & SelectionKey.OP_CONNECT) != 0) {
            finishConnect(selectedKey);
        }
        if ((readyOps & SelectionKey.OP_READ) != 0) {
            readOrQueue();
        }
        if ((readyOps & SelectionKey.OP_WRITE) != 0 && selectedKey.isValid() && !closeQueued) {
            requireNonNull(handler).onWritable();
        }
    }

    private void finishConnect(SelectionKey selectedKey) {
        try {
            if (getChannel().finishConnect()) {
                selectedKey.interestOps(interestOps);
            }
        } catch (IOException e) {
            connectFailure = e;
            reportFailure();
        }
    }
}
