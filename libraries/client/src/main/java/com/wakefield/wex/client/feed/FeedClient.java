package com.wakefield.wex.client.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.listing.DirectoryDownload;
import com.wakefield.wex.client.listing.ListedSymbol;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookConfirmationDecoder;
import com.wakefield.wex.protocol.codec.DatagramOfferDecoder;
import com.wakefield.wex.protocol.codec.DatagramsStartedDecoder;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.PackedBooksDecoder;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectedDecoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the books of the subscribed symbols current, through any one of a list of relays. It fails over by itself,
 * marks books as stale meanwhile, and never lets a book's sequence decrease without
 * {@link FeedListener#onSubscribeRejected}. Use it only on its event loop's thread; thousands of clients can share one
 * loop.
 */
public final class FeedClient implements AutoCloseable {
    /** Up to this many books are all prefetched when a read has an update, because most of them usually follow. */
    private static final int MAX_PREFETCHED_BOOK_COUNT = 32;

    /** Bounds the scans of a client whose books expire one after another. */
    private static final long MIN_EXPIRY_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** Shared, so that it stays in the CPU cache when a thread has many clients. */
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final EventLoop loop;
    private final FeedOptions options;
    private final Conflation conflation;
    private final Freshness freshness;
    private final FeedListener listener;
    private final RetransmissionTimeout retransmissionTimeout;
    private final FeedConnector connector;
    private final Long2ObjectHashMap<Subscription> subscriptions = new Long2ObjectHashMap<>();
    private final Timer expiryTimer;

    /** The books to prefetch, or null after the subscriptions have changed. */
    private Subscription @Nullable [] prefetchedSubscriptions;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    private @Nullable DatagramNegotiator datagrams;
    private @Nullable DirectoryDownload directoryDownload;

    /** Whether a datagram was lost since the last confirmation, so that an update may follow an unseen one. */
    private boolean hasUnrepairedLoss;

    private int extraIntervalMs;
    private boolean subscribedToAll;

    /** No book that the listener knows as current expires before this time. */
    private long nextExpiryNs = Long.MAX_VALUE;

    private boolean hasExpiredBooks;
    private boolean hasSilenceMarks;

    private static final class Scratch {
        private final PackedBookList books = new PackedBookList();
        private final PackedBooksDecoder booksDecoder = new PackedBooksDecoder();
        private final UpdateTimeDecoder updateTimeDecoder = new UpdateTimeDecoder();
        private final BookConfirmationDecoder confirmationDecoder = new BookConfirmationDecoder();
    }

    private static final class Subscription {
        private final Book book;
        private boolean hasImage;

        /** What the listener was last told. */
        private boolean isReportedStale = true;

        /** Whether only a silence of the present connection has marked the book, so that a confirmation clears that. */
        private boolean isMarkedForSilence;

        private boolean isRemoved;

        Subscription(long symbol, int depth) {
            book = new Book(symbol, depth);
        }

        void markRemoved() {
            isRemoved = true;
            book.detachFromConnection();
        }
    }

    /** Starts to connect. Subscriptions can be made at once. */
    public FeedClient(EventLoop loop, FeedOptions options, FeedListener listener) {
        this.loop = loop;
        this.options = options;
        this.conflation = options.conflation();
        this.freshness = new Freshness(loop.getClock(), conflation);
        this.expiryTimer = loop.createTimer(this::checkExpiryUnlessPaused);
        this.listener = listener;
        this.retransmissionTimeout = new RetransmissionTimeout(conflation, options.failover());
        this.connector = new FeedConnector(
                loop,
                options.servers(),
                options.credentials(),
                options.tradingDay(),
                options.failover(),
                new ConnectorHandler());
    }

    /** Subscribes to a symbol in the wire form of {@link Symbols}, or to {@link Symbols#ALL}. May be repeated. */
    public void subscribe(long symbol) {
        loop.requireLoopThread();
        if (symbol == Symbols.ALL) {
            subscribedToAll = true;
            sendSubscribe(symbol, 0);
        } else {
            requestImage(findOrAddSubscription(symbol));
        }
    }

    /**
     * Drops the book of {@code symbol}, or every book for {@link Symbols#ALL}.
     *
     * @throws IllegalStateException for a single symbol, while subscribed to all
     */
    public void unsubscribe(long symbol) {
        loop.requireLoopThread();
        if (symbol == Symbols.ALL) {
            subscribedToAll = false;
            subscriptions.values().forEach(Subscription::markRemoved);
            subscriptions.clear();
        } else if (subscribedToAll) {
            throw new IllegalStateException(
                    "cannot unsubscribe from " + Symbols.decode(symbol) + " while subscribed to all symbols");
        }
        Subscription removed = subscriptions.remove(symbol);
        if (removed != null) {
            removed.markRemoved();
        }
        prefetchedSubscriptions = null;
        Connection connection = connector.findConnection();
        if (connection != null) {
            connection.append(new UnsubscribeBookEncoder()).symbol(symbol);
        }
    }

    /** Passes all listed symbols to {@code callback} in alphabetical order, once. Ask again after a new listing. */
    public void requestDirectory(Consumer<List<ListedSymbol>> callback) {
        loop.requireLoopThread();
        directoryDownload = directoryDownload == null ? new DirectoryDownload() : directoryDownload;
        directoryDownload.addRequest(callback, connector.findConnection());
    }

    /** Returns the book of {@code symbol}, or null before its first image. */
    public @Nullable Book findBook(long symbol) {
        Subscription subscription = subscriptions.get(symbol);
        return subscription != null && subscription.hasImage ? subscription.book : null;
    }

    /** Returns the server that the client is connected to, or null. */
    public @Nullable Endpoint findServer() {
        return connector.findServer();
    }

    /** Returns whether the client is connected to a responsive server that has all of its upstream. */
    public boolean isReady() {
        return connector.isReady();
    }

    /** Returns whether the books come as datagrams at present; see {@link FeedTransport#AUTO}. */
    public boolean usesDatagrams() {
        return findReceiver() != null;
    }

    /** Returns the requested interval, or the longer one that the server has announced for overload or packet loss. */
    public int getIntervalMs() {
        return conflation.intervalMs() + extraIntervalMs;
    }

    /**
     * Pauses or resumes reading. The server conflates meanwhile, so the books are soon current again. A pause does not
     * count as the server's silence, but the books age.
     */
    public void setReadEnabled(boolean enabled) {
        boolean hasChanged = enabled != connector.isReadEnabled();
        connector.setReadEnabled(enabled);
        DatagramReceiver receiver = findReceiver();
        if (hasChanged && receiver != null) {
            receiver.onReadEnabledChange();
        }
        if (enabled) {
            expiryTimer.schedule(0);
        }
    }

    @Override
    public void close() {
        expiryTimer.dispose();
        closeDatagrams();
        connector.close();
    }

    private @Nullable DatagramReceiver findReceiver() {
        return datagrams == null ? null : datagrams.findReceiver();
    }

    private void closeDatagrams() {
        if (datagrams != null) {
            datagrams.close();
            datagrams = null;
        }
    }

    private void sendSubscribe(long symbol, long minSequence) {
        Connection connection = connector.findConnection();
        if (connection != null) {
            connection.append(new SubscribeBookEncoder()).symbol(symbol).minSequence(minSequence);
        }
    }

    private void requestImage(Subscription subscription) {
        sendSubscribe(subscription.book.getSymbol(), subscription.book.getSequence());
    }

    private Subscription findOrAddSubscription(long symbol) {
        prefetchedSubscriptions = null;
        Subscription subscription =
                subscriptions.computeIfAbsent(symbol, added -> new Subscription(added, conflation.depth()));
        if (datagrams != null && subscriptions.size() > DatagramNegotiator.MAX_BOOK_COUNT) {
            datagrams.stopDatagrams();
        }
        return subscription;
    }

    /** Overlaps the cache misses of the books, which a thread with thousands of clients has on every read. */
    private void prefetchBooks() {
        if (prefetchedSubscriptions == null) {
            if (subscriptions.size() > MAX_PREFETCHED_BOOK_COUNT) {
                return;
            }
            prefetchedSubscriptions = subscriptions.values().toArray(Subscription[]::new);
        }
        for (Subscription subscription : prefetchedSubscriptions) {
            loadedSum += subscription.book.getBids().loadLevels()
                    + subscription.book.getAsks().loadLevels()
                    + subscription.book.getImbalance().getSurplus();
        }
    }

    /** A search of the prefetched books saves the cache misses of the map. */
    private @Nullable Subscription findSubscription(long symbol) {
        if (prefetchedSubscriptions == null) {
            return subscriptions.get(symbol);
        }
        for (Subscription subscription : prefetchedSubscriptions) {
            if (subscription.book.getSymbol() == symbol) {
                return subscription;
            }
        }
        return null;
    }

    private void onBooks(Connection connection, Frame frame) {
        Scratch scratch = SCRATCH.get();
        PackedBookList books = scratch.books;
        PackedBooksDecoder booksDecoder = frame.decode(scratch.booksDecoder);
        books.loadPayload(
                frame.getBuffer(), frame.getPayloadOffset(booksDecoder), frame.getPayloadLength(booksDecoder));
        // The listener may close this client.
        while (!connection.isClosed() && books.tryReadHeader()) {
            onUpdate(books);
        }
    }

    private void onUpdate(PackedBookList update) {
        Subscription subscription = findSubscription(update.getSymbol());
        if (subscription == null) {
            if (!subscribedToAll) {
                return;
            }
            subscription = findOrAddSubscription(update.getSymbol());
        }
        Book book = subscription.book;
        reportIfExpired(subscription);
        long sentChangedSinceNs = update.getChangedSinceNs();
        long changedSinceNs =
                sentChangedSinceNs != 0 && !hasUnrepairedLoss ? sentChangedSinceNs : book.getTimestampNs();
        if (update.tryApplyImage(book)) {
            subscription.hasImage = true;
            subscription.isMarkedForSilence = false;
            book.onUpdate(freshness);
            reportBook(subscription, changedSinceNs, loop.getNowNs());
        } else {
            requestImage(subscription);
            markStale(subscription);
        }
    }

    private void onRejected(SubscribeRejectedDecoder rejected) {
        Subscription subscription = subscriptions.get(rejected.symbol());
        if (subscription != null && rejected.reason() == SubscribeRejectReason.UNKNOWN_SEQUENCE) {
            markStale(subscription);
            subscription.hasImage = false;
            subscription.book.setLastEvent(0, 0);
            if (usesDatagrams()) {
                // The current book may have overtaken this message, and been refused.
                requestImage(subscription);
            }
        }
        if (subscribedToAll || subscriptions.containsKey(rejected.symbol())) {
            listener.onSubscribeRejected(rejected.symbol(), rejected.reason());
        }
    }

    private void onUpdateTime(Connection connection, long timeNs) {
        prefetchBooks();
        long previousConfirmedNs = freshness.getConfirmedNs();
        freshness.onUpdateTime(timeNs, freshness.readClockNs());
        onConfirmedTimeChange(connection, previousConfirmedNs);
    }

    private void onConfirmation(Connection connection, BookConfirmationDecoder confirmation) {
        long nowNs = freshness.readClockNs();
        if (nowNs > nextExpiryNs) {
            reportStaleChanges();
        }
        long previousConfirmedNs = freshness.getConfirmedNs();
        retransmissionTimeout.onWrite(nowNs, usesDatagrams() ? 0 : freshness.computeTransitNs(confirmation.lagMs()));
        freshness.onConfirmation(confirmation.timeNs(), confirmation.lagMs(), nowNs);
        if (hasSilenceMarks) {
            clearSilenceMarks();
        }
        if (hasExpiredBooks && nowNs - freshness.getConfirmedNs() <= freshness.getMaxAgeNs()) {
            reportStaleChanges();
        }
        onConfirmedTimeChange(connection, previousConfirmedNs);
        hasUnrepairedLoss = false;
        setExtraIntervalMs(confirmation.extraIntervalMs());
    }

    private void setExtraIntervalMs(int newExtraIntervalMs) {
        if (extraIntervalMs != newExtraIntervalMs) {
            extraIntervalMs = newExtraIntervalMs;
            connector.extendSilenceTimeout(MILLISECONDS.toNanos(extraIntervalMs));
            listener.onIntervalChange(getIntervalMs());
        }
    }

    private void onConfirmedTimeChange(Connection connection, long previousConfirmedNs) {
        if (freshness.getConfirmedNs() < previousConfirmedNs) {
            scheduleExpiryCheck(freshness.getConfirmedNs() + freshness.getMaxAgeNs());
        }
        if (!usesDatagrams()) {
            freshness.sendProbeIfOverdue(connection, loop.getNowNs());
        }
        connector.setLagNs(freshness.getLagNs());
    }

    /** The books are then stale only for their age, which saves an image of each after every silence. */
    private void clearSilenceMarks() {
        hasSilenceMarks = false;
        for (Subscription subscription : subscriptions.values()) {
            if (subscription.isMarkedForSilence && subscription.book.isFromPresentConnection()) {
                subscription.isMarkedForSilence = false;
                subscription.book.setStale(false);
                hasExpiredBooks = true;
            }
        }
    }

    private void markInterrupted(Subscription subscription) {
        boolean isMarkedForSilence = subscription.isMarkedForSilence || !subscription.book.isMarkedStale();
        markStale(subscription);
        subscription.isMarkedForSilence = isMarkedForSilence;
        hasSilenceMarks = true;
    }

    private void markStale(Subscription subscription) {
        reportIfExpired(subscription);
        subscription.isMarkedForSilence = false;
        subscription.book.setStale(true);
        if (!subscription.isReportedStale) {
            reportBook(subscription, subscription.book.getTimestampNs(), loop.getNowNs());
        }
    }

    private void reportIfExpired(Subscription subscription) {
        if (!subscription.isReportedStale && loop.getNowNs() > subscription.book.getExpiryNs()) {
            reportBook(subscription, subscription.book.getTimestampNs(), loop.getNowNs());
        }
    }

    private void checkExpiryUnlessPaused() {
        if (connector.isReadEnabled()) {
            reportStaleChanges();
        }
    }

    /** Reports the books that have expired, or have been confirmed again without an update. */
    private void reportStaleChanges() {
        long nowNs = freshness.readClockNs();
        nextExpiryNs = Long.MAX_VALUE;
        hasExpiredBooks = false;
        // Iterates over a copy, because the listener may subscribe or unsubscribe.
        for (Subscription subscription : List.copyOf(subscriptions.values())) {
            Book book = subscription.book;
            if (!subscription.hasImage || book.isMarkedStale()) {
                continue;
            }
            if (subscription.isReportedStale != (nowNs > book.getExpiryNs())) {
                reportBook(subscription, book.getTimestampNs(), nowNs);
            } else {
                trackExpiry(subscription, nowNs);
            }
        }
    }

    private void reportBook(Subscription subscription, long changedSinceNs, long nowNs) {
        trackExpiry(subscription, nowNs);
        // An earlier call of the listener may have unsubscribed.
        if (!subscription.isRemoved) {
            listener.onBook(subscription.book, changedSinceNs);
        }
    }

    private void trackExpiry(Subscription subscription, long nowNs) {
        long expiryNs = subscription.book.getExpiryNs();
        subscription.isReportedStale = subscription.book.isMarkedStale() || nowNs > expiryNs;
        if (subscription.isReportedStale) {
            hasExpiredBooks |= !subscription.book.isMarkedStale();
        } else {
            scheduleExpiryCheck(expiryNs);
        }
    }

    private void scheduleExpiryCheck(long expiryNs) {
        if (expiryNs < nextExpiryNs) {
            nextExpiryNs = expiryNs;
            expiryTimer.schedule(Math.max(MIN_EXPIRY_CHECK_INTERVAL_NS, expiryNs + 1 - loop.getNowNs()));
        }
    }

    private final class ConnectorHandler implements FeedConnector.Handler, DatagramReceiver.Handler {
        private final Set<String> reportedRefusals = new HashSet<>();

        @Override
        public void onActivate(Connection connection) {
            reportedRefusals.clear();
            retransmissionTimeout.onNewConnection();
            connection
                    .append(new OpenFeedEncoder())
                    .formatVersion(PackedBookCodec.FORMAT_VERSION)
                    .intervalMs(conflation.intervalMs())
                    .depth((short) conflation.depth());
            subscriptions.values().forEach(subscription -> subscription.book.detachFromConnection());
            freshness.onActivate(connection);
            if (directoryDownload != null) {
                directoryDownload.restartDownload(connection);
            }
            // A slow reader continues its interrupted pass, instead of first reading the books that it has just read.
            subscriptions.values().stream()
                    .sorted(Comparator.comparingLong(subscription -> subscription.book.getExpiryNs()))
                    .forEach(FeedClient.this::requestImage);
            if (subscribedToAll) {
                sendSubscribe(Symbols.ALL, 0);
            }
            closeDatagrams();
            if (options.transport() == FeedTransport.AUTO) {
                datagrams =
                        new DatagramNegotiator(loop, options, connection, requireNonNull(connector.findServer()), this);
            }
            setExtraIntervalMs(0);
        }

        @Override
        public void onClose() {
            closeDatagrams();
        }

        @Override
        public void onDatagram(boolean followsLoss, boolean isLossFrequent) {
            hasUnrepairedLoss |= followsLoss;
            if (followsLoss && isLossFrequent) {
                retransmissionTimeout.onDatagramLoss(loop.getNowNs());
            }
            connector.onDatagram();
        }

        @Override
        public void onReply() {
            connector.onDatagramPong();
        }

        @Override
        public int getBookCount() {
            return subscriptions.size();
        }

        @Override
        public long getSilenceExtensionNs() {
            return connector.getSilenceExtensionNs();
        }

        @Override
        public boolean isReadEnabled() {
            return connector.isReadEnabled();
        }

        @Override
        public void onInterrupt() {
            // Iterates over a copy, because the listener may subscribe or unsubscribe.
            List.copyOf(subscriptions.values()).forEach(FeedClient.this::markInterrupted);
        }

        @Override
        public long onSilence(long nowNs, boolean awaitsPong) {
            long delayNs = Math.max(
                    awaitsPong ? 0 : retransmissionTimeout.onSilence(nowNs),
                    retransmissionTimeout.getLossyPathDelayNs(nowNs));
            return Math.max(0, delayNs - connector.getSilenceExtensionNs());
        }

        @Override
        public void onPacketLoss() {
            retransmissionTimeout.onPacketLoss();
        }

        @Override
        public void onPong(Connection connection) {
            freshness.sendProbeWithPong(connection, loop.getNowNs());
        }

        @Override
        public void onResume() {
            retransmissionTimeout.onResume();
        }

        @Override
        public void onReadyChange(boolean ready) {
            listener.onReadyChange(ready);
        }

        @Override
        public void onConnectionError(Endpoint server, DisconnectReason reason, String message) {
            boolean isRefusal =
                    reason == DisconnectReason.LOGIN_REJECTED || reason == DisconnectReason.AUTHENTICATION_FAILED;
            if (isRefusal && reportedRefusals.add(message)) {
                listener.onLoginRefused(message);
            }
            listener.onConnectionError(server, reason, message);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case PackedBooksDecoder.TEMPLATE_ID -> onBooks(connection, frame);
                case UpdateTimeDecoder.TEMPLATE_ID ->
                    onUpdateTime(
                            connection,
                            frame.decode(SCRATCH.get().updateTimeDecoder).timeNs());
                case BookConfirmationDecoder.TEMPLATE_ID ->
                    onConfirmation(connection, frame.decode(SCRATCH.get().confirmationDecoder));
                case SubscribeRejectedDecoder.TEMPLATE_ID -> onRejected(frame.decode(new SubscribeRejectedDecoder()));
                case DirectoryEntryDecoder.TEMPLATE_ID -> {
                    if (directoryDownload != null) {
                        directoryDownload.onEntry(connection, frame.decode(new DirectoryEntryDecoder()));
                    }
                }
                case DatagramOfferDecoder.TEMPLATE_ID -> getNegotiator(frame).onOffer(frame);
                case DatagramsStartedDecoder.TEMPLATE_ID -> getNegotiator(frame).onStarted();
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        private DatagramNegotiator getNegotiator(Frame frame) {
            if (datagrams == null) {
                throw frame.createUnexpectedTypeException();
            }
            return datagrams;
        }
    }
}
