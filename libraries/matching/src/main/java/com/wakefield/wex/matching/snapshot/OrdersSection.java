package com.wakefield.wex.matching.snapshot;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The sessions and their open orders.
 *
 * <p>An order is in two lists that are sorted differently, so it appears twice: in full under its session, and as a
 * reference in its book's queue. Both lists are then restored by appending.
 */
final class OrdersSection implements SnapshotSection {
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    /** Written instead of a session after the last order reference. */
    private static final int END_OF_QUEUES = 0;

    /** The price of an order that has been read but not yet queued. */
    private static final int UNQUEUED_PRICE = -1;

    /** In the flags of an order, from format 5: a length byte and its attributes follow it. */
    private static final int ATTRIBUTES_FLAG = 0x80;

    private static final int ATTRIBUTES_FORMAT_VERSION = 5;

    /** Earlier formats can have undefined flags of a request in the bits of the queue. */
    private static final int QUEUES_FORMAT_VERSION = 5;

    private final MarketState state;
    private final UnsafeBuffer attributesBuffer = new UnsafeBuffer(new byte[1 << Byte.SIZE]);
    private final AttributeDecoder attributes = new AttributeDecoder();

    OrdersSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        List<Session> sessions = state.getSessions();
        output.writeInt(sessions.size());
        for (Session session : sessions) {
            writeSession(output, session);
        }
        writeQueues(output);
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            readSession(input, formatVersion);
        }
        readQueues(input);
    }

    private void writeSession(DataOutput output, Session session) throws IOException {
        output.writeShort(session.id);
        output.writeInt(session.loginNumber);
        output.writeLong(session.loginToken);
        output.writeLong(session.highestOrderId);
        output.writeLong(session.lastReportSequence);
        output.writeBoolean(session.hasSideLists());
        output.writeInt(session.openOrderCount);
        for (int listKey = session.findNextListKey(0);
                listKey != Session.NO_LIST;
                listKey = session.findNextListKey(listKey + 1)) {
            int handle = session.getOldestOrder(listKey);
            while (handle != NULL) {
                long order = state.orders.getAddress(handle);
                writeOrder(output, order);
                handle = OrderList.getNext(order, Order.SESSION_LINKS_OFFSET);
            }
        }
    }

    private void readSession(DataInput input, int formatVersion) throws IOException {
        Session session = state.findOrAddSession(input.readUnsignedShort());
        session.loginNumber = input.readInt();
        session.loginToken = input.readLong();
        session.highestOrderId = input.readLong();
        session.lastReportSequence = input.readLong();
        if (formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION && input.readBoolean()) {
            state.splitListsBySide(session);
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            readOrder(input, session, formatVersion);
        }
    }

    private void writeOrder(DataOutput output, long order) throws IOException {
        output.writeInt(Order.getListingIndex(order));
        output.writeLong(Order.getFirstOrderId(order));
        output.writeByte(Order.getSide(order));
        output.writeByte(Order.getFlags(order) | (Order.hasExtension(order) ? ATTRIBUTES_FLAG : 0));
        output.writeLong(Order.getOrderId(order));
        output.writeLong(Order.getExchangeOrderId(order));
        output.writeInt(Order.getOpenQuantity(order));
        output.writeInt(Order.getFilledQuantity(order));
        if (Order.hasExtension(order)) {
            int length = OrderExtensions.getAttributesLength(order);
            UnsafeApi.copyMemory(
                    null,
                    OrderExtensions.getAttributesAddress(order),
                    attributesBuffer.byteArray(),
                    attributesBuffer.addressOffset(),
                    length);
            output.writeByte(length);
            output.write(attributesBuffer.byteArray(), 0, length);
        }
    }

    private void readOrder(DataInput input, Session session, int formatVersion) throws IOException {
        int listingIndex = input.readInt();
        if (listingIndex < 0 || listingIndex >= state.books.size()) {
            throw new IOException("snapshot has an order with unknown listing index " + listingIndex);
        }
        int handle = state.orders.allocate();
        long order = state.orders.getAddress(handle);
        long firstOrderId = input.readLong();
        short side = input.readByte();
        int flags = input.readByte();
        Order.initialize(order, session.id, firstOrderId, listingIndex, side, flags);
        Order.setOrderId(order, input.readLong());
        Order.setExchangeOrderId(order, input.readLong());
        Order.setOpenQuantity(order, input.readInt());
        Order.setFilledQuantity(order, input.readInt());
        Order.setPrice(order, UNQUEUED_PRICE);
        if (formatVersion >= QUEUES_FORMAT_VERSION) {
            state.assignQueue(order, OrderQueue.VALUES.get(Order.getQueueIndex(flags)));
        }
        if (formatVersion >= ATTRIBUTES_FORMAT_VERSION && (flags & ATTRIBUTES_FLAG) != 0) {
            readAttributes(input, order);
        }
        if (Order.getQueue(order) == OrderQueue.RESERVE && OrderExtensions.getDisplayQuantity(order) <= 0) {
            throw new IOException("snapshot has no display quantity for reserve order " + firstOrderId);
        }
        state.orderIndex.reserveCapacity(state.orderIndex.getOrderCount() + 1);
        state.registerOrder(session, state.orderIndex.getBucket(order), handle, order);
    }

    private void readAttributes(DataInput input, long order) throws IOException {
        int length = input.readUnsignedByte();
        input.readFully(attributesBuffer.byteArray(), 0, length);
        if (!attributes.wrap(attributesBuffer, 0, length).isValidForOrder()) {
            throw new IOException("snapshot has invalid attributes for order " + Order.getFirstOrderId(order));
        }
        state.extensions.addExtension(order, attributes);
    }

    private void writeQueues(DataOutput output) throws IOException {
        for (OrderBook book : state.books) {
            for (OrderQueue queue : book.getQueues()) {
                writeQueue(output, book.getQueueAddress(queue));
            }
        }
        output.writeShort(END_OF_QUEUES);
    }

    private void writeQueue(DataOutput output, long queue) throws IOException {
        for (Side side : SIDES) {
            state.levels.forEachOrder(Book.getSide(queue, side.value()), order -> {
                output.writeShort(Order.getSession(order));
                output.writeLong(Order.getFirstOrderId(order));
                output.writeInt(Order.getPrice(order));
                if (Order.isSlice(order)) {
                    output.writeLong(Order.getExchangeOrderId(order));
                    output.writeInt(Order.getOpenQuantity(order));
                }
            });
        }
    }

    private void readQueues(DataInput input) throws IOException {
        int queuedCount = 0;
        for (int session = input.readUnsignedShort(); session != END_OF_QUEUES; session = input.readUnsignedShort()) {
            long firstOrderId = input.readLong();
            int handle = state.orderIndex.find(session, firstOrderId);
            long order = state.orders.getAddress(handle);
            if (handle == NULL || Order.getPrice(order) != UNQUEUED_PRICE) {
                throw new IOException(
                        "snapshot queues unknown or repeated order " + firstOrderId + " of session " + session);
            }
            int price = readPrice(input, Order.getQueue(order));
            boolean isReserve = Order.getQueue(order) == OrderQueue.RESERVE;
            if (isReserve && OrderExtensions.getSliceHandle(order) == NULL) {
                // The displayed queue, and so the slice, comes first.
                state.reserves.addSlice(handle, order, price, input.readLong(), input.readInt());
                continue;
            }
            state.levels.addOrder(state.getBookSide(order), handle, order, price);
            if (isReserve) {
                state.reserves.excludeSlice(order);
            }
            queuedCount++;
        }
        if (queuedCount != state.orderIndex.getOrderCount()) {
            throw new IOException(
                    "snapshot queues " + queuedCount + " orders, expected " + state.orderIndex.getOrderCount());
        }
    }

    private static int readPrice(DataInput input, OrderQueue queue) throws IOException {
        int price = input.readInt();
        if (!queue.isValidPrice(price)) {
            throw new IOException("snapshot has an order with invalid price " + price);
        }
        return price;
    }
}
