package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.marketdata.quota.Quota;
import org.jspecify.annotations.Nullable;

/** Enforces a node's {@link FeedLimits} on the connections of both conflated feeds. */
public final class FeedQuotas {
    /** The buffers of a connection count only above this, so that an account at its quota loses only the large ones. */
    private static final int UNCOUNTED_BYTES = 8 * 1024;

    private final Quota connections;
    private final Quota subscriptions;
    private final Quota inputBytes;
    private final Quota outputBytes;

    FeedQuotas(FeedLimits limits) {
        connections = new Quota(limits.maxConnections());
        subscriptions = new Quota(limits.maxSubscriptions());
        inputBytes = new Quota(limits.maxInputBytes());
        outputBytes = new Quota(limits.maxOutputBytes());
    }

    /** Counts a new connection of the account {@code username}, or returns null if that has used its quota. */
    public @Nullable Reservation tryReserve(String username) {
        Reservation reservation = new Reservation(username);
        return reservation.connectionLease.tryAcquire(1) ? reservation : null;
    }

    /** Returns the error message for a connection that {@link #tryReserve} refused. */
    public String describeConnectionRefusal() {
        return connections.describeRefusal("connections");
    }

    Quota getConnections() {
        return connections;
    }

    Quota getSubscriptions() {
        return subscriptions;
    }

    /** What one connection uses of each quota. */
    public final class Reservation {
        private final String username;
        private final Quota.Lease connectionLease;
        private final Quota.Lease subscriptionLease;
        private final Quota.Lease inputLease;
        private final Quota.Lease outputLease;

        private Reservation(String username) {
            this.username = username;
            this.connectionLease = connections.openLease(username);
            this.subscriptionLease = subscriptions.openLease(username);
            this.inputLease = inputBytes.openLease(username);
            this.outputLease = outputBytes.openLease(username);
        }

        /** Records the memory of incomplete messages and queued requests. Returns false if it exceeds the quota. */
        public boolean trySetInputBytes(long byteCount) {
            return inputLease.tryAcquire(Math.max(0, byteCount - UNCOUNTED_BYTES) - inputLease.getAmount());
        }

        /**
         * Records the output that the socket has not accepted. Returns false if it exceeds the quota. The peak counts,
         * because an output buffer keeps its capacity.
         */
        public boolean trySetOutputBytes(long byteCount) {
            return byteCount <= UNCOUNTED_BYTES
                    || outputLease.tryAcquire(Math.max(0, byteCount - UNCOUNTED_BYTES - outputLease.getAmount()));
        }

        public String describeInputRefusal() {
            return inputBytes.describeRefusal("bytes of unprocessed input");
        }

        public String describeOutputRefusal() {
            return outputBytes.describeRefusal("bytes of unsent output");
        }

        /** Call this when the connection has closed. */
        public void releaseAll() {
            connectionLease.releaseAll();
            subscriptionLease.releaseAll();
            inputLease.releaseAll();
            outputLease.releaseAll();
        }

        String getUsername() {
            return username;
        }

        Quota.Lease getSubscriptionLease() {
            return subscriptionLease;
        }
    }
}
