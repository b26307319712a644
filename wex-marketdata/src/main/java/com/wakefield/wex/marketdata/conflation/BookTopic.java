package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.collections.ArrayListUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The latest two versions of one symbol's book, and their encodings. A version is read from the source, and encoded,
 * only when a subscriber is about to be sent it, and at most once however many subscribers there are.
 */
public final class BookTopic {
    private final long symbol;
    private final BookSource source;
    private final List<Encoding> encodings = new ArrayList<>();

    // Dirty subscriptions are not listed, so a change costs nothing for subscribers that already have one pending.
    private final ArrayList<Subscription> cleanSubscriptions = new ArrayList<>();
    private Book current;
    private Book previous;
    private long version;
    private int subscriberCount;
    private boolean available;
    private boolean changed;

    /** Encodes books in one wire format. Its identity is the key of a topic's cache. */
    @FunctionalInterface
    public interface Encoder {
        /** Returns bytes that are valid until the next call. */
        DirectBuffer encode(Book previous, Book current);
    }

    private static final class Encoding {
        private final Encoder encoder;
        private final UnsafeBuffer view = new UnsafeBuffer();
        private byte[] bytes = new byte[0];
        private long version;

        Encoding(Encoder encoder) {
            this.encoder = encoder;
        }
    }

    BookTopic(long symbol, BookSource source) {
        this.symbol = symbol;
        this.source = source;
        this.current = new Book(symbol);
        this.previous = new Book(symbol);
    }

    public Book getBook() {
        return current;
    }

    /** Returns the current version in the format of {@code encoder}. */
    public DirectBuffer getEncoding(Encoder encoder) {
        Encoding encoding = findOrAddEncoding(encoder);
        if (encoding.version != version) {
            DirectBuffer encoded = encoder.encode(previous, current);
            int length = encoded.capacity();
            if (encoding.bytes.length < length) {
                encoding.bytes = new byte[BitUtil.findNextPositivePowerOfTwo(length)];
            }
            encoded.getBytes(0, encoding.bytes, 0, length);
            encoding.view.wrap(encoding.bytes, 0, length);
            encoding.version = version;
        }
        return encoding.view;
    }

    long getSymbol() {
        return symbol;
    }

    long getVersion() {
        return version;
    }

    /** Reads a new version if the book has changed. Returns false if the source does not have the book yet. */
    boolean refreshBook() {
        if (changed) {
            Book reused = previous;
            previous = current;
            current = reused;
            source.readBook(previous, current);
            version++;
            changed = false;
            available = true;
        }
        return available;
    }

    void markChanged(long changedSinceNs) {
        changed = subscriberCount > 0;
        for (int index = cleanSubscriptions.size() - 1; index >= 0; index--) {
            Subscription subscription = cleanSubscriptions.remove(index);
            subscription.cleanIndex = Subscription.DIRTY;
            subscription.changedSinceNs = changedSinceNs;
            subscription.session.enqueueDirty(subscription);
        }
    }

    void addClean(Subscription subscription) {
        subscription.cleanIndex = cleanSubscriptions.size();
        cleanSubscriptions.add(subscription);
    }

    void removeClean(Subscription subscription) {
        cleanSubscriptions.get(cleanSubscriptions.size() - 1).cleanIndex = subscription.cleanIndex;
        ArrayListUtil.fastUnorderedRemove(cleanSubscriptions, subscription.cleanIndex);
        subscription.cleanIndex = Subscription.DIRTY;
    }

    void addSubscriber() {
        if (++subscriberCount == 1) {
            source.subscribe(symbol);
        }
    }

    void removeSubscriber() {
        if (--subscriberCount == 0) {
            available = false;
            changed = false;
            source.unsubscribe(symbol);
        }
    }

    private Encoding findOrAddEncoding(Encoder encoder) {
        for (int index = 0; index < encodings.size(); index++) {
            if (encodings.get(index).encoder == encoder) {
                return encodings.get(index);
            }
        }
        Encoding added = new Encoding(encoder);
        encodings.add(added);
        return added;
    }
}
