package com.wakefield.wex.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ConfigOperations.LeasedFiles;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.auth.CredentialLease;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the configuration from the replicas of one partition after another until two of them answer, and then keeps
 * polling those. That is how a node learns of changes made while it was down or unreachable.
 */
public final class ConfigPoller {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigPoller.class);
    private static final long POLL_INTERVAL_NS = SECONDS.toNanos(2);
    private static final long MIN_RETRY_DELAY_NS = MILLISECONDS.toNanos(20);
    /** A frozen partition fails a poll only after seconds. A request that has waited this long asks the next too. */
    private static final long HEDGE_DELAY_NS = MILLISECONDS.toNanos(100);

    private static final long WARNING_DELAY_NS = SECONDS.toNanos(10);

    /** Receives the results, on the event loop. */
    public interface Listener {
        ConfigVersion getVersion();

        /** Returns whether this node asks the other site itself, after its first quorum. */
        boolean pollsOtherSite();

        void onNewerFiles(ConfigFiles files);

        /**
         * {@link #getVersion} has every change that was complete {@link CredentialLease#DURATION} before {@code endNs}.
         */
        void onLease(long endNs);

        /** Every change that was complete when the poll began has been delivered. */
        void onQuorum();
    }

    private final EventLoop loop;
    private final Credentials credentials;
    private final Listener listener;
    private final Timer timer;
    private final Timer hedgeTimer;
    private final Map<Endpoint, AdminConnection> connections = new LinkedHashMap<>();
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private long completedCallbackCount;
    private int partition;
    private long lastQuorumNs;
    private boolean hasWarned;

    /** The sum of the retry delays since the last quorum. Unlike the time since then, it excludes a pause. */
    private long totalRetryDelayNs;

    /** Whether the last poll has had its quorum. */
    private boolean isIdle;

    public ConfigPoller(EventLoop loop, Credentials credentials, int firstPartition, Listener listener) {
        this.loop = loop;
        this.credentials = credentials;
        this.partition = firstPartition;
        this.listener = listener;
        this.lastQuorumNs = loop.getNowNs();
        this.timer = loop.createTimer(this::startPoll);
        this.hedgeTimer = loop.createTimer(this::startHedgedPoll);
        timer.schedule(0);
    }

    /** Polls as soon as possible, and runs {@code callback} after the quorum of a poll that follows this call. */
    void requestPoll(Runnable callback) {
        callbacks.add(callback);
        if (!hedgeTimer.isScheduled()) {
            hedgeTimer.schedule(HEDGE_DELAY_NS);
        }
        if (isIdle) {
            timer.schedule(Math.max(0, lastQuorumNs + MIN_RETRY_DELAY_NS - loop.getNowNs()));
        }
    }

    private void startPoll() {
        if (!isIdle) {
            // The previous poll has failed. Its third reply could still have brought a lease until now.
            connections.values().forEach(AdminConnection::close);
        }
        isIdle = false;
        partition %= listener.getVersion().config().getPartitionCount();
        new Poll(false).sendRequests(partition);
    }

    private void startHedgedPoll() {
        int partitionCount = listener.getVersion().config().getPartitionCount();
        if (!callbacks.isEmpty() && partitionCount > 1) {
            new Poll(true).sendRequests((partition + 1) % partitionCount);
        }
    }

    private final class Poll {
        /** A hedged poll leaves the schedule of the regular ones alone. */
        private final boolean isHedged;

        private final long callbackCount = completedCallbackCount + callbacks.size();
        private final long startNs = loop.getClock().getMonotonicNs();
        private int replyCount;
        private int failureCount;

        /** Whether the listener has failed to store the files of a reply. */
        private boolean lacksFiles;

        Poll(boolean isHedged) {
            this.isHedged = isHedged;
        }

        void sendRequests(int polledPartition) {
            ConfigVersion version = listener.getVersion();
            connections.values().removeIf(AdminConnection::isClosed);
            for (NodeConfig replica : version.config().getReplicas(polledPartition)) {
                CompletableFuture<LeasedFiles> reply = connections
                        .computeIfAbsent(
                                replica.getEndpoint(Service.ADMIN),
                                endpoint -> new AdminConnection(loop, endpoint, credentials))
                        .sendRequest(ConfigOperations.POLL, version.files().toOrdinal());
                Replies.runWhenDone(reply, loop::execute, () -> {
                    if (reply.isCompletedExceptionally()) {
                        onFailure(replica.name() + ": " + Replies.describeFailure(reply));
                    } else if (reply.join().awaitsOtherSite() && !listener.pollsOtherSite()) {
                        onFailure(replica.name() + " has not yet asked the other site");
                    } else {
                        onReply(reply.join());
                    }
                });
            }
        }

        private void onReply(LeasedFiles reply) {
            if (isNewer(reply.files())) {
                listener.onNewerFiles(reply.files());
            }
            lacksFiles |= isNewer(reply.files());
            boolean isQuorum = ++replyCount == ConfigOperations.QUORUM;
            if (!lacksFiles) {
                listener.onLease(startNs + (isQuorum ? CredentialLease.DURATION.toNanos() : reply.remainingLeaseNs()));
            }
            if (isQuorum && !isHedged) {
                lastQuorumNs = loop.getNowNs();
                hasWarned = false;
                totalRetryDelayNs = 0;
                isIdle = true;
                boolean hasLaterRequest = completedCallbackCount + callbacks.size() > callbackCount;
                timer.schedule(hasLaterRequest ? MIN_RETRY_DELAY_NS : POLL_INTERVAL_NS);
                listener.onQuorum();
            }
            while (isQuorum && completedCallbackCount < callbackCount) {
                completedCallbackCount++;
                callbacks.remove().run();
            }
        }

        private boolean isNewer(ConfigFiles files) {
            return files.toOrdinal().follows(listener.getVersion().files().toOrdinal());
        }

        private void onFailure(String cause) {
            if (isHedged || ++failureCount != ConfigOperations.QUORUM) {
                return;
            }
            long outageNs = loop.getNowNs() - lastQuorumNs;
            if (outageNs > WARNING_DELAY_NS && !hasWarned) {
                hasWarned = true;
                LOG.warn("cannot read the configuration from two replicas of any partition; {}", cause);
            }
            partition++;
            long retryDelayNs = Math.min(POLL_INTERVAL_NS, MIN_RETRY_DELAY_NS + totalRetryDelayNs / 20);
            totalRetryDelayNs += retryDelayNs;
            timer.schedule(retryDelayNs);
        }
    }
}
