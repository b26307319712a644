package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.client.feed.PackedBookCodec;
import com.wakefield.wex.client.feed.PackedBookList;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.BookUpdateEncoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.PackedBooksEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The {@code BookUpdate} and {@code PackedBooks} frames of a node's topics, shared by its subscribers. */
public final class BookFrames {
    /** The most by which {@link #appendUpdate} increases {@link #getLength} beyond the length of its update. */
    public static final int MAX_UPDATE_GROWTH = Frame.HEADER_LENGTH + PackedBookList.MAX_ENTRY_GROWTH;

    private static final int IMAGE_OFFSET = Frame.HEADER_LENGTH + BookUpdateEncoder.BLOCK_LENGTH;

    /** By book format, from 1. A cache takes memory only once a client uses it. */
    private final EncodingCache[] framesByFormat = new EncodingCache[PackedBookCodec.FORMAT_VERSION - 1];

    private final EncodingCache packedEntries;

    private final BookCodec codec = new BookCodec();
    private final BookUpdateEncoder updateEncoder = new BookUpdateEncoder();
    private final PackedBooksEncoder booksEncoder = new PackedBooksEncoder();

    /** The books that follow {@link #output}, and are not in a frame yet. */
    private final PackedBookList packedBooks = new PackedBookList();

    private final FeedPingEncoder pingEncoder = new FeedPingEncoder();
    private final FeedPongEncoder pongEncoder = new FeedPongEncoder();
    private final UpdateTimeEncoder updateTimeEncoder = new UpdateTimeEncoder();
    private final BookConfirmationEncoder confirmationEncoder = new BookConfirmationEncoder();
    private final byte[] frameBytes = new byte[IMAGE_OFFSET + BookCodec.MAX_LENGTH];
    private final UnsafeBuffer frame = new UnsafeBuffer();

    /** The output of the session that is sending. Unlike a connection's own buffer, it is in the CPU cache. */
    private final OutputBuffer output = new OutputBuffer();

    public BookFrames(BookTopics topics) {
        Arrays.setAll(
                framesByFormat,
                index -> new EncodingCache(topics, (symbol, book) -> encodeBookUpdate(symbol, book, index + 1)));
        packedEntries = new EncodingCache(topics, packedBooks::encodeEntry);
    }

    /** Returns the frames for a client that knows the book format up to {@code formatVersion}. */
    public EncodingCache getEncodings(int formatVersion) {
        return formatVersion >= PackedBookCodec.FORMAT_VERSION
                ? packedEntries
                : framesByFormat[Math.max(1, formatVersion) - 1];
    }

    /** Appends a result of {@code encodings}. */
    public void appendUpdate(EncodingCache encodings, DirectBuffer update, long changedSinceNs) {
        if (encodings == packedEntries) {
            packedBooks.appendEntry(update, changedSinceNs);
            if (packedBooks.isFull()) {
                framePackedBooks();
            }
        } else {
            int offset = output.claim(update.capacity());
            output.getBuffer().putBytes(offset, update, 0, update.capacity());
            updateEncoder.wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH).changedSinceNs(changedSinceNs);
        }
    }

    public void appendPing(long position) {
        appendMessage(pingEncoder).position(position);
    }

    public void appendPong() {
        appendMessage(pongEncoder).position(0);
    }

    public void appendUpdateTime(long timeNs) {
        appendMessage(updateTimeEncoder).timeNs(timeNs);
    }

    public void appendConfirmation(long timeNs, int lagMs, int extraIntervalMs) {
        appendMessage(confirmationEncoder).timeNs(timeNs).lagMs(lagMs).extraIntervalMs(extraIntervalMs);
    }

    /** Returns the length of the appended frames. */
    public int getLength() {
        return output.getPendingBytes()
                + (packedBooks.getLength() > 0 ? Frame.HEADER_LENGTH + packedBooks.getLength() : 0);
    }

    /** Moves the appended frames to the end of {@code datagram}. */
    public void flushTo(DatagramBuffer datagram) {
        framePackedBooks();
        datagram.appendFrames(output.getBuffer(), output.getStartOffset(), output.getPendingBytes());
        output.clear();
    }

    /** Writes the appended frames to {@code connection}, and returns whether there were any. */
    public boolean flushTo(Connection connection) {
        framePackedBooks();
        boolean hasOutput = output.getPendingBytes() > 0;
        if (hasOutput) {
            connection.sendFrames(output);
        }
        return hasOutput;
    }

    private <T extends MessageEncoderFlyweight> T appendMessage(T encoder) {
        framePackedBooks();
        int offset = output.claim(Frame.HEADER_LENGTH + encoder.sbeBlockLength());
        return Frame.encode(encoder, output.getBuffer(), offset, 0);
    }

    private void framePackedBooks() {
        if (packedBooks.getLength() > 0) {
            DirectBuffer payload = packedBooks.takePayload();
            int offset = output.claim(Frame.HEADER_LENGTH + payload.capacity());
            Frame.encode(booksEncoder, output.getBuffer(), offset, payload.capacity());
            output.getBuffer().putBytes(offset + Frame.HEADER_LENGTH, payload, 0, payload.capacity());
        }
    }

    private DirectBuffer encodeBookUpdate(long symbol, Book book, int formatVersion) {
        BookCodec.downgradeBook(book, formatVersion);
        DirectBuffer image = codec.encodeImage(book);
        frame.wrap(frameBytes, 0, IMAGE_OFFSET + image.capacity());
        frame.putBytes(IMAGE_OFFSET, image, 0, image.capacity());
        Frame.encode(updateEncoder, frame, 0, image.capacity()).symbol(symbol).stale(Booleans.encode(book.isStale()));
        return frame;
    }
}
