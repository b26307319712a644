package com.wakefield.wex.marketdata.conflation;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.marketdata.quota.Quota;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one subscriber has requested. The {@link RequestScheduler} applies the requests to its session in order, one
 * subscription per step. Tasks, such as parsing a message, share these turns.
 */
public final class SubscriptionRequests {
    /** The most symbols per session that are subscribed to before they are listed. */
    static final int MAX_UNLISTED_COUNT = 1024;

    private static final int BYTES_PER_REQUEST = 40;
    private static final long NOT_REQUESTED = -1;

    private final Conflator conflator;
    private final BookTopics topics;
    private final SubscriberSession session;
    private final UpdateSink sink;
    private final String username;
    private final Quota.Lease lease;

    /** Null while the session is not scheduled, which also frees the capacity that a burst has left. */
    private @Nullable Queue<Request> requests;

    /** Null while there is none. */
    private @Nullable Queue<Task> tasks;

    private long taskBytes;
    private @Nullable Long2LongHashMap minSequencesByUnlistedSymbol;
    private boolean subscribedToAll;

    // The progress of a subscription to all symbols, whose quota is acquired at its start.
    private int nextTopicIndex;
    private int endTopicIndex;
    private int unusedLeaseCount;

    private record Request(boolean subscribes, long symbol, long minSequence) {}

    private record Task(int byteCount, IntSupplier action) {}

    SubscriptionRequests(
            Conflator conflator, SubscriberSession session, UpdateSink sink, FeedQuotas.Reservation reservation) {
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.session = session;
        this.sink = sink;
        this.username = reservation.getUsername();
        this.lease = reservation.getSubscriptionLease();
    }

    /**
     * Requests an image of {@code symbol} once its sequence is at least {@code minSequence}, and then its updates.
     * {@link Symbols#ALL} selects the symbols that are not subscribed yet, and those that are listed later. An unlisted
     * symbol is rejected, but its subscription starts if it is listed later.
     */
    public void subscribe(long symbol, long minSequence) {
        addRequest(new Request(true, symbol, Math.max(0, minSequence)));
    }

    /** Ends the subscription to {@code symbol} if there is one, or every subscription for {@link Symbols#ALL}. */
    public void unsubscribe(long symbol) {
        if (symbol == Symbols.ALL) {
            cancelRequests();
        }
        addRequest(new Request(false, symbol, 0));
    }

    /**
     * Runs {@code action} in this subscriber's turn, after its earlier tasks. It holds {@code byteCount} bytes until
     * then, and returns its cost in steps.
     */
    public void addTask(int byteCount, IntSupplier action) {
        scheduleSession();
        tasks = tasks == null ? new ArrayDeque<>(2) : tasks;
        tasks.add(new Task(BYTES_PER_REQUEST + byteCount, action));
        taskBytes += BYTES_PER_REQUEST + byteCount;
    }

    /** Returns the memory of the requests and tasks that have not been applied yet. */
    public long getQueuedBytes() {
        return requests == null ? 0 : (long) requests.size() * BYTES_PER_REQUEST + taskBytes;
    }

    boolean isScheduled() {
        return requests != null;
    }

    /** Runs from 1 to {@code maxStepCount} steps, or more if a task costs more, and returns their number. */
    int runSteps(int maxStepCount) {
        Queue<Request> queue = requireNonNull(requests);
        int stepCount = 0;
        while (stepCount < maxStepCount && tasks != null) {
            Task task = tasks.remove();
            tasks = tasks.isEmpty() ? null : tasks;
            taskBytes -= task.byteCount();
            stepCount += task.action().getAsInt();
        }
        for (; stepCount < maxStepCount && !queue.isEmpty(); stepCount++) {
            if (runStep(queue.element())) {
                queue.remove();
            }
        }
        if (queue.isEmpty() && tasks == null) {
            requests = null;
        }
        return Math.max(1, stepCount);
    }

    void onSymbolListed(long symbol) {
        long minSequence = removeUnlistedSymbol(symbol);
        if ((subscribedToAll || minSequence != NOT_REQUESTED) && !session.hasSubscription(topics.findIndex(symbol))) {
            subscribeToSymbol(symbol, Math.max(0, minSequence));
        }
    }

    void close() {
        tasks = null;
        taskBytes = 0;
        cancelRequests();
    }

    /** Discards the queued requests, and the subscriptions that wait for a listing. */
    private void cancelRequests() {
        if (requests != null) {
            requests.clear();
        }
        finishSubscriptionToAll();
        subscribedToAll = false;
        if (minSequencesByUnlistedSymbol != null) {
            lease.release(minSequencesByUnlistedSymbol.size());
            minSequencesByUnlistedSymbol = null;
        }
        conflator.removeListingListener(this);
    }

    private void addRequest(Request request) {
        scheduleSession().add(request);
    }

    private Queue<Request> scheduleSession() {
        if (requests == null) {
            requests = new ArrayDeque<>();
            conflator.getRequestScheduler().addSession(username, this);
        }
        return requests;
    }

    /** Returns whether {@code request} is complete. */
    private boolean runStep(Request request) {
        if (request.symbol() == Symbols.ALL) {
            return request.subscribes() ? subscribeToNextTopic() : unsubscribeFromNextTopic();
        }
        if (request.subscribes()) {
            subscribeToSymbol(request.symbol(), request.minSequence());
        } else if (session.removeSubscription(topics.findIndex(request.symbol()))) {
            lease.release(1);
        } else {
            removeUnlistedSymbol(request.symbol());
        }
        return true;
    }

    private void subscribeToSymbol(long symbol, long minSequence) {
        int topicIndex = topics.findIndex(symbol);
        if (topicIndex == BookTopics.NO_TOPIC) {
            boolean isAdded = tryAddUnlistedSymbol(symbol, minSequence);
            sink.sendRejection(
                    symbol, isAdded ? SubscribeRejectReason.UNKNOWN_SYMBOL : SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        } else if (session.hasSubscription(topicIndex) || lease.tryAcquire(1)) {
            session.setSubscription(topicIndex, minSequence);
        } else {
            sink.sendRejection(symbol, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        }
    }

    private boolean subscribeToNextTopic() {
        if (endTopicIndex == 0) {
            int addedCount = topics.getCount() - session.getSubscriptionCount();
            if (!lease.tryAcquire(addedCount)) {
                sink.sendRejection(Symbols.ALL, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
                return true;
            }
            unusedLeaseCount = addedCount;
            endTopicIndex = topics.getCount();
            subscribedToAll = true;
            conflator.addListingListener(this);
        } else {
            if (!session.hasSubscription(nextTopicIndex)) {
                session.setSubscription(nextTopicIndex, 0);
                unusedLeaseCount--;
            }
            nextTopicIndex++;
        }
        boolean isComplete = nextTopicIndex == endTopicIndex;
        if (isComplete) {
            finishSubscriptionToAll();
        }
        return isComplete;
    }

    private void finishSubscriptionToAll() {
        lease.release(unusedLeaseCount);
        unusedLeaseCount = 0;
        nextTopicIndex = 0;
        endTopicIndex = 0;
    }

    private boolean unsubscribeFromNextTopic() {
        if (session.getSubscriptionCount() > 0) {
            session.removeLastSubscription();
            lease.release(1);
        }
        return session.getSubscriptionCount() == 0;
    }

    private boolean tryAddUnlistedSymbol(long symbol, long minSequence) {
        if (minSequencesByUnlistedSymbol == null) {
            minSequencesByUnlistedSymbol = new Long2LongHashMap(NOT_REQUESTED);
        }
        if (!minSequencesByUnlistedSymbol.containsKey(symbol)
                && (minSequencesByUnlistedSymbol.size() == MAX_UNLISTED_COUNT || !lease.tryAcquire(1))) {
            return false;
        }
        minSequencesByUnlistedSymbol.put(symbol, minSequence);
        conflator.addListingListener(this);
        return true;
    }

    /** Returns the minimum sequence that was requested with {@code symbol}, or {@link #NOT_REQUESTED}. */
    private long removeUnlistedSymbol(long symbol) {
        if (minSequencesByUnlistedSymbol == null || !minSequencesByUnlistedSymbol.containsKey(symbol)) {
            return NOT_REQUESTED;
        }
        long minSequence = minSequencesByUnlistedSymbol.remove(symbol);
        if (Integer.bitCount(minSequencesByUnlistedSymbol.size()) == 1) {
            minSequencesByUnlistedSymbol.compact();
        }
        lease.release(1);
        return minSequence;
    }
}
