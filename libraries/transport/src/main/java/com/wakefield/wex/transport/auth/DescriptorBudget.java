package com.wakefield.wex.transport.auth;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares the file descriptors of a process among its listening ports. Any thread may use it.
 *
 * <p>A port may hold at most {@value #MAX_RATIO_TO_FREE} times as many sockets as are still free (Choudhury and Hahne's
 * dynamic threshold). So the busiest port is refused first, and always leaves some for the others.
 */
public final class DescriptorBudget {
    /** Left for journal segments, snapshots and connections to other nodes: a node that cannot open a file stops. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 256;

    private static final int MAX_RATIO_TO_FREE = 8;

    public static final DescriptorBudget PROCESS = new DescriptorBudget(computeSocketLimit());

    private final long socketLimit;
    private long socketCount;

    /** The accepted sockets of one port, or the outgoing ones that a node opens for its clients. */
    public final class Share {
        private long portSocketCount;

        private Share() {}

        /** Returns whether the port may keep one more socket, for which it must then call {@link #release}. */
        public boolean tryAcquire() {
            synchronized (DescriptorBudget.this) {
                if (portSocketCount >= MAX_RATIO_TO_FREE * (socketLimit - socketCount)) {
                    return false;
                }
                portSocketCount++;
                socketCount++;
                return true;
            }
        }

        public void release() {
            synchronized (DescriptorBudget.this) {
                if (portSocketCount > 0) {
                    portSocketCount--;
                    socketCount--;
                }
            }
        }

        /** Releases every socket of the port, after all of them have been closed at once. */
        public void releaseAll() {
            synchronized (DescriptorBudget.this) {
                socketCount -= portSocketCount;
                portSocketCount = 0;
            }
        }
    }

    DescriptorBudget(long socketLimit) {
        this.socketLimit = socketLimit;
    }

    public Share createShare() {
        return new Share();
    }

    /** Returns the most accepted sockets of all ports together. */
    public long getSocketLimit() {
        return socketLimit;
    }

    private static long computeSocketLimit() {
        long fileLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : -1;
        return fileLimit < 0 ? Integer.MAX_VALUE : Math.max(fileLimit / 2, fileLimit - RESERVED_DESCRIPTOR_COUNT);
    }
}
