package com.wakefield.wex.load;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** Sends the workload rows of one thread's sessions, which the reading thread passes through a bounded queue. */
final class WorkloadSource implements RequestSource {
    private static final int QUEUE_LENGTH = 8 << 20;
    private static final int ROW_TYPE = 1;
    private static final int TIME_OFFSET = 0;
    private static final int SESSION_OFFSET = 8;
    private static final int REQUEST_OFFSET = 16;
    private static final int ROW_LENGTH = REQUEST_OFFSET + RequestDecoder.ENCODED_LENGTH;

    private final RingBuffer queue = new OneToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(QUEUE_LENGTH + RingBufferDescriptor.TRAILER_LENGTH)));
    private final UnsafeBuffer row = new UnsafeBuffer(new byte[ROW_LENGTH + Attributes.MAX_ORDER_LENGTH]);
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final RequestDecoder request = new RequestDecoder().wrap(row, REQUEST_OFFSET);
    private final MessageHandler rowCopier = (type, buffer, offset, length) -> {
        row.putBytes(0, buffer, offset, length);
        attributes.wrap(row, ROW_LENGTH, length - ROW_LENGTH);
    };
    private final List<LoadSession> sessions;
    private final List<OrderIdAliases> aliases;
    private final Int2IntHashMap sessionIndexes = new Int2IntHashMap(-1);
    private final List<Listing> listings;
    private final Long2LongHashMap symbolIndexes = new Long2LongHashMap(LoadSession.NO_TAG);
    private final SymbolLocks symbolLocks;
    private final boolean ordered;
    private boolean hasRow;
    private volatile boolean endOfRows;

    WorkloadSource(List<LoadSession> sessions, List<Listing> listings, boolean ordered) {
        this.sessions = sessions;
        this.aliases =
                Stream.generate(OrderIdAliases::new).limit(sessions.size()).toList();
        this.listings = listings;
        this.ordered = ordered;
        this.symbolLocks = new SymbolLocks(listings.size());
        sessions.forEach(session -> sessionIndexes.put(session.getAccount().session(), session.getIndex()));
        for (int index = 0; index < listings.size(); index++) {
            symbolIndexes.put(Symbols.encode(listings.get(index).symbol()), index);
        }
        symbolIndexes.put(Symbols.ALL, symbolLocks.getAllSymbolsIndex());
    }

    /** Queues a row, on the reading thread. Returns false if the queue is full. */
    boolean offerRow(long timeNs, int session, RequestDecoder rowRequest, Attributes rowAttributes) {
        int offset = queue.tryClaim(ROW_TYPE, ROW_LENGTH + rowAttributes.getLength());
        if (offset < 0) {
            return false;
        }
        queue.buffer().putLong(offset + TIME_OFFSET, timeNs);
        queue.buffer().putInt(offset + SESSION_OFFSET, session);
        Requests.copy(rowRequest, new RequestEncoder().wrap(queue.buffer(), offset + REQUEST_OFFSET));
        rowAttributes.copyTo(queue.buffer(), offset + ROW_LENGTH);
        queue.commit(offset);
        return true;
    }

    void markEndOfRows() {
        endOfRows = true;
    }

    /** While the reading thread is behind, returns the time of the previous row. */
    @Override
    public long getNextTimeNs() {
        hasRow = hasRow || queue.read(rowCopier, 1) > 0;
        return !hasRow && endOfRows && queue.size() == 0 ? EXHAUSTED : row.getLong(TIME_OFFSET);
    }

    @Override
    public boolean sendNext() {
        if (!hasRow) {
            return false;
        }
        int sessionIndex = sessionIndexes.get(row.getInt(SESSION_OFFSET));
        int symbolIndex = (int) symbolIndexes.get(request.symbol());
        int tag = ordered ? symbolIndex : LoadSession.NO_TAG;
        if (tag != LoadSession.NO_TAG && !symbolLocks.tryAcquire(symbolIndex, sessionIndex)) {
            return false;
        }
        LoadSession session = sessions.get(sessionIndex);
        long firstOrderId = aliases.get(sessionIndex).getFirstId(request.firstOrderId());
        if (request.action() == Action.REPLACE
                && request.orderId() > Math.max(session.getHighestOrderId(), firstOrderId)) {
            aliases.get(sessionIndex).addAlias(firstOrderId, request.orderId());
        }
        Requests.copy(request, session.getRequestEncoder()).firstOrderId(firstOrderId);
        boolean isListed = symbolIndex >= 0 && symbolIndex < listings.size();
        int partition = isListed ? listings.get(symbolIndex).partition() : NodeConfig.NO_PARTITION;
        session.sendRequest(row.getLong(TIME_OFFSET), partition, tag, attributes);
        hasRow = false;
        return true;
    }

    @Override
    public void onReport(LoadSession session, ReportDecoder report, int tag) {
        if (tag != LoadSession.NO_TAG) {
            symbolLocks.release(tag);
        }
        switch (report.reportType()) {
            case REPLACED, CANCELED, FILLED -> {
                if (report.leavesQuantity() == 0) {
                    aliases.get(session.getIndex()).removeOrder(report.firstOrderId());
                }
            }
            case NOT_OPEN -> {
                // Only a replace has a price. A resent partial cancel carries the ID of another request.
                if (report.price() != 0) {
                    aliases.get(session.getIndex()).removeAlias(report.orderId());
                }
            }
            default -> {}
        }
    }
}
