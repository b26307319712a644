package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookUpdateBatchDecoder;
import com.wakefield.wex.protocol.codec.BookUpdateDecoder;
import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectedDecoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongObjConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the books of the subscribed symbols current, through any one of a list of relays. It fails over by itself,
 * marks books as stale meanwhile, and never lets a book's sequence decrease. Use it only on its event loop's thread;
 * thousands of clients can share one loop.
 */
public final class FeedClient implements AutoCloseable {
    /** Up to this many books are all prefetched when a read has an update, because most of them usually follow. */
    private static final int MAX_PREFETCHED_BOOK_COUNT = 32;

    /** The codec's scratch memory is shared, so that it stays in the CPU cache when a thread has many clients. */
    private static final ThreadLocal<BookCodec> CODEC = ThreadLocal.withInitial(BookCodec::new);

    private final Conflation conflation;
    private final FeedListener listener;
    private final FeedConnector connector;
    private final Long2ObjectHashMap<Subscription> subscriptions = new Long2ObjectHashMap<>();
    private final BookPrefetcher prefetcher = new BookPrefetcher();
    private final LongObjConsumer<Subscription> prefetchAction = (symbol, subscription) -> prefetchBook(subscription);
    private final LongArrayList batchSymbols = new LongArrayList();
    private final List<@Nullable Subscription> batchSubscriptions = new ArrayList<>();
    private final Frame batchedFrame = new Frame();
    private final BookUpdateBatchDecoder batchDecoder = new BookUpdateBatchDecoder();
    private final BookUpdateDecoder updateDecoder = new BookUpdateDecoder();
    private final FeedPingDecoder pingDecoder = new FeedPingDecoder();
    private final FeedPongEncoder pongEncoder = new FeedPongEncoder();
    private boolean subscribedToAll;
    private long prefetchedReadNs;

    private static final class Subscription {
        private final Book book;
        private boolean hasImage;

        Subscription(long symbol) {
            book = new Book(symbol);
        }
    }

    /** Starts to connect. Subscriptions can be made at once. */
    public FeedClient(EventLoop loop, FeedOptions options, FeedListener listener) {
        this.conflation = options.conflation();
        this.listener = listener;
        this.connector = new FeedConnector(loop, options, new ConnectorHandler(), listener);
    }

    /** Subscribes to a symbol in the wire form of {@link Symbols}, or to {@link Symbols#ALL}. May be repeated. */
    public void subscribe(long symbol) {
        if (symbol == Symbols.ALL) {
            subscribedToAll = true;
            sendSubscribe(symbol, 0);
        } else {
            requestImage(subscriptions.computeIfAbsent(symbol, Subscription::new));
        }
    }

    /**
     * Drops the book of {@code symbol}, or every book for {@link Symbols#ALL}.
     *
     * @throws IllegalStateException for a single symbol, while subscribed to all
     */
    public void unsubscribe(long symbol) {
        if (symbol == Symbols.ALL) {
            subscribedToAll = false;
            subscriptions.clear();
        } else if (subscribedToAll) {
            throw new IllegalStateException(
                    "cannot unsubscribe from " + Symbols.decode(symbol) + " while subscribed to all symbols");
        }
        subscriptions.remove(symbol);
        Connection connection = connector.findConnection();
        if (connection != null) {
            connection.append(new UnsubscribeBookEncoder()).symbol(symbol);
        }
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

    @Override
    public void close() {
        connector.close();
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

    private void prefetchBook(@Nullable Subscription subscription) {
        if (subscription != null) {
            prefetcher.prefetchBook(subscription.book, conflation.depth());
        }
    }

    private void prefetchOncePerRead(Connection connection) {
        if (prefetchedReadNs != connection.getLastFrameNs() && subscriptions.size() <= MAX_PREFETCHED_BOOK_COUNT) {
            prefetchedReadNs = connection.getLastFrameNs();
            subscriptions.forEachLong(prefetchAction);
        }
    }

    // Each step has a loop of its own, so that the cache misses of the books overlap.
    private void onBatch(Frame batch) {
        batchSymbols.clear();
        batchSubscriptions.clear();
        int startOffset = batch.getPayloadOffset(batch.decode(batchDecoder));
        int endOffset = batch.getOffset() + batch.getLength();
        for (int offset = startOffset; offset < endOffset; offset += batchedFrame.getLength()) {
            if (endOffset - offset < Frame.HEADER_LENGTH
                    || batchedFrame.wrap(batch.getBuffer(), offset).getLength() > endOffset - offset
                    || batchedFrame.getType() != BookUpdateDecoder.TEMPLATE_ID) {
                throw new ProtocolException(
                        "BookUpdateBatch has no whole BookUpdate at payload offset " + (offset - startOffset));
            }
            batchSymbols.addLong(batchedFrame.decode(updateDecoder).symbol());
        }
        for (int index = 0; index < batchSymbols.size(); index++) {
            batchSubscriptions.add(subscriptions.get(batchSymbols.getLong(index)));
        }
        for (int index = 0; index < batchSubscriptions.size(); index++) {
            prefetchBook(batchSubscriptions.get(index));
        }
        for (int offset = startOffset; offset < endOffset; offset += batchedFrame.getLength()) {
            onUpdate(batchedFrame.wrap(batch.getBuffer(), offset));
        }
    }

    private void onUpdate(Frame frame) {
        BookUpdateDecoder update = frame.decode(updateDecoder);
        Subscription subscription = subscriptions.get(update.symbol());
        if (subscription == null) {
            if (!subscribedToAll) {
                return;
            }
            subscription = new Subscription(update.symbol());
            subscriptions.put(update.symbol(), subscription);
        }
        Book book = subscription.book;
        long changedSinceNs = update.changedSinceNs() != 0 ? update.changedSinceNs() : book.getTimestampNs();
        if (CODEC.get()
                .applyUpdate(frame.getBuffer(), frame.getPayloadOffset(update), frame.getPayloadLength(update), book)) {
            subscription.hasImage = true;
            book.setStale(Booleans.decode(update.stale()));
            listener.onBook(book, changedSinceNs);
        } else {
            requestImage(subscription);
            markStale(subscription);
        }
    }

    private void onRejected(SubscribeRejectedDecoder rejected) {
        if (subscribedToAll || subscriptions.containsKey(rejected.symbol())) {
            listener.onSubscribeRejected(rejected.symbol(), rejected.reason());
        }
    }

    private void markStale(Subscription subscription) {
        Book book = subscription.book;
        if (subscription.hasImage && !book.isStale()) {
            book.setStale(true);
            listener.onBook(book, book.getTimestampNs());
        }
    }

    private final class ConnectorHandler implements FeedConnector.Handler {
        @Override
        public void onActivate(Connection connection) {
            connection
                    .append(new OpenFeedEncoder())
                    .intervalMs(conflation.intervalMs())
                    .depth((short) conflation.depth());
            onResume();
            if (subscribedToAll) {
                sendSubscribe(Symbols.ALL, 0);
            }
        }

        @Override
        public void onInterrupt() {
            // Iterates over a copy, because the listener may subscribe or unsubscribe.
            List.copyOf(subscriptions.values()).forEach(FeedClient.this::markStale);
        }

        @Override
        public void onResume() {
            subscriptions.values().forEach(FeedClient.this::requestImage);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case BookUpdateDecoder.TEMPLATE_ID -> {
                    prefetchOncePerRead(connection);
                    onUpdate(frame);
                }
                case BookUpdateBatchDecoder.TEMPLATE_ID -> onBatch(frame);
                case FeedPingDecoder.TEMPLATE_ID -> {
                    long position = frame.decode(pingDecoder).position();
                    connection.append(pongEncoder).position(position);
                    // The server infers the read rate from the timing of pongs, so they must not be batched.
                    connection.flush();
                }
                case SubscribeRejectedDecoder.TEMPLATE_ID -> onRejected(frame.decode(new SubscribeRejectedDecoder()));
                default -> throw frame.createUnexpectedTypeException();
            }
        }
    }
}
