package com.wakefield.wex.server.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.jna.Native;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.system.ListenerObserver;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a port refuse connections while its event loop or its whole process is frozen. The kernel would complete them,
 * and QuickFIX/J tries its next endpoint only after a refusal.
 *
 * <p>The loop's heartbeats pass the listening socket to a {@link PortWatchdogProcess}, which shuts it down when they
 * stop. The next heartbeat listens again. Established connections and the node itself are never affected.
 */
public final class PortWatchdog implements ListenerObserver {
    private static final Logger LOG = LoggerFactory.getLogger(PortWatchdog.class);
    private static final long HEARTBEAT_INTERVAL_NS = SECONDS.toNanos(1);
    private static final int AF_UNIX = 1;
    private static final int SOCK_SEQPACKET = 5;

    private final CLibrary library = CLibrary.loadLibrary();
    private final DescriptorField descriptorField =
            new DescriptorField(Class.forName("sun.nio.ch.ServerSocketChannelImpl"));
    private final Endpoint watchedEndpoint;
    private final DescriptorChannel heartbeats;
    private final Timer timer;
    private @Nullable Listener listener;
    private boolean wasSent = true;

    private record Listener(ServerSocketChannel channel, int descriptor, int backlog) {}

    private PortWatchdog(EventLoop loop, Endpoint endpoint) throws IOException, ReflectiveOperationException {
        int[] sockets = new int[2];
        if (library.socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets) != 0) {
            throw new IOException("socketpair has failed with errno " + Native.getLastError());
        }
        try {
            startProcess(sockets[1]);
        } catch (IOException | ReflectiveOperationException e) {
            library.close(sockets[0]);
            throw e;
        } finally {
            library.close(sockets[1]);
        }
        watchedEndpoint = endpoint;
        heartbeats = new DescriptorChannel(library, sockets[0]);
        // Calls with an invalid descriptor link the functions now, rather than during trading.
        library.listen(-1, 0);
        heartbeats.trySend(-1);
        timer = loop.createTimer(this::sendHeartbeat);
    }

    /** Returns nothing if the watchdog cannot run on this host. */
    public static Optional<PortWatchdog> tryStart(EventLoop loop, Endpoint endpoint) {
        try {
            return Optional.of(new PortWatchdog(loop, endpoint));
        } catch (IOException | LinkageError | ReflectiveOperationException e) {
            LOG.warn("cannot start the watchdog of {}: {}", endpoint, e.toString());
            return Optional.empty();
        }
    }

    @Override
    public void onListen(Endpoint endpoint, ServerSocketChannel channel, int backlog) {
        if (endpoint.equals(watchedEndpoint)) {
            listener = new Listener(channel, descriptorField.readNumber(channel), backlog);
            timer.schedule(0);
        }
    }

    @Override
    public void onClose(ServerSocketChannel channel) {
        if (listener != null && listener.channel.equals(channel)) {
            // The child's copy would keep the socket listening.
            library.shutdown(listener.descriptor, CLibrary.SHUT_RD);
            listener = null;
        }
    }

    /** Stops the port from listening, and ends the child. Call this before the event loop closes. */
    public void close() {
        if (listener != null) {
            onClose(listener.channel);
        }
        heartbeats.close();
    }

    private void sendHeartbeat() {
        if (listener == null) {
            return;
        }
        if (library.listen(listener.descriptor, listener.backlog) != 0) {
            LOG.error("cannot listen on {} again: errno {}", watchedEndpoint, Native.getLastError());
        }
        boolean isSent = heartbeats.trySend(listener.descriptor);
        if (!isSent && wasSent) {
            LOG.warn("the watchdog of {} has ended or is suspended", watchedEndpoint);
        }
        wasSent = isSent;
        timer.schedule(HEARTBEAT_INTERVAL_NS);
    }

    private void startProcess(int socket) throws IOException, ReflectiveOperationException {
        // This is how the JDK connects the processes of a pipeline. No public API redirects to a descriptor.
        Class<?> redirectClass = Class.forName("java.lang.ProcessBuilder$RedirectPipeImpl");
        Redirect input = (Redirect) UnsafeApi.allocateInstance(redirectClass);
        new DescriptorField(redirectClass).writeNumber(input, socket);

        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xint",
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "-Djna.boot.library.path=" + System.getProperty("jna.boot.library.path", ""),
                "-cp",
                System.getProperty("java.class.path"),
                PortWatchdogProcess.class.getName());
        builder.environment()
                .keySet()
                .removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS", "GLIBC_TUNABLES"));
        builder.redirectInput(input)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
    }
}
