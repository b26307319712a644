package com.wakefield.wex.fix.inquiry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.fix.store.BlockLoader;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageDecoder;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@link OrderQuery} from the messages that a session has been sent, refusals included. It reads them all,
 * in pages. All News messages of the time range match, since they can void any order's reports.
 *
 * <p>The cursor's low 32 bits are a message index. A trade cancel refers to its fill, whose block only the state's
 * thread can locate. So the page ends there, and the cursor's high bits have that block's number plus 1.
 */
public final class MessageSearch {
    /** 50 MB. */
    private static final int MAX_BLOCKS_PER_PAGE = 2_048;

    private static final int SLOTS_PER_BLOCK = MessageStore.SLOTS_PER_BLOCK;

    private final OrderQuery query;
    private final UnsafeBuffer clOrdId;
    private final UnsafeBuffer storedId = new UnsafeBuffer();
    private final long firstIndex;
    private final long messageCount;
    private final long fillBlockNumber;
    private final Map<Long, Long> positionsByBlockNumber = new HashMap<>();
    private final UnsafeBuffer openBlock;
    private final List<OrderEvent> events = new ArrayList<>();
    private final Frame frame = new Frame();
    private final FixOrderMessageDecoder message = new FixOrderMessageDecoder();

    private MessageSearch(MessageStore store, OrderQuery query) {
        this.query = query;
        this.clOrdId =
                new UnsafeBuffer(Arrays.copyOf(query.clOrdId().getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength()));
        this.firstIndex = Integer.toUnsignedLong((int) query.cursor());
        this.messageCount = store.getLastIndex() + 1;
        this.fillBlockNumber = (query.cursor() >>> Integer.SIZE) - 1;
        this.openBlock = new UnsafeBuffer(store.getOpenBlock().byteArray().clone());
        long firstBlockNumber = firstIndex / SLOTS_PER_BLOCK;
        LongStream.concat(
                        LongStream.of(fillBlockNumber),
                        LongStream.range(firstBlockNumber, firstBlockNumber + MAX_BLOCKS_PER_PAGE))
                .filter(number -> number >= 0 && number < messageCount / SLOTS_PER_BLOCK)
                .forEach(
                        number -> positionsByBlockNumber.put(number, store.getBlockPosition(number * SLOTS_PER_BLOCK)));
    }

    /**
     * Copies what the search needs of {@code state}, so that another thread can run it. It blocks, and throws an
     * {@link OperationException} at a block that is damaged or missing.
     */
    public static Function<SegmentFiles, OrderEvents> prepareSearch(FixState state, OrderQuery query) {
        SessionState session = state.findSession(query.session());
        return session == null || session.isDropCopy()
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
        DirectBuffer fillBlock = loadBlock(files, fillBlockNumber, new RecordBuffer(BlockLoader.RECORD_LENGTH));
        RecordBuffer records = new RecordBuffer(BlockLoader.RECORD_LENGTH);
        DirectBuffer block = null;
        for (long index = firstIndex; index < messageCount; index++) {
            if (block == null || index % SLOTS_PER_BLOCK == 0) {
                block = loadBlock(files, index / SLOTS_PER_BLOCK, records);
            }
            if (block == null || events.size() >= OrderQuery.PAGE_SIZE) {
                return OrderEvents.createPage(events, index, false);
            }

            int type = wrapMessage(block, index);
            if (type == FixOrderMessageDecoder.TEMPLATE_ID) {
                collectOrderMessage();
            } else if (type == FixSessionMessageDecoder.TEMPLATE_ID && !query.fillsOnly()) {
                collectNews(block.getLong(MessageStore.getSlotOffset(index)));
            } else if (type == FixTradeCancelMessageDecoder.TEMPLATE_ID && !query.fillsOnly()) {
                FixTradeCancelMessageDecoder cancel = frame.decode(new FixTradeCancelMessageDecoder());
                long blockNumber = cancel.fillIndex() / SLOTS_PER_BLOCK;
                if (fillBlock == null || blockNumber != fillBlockNumber) {
                    return OrderEvents.createPage(events, ((blockNumber + 1) << Integer.SIZE) | index, false);
                }
                collectTradeCancel(cancel, fillBlock);
            }
        }
        return OrderEvents.createPage(events, messageCount, true);
    }

    /** Returns null if this page does not have the position of block {@code number}. */
    private @Nullable DirectBuffer loadBlock(SegmentFiles files, long number, RecordBuffer records) {
        Long position = positionsByBlockNumber.get(number);
        if (position == null) {
            return number == messageCount / SLOTS_PER_BLOCK ? openBlock : null;
        }
        if (records.load(files, position, position + BlockLoader.RECORD_LENGTH) == 0) {
            throw new OperationException("the output log has no intact record at position " + position
                    + "; check that the archive is mounted, and run 'wex journal verify'");
        }
        return new UnsafeBuffer(
                records.getBuffer(), records.getRecord(0).getPayloadOffset(), MessageStore.BLOCK_LENGTH);
    }

    /**
     * Returns the type of message {@code index}, or 0 for an empty slot. An order message's attributes continue outside
     * its slot, so {@code message} has only its fixed fields.
     */
    private int wrapMessage(DirectBuffer block, long index) {
        int offset = MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET;
        message.wrap(
                block,
                offset + Frame.HEADER_LENGTH,
                FixOrderMessageDecoder.BLOCK_LENGTH,
                FixOrderMessageDecoder.SCHEMA_VERSION);
        return Frame.readLength(block, offset) > 0 ? frame.wrap(block, offset).getType() : 0;
    }

    private void collectOrderMessage() {
        if (FixEvents.isEvent(message)
                && query.matchesTime(message.transactNs())
                && (!query.fillsOnly() || FixEvents.isFill(message))
                && matchesIds()) {
            events.add(FixEvents.createEvent(query.session(), message));
        }
    }

    private void collectNews(long timeNs) {
        FixSessionMessageDecoder news = frame.decode(new FixSessionMessageDecoder());
        if (news.msgType() == FIX44MsgTypes.News && query.matchesTime(timeNs)) {
            events.add(OrderEvent.createNews(timeNs, query.session(), news.text()));
        }
    }

    private void collectTradeCancel(FixTradeCancelMessageDecoder cancel, DirectBuffer fillBlock) {
        if (query.matchesTime(cancel.transactNs())
                && wrapMessage(fillBlock, cancel.fillIndex()) == FixOrderMessageDecoder.TEMPLATE_ID
                && matchesIds()) {
            events.add(FixEvents.createTradeCancel(FixEvents.createEvent(query.session(), message), cancel));
        }
    }

    private boolean matchesIds() {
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
