package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a partition's journal of an earlier day from the {@link EarlierJournalService}s, on the calling thread.
 *
 * <p>A replica that missed the end of that day can have entries that were never saved. But two of the three have the
 * saved journal, so an entry that any two have is in it.
 */
final class EarlierJournalClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierJournalClient.class);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);
    private static final long WARNING_INTERVAL_NS = SECONDS.toNanos(60);

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Supplier<ConfigVersion> versionSupplier;
    private final ClusterDay day;
    private final int partition;
    private final BooleanSupplier isCanceled;
    private final Credentials credentials;
    private final List<ReplicaLink> links = new ArrayList<>();

    EarlierJournalClient(
            Supplier<ConfigVersion> versionSupplier, ClusterDay day, int partition, BooleanSupplier isCanceled) {
        this.versionSupplier = versionSupplier;
        this.day = day;
        this.partition = partition;
        this.isCanceled = isCanceled;
        this.credentials =
                ConfigService.createNodeCredentials(versionSupplier.get().directory());
        for (int index = 0; index < getReplicas().size(); index++) {
            links.add(new ReplicaLink(index));
        }
    }

    /**
     * Waits until two replicas agree, and returns their entries from {@code position}, or no bytes if both have none.
     *
     * @throws CancellationException once {@code isCanceled} is true
     */
    DirectBuffer readEntries(long position) {
        long warningTimeNs = loop.refreshTime() + WARNING_INTERVAL_NS;
        while (!isCanceled.getAsBoolean()) {
            List<byte[]> replies = new ArrayList<>();
            links.forEach(link -> link.poll(position).ifPresent(replies::add));
            Optional<DirectBuffer> entries = findCommonEntries(replies);
            if (entries.isPresent()) {
                return entries.get();
            }
            if (loop.getNowNs() >= warningTimeNs) {
                warningTimeNs += WARNING_INTERVAL_NS;
                LOG.warn("no two replicas agree on the journal of {} at position {}: {}", day, position, links);
            }
            loop.runOnce(POLL_INTERVAL_NS);
        }
        throw new CancellationException();
    }

    /** Returns the whole entries with which two of {@code replies} begin, or no bytes if two are empty. */
    static Optional<DirectBuffer> findCommonEntries(List<byte[]> replies) {
        for (int index = 0; index < replies.size(); index++) {
            byte[] reply = replies.get(index);
            for (byte[] other : replies.subList(0, index)) {
                int mismatchOffset = Arrays.mismatch(reply, other);
                int length = mismatchOffset < 0 ? reply.length : findEntryOffset(reply, mismatchOffset);
                if (mismatchOffset < 0 || length > 0) {
                    return Optional.of(new UnsafeBuffer(reply, 0, length));
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        loop.close();
    }

    /** Returns the last boundary between two of {@code entries} that is at or before {@code limit}. */
    private static int findEntryOffset(byte[] entries, int limit) {
        DirectBuffer buffer = new UnsafeBuffer(entries);
        LogRecord entry = new LogRecord();
        int offset = 0;
        while (offset < limit && offset + entry.wrap(buffer, offset).getLength() <= limit) {
            offset += entry.getLength();
        }
        return offset;
    }

    private List<NodeConfig> getReplicas() {
        return versionSupplier.get().config().getReplicas(partition);
    }

    /** Has at most one request outstanding. */
    private final class ReplicaLink {
        private final int replicaIndex;
        private @Nullable AdminConnection connection;
        private CompletableFuture<byte[]> reply = CompletableFuture.completedFuture(new byte[0]);
        private long requestedPosition = -1;
        private long retryTimeNs;

        ReplicaLink(int replicaIndex) {
            this.replicaIndex = replicaIndex;
        }

        /** Returns the reply for {@code position} if it has arrived. Otherwise, sends a request if one is due. */
        Optional<byte[]> poll(long position) {
            boolean hasSucceeded = reply.isDone() && !reply.isCompletedExceptionally();
            if (hasSucceeded && requestedPosition == position) {
                return Optional.of(reply.join());
            }
            if (hasSucceeded || (reply.isDone() && loop.getNowNs() >= retryTimeNs)) {
                sendRequest(position);
            }
            return Optional.empty();
        }

        @Override
        public String toString() {
            String state = reply.isDone() ? "has answered" : "has yet to answer";
            return getReplicas().get(replicaIndex).name() + ": "
                    + (reply.isCompletedExceptionally() ? Replies.describeFailure(reply) : state);
        }

        private void sendRequest(long position) {
            if (connection == null || connection.isClosed()) {
                connection = new AdminConnection(
                        loop, getReplicas().get(replicaIndex).getEndpoint(Service.ADMIN), credentials);
            }
            requestedPosition = position;
            retryTimeNs = loop.getNowNs() + RETRY_DELAY_NS;
            reply = connection
                    .sendRequest(EarlierJournalService.READ, new EarlierJournalService.Request(day, position))
                    .thenApply(entries -> Base64.getDecoder().decode(entries.base64()));
        }
    }
}
