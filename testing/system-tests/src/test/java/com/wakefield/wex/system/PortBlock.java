package com.wakefield.wex.system;

import com.wakefield.wex.launcher.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.CloseHelper;

/**
 * Consecutive ports for one test. They look free while its cluster is starting or stopped, so a listener on the port
 * before them is a lock against other tests, also those of another build on this machine.
 */
record PortBlock(ServerSocket lock) implements AutoCloseable {
    /** The blocks lie above the default ports of a cluster and below Linux's ephemeral ports. */
    private static final int FIRST_PORT = 22_000;

    private static final int BLOCK_COUNT = 100;
    private static final int PORTS_PER_BLOCK = 100;
    private static final int MAX_ATTEMPTS = 1_000;

    static PortBlock reserve() {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, 0, BLOCK_COUNT)
                .mapToObj(index -> tryReserve(FIRST_PORT + index * PORTS_PER_BLOCK))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("all " + BLOCK_COUNT + " port blocks are in use"));
    }

    int getBasePort() {
        return lock.getLocalPort() + 1;
    }

    @Override
    public void close() {
        CloseHelper.close(lock);
    }

    /**
     * Probes the ports only with the lock held: a probe binds a port, which could fail the start of another test's
     * node.
     */
    private static Optional<PortBlock> tryReserve(int lockPort) {
        PortBlock block;
        try {
            block = new PortBlock(new ServerSocket(lockPort, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException e) {
            return Optional.empty();
        }
        if (LoopbackPorts.findUsedPort(block.getBasePort(), PORTS_PER_BLOCK - 1).isPresent()) {
            block.close();
            return Optional.empty();
        }
        return Optional.of(block);
    }
}
