package com.wakefield.wex.marketdata.conflation;

import static com.wakefield.wex.marketdata.conflation.SubscriptionTable.NO_ROW;
import static com.wakefield.wex.marketdata.conflation.SubscriptionTable.NO_VERSION;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * Decides what one subscriber is sent, and when. It stores the version of each book that it last sent, and no updates,
 * so its memory is proportional to its subscriptions whatever its lag.
 *
 * <p>Each interval starts a round, which visits every subscription once and sends the changed books as fast as credit
 * allows. A round starts where the last one stopped, so a hot symbol cannot starve a quiet one.
 */
public final class SubscriberSession {
    private final EventLoop loop;
    private final Conflator conflator;
    private final BookTopics topics;
    private final UpdateBatch batch;
    private final UpdateSink sink;
    private final int depth;
    private final Timer imageTimer;
    private final RoundScheduler.Group roundGroup;
    private final CreditWindow window = new CreditWindow();
    private final SubscriptionTable subscriptions = new SubscriptionTable();
    private int nextRow;
    private int roundRemainingCount;
    private boolean imageScanDue;

    SubscriberSession(EventLoop loop, Conflator conflator, Conflation conflation, UpdateSink sink) {
        this.loop = loop;
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.batch = conflator.getBatch();
        this.sink = sink;
        this.depth = conflation.depth();
        this.imageTimer = loop.createTimer(this::continueRound);
        this.roundGroup = conflator.getScheduler().addSession(this, conflation.intervalMs());
    }

    /**
     * Sends an image of {@code symbol} once its sequence is at least {@code minSequence}, and then its updates.
     * {@link Symbols#ALL} selects the symbols that are not subscribed yet.
     */
    public void subscribe(long symbol, long minSequence) {
        int topicIndex = topics.findIndex(symbol);
        if (symbol == Symbols.ALL) {
            subscribeToAll();
        } else if (topicIndex == BookTopics.NO_TOPIC) {
            sink.sendRejection(symbol, SubscribeRejectReason.UNKNOWN_SYMBOL);
        } else if (subscriptions.findRow(topicIndex) != NO_ROW) {
            requireImage(subscriptions.findRow(topicIndex), minSequence);
        } else if (conflator.reserveSubscriptions(1)) {
            addSubscription(topicIndex, minSequence);
        } else {
            sink.sendRejection(symbol, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        }
    }

    /** Ends the subscription to {@code symbol} if there is one, or every subscription for {@link Symbols#ALL}. */
    public void unsubscribe(long symbol) {
        int row = subscriptions.findRow(topics.findIndex(symbol));
        if (symbol == Symbols.ALL) {
            while (subscriptions.getRowCount() > 0) {
                removeSubscription(subscriptions.getRowCount() - 1);
            }
        } else if (row != NO_ROW) {
            removeSubscription(row);
        }
    }

    /** The subscriber has read everything before the ping that carried {@code position}. */
    public void onPong(long position) {
        window.onPong(position, loop.getNowNs());
        continueRound();
    }

    public void close() {
        unsubscribe(Symbols.ALL);
        roundGroup.removeSession(this);
        conflator.cancelWaits(this);
        imageTimer.cancel();
    }

    void startRound() {
        roundRemainingCount = subscriptions.getRowCount();
        continueRound();
    }

    // Only schedules: a publisher calls this in the middle of an input, when its books must not be read.
    void scheduleImageScan() {
        imageScanDue = true;
        if (!imageTimer.isScheduled()) {
            imageTimer.schedule(0);
        }
    }

    private void subscribeToAll() {
        if (!conflator.reserveSubscriptions(topics.getCount() - subscriptions.getRowCount())) {
            sink.sendRejection(Symbols.ALL, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
            return;
        }
        for (int topicIndex = 0; topicIndex < topics.getCount(); topicIndex++) {
            if (subscriptions.findRow(topicIndex) == NO_ROW) {
                addSubscription(topicIndex, 0);
            }
        }
    }

    private void addSubscription(int topicIndex, long minSequence) {
        requireImage(subscriptions.addRow(topicIndex), minSequence);
        topics.addSubscriber(topicIndex);
        restartUnfinishedRound();
    }

    private void requireImage(int row, long minSequence) {
        subscriptions.requireImage(row, minSequence);
        scheduleImageScan();
    }

    private void removeSubscription(int row) {
        topics.removeSubscriber(subscriptions.getTopicIndex(row));
        subscriptions.removeRow(row);
        conflator.releaseSubscription();
        restartUnfinishedRound();
    }

    // After rows were added or moved, the remaining count no longer covers all unvisited rows.
    private void restartUnfinishedRound() {
        if (roundRemainingCount > 0) {
            roundRemainingCount = subscriptions.getRowCount();
        }
    }

    private void continueRound() {
        // A pong can shrink the window below the bytes that no ping follows yet.
        sendPingIfDue();
        if (imageScanDue) {
            sendImages();
        }
        while (roundRemainingCount > 0 && window.hasCredit()) {
            sendChangedBooks();
        }
    }

    private void sendImages() {
        for (int row = 0; row < subscriptions.getRowCount() && window.hasCredit(); ) {
            for (batch.count = 0; row < subscriptions.getRowCount() && !batch.isFull(); row++) {
                if (subscriptions.getSentVersion(row) == NO_VERSION) {
                    addImageOrWait(row);
                }
            }
            sendBatch();
        }
        imageScanDue = !window.hasCredit();
    }

    private void addImageOrWait(int row) {
        int topicIndex = subscriptions.getTopicIndex(row);
        if (topics.hasBook(topicIndex, subscriptions.getMinSequence(row))) {
            batch.addBook(row, topicIndex);
        } else {
            conflator.waitForChange(this, topicIndex);
        }
    }

    private void sendChangedBooks() {
        int rowCount = subscriptions.getRowCount();
        for (batch.count = 0; roundRemainingCount > 0 && !batch.isFull(); roundRemainingCount--) {
            int row = nextRow < rowCount ? nextRow : 0;
            int topicIndex = subscriptions.getTopicIndex(row);
            long sentVersion = subscriptions.getSentVersion(row);
            if (sentVersion != NO_VERSION && sentVersion != topics.getVersion(topicIndex)) {
                batch.addBook(row, topicIndex);
            }
            nextRow = row + 1;
        }
        int sentCount = sendBatch();
        if (sentCount < batch.count && subscriptions.getRowCount() > 0) {
            int unsentRow = batch.rows[sentCount];
            roundRemainingCount += Math.floorMod(nextRow - 1 - unsentRow, rowCount) + 1;
            nextRow = unsentRow;
        }
    }

    /** Sends books of the batch until credit runs out or the sink closes this session, and returns their number. */
    private int sendBatch() {
        if (batch.count == 0) {
            return 0;
        }
        for (int index = 0; index < batch.count; index++) {
            batch.changedSinceNs[index] = topics.getChangedSinceNs(
                    batch.topicIndexes[index], subscriptions.getSentVersion(batch.rows[index]));
        }
        topics.prefetchBooks(batch.topicIndexes, batch.count, depth);
        sink.startBatch(batch.topicIndexes, batch.count);
        int index = 0;
        for (; index < batch.count && window.hasCredit() && subscriptions.getRowCount() > 0; index++) {
            int topicIndex = batch.topicIndexes[index];
            long sentVersion = subscriptions.getSentVersion(batch.rows[index]);
            subscriptions.setSentVersion(batch.rows[index], topics.getVersion(topicIndex));
            window.consumeCredit(sink.sendBook(topicIndex, depth, sentVersion, batch.changedSinceNs[index]));
            sendPingIfDue();
        }
        sink.endBatch();
        return index;
    }

    private void sendPingIfDue() {
        if (window.isPingDue()) {
            sink.sendPing(window.startPing(loop.getNowNs()));
        }
    }
}
