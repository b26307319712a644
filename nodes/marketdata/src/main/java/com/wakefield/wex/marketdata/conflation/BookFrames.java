package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.client.feed.PackedBookCodec;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.BookUpdateEncoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.PackedBookDecoder;
import com.wakefield.wex.protocol.codec.PackedBookEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.OutputBuffer;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The {@code BookUpdate} and {@code PackedBook} frames of a node's topics, shared by its subscribers. */
public final class BookFrames {
    private static final int MAX_BLOCK_LENGTH =
            Math.max(BookUpdateEncoder.BLOCK_LENGTH, PackedBookEncoder.BLOCK_LENGTH);

    /** By book format, from 1. A cache takes memory only once a client uses it. */
    private final EncodingCache[] framesByFormat = new EncodingCache[PackedBookCodec.FORMAT_VERSION];

    private final BookCodec codec = new BookCodec();
    private final BookUpdateEncoder updateEncoder = new BookUpdateEncoder();
    private final PackedBookCodec packedCodec = new PackedBookCodec();
    private final PackedBookEncoder packedEncoder = new PackedBookEncoder();
    private final PackedBookDecoder packedDecoder = new PackedBookDecoder();
    private final Frame appendedFrame = new Frame();
    private final FeedPingEncoder pingEncoder = new FeedPingEncoder();
    private final FeedPongEncoder pongEncoder = new FeedPongEncoder();
    private final UpdateTimeEncoder updateTimeEncoder = new UpdateTimeEncoder();
    private final BookConfirmationEncoder confirmationEncoder = new BookConfirmationEncoder();
    private final byte[] frameBytes = new byte[Frame.HEADER_LENGTH + MAX_BLOCK_LENGTH + BookCodec.MAX_LENGTH];
    private final UnsafeBuffer frame = new UnsafeBuffer();

    /** The output of the session that is sending. Unlike a connection's own buffer, it is in the CPU cache. */
    private final OutputBuffer output = new OutputBuffer();

    public BookFrames(BookTopics topics) {
        Arrays.setAll(
                framesByFormat,
                index -> new EncodingCache(topics, (symbol, book) -> encodeBook(symbol, book, index + 1)));
    }

    /** Returns the frames for a client that knows the book format up to {@code formatVersion}. */
    public EncodingCache getEncodings(int formatVersion) {
        return framesByFormat[Math.max(1, Math.min(formatVersion, PackedBookCodec.FORMAT_VERSION)) - 1];
    }

    public void appendUpdate(DirectBuffer update, long changedSinceNs) {
        int offset = output.claim(update.capacity());
        output.getBuffer().putBytes(offset, update, 0, update.capacity());
        if (appendedFrame.wrap(output.getBuffer(), offset).getType() == PackedBookDecoder.TEMPLATE_ID) {
            long timestampNs = appendedFrame.decode(packedDecoder).timestampNs();
            packedEncoder
                    .wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH)
                    .changeSpanNs(PackedBookCodec.encodeChangeSpanNs(timestampNs, changedSinceNs));
        } else {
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
        return output.getPendingBytes();
    }

    /** Moves the appended frames to the end of {@code datagram}. */
    public void flushTo(DatagramBuffer datagram) {
        datagram.appendFrames(output.getBuffer(), output.getStartOffset(), output.getPendingBytes());
        output.clear();
    }

    /** Writes the appended frames to {@code connection}, and returns whether there were any. */
    public boolean flushTo(Connection connection) {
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

    private DirectBuffer encodeBook(long symbol, Book book, int formatVersion) {
        if (formatVersion == PackedBookCodec.FORMAT_VERSION) {
            encodeFrame(packedEncoder, packedCodec.encodeImage(book))
                    .symbol(symbol)
                    .timestampNs(book.getTimestampNs());
        } else {
            BookCodec.downgradeBook(book, formatVersion);
            encodeFrame(updateEncoder, codec.encodeImage(book)).symbol(symbol).stale(Booleans.encode(book.isStale()));
        }
        return frame;
    }

    private <T extends MessageEncoderFlyweight> T encodeFrame(T encoder, DirectBuffer payload) {
        int payloadOffset = Frame.HEADER_LENGTH + encoder.sbeBlockLength();
        frame.wrap(frameBytes, 0, payloadOffset + payload.capacity());
        frame.putBytes(payloadOffset, payload, 0, payload.capacity());
        return Frame.encode(encoder, frame, 0, payload.capacity());
    }
}
