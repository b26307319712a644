package com.wakefield.wex.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports for a local cluster. They are below the ephemeral range, so no client takes a dead node's port. */
public final class LoopbackPorts {
    public static final String HOST = "127.0.0.1";
    static final int FIRST_PORT = 7_000;
    static final int LAST_PORT = 9_999;

    private static final int MAX_ATTEMPTS = 200;

    private LoopbackPorts() {}

    /**
     * Returns the first port of a free range. It is random, so that clusters created at the same time rarely collide.
     */
    public static int findFreeRange(int portCount) {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, FIRST_PORT, LAST_PORT)
                .filter(basePort -> basePort + portCount - 1 <= LAST_PORT)
                .filter(basePort -> findUsedPort(basePort, portCount).isEmpty())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("found no " + portCount + " consecutive free ports from "
                        + FIRST_PORT + " to " + LAST_PORT + "; choose a range with --base-port"));
    }

    public static void requireFreeRange(int basePort, int portCount) {
        findUsedPort(basePort, portCount).ifPresent(port -> {
            throw new IllegalStateException("port " + port + " is in use or not permitted; the cluster needs "
                    + portCount + " free ports from --base-port " + basePort);
        });
    }

    public static OptionalInt findUsedPort(int basePort, int portCount) {
        return IntStream.range(basePort, basePort + portCount)
                .filter(port -> !isFree(port))
                .findFirst();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
