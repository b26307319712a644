package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.RecordPool.NULL;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.PartitionRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.agrona.collections.LongHashSet;

/**
 * Writes and reads a {@link MarketState}. The bytes depend only on the journal, never on handles or hash seeds.
 *
 * <p>An order is in two lists that are sorted differently, so it appears twice: in full under its session, and as a
 * reference in its book's queue. Both lists are then restored by appending. The caller checksums the bytes.
 */
final class SnapshotCodec {
    private static final int FORMAT_VERSION = 4;

    /** This format ends before the section of {@link #writeFormat3Fields}. */
    private static final int MIN_FORMAT_VERSION = 2;

    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    /** Written instead of a session after the last order reference. */
    private static final int END_OF_QUEUES = 0;

    /** The price of an order that has been read but not yet queued. */
    private static final int UNQUEUED_PRICE = 0;

    private final MarketState state;

    SnapshotCodec(MarketState state) {
        this.state = state;
    }

    void write(DataOutput output) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeInt(state.rules.version());
        output.writeInt(state.tradingDay);
        output.writeInt(state.partition);
        output.writeInt(state.rules.maxOpenOrdersPerSession());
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
        List<MassCancel> massCancels = listMassCancels();
        output.writeInt(massCancels.size());
        for (MassCancel massCancel : massCancels) {
            massCancel.write(output);
        }
        writeRestrictions(output);
        writeFormat3Fields(output);
    }

    void read(DataInput input) throws IOException {
        int formatVersion = readVersion(input, "format", MIN_FORMAT_VERSION, FORMAT_VERSION);
        int rulesVersion = readVersion(input, "rules", MarketRules.MIN_VERSION, MarketRules.VERSION);
        state.tradingDay = input.readInt();
        state.partition = input.readInt();
        state.rules =
                new PartitionRules(rulesVersion, input.readInt(), PartitionRules.UNLIMITED, PartitionRules.UNLIMITED);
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
            state.addUnfinishedMassCancel(MassCancel.read(input));
        }
        readRestrictions(input);
        if (formatVersion > MIN_FORMAT_VERSION) {
            readFormat3Fields(input, formatVersion);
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
        int flags = input.readByte();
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

    /** Lists the unfinished mass cancels in an order in which adding them restores every queue. */
    private List<MassCancel> listMassCancels() {
        List<MassCancel> massCancels = new ArrayList<>();
        Map<Session, Iterator<MassCancel>> iterators = new LinkedHashMap<>();
        for (Session session : state.cancelingSessions) {
            massCancels.add(iterators
                    .computeIfAbsent(session, unused -> session.massCancels.iterator())
                    .next());
        }
        iterators.values().forEach(iterator -> iterator.forEachRemaining(massCancels::add));
        return massCancels;
    }

    private void writeRestrictions(DataOutput output) throws IOException {
        output.writeBoolean(state.isMarketClosed);
        output.writeBoolean(state.isMarketHalted);
        writeIds(output, state.blockedMemberIds);
        writeIds(output, state.commandIds);
        for (OrderBook book : state.books) {
            output.writeBoolean(book.isHalted);
            output.writeShort(book.collarBasisPoints);
        }
        for (Session session : state.getSessions()) {
            output.writeInt(session.gracePeriodMs);
            writeNotices(output, session);
            SessionRules rules = session.rules;
            output.writeBoolean(rules != null);
            if (rules != null) {
                output.writeLong(rules.memberId());
                output.writeInt(rules.maxOrderQuantity());
                output.writeLong(rules.maxOrderNotional());
                output.writeByte(rules.selfTradePrevention().value());
            }
        }
    }

    private void readRestrictions(DataInput input) throws IOException {
        state.isMarketClosed = input.readBoolean();
        state.isMarketHalted = input.readBoolean();
        readIds(input, state.blockedMemberIds);
        readIds(input, state.commandIds);
        for (OrderBook book : state.books) {
            book.isHalted = input.readBoolean();
            book.collarBasisPoints = input.readUnsignedShort();
            state.updateRestrictions(book);
        }
        for (Session session : state.getSessions()) {
            state.setGracePeriodMs(session, input.readInt());
            readNotices(input, session);
            if (input.readBoolean()) {
                session.rules = new SessionRules(
                        input.readLong(), input.readInt(), input.readLong(), SelfTradePrevention.get(input.readByte()));
            }
            state.updateRestrictions(session);
        }
    }

    private static void writeNotices(DataOutput output, Session session) throws IOException {
        output.writeShort(session.survivingSequencesByNotice.size());
        for (Map.Entry<Long, Long> notice : session.survivingSequencesByNotice.entrySet()) {
            output.writeLong(notice.getKey());
            output.writeLong(notice.getValue());
        }
    }

    private static void readNotices(DataInput input, Session session) throws IOException {
        for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
            session.survivingSequencesByNotice.put(input.readLong(), input.readLong());
        }
    }

    private static void writeIds(DataOutput output, LongHashSet ids) throws IOException {
        output.writeInt(ids.size());
        for (long id : new TreeSet<>(ids)) {
            output.writeLong(id);
        }
    }

    private static void readIds(DataInput input, LongHashSet ids) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            ids.add(input.readLong());
        }
    }

    private void writeFormat3Fields(DataOutput output) throws IOException {
        output.writeInt(state.rules.maxOpenOrders());
        output.writeInt(state.rules.maxSweepOrders());
        state.sweepDebt.write(output);
        for (OrderBook book : state.books) {
            output.writeBoolean(book.isDelisted);
            output.writeLong(book.referenceTradeCount);
        }
        for (Session session : state.getSessions()) {
            session.sweepDebt.write(output);
            session.loginHistory.write(output);
            output.writeLong(session.highestRefusedOrderId);
        }
    }

    private void readFormat3Fields(DataInput input, int formatVersion) throws IOException {
        state.rules = new PartitionRules(
                state.rules.version(), state.rules.maxOpenOrdersPerSession(), input.readInt(), input.readInt());
        state.sweepDebt.read(input);
        for (OrderBook book : state.books) {
            book.isDelisted = input.readBoolean();
            book.referenceTradeCount = input.readLong();
            state.updateRestrictions(book);
        }
        for (Session session : state.getSessions()) {
            session.sweepDebt.read(input);
            session.loginHistory.read(input, formatVersion == 3 ? input.readUnsignedShort() : input.readInt());
            session.highestRefusedOrderId = formatVersion == 3 ? 0 : input.readLong();
        }
    }

    private static int readVersion(DataInput input, String name, int minVersion, int maxVersion) throws IOException {
        int version = input.readInt();
        if (version < minVersion || version > maxVersion) {
            throw new IOException(
                    "snapshot has " + name + " version " + version + ", expected " + minVersion + " to " + maxVersion);
        }
        return version;
    }
}
