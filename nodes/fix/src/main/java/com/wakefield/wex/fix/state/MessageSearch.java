package com.wakefield.wex.fix.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.inquiry.FixEvents;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.replication.log.RecordBuffer;
import com.wakefield.wex.replication.log.SegmentFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@link OrderQuery} from the messages that a session has been sent, refusals included. It reads them all,
 * in pages. The cursor is the number of a block.
 */
public final class MessageSearch {
    /** 50 MB. */
    private static final int MAX_BLOCKS_PER_PAGE = 2_048;

    private final OrderQuery query;
    private final UnsafeBuffer clOrdId;
    private final UnsafeBuffer storedId = new UnsafeBuffer();
    private final long[] blockPositions;
    private final @Nullable UnsafeBuffer openBlock;
    private final int openSlotCount;
    private final List<OrderEvent> events = new ArrayList<>();
    private final Frame frame = new Frame();
    private final FixOrderMessageDecoder message = new FixOrderMessageDecoder();

    private MessageSearch(MessageStore store, OrderQuery query) {
        long sealedCount = (store.getLastIndex() + 1) / MessageStore.SLOTS_PER_BLOCK;
        long endNumber = Math.min(sealedCount, query.cursor() + MAX_BLOCKS_PER_PAGE);
        this.query = query;
        this.clOrdId =
                new UnsafeBuffer(Arrays.copyOf(query.clOrdId().getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength()));
        this.blockPositions = LongStream.range(query.cursor(), endNumber)
                .map(number -> store.getBlockPosition(number * MessageStore.SLOTS_PER_BLOCK))
                .toArray();
        this.openBlock = endNumber == sealedCount
                ? new UnsafeBuffer(store.getOpenBlock().byteArray().clone())
                : null;
        this.openSlotCount = (int) ((store.getLastIndex() + 1) % MessageStore.SLOTS_PER_BLOCK);
    }

    /**
     * Copies what the search needs of {@code state}, so that another thread can run it. It blocks, and throws an
     * {@link OperationException} at a block that is damaged or missing.
     */
    public static Function<SegmentFiles, OrderEvents> prepareSearch(FixState state, OrderQuery query) {
        SessionState session = state.findSession(query.session());
        return session == null
                ? files -> OrderEvents.createPage(List.of(), 0, true)
                : new MessageSearch(session.getMessageStore(), query)::readPage;
    }

    /** Returns the latest ClOrdID of each order of {@code session}, or an empty string for one that is unknown. */
    public static List<String> findClOrdIds(FixState state, int session, List<Long> firstOrderIds) {
        SessionState found = state.findSession(session);
        return firstOrderIds.stream()
                .map(firstOrderId -> {
                    Order order = found == null || firstOrderId <= 0 ? null : found.findOwnOrder(firstOrderId);
                    return order == null ? "" : order.read().clOrdId();
                })
                .toList();
    }

    private OrderEvents readPage(SegmentFiles files) {
        RecordBuffer records = new RecordBuffer(BlockLoader.RECORD_LENGTH);
        for (int index = 0; index < blockPositions.length; index++) {
            if (events.size() >= OrderQuery.PAGE_SIZE) {
                return OrderEvents.createPage(events, query.cursor() + index, false);
            }
            long position = blockPositions[index];
            if (records.load(files, position, position + BlockLoader.RECORD_LENGTH) == 0) {
                throw new OperationException("the output log has no intact record at position " + position
                        + "; check that the archive is mounted, and run 'wex journal verify'");
            }
            searchBlock(records.getBuffer(), records.getRecord(0).getPayloadOffset(), MessageStore.SLOTS_PER_BLOCK);
        }
        if (openBlock != null) {
            searchBlock(openBlock, 0, openSlotCount);
        }
        return OrderEvents.createPage(events, query.cursor() + blockPositions.length, openBlock != null);
    }

    /** A frame's attributes continue outside its slot, so this reads only the header and the block. */
    private void searchBlock(DirectBuffer buffer, int blockOffset, int slotCount) {
        for (int slot = 0; slot < slotCount; slot++) {
            int offset = blockOffset + MessageStore.getSlotOffset(slot) + MessageStore.FRAME_OFFSET;
            if (Frame.readLength(buffer, offset) > 0
                    && frame.wrap(buffer, offset).getType() == FixOrderMessageDecoder.TEMPLATE_ID) {
                message.wrap(
                        buffer,
                        offset + Frame.HEADER_LENGTH,
                        FixOrderMessageDecoder.BLOCK_LENGTH,
                        FixOrderMessageDecoder.SCHEMA_VERSION);
                if (matchesQuery()) {
                    events.add(FixEvents.createEvent(query.session(), message));
                }
            }
        }
    }

    private boolean matchesQuery() {
        if (!FixEvents.isEvent(message)
                || !query.matchesTime(message.transactNs())
                || (query.fillsOnly() && !FixEvents.isFill(message))) {
            return false;
        }
        FixOrderDecoder order = message.order();
        return query.matchesIds(order.orderId(), order.firstOrderId())
                || matchesClOrdId(order.offset() + FixOrderDecoder.clOrdIdEncodingOffset())
                || matchesClOrdId(message.offset() + FixOrderMessageDecoder.origClOrdIdEncodingOffset());
    }

    private boolean matchesClOrdId(int offset) {
        if (query.clOrdId().isEmpty()) {
            return false;
        }
        storedId.wrap(message.buffer(), offset, clOrdId.capacity());
        return storedId.compareTo(clOrdId) == 0;
    }
}
