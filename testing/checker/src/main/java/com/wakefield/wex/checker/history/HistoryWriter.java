package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.nio.ByteOrder;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Records what the clients of one thread send and receive, without allocating. Not thread-safe.
 *
 * <p>Obtain one from {@link HistoryFile} or {@link MemoryHistory}. A session's request IDs must increase within one
 * history, so a restarted client needs a new writer.
 */
public final class HistoryWriter implements AutoCloseable {
    private final BlockSink sink;
    private final AttributeDecoder reportAttributes = new AttributeDecoder();
    private UnsafeBuffer block;

    /** Where the message of the next raw record starts. The block always has room for that record. */
    private int messageOffset = RecordCompressor.RAW_HEADER_LENGTH;

    private boolean closed;

    /** {@code sink} must pass its blocks to a {@link RecordCompressor}. */
    HistoryWriter(BlockSink sink) {
        this.sink = sink;
        this.block = sink.claimBlock();
    }

    /** Records a request of the application, with the request ID that it has on the wire. */
    public void recordRequest(int session, RequestDecoder request, Attributes attributes, long intendedTimeNs) {
        putBody(request.buffer(), request.offset(), RequestDecoder.ENCODED_LENGTH);
        appendRecord(HistoryFormat.REQUEST, session, intendedTimeNs, attributes);
    }

    /**
     * Records that the requests so far have been written to their sockets, which makes the checker time them. The two
     * limits apply to orders that state no deadline.
     *
     * @param maxTransitNs the transit allowance, and the longest time that the network may take to the exchange
     * @param maxBacklogCount a request behind more unanswered ones may not have fit in the gateway's socket buffer
     */
    public void recordFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, maxTransitNs, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.FLUSH, maxBacklogCount, timeNs);
    }

    /**
     * Records that the later orders of {@code session} state a deadline {@code maxDelayNs} after they are sent. While
     * it is 0, they are held, and sent at the time of the next such record.
     */
    public void recordMaxOrderDelay(int session, long maxDelayNs, long timeNs) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, maxDelayNs, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.MAX_ORDER_DELAY, session, timeNs);
    }

    /** Records that the unanswered requests of {@code session} may reach a gateway at any later time. */
    public void recordSendInterrupted(int session, long timeNs) {
        appendRecord(HistoryFormat.SEND_INTERRUPTED, session, timeNs);
    }

    /** Records a report. {@code receivingSession} differs from the report's session for a drop copy. */
    public void recordReport(int receivingSession, ReportDecoder report, long arrivalTimeNs) {
        putBody(report.buffer(), report.offset(), ReportDecoder.BLOCK_LENGTH);
        // The difference is almost always 0, which takes no space.
        appendRecord(
                HistoryFormat.REPORT,
                receivingSession - report.session(),
                arrivalTimeNs,
                reportAttributes.wrap(report));
    }

    /** Records the start or resumption of a stream, after each login. */
    public void recordStreamOpened(int receivingSession, StreamOpenedDecoder stream, long arrivalTimeNs) {
        putBody(stream.buffer(), stream.offset(), HistoryFormat.STREAM_OPENED_LENGTH);
        appendRecord(HistoryFormat.STREAM_OPENED, receivingSession, arrivalTimeNs);
    }

    /**
     * Records the arrival of a FIX message, whether or not it is in sequence. It precedes the report that the message
     * carries, and marks {@code session} as a FIX session.
     *
     * @param nextSeqNum the NewSeqNo of a gap fill, otherwise {@code msgSeqNum + 1}
     */
    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
    public void recordFixMessage(
            int session, FixDelivery delivery, long msgSeqNum, long nextSeqNum, long arrivalTimeNs) {
        block.putInt(messageOffset + HistoryFormat.DELIVERY_OFFSET, delivery.ordinal(), ByteOrder.LITTLE_ENDIAN);
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, msgSeqNum, ByteOrder.LITTLE_ENDIAN);
        block.putLong(
                messageOffset + HistoryFormat.SEQ_NUM_COUNT_OFFSET, nextSeqNum - msgSeqNum, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.FIX_MESSAGE, session, arrivalTimeNs);
    }

    /** Records that {@code subscriber} follows {@code symbol} from now on. */
    public void recordSubscription(int subscriber, long symbol, long timeNs) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, symbol, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.SUBSCRIPTION, subscriber, timeNs);
    }

    /** Records a book with up to {@code depth} levels a side, by its {@link BookDigest}. */
    public void recordBook(
            int subscriber, long symbol, long symbolSequence, int depth, long digest, long arrivalTimeNs) {
        block.putInt(messageOffset + HistoryFormat.DEPTH_OFFSET, depth, ByteOrder.LITTLE_ENDIAN);
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, symbol, ByteOrder.LITTLE_ENDIAN);
        block.putLong(messageOffset + HistoryFormat.SYMBOL_SEQUENCE_OFFSET, symbolSequence, ByteOrder.LITTLE_ENDIAN);
        block.putLong(messageOffset + HistoryFormat.DIGEST_OFFSET, digest, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.BOOK, subscriber, arrivalTimeNs);
    }

    /**
     * Records whether the following books of {@code symbol} are marked stale. Until the first call, that is unknown.
     */
    public void recordStaleMark(int subscriber, long symbol, boolean stale, long timeNs) {
        block.putInt(messageOffset + HistoryFormat.STALE_OFFSET, stale ? 1 : 0, ByteOrder.LITTLE_ENDIAN);
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, symbol, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.STALE_MARK, subscriber, timeNs);
    }

    /**
     * Records that the thread of this history's subscribers did not run for {@code durationNs} before {@code timeNs}.
     */
    public void recordRecorderPaused(long durationNs, long timeNs) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, durationNs, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.RECORDER_PAUSED, 0, timeNs);
    }

    /** Records that injected faults leave a feed no path, which excuses the subscribers that have just resumed. */
    public void recordInjectedOutage(long timeNs) {
        appendRecord(HistoryFormat.INJECTED_OUTAGE, 0, timeNs);
    }

    /** Extends the catch-up limit of a rate-limited subscriber by the time it needs to read one image of its books. */
    public void recordCatchUpAllowance(int subscriber, long allowanceNs, long timeNs) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET, allowanceNs, ByteOrder.LITTLE_ENDIAN);
        appendRecord(HistoryFormat.CATCH_UP_ALLOWANCE, subscriber, timeNs);
    }

    /** Records that {@code subscriber} pauses or disconnects, which cancels its catch-up deadlines after that time. */
    public void recordReadingStopped(int subscriber, long timeNs) {
        appendRecord(HistoryFormat.READING_STOPPED, subscriber, timeNs);
    }

    /** Records that {@code subscriber} reads again, which sets a catch-up deadline. */
    public void recordReadingResumed(int subscriber, long timeNs) {
        appendRecord(HistoryFormat.READING_RESUMED, subscriber, timeNs);
    }

    /** Records that load eased or ended, which sets a catch-up deadline for each reading subscriber of this history. */
    public void recordLoadEased(long timeNs) {
        appendRecord(HistoryFormat.LOAD_EASED, 0, timeNs);
    }

    /** Marks the history as complete and waits until it is stored. */
    @Override
    public void close() {
        if (!closed) {
            appendRecord(HistoryFormat.END, 0, 0);
            commitBlock();
            closed = true;
            sink.close();
        }
    }

    private void putBody(DirectBuffer buffer, int bodyOffset, int length) {
        block.putLong(messageOffset + HistoryFormat.BODY_OFFSET + length, 0); // Clears the padding of the last word.
        block.putBytes(messageOffset + HistoryFormat.BODY_OFFSET, buffer, bodyOffset, length);
    }

    private void appendRecord(byte type, int client, long timeNs) {
        appendRecord(type, client, timeNs, Attributes.NONE);
    }

    private void appendRecord(byte type, int client, long timeNs, Attributes attributes) {
        if (closed) {
            throw new IllegalStateException("the history is closed");
        }
        int offset = messageOffset - RecordCompressor.RAW_HEADER_LENGTH;
        block.putInt(offset, type);
        block.putInt(offset + RecordCompressor.ATTRIBUTES_LENGTH_OFFSET, attributes.getLength());
        block.putLong(messageOffset + HistoryFormat.TIME_OFFSET, timeNs, ByteOrder.LITTLE_ENDIAN);
        block.putInt(messageOffset + HistoryFormat.CLIENT_OFFSET, client, ByteOrder.LITTLE_ENDIAN);
        attributes.copyTo(block, offset + RecordCompressor.computeAttributesOffset(type));
        messageOffset += RecordCompressor.computeRawLength(type, attributes.getLength());
        if (messageOffset + RecordCompressor.MAX_RAW_LENGTH > block.capacity()) {
            commitBlock();
            messageOffset = RecordCompressor.RAW_HEADER_LENGTH;
            claimBlock();
        }
        // Most types leave half of this word unused, and its old contents would take space.
        block.putLong(messageOffset + HistoryFormat.CLIENT_OFFSET, 0);
    }

    private void commitBlock() {
        block.putInt(messageOffset - RecordCompressor.RAW_HEADER_LENGTH, RecordCompressor.NO_RECORD);
        sink.commitBlock(block);
    }

    /** After a failure, the previous block belongs to the sink, so this history ends. */
    private void claimBlock() {
        try {
            block = sink.claimBlock();
        } catch (RuntimeException e) {
            closed = true;
            CloseHelper.quietClose(sink::close);
            throw e;
        }
    }
}
