package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Decides what one subscriber is sent, and when. It queues symbols and not updates, so its memory is proportional to
 * its subscriptions whatever its lag. The queue is FIFO, so a hot symbol cannot starve a quiet one.
 *
 * <p>Each interval starts a round, which sends the books that are dirty at that time, as fast as credit allows.
 */
public final class SubscriberSession {
    /** Sessions with intervals up to this length start their rounds together, so that they share differences. */
    private static final long MAX_ALIGNED_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Conflator conflator;
    private final UpdateSink sink;
    private final int depth;
    private final long intervalNs;
    private final long phaseNs;
    private final Timer roundTimer;
    private final Timer imageTimer;
    private final CreditWindow window = new CreditWindow();
    private final Long2ObjectHashMap<Subscription> subscriptions = new Long2ObjectHashMap<>();
    private final ArrayDeque<Subscription> dirtyQueue = new ArrayDeque<>();
    private int roundRemainingCount;

    SubscriberSession(EventLoop loop, Conflator conflator, Conflation conflation, UpdateSink sink) {
        this.loop = loop;
        this.conflator = conflator;
        this.sink = sink;
        this.depth = conflation.depth();
        this.intervalNs = Math.max(1, MILLISECONDS.toNanos(conflation.intervalMs()));
        this.phaseNs = isAligned() ? 0 : loop.getRandom().nextLong(intervalNs);
        this.roundTimer = loop.createTimer(this::startRound);
        this.imageTimer = loop.createTimer(this::continueRound);
    }

    /**
     * Sends an image of {@code symbol} once its sequence is at least {@code minSequence}, and then its updates.
     * {@link Symbols#ALL} selects the symbols that are not subscribed yet.
     */
    public void subscribe(long symbol, long minSequence) {
        Subscription existing = subscriptions.get(symbol);
        BookTopic topic = conflator.findTopic(symbol);
        if (symbol == Symbols.ALL) {
            subscribeToAll();
        } else if (existing != null) {
            resendImage(existing, minSequence);
        } else if (topic == null) {
            sink.sendRejection(symbol, SubscribeRejectReason.UNKNOWN_SYMBOL);
        } else if (conflator.reserveSubscriptions(1)) {
            addSubscription(topic, minSequence);
        } else {
            sink.sendRejection(symbol, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        }
    }

    /** Ends the subscription to {@code symbol} if there is one, or every subscription for {@link Symbols#ALL}. */
    public void unsubscribe(long symbol) {
        Subscription subscription = subscriptions.remove(symbol);
        if (symbol == Symbols.ALL) {
            dirtyQueue.clear();
            subscriptions.values().forEach(this::releaseSubscription);
            subscriptions.clear();
        } else if (subscription != null) {
            releaseSubscription(subscription);
        }
        roundRemainingCount = Math.min(roundRemainingCount, dirtyQueue.size());
    }

    /** The subscriber has read everything before the ping that carried {@code position}. */
    public void onPong(long position) {
        window.onPong(position, loop.getNowNs());
        continueRound();
    }

    public void close() {
        unsubscribe(Symbols.ALL);
        roundTimer.cancel();
        imageTimer.cancel();
    }

    // Only schedules: a publisher calls this in the middle of an input, when its books must not be read.
    void enqueueDirty(Subscription subscription) {
        if (subscription.sentVersion == Subscription.NO_VERSION) {
            dirtyQueue.addFirst(subscription);
            roundRemainingCount++;
            if (!imageTimer.isScheduled()) {
                imageTimer.schedule(0);
            }
        } else {
            dirtyQueue.addLast(subscription);
            if (!roundTimer.isScheduled()) {
                scheduleRound();
            }
        }
    }

    private void subscribeToAll() {
        if (!conflator.reserveSubscriptions(conflator.getTopics().size() - subscriptions.size())) {
            sink.sendRejection(Symbols.ALL, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
            return;
        }
        for (BookTopic topic : conflator.getTopics()) {
            if (!subscriptions.containsKey(topic.getSymbol())) {
                addSubscription(topic, 0);
            }
        }
    }

    private void addSubscription(BookTopic topic, long minSequence) {
        Subscription subscription = new Subscription(this, topic);
        subscription.minSequence = minSequence;
        subscriptions.put(topic.getSymbol(), subscription);
        topic.addSubscriber();
        enqueueDirty(subscription);
    }

    private void resendImage(Subscription subscription, long minSequence) {
        subscription.sentVersion = Subscription.NO_VERSION;
        subscription.minSequence = minSequence;
        if (subscription.cleanIndex != Subscription.DIRTY) {
            subscription.topic.removeClean(subscription);
            enqueueDirty(subscription);
        }
    }

    private void releaseSubscription(Subscription subscription) {
        if (subscription.cleanIndex == Subscription.DIRTY) {
            dirtyQueue.remove(subscription);
        } else {
            subscription.topic.removeClean(subscription);
        }
        subscription.topic.removeSubscriber();
        conflator.releaseSubscription();
    }

    private boolean isAligned() {
        return intervalNs <= MAX_ALIGNED_INTERVAL_NS;
    }

    private void scheduleRound() {
        long earliestNs = isAligned() ? conflator.getEarliestAlignedRoundNs() : loop.getNowNs();
        roundTimer.schedule(earliestNs + intervalNs - (earliestNs + phaseNs) % intervalNs - loop.getNowNs());
    }

    private void startRound() {
        long startNs = loop.getClock().getMonotonicNs();
        roundRemainingCount = dirtyQueue.size();
        continueRound();
        if (isAligned()) {
            conflator.chargeAlignedRound(startNs);
        }
    }

    private void continueRound() {
        // A pong can shrink the window below the bytes that no ping follows yet.
        sendPingIfDue();
        while (roundRemainingCount > 0 && window.hasCredit()) {
            roundRemainingCount--;
            sendBook(dirtyQueue.remove());
            sendPingIfDue();
        }
    }

    private void sendBook(Subscription subscription) {
        BookTopic topic = subscription.topic;
        topic.addClean(subscription);
        if (topic.refreshBook() && topic.getBook().getSequence() >= subscription.minSequence) {
            boolean hasPrevious = subscription.sentVersion == topic.getVersion() - 1;
            long changedSinceNs = subscription.sentVersion == Subscription.NO_VERSION ? 0 : subscription.changedSinceNs;
            subscription.sentVersion = topic.getVersion();
            window.consumeCredit(sink.sendBook(topic, depth, hasPrevious, changedSinceNs));
        }
    }

    private void sendPingIfDue() {
        if (window.isPingDue()) {
            sink.sendPing(window.startPing());
        }
    }
}
