package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The limits and timeouts of a connection.
 *
 * @param maxFrameLength the longest frame accepted, and the most bytes read per event loop iteration
 * @param maxPendingBytes the connection is closed if its unsent output grows past this
 * @param heartbeatIntervalNs a heartbeat is sent after each such interval without output
 * @param idleTimeoutNs the connection is closed after this long without input, or without finishing its handshake
 * @param measuresRoundTrip whether the ends exchange probes, and compress and batch more if the path is slow
 */
public record ConnectionOptions(
        int maxFrameLength,
        int maxPendingBytes,
        long heartbeatIntervalNs,
        long idleTimeoutNs,
        boolean measuresRoundTrip) {
    /** For links between the nodes of a cluster. */
    public static final ConnectionOptions INTERNAL =
            new ConnectionOptions(256 * 1024, 64 << 20, MILLISECONDS.toNanos(250), SECONDS.toNanos(3), true);

    /** Creates the options of a connection that does not measure its round trip. */
    public ConnectionOptions(int maxFrameLength, int maxPendingBytes, long heartbeatIntervalNs, long idleTimeoutNs) {
        this(maxFrameLength, maxPendingBytes, heartbeatIntervalNs, idleTimeoutNs, false);
    }
}
