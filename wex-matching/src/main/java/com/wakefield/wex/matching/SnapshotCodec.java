package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.RecordPool.NULL;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * Writes and reads a {@link MarketState}. The bytes depend only on the journal, never on handles or hash seeds.
 *
 * <p>An order is in two lists that are sorted differently, so it appears twice: in full under its session, and as a
 * reference in its book's queue. Both lists are then restored by appending. The caller checksums the bytes.
 */
final class SnapshotCodec {
    private static final int FORMAT_VERSION = 2;

    /** This format lacks the order flags, the sessions' and symbols' rules, and the trading status. */
    private static final int FORMAT_VERSION_WITHOUT_PROTECTIONS = 1;

    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    /** Written instead of a session after the last order reference. */
    private static final int END_OF_QUEUES = 0;

    /** The price of an order that has been read but not yet queued. */
    private static final int UNQUEUED_PRICE = 0;

    private final MarketState state;
    private boolean hasProtections;

    SnapshotCodec(MarketState state) {
        this.state = state;
    }

    void write(DataOutput output) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeInt(MarketRules.VERSION);
        output.writeInt(state.tradingDay);
        output.writeInt(state.partition);
        output.writeInt(state.maxOpenOrdersPerSession);
        output.writeLong(state.exchangeOrderCount);
        output.writeLong(state.matchCount);
        output.writeInt(state.books.size());
        for (OrderBook book : state.books) {
            output.writeLong(book.getSymbol());
            output.writeInt(book.getReferencePrice());
            book.writeCounters(output);
        }
        List<Session> sessions = state.getSessions();
        output.writeInt(sessions.size());
        for (Session session : sessions) {
            writeSession(output, session);
        }
        writeQueues(output);
        output.writeInt(state.unfinishedMassCancels.size());
        for (MassCancel massCancel : state.unfinishedMassCancels) {
            massCancel.write(output);
        }
        ProtectionsCodec.write(state, output);
    }

    void read(DataInput input) throws IOException {
        int formatVersion = input.readInt();
        hasProtections = formatVersion != FORMAT_VERSION_WITHOUT_PROTECTIONS;
        if (hasProtections) {
            checkVersion("format", formatVersion, FORMAT_VERSION);
        }
        checkVersion("rules", input.readInt(), MarketRules.VERSION);
        state.tradingDay = input.readInt();
        state.partition = input.readInt();
        state.maxOpenOrdersPerSession = input.readInt();
        state.exchangeOrderCount = input.readLong();
        state.matchCount = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            state.findOrAddBook(input.readLong(), input.readInt()).readCounters(input);
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            readSession(input);
        }
        readQueues(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            state.unfinishedMassCancels.add(MassCancel.read(input, hasProtections));
        }
        if (hasProtections) {
            ProtectionsCodec.read(state, input);
        }
    }

    private void writeSession(DataOutput output, Session session) throws IOException {
        output.writeShort(session.id);
        output.writeInt(session.loginNumber);
        output.writeLong(session.loginToken);
        output.writeLong(session.highestOrderId);
        output.writeLong(session.lastReportSequence);
        output.writeInt(session.openOrderCount);
        for (int listingIndex = 0; session.hasOrderList(listingIndex); listingIndex++) {
            int handle = session.getOldestOrder(listingIndex);
            while (handle != NULL) {
                long order = state.orders.getAddress(handle);
                writeOrder(output, order);
                handle = OrderList.getNext(order, Order.SESSION_LINKS_OFFSET);
            }
        }
    }

    private void readSession(DataInput input) throws IOException {
        Session session = state.findOrAddSession(input.readUnsignedShort());
        session.loginNumber = input.readInt();
        session.loginToken = input.readLong();
        session.highestOrderId = input.readLong();
        session.lastReportSequence = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            readOrder(input, session);
        }
    }

    private static void writeOrder(DataOutput output, long order) throws IOException {
        output.writeInt(Order.getListingIndex(order));
        output.writeLong(Order.getFirstOrderId(order));
        output.writeByte(Order.getSide(order));
        output.writeByte(Order.getFlags(order));
        output.writeLong(Order.getOrderId(order));
        output.writeLong(Order.getExchangeOrderId(order));
        output.writeInt(Order.getOpenQuantity(order));
        output.writeInt(Order.getFilledQuantity(order));
    }

    private void readOrder(DataInput input, Session session) throws IOException {
        int listingIndex = input.readInt();
        if (listingIndex < 0 || listingIndex >= state.books.size()) {
            throw new IOException("snapshot has an order with unknown listing index " + listingIndex);
        }
        int handle = state.orders.allocate();
        long order = state.orders.getAddress(handle);
        long firstOrderId = input.readLong();
        short side = input.readByte();
        int flags = hasProtections ? input.readByte() : OrderFlags.NONE;
        Order.initialize(order, session.id, firstOrderId, listingIndex, side, flags);
        Order.setOrderId(order, input.readLong());
        Order.setExchangeOrderId(order, input.readLong());
        Order.setOpenQuantity(order, input.readInt());
        Order.setFilledQuantity(order, input.readInt());
        Order.setPrice(order, UNQUEUED_PRICE);
        state.orderIndex.reserveCapacity(state.orderIndex.getOrderCount() + 1);
        state.registerOrder(session, state.orderIndex.getBucket(order), handle, order);
    }

    private void writeQueues(DataOutput output) throws IOException {
        for (OrderBook book : state.books) {
            for (Side side : SIDES) {
                long bookSide = Book.getSide(book.getAddress(), side.value());
                state.levels.forEachOrder(bookSide, order -> {
                    output.writeShort(Order.getSession(order));
                    output.writeLong(Order.getFirstOrderId(order));
                    output.writeInt(Order.getPrice(order));
                });
            }
        }
        output.writeShort(END_OF_QUEUES);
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
            state.levels.addOrder(state.getBookSide(order), handle, order, readPrice(input));
            queuedCount++;
        }
        if (queuedCount != state.orderIndex.getOrderCount()) {
            throw new IOException(
                    "snapshot queues " + queuedCount + " orders, expected " + state.orderIndex.getOrderCount());
        }
    }

    private static int readPrice(DataInput input) throws IOException {
        int price = input.readInt();
        if (!Prices.isValid(price)) {
            throw new IOException("snapshot has an order with invalid price " + price);
        }
        return price;
    }

    private static void checkVersion(String name, int actual, int expected) throws IOException {
        if (actual != expected) {
            throw new IOException("snapshot has " + name + " version " + actual + ", expected " + expected);
        }
    }
}
