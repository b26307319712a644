package com.wakefield.wex.marketdata.conflation;

import static com.wakefield.wex.marketdata.conflation.BookTopics.NO_VERSION;
import static com.wakefield.wex.marketdata.conflation.SubscriptionTable.NO_ROW;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one subscriber is sent, and when. It stores the version of each book that it last sent, and no updates,
 * so its memory is proportional to its subscriptions whatever its lag.
 *
 * <p>Each interval starts a round, which visits every subscription once and sends the changed books as fast as credit
 * allows. A round starts where the last one stopped, so a hot symbol cannot starve a quiet one.
 */
public final class SubscriberSession {
    /** Less than a backlogged subscriber takes to read what remains of its window when it sends a pong. */
    private static final int MAX_DEFERRAL_MS = 125;

    private static final long MIN_SLOW_ROUND_SPACING_NS = MILLISECONDS.toNanos(150);

    private static final long SEQUENCE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final Conflator conflator;
    private final BookTopics topics;
    private final UpdateBatch batch;
    private final EncodingCache encodings;
    private final UpdateSink connectionSink;
    private final int depth;
    private final int intervalMs;
    private final boolean defersBacklog;
    private final Timer imageTimer;
    private final Timer sequenceTimer;
    private final RoundScheduler.AccountGroup roundGroup;
    private final CreditWindow window;
    private final SubscriptionTable subscriptions = new SubscriptionTable();
    private final SubscriptionRequests requests;
    private final ProbeEcho echo = new ProbeEcho();
    /** Null after the subscriptions have changed. */
    private @Nullable PartitionSet partitions;

    private UpdateSink sink;
    private int lossDelayMs;

    /** Whether books were lost and have not all been sent again. Until then no confirmation holds. */
    private boolean awaitsRepair;

    private int nextRow;
    private int roundRemainingCount;
    private long lastRoundNs;

    private boolean imageScanDue;
    private boolean ranRoundEarly;

    // The state of the write that continueRound is preparing.
    private long sourceConfirmedNs;
    private boolean hasSentBook;

    /** The conflator's change count at which {@link #hasUnsentChange} was last false. */
    private long scannedChangeCount = -1;

    SubscriberSession(
            EventLoop loop,
            Conflator conflator,
            Conflation conflation,
            EncodingCache encodings,
            UpdateSink sink,
            FeedQuotas.Reservation reservation) {
        this.loop = loop;
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.batch = conflator.getBatch();
        this.encodings = encodings;
        this.connectionSink = sink;
        this.sink = sink;
        this.intervalMs = conflation.intervalMs();
        this.depth = conflation.depth();
        this.defersBacklog = conflation.intervalMs() <= MAX_DEFERRAL_MS;
        this.window = new CreditWindow(conflation.intervalMs());
        this.requests = new SubscriptionRequests(conflator, this, sink, reservation);
        this.imageTimer = loop.createTimer(this::continueRound);
        this.sequenceTimer = loop.createTimer(this::scheduleImageScan);
        this.roundGroup = conflator.getScheduler().addSession(this, reservation.getUsername(), conflation.intervalMs());
    }

    public SubscriptionRequests getRequests() {
        return requests;
    }

    public EncodingCache getEncodings() {
        return encodings;
    }

    /** The subscriber has read everything before the ping that carried {@code position}. */
    public void onPong(long position) {
        window.onPong(position, loop.getNowNs());
        if (defersBacklog
                && !imageScanDue
                && (window.isPaced()
                        || (window.isReadingSlowly()
                                && (!window.isNearlyDrained()
                                        || conflator.getScheduler().isBehind())))) {
            // The next round's write can do for both, and usually comes before the subscriber runs out of updates.
            conflator.getScheduler().scheduleRounds();
        } else {
            continueRound();
        }
    }

    /** Sends the updates to {@code datagramSink} from now on. */
    public void startDatagrams(UpdateSink datagramSink, long roundTripNs) {
        sink = datagramSink;
        window.setUsesDatagrams(true, defersBacklog ? new ReadRatePacer(intervalMs, roundTripNs) : null);
    }

    /** Returns to the connection, and sends the unacknowledged books again. */
    public void stopDatagrams() {
        sink = connectionSink;
        window.setUsesDatagrams(false, null);
        lossDelayMs = 0;
        acknowledgeDatagrams(Long.MAX_VALUE, 0);
        sendPing();
        sink.flush();
    }

    /**
     * Sends the current book in place of each last one that was lost, and returns whether any has yet to be sent. The
     * parameters are those of a DatagramAck.
     */
    public boolean acknowledgeDatagrams(long highestSequence, long receivedMask) {
        if (subscriptions.acknowledgeDatagrams(highestSequence, receivedMask)) {
            awaitsRepair = true;
            scheduleImageScan();
        }
        return awaitsRepair;
    }

    /** Returns the {@code requiredMask} of the BookDatagram {@code sequence}, or 0 if it needs more than 64 bits. */
    public long computeRequiredMask(long sequence) {
        return subscriptions.computeRequiredMask(sequence);
    }

    /** Skips rounds, so that the interval is the greatest multiple of the requested one up to {@code maxIntervalMs}. */
    public void lengthenInterval(int maxIntervalMs) {
        lossDelayMs = Math.max(0, maxIntervalMs - maxIntervalMs % Math.max(1, intervalMs) - intervalMs);
    }

    /** Returns the requested interval plus {@link #getExtraIntervalMs}. */
    public int getIntervalMs() {
        return intervalMs + getExtraIntervalMs();
    }

    /** Returns how much overload and packet loss lengthen the interval. */
    public int getExtraIntervalMs() {
        return Math.min(
                Conflation.MAX_INTERVAL_MS,
                lossDelayMs + conflator.getScheduler().getDelayMs());
    }

    /** Passes a ping to the sink, whether or not credit needs one. */
    public void sendPing() {
        sink.sendPing(window.startPing(loop.getNowNs()));
    }

    /** Starts or continues the confirmations. {@code timeNs} was the subscriber's time when it sent the probe. */
    public void onProbe(long timeNs) {
        echo.onProbe(timeNs, loop.getClock().getMonotonicNs());
    }

    /** Sends a confirmation in place of a heartbeat, if the subscriber has asked for them. Returns whether it did. */
    public boolean trySendConfirmation() {
        if (echo.hasProbe()) {
            long confirmedNs = conflator.refreshConfirmedNs();
            if (!hasUnsentChange()) {
                echo.confirmBooks(confirmedNs);
            }
        }
        if (!echo.hasConfirmation() || awaitsRepair) {
            return false;
        }
        sink.sendConfirmation(echo.takeConfirmation());
        sink.flush();
        return true;
    }

    /** Returns the partitions of the subscribed symbols. */
    public PartitionSet getPartitions() {
        if (partitions == null) {
            partitions = PartitionSet.of(IntStream.range(0, subscriptions.getRowCount())
                    .map(row -> conflator.getPartition(subscriptions.getTopicIndex(row)))
                    .filter(partition -> partition >= 0));
        }
        return partitions;
    }

    public boolean hasCredit() {
        return window.hasCredit();
    }

    /** Returns whether the books are sent at the measured read rate of a slow reader. */
    public boolean isPaced() {
        return window.isPaced();
    }

    /** Runs the next round now if it is overdue, so that an overloaded node does not spend its writes on heartbeats. */
    public void runOverdueRound() {
        if (roundGroup.isLate()) {
            startRound();
            ranRoundEarly = true;
        }
    }

    public void close() {
        requests.close();
        while (subscriptions.getRowCount() > 0) {
            removeLastSubscription();
        }
        roundGroup.removeSession(this);
        conflator.cancelWaits(this);
        imageTimer.cancel();
        sequenceTimer.cancel();
    }

    int getSubscriptionCount() {
        return subscriptions.getRowCount();
    }

    boolean hasSubscription(int topicIndex) {
        return subscriptions.findRow(topicIndex) != NO_ROW;
    }

    /** Sends an image of the topic once its sequence is at least {@code minSequence}, and then its updates. */
    void setSubscription(int topicIndex, long minSequence) {
        int row = subscriptions.findRow(topicIndex);
        subscriptions.requireImage(
                row == NO_ROW ? subscriptions.addRow(topicIndex) : row, minSequence, loop.getNowNs());
        scheduleImageScan();
        if (row == NO_ROW) {
            partitions = null;
            topics.changeSubscription(topicIndex, 0, depth);
            restartUnfinishedRound();
        }
    }

    /** Returns whether there was a subscription to the topic. */
    boolean removeSubscription(int topicIndex) {
        int row = subscriptions.findRow(topicIndex);
        if (row != NO_ROW) {
            removeRow(row);
        }
        return row != NO_ROW;
    }

    void removeLastSubscription() {
        removeRow(subscriptions.getRowCount() - 1);
    }

    /** Reads the cache lines that a round starts with, and returns a sum that the caller must store. */
    long loadState() {
        return subscriptions.getTopicIndex(0)
                + subscriptions.getSentVersion(0)
                + subscriptions.getDatagramSequence(0)
                + sink.getDatagramSequence()
                + (window.hasCredit() ? 1 : 0)
                + (echo.hasProbe() ? 1 : 0)
                + (roundRemainingCount + lastRoundNs);
    }

    /** While the node is behind, a slow reader gets two rounds in one write, so that others are not delayed. */
    void onRoundDue() {
        boolean postponed = window.isReadingSlowly()
                && conflator.getScheduler().isBehind()
                && loop.getNowNs() - lastRoundNs < MIN_SLOW_ROUND_SPACING_NS;
        boolean skipped =
                lossDelayMs > 0 && loop.getNowNs() - lastRoundNs < MILLISECONDS.toNanos(lossDelayMs + intervalMs / 2);
        if (ranRoundEarly || postponed || skipped) {
            ranRoundEarly = false;
            conflator.getScheduler().scheduleRounds();
        } else {
            startRound();
        }
    }

    private void startRound() {
        lastRoundNs = loop.getNowNs();
        roundRemainingCount = subscriptions.getRowCount();
        echo.startPass(conflator.refreshConfirmedNs(), roundRemainingCount);
        continueRound();
    }

    /** Defers the scan, so that the images of several subscriptions share one write. */
    void scheduleImageScan() {
        imageScanDue = true;
        if (!imageTimer.isScheduled()) {
            imageTimer.schedule(0);
        }
    }

    private void removeRow(int row) {
        topics.changeSubscription(subscriptions.getTopicIndex(row), depth, 0);
        subscriptions.removeRow(row);
        partitions = null;
        restartUnfinishedRound();
    }

    // After rows were added or moved, the remaining count no longer covers all unvisited rows.
    private void restartUnfinishedRound() {
        if (roundRemainingCount > 0) {
            roundRemainingCount = subscriptions.getRowCount();
        }
        echo.restartUnfinishedPass(subscriptions.getRowCount());
    }

    private void continueRound() {
        sourceConfirmedNs = conflator.refreshConfirmedNs();
        hasSentBook = false;
        window.advanceTo(loop.getNowNs());
        // A pong can shrink the window below the bytes that no ping follows yet.
        sendPingIfDue();
        if (imageScanDue) {
            sendImages();
        }
        int unvisitedCount = roundRemainingCount;
        while (roundRemainingCount > 0 && window.hasCredit()) {
            sendChangedBooks();
        }
        echo.continuePass(sourceConfirmedNs, unvisitedCount - roundRemainingCount);
        window.setUnvisitedCount(imageScanDue ? subscriptions.getRowCount() : roundRemainingCount);
        if (window.isWaitingForPacer()) {
            if (hasSentBook) {
                sendPingIfDue();
            }
            conflator.getScheduler().scheduleRounds();
        }
        // Without a book, the confirmation waits for the heartbeat's packet.
        if (hasSentBook && echo.hasNewConfirmation() && !awaitsRepair) {
            sink.sendConfirmation(echo.takeConfirmation());
        }
        if (hasSentBook && window.isPingLost(loop.getNowNs())) {
            sendPing();
        }
        sink.flush();
    }

    private boolean hasUnsentChange() {
        if (imageScanDue) {
            return true;
        }
        if (scannedChangeCount != conflator.getChangeCount()) {
            for (int row = 0; row < subscriptions.getRowCount(); row++) {
                if (isChanged(row)) {
                    return true;
                }
            }
            scannedChangeCount = conflator.getChangeCount();
        }
        return false;
    }

    private boolean isChanged(int row) {
        long sentVersion = subscriptions.getSentVersion(row);
        return sentVersion != NO_VERSION && sentVersion != topics.getVersion(subscriptions.getTopicIndex(row));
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
        awaitsRepair &= imageScanDue;
    }

    private void addImageOrWait(int row) {
        int topicIndex = subscriptions.getTopicIndex(row);
        if (isAvailable(topicIndex) && (hasReachedMinSequence(row) || tryRejectMinSequence(row))) {
            batch.addBook(row, topicIndex);
        } else {
            conflator.waitForChange(this, topicIndex);
        }
    }

    private boolean hasReachedMinSequence(int row) {
        return topics.getRecords().getSequence(subscriptions.getTopicIndex(row)) >= subscriptions.getMinSequence(row);
    }

    private boolean tryRejectMinSequence(int row) {
        int topicIndex = subscriptions.getTopicIndex(row);
        if (!topics.isConfirmedAfterRequest(topicIndex, sourceConfirmedNs, subscriptions.getRequestNs(row))) {
            sequenceTimer.schedule(SEQUENCE_CHECK_INTERVAL_NS);
            return false;
        }
        subscriptions.requireImage(row, 0, loop.getNowNs());
        sink.sendRejection(topics.getSymbol(topicIndex), SubscribeRejectReason.UNKNOWN_SEQUENCE);
        return true;
    }

    private boolean isAvailable(int topicIndex) {
        return topics.getAvailableDepth(topicIndex) >= depth;
    }

    private void sendChangedBooks() {
        int rowCount = subscriptions.getRowCount();
        for (batch.count = 0; roundRemainingCount > 0 && !batch.isFull(); roundRemainingCount--) {
            int row = nextRow < rowCount ? nextRow : 0;
            int topicIndex = subscriptions.getTopicIndex(row);
            if (isChanged(row) && isAvailable(topicIndex)) {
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
        encodings.loadEntries(batch, depth);
        for (int index = 0; index < batch.count; index++) {
            batch.changedSinceNs[index] = topics.getChangedSinceNs(
                    batch.topicIndexes[index], subscriptions.getSentVersion(batch.rows[index]));
        }
        int index = 0;
        for (; index < batch.count && window.hasCredit() && subscriptions.getRowCount() > 0; index++) {
            int topicIndex = batch.topicIndexes[index];
            long sentVersion = subscriptions.getSentVersion(batch.rows[index]);
            DirectBuffer encodedBook = encodings.getEncoding(topicIndex, depth);
            subscriptions.setSentVersion(batch.rows[index], topics.getVersion(topicIndex));
            if (topics.isOfLostHistory(topicIndex, sentVersion)) {
                sink.sendRejection(topics.getSymbol(topicIndex), SubscribeRejectReason.UNKNOWN_SEQUENCE);
            }
            window.consumeCredit(encodedBook.capacity());
            if (!hasSentBook && echo.hasProbe()) {
                sink.sendUpdateTime(echo.convertToReaderNs(sourceConfirmedNs));
            }
            hasSentBook = true;
            sink.sendBook(encodedBook, batch.changedSinceNs[index]);
            if (sink != connectionSink) {
                subscriptions.setDatagramSequence(batch.rows[index], sink.getDatagramSequence());
            }
            sendPingIfDue();
        }
        return index;
    }

    private void sendPingIfDue() {
        if (window.isPingDue()) {
            sendPing();
        }
    }
}
