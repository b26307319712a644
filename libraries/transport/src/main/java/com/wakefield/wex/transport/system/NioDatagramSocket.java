package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket of a {@link NioNetwork}. */
final class NioDatagramSocket implements DatagramSocket, Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(NioDatagramSocket.class);

    /** A server's socket carries the traffic of all of its clients. Linux caps this at rmem_max and wmem_max. */
    private static final int SERVER_BUFFER_BYTES = 4 << 20;

    private final DatagramChannel channel;
    private final SelectionKey key;
    private Runnable readHandler = () -> {};

    /** Binds to {@code address} if {@code isServer}, and otherwise connects to it, from {@code source} if possible. */
    NioDatagramSocket(Selector selector, InetSocketAddress address, boolean isServer, @Nullable InetAddress source)
            throws IOException {
        channel = DatagramChannel.open(
                address.getAddress() instanceof Inet4Address
                        ? StandardProtocolFamily.INET
                        : StandardProtocolFamily.INET6);
        try {
            if (isServer) {
                if (canSharePort()) {
                    channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
                }
                channel.setOption(StandardSocketOptions.SO_RCVBUF, SERVER_BUFFER_BYTES)
                        .setOption(StandardSocketOptions.SO_SNDBUF, SERVER_BUFFER_BYTES)
                        .bind(address);
            } else {
                if (source != null && canReach(source, address.getAddress())) {
                    // Linux also takes a multicast's interface from the bound address.
                    channel.bind(new InetSocketAddress(source, 0));
                }
                channel.connect(address);
            }
            key = channel.configureBlocking(false).register(selector, 0, this);
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw e;
        }
    }

    private static boolean canReach(InetAddress source, InetAddress target) {
        return source instanceof Inet4Address == target instanceof Inet4Address
                && (!source.isLoopbackAddress() || target.isLoopbackAddress());
    }

    /** Only sockets of the same user can share a port, and a server's TCP port keeps a second server off it. */
    static boolean canSharePort() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** Handles the selection of this socket's key. */
    @Override
    public void run() {
        if (key.isValid() && key.interestOps() != 0) {
            readHandler.run();
        }
    }

    @Override
    public void setReadHandler(Runnable handler) {
        readHandler = handler;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        if (key.isValid()) {
            key.interestOps(enabled ? SelectionKey.OP_READ : 0);
        }
    }

    @Override
    public @Nullable SocketAddress receive(ByteBuffer destination) {
        try {
            return channel.receive(destination);
        } catch (IOException e) {
            LOG.debug("cannot receive a datagram", e);
            return null;
        }
    }

    @Override
    public void send(ByteBuffer source, @Nullable SocketAddress target) {
        try {
            if (target == null) {
                channel.write(source);
            } else {
                channel.send(source, target);
            }
        } catch (IOException e) {
            LOG.debug("cannot send a datagram", e);
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }
}
