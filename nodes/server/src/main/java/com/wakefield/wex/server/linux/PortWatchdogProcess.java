package com.wakefield.wex.server.linux;

import java.util.OptionalInt;

/** The child process of a {@link PortWatchdog}. Its standard input is their socket, and it exits when that closes. */
public final class PortWatchdogProcess {
    /** Exceeds the heartbeat interval by more than the pause after which a shard elects another primary. */
    private static final int TIMEOUT_MS = 4_000;

    private PortWatchdogProcess() {}

    public static void main(String[] arguments) {
        CLibrary library = CLibrary.loadLibrary();
        // A SIGSTOP to the node's process group must not reach this process.
        library.setsid();
        DescriptorChannel channel = new DescriptorChannel(library, 0);
        OptionalInt listener = channel.receiveDescriptor();
        while (listener.isPresent()) {
            int descriptor = listener.getAsInt();
            if (!channel.waitForInput(TIMEOUT_MS)) {
                library.shutdown(descriptor, CLibrary.SHUT_RD);
            }
            // This copy must not keep the port of a killed node open while the JVM exits.
            library.close(descriptor);
            listener = channel.receiveDescriptor();
        }
    }
}
