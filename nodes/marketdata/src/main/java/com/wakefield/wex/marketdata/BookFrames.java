package com.wakefield.wex.marketdata;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.EncodingCache;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.BookUpdateEncoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.OutputBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The {@code BookUpdate} frames of a node's topics, shared by its subscribers. */
final class BookFrames {
    private static final int PAYLOAD_OFFSET = Frame.HEADER_LENGTH + BookUpdateEncoder.BLOCK_LENGTH;

    /** By book format, from 1. A cache takes memory only once a client uses it. */
    private final EncodingCache[] framesByFormat = new EncodingCache[BookCodec.FORMAT_VERSION];

    private final BookCodec codec = new BookCodec();
    private final BookUpdateEncoder updateEncoder = new BookUpdateEncoder();
    private final FeedPingEncoder pingEncoder = new FeedPingEncoder();
    private final UpdateTimeEncoder updateTimeEncoder = new UpdateTimeEncoder();
    private final BookConfirmationEncoder confirmationEncoder = new BookConfirmationEncoder();
    private final byte[] frameBytes = new byte[PAYLOAD_OFFSET + BookCodec.MAX_LENGTH];
    private final UnsafeBuffer frame = new UnsafeBuffer();

    /** The output of the session that is sending. Unlike a connection's own buffer, it is in the CPU cache. */
    private final OutputBuffer output = new OutputBuffer();

    BookFrames(BookTopics topics) {
        Arrays.setAll(
                framesByFormat,
                index -> new EncodingCache(topics, (symbol, book) -> {
                    BookCodec.downgradeBook(book, index + 1);
                    return encodeFrame(symbol, book);
                }));
    }

    /** Returns the frames for a client that knows the book format up to {@code formatVersion}. */
    EncodingCache getEncodings(int formatVersion) {
        return framesByFormat[Math.max(1, Math.min(formatVersion, BookCodec.FORMAT_VERSION)) - 1];
    }

    void appendUpdate(DirectBuffer update, long changedSinceNs) {
        int offset = output.claim(update.capacity());
        output.getBuffer().putBytes(offset, update, 0, update.capacity());
        updateEncoder.wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH).changedSinceNs(changedSinceNs);
    }

    void appendPing(long position) {
        appendMessage(pingEncoder).position(position);
    }

    void appendUpdateTime(long timeNs) {
        appendMessage(updateTimeEncoder).timeNs(timeNs);
    }

    void appendConfirmation(long timeNs, int lagMs) {
        appendMessage(confirmationEncoder).timeNs(timeNs).lagMs(lagMs);
    }

    /** Writes the appended frames to {@code connection}, and returns whether there were any. */
    boolean flushTo(Connection connection) {
        boolean hasOutput = output.getPendingBytes() > 0;
        if (hasOutput) {
            connection.sendFrames(output);
        }
        return hasOutput;
    }

    private <T extends MessageEncoderFlyweight> T appendMessage(T encoder) {
        int offset = output.claim(Frame.HEADER_LENGTH + encoder.sbeBlockLength());
        return Frame.encode(encoder, output.getBuffer(), offset, 0);
    }

    private DirectBuffer encodeFrame(long symbol, Book book) {
        DirectBuffer payload = codec.encodeImage(book);
        frame.wrap(frameBytes, 0, PAYLOAD_OFFSET + payload.capacity());
        Frame.encode(updateEncoder, frame, 0, payload.capacity()).symbol(symbol).stale(Booleans.encode(book.isStale()));
        frame.putBytes(PAYLOAD_OFFSET, payload, 0, payload.capacity());
        return frame;
    }
}
