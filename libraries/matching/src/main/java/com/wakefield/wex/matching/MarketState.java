package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionSchedule;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookTable;
import com.wakefield.wex.matching.book.LatestIdIndex;
import com.wakefield.wex.matching.book.NativeMemory;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderIndex;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.PriceLevels;
import com.wakefield.wex.matching.book.PriceTrie;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.book.SparseOrderLists;
import com.wakefield.wex.matching.hidden.ReserveOrders;
import com.wakefield.wex.matching.sweep.MemberSweepDebts;
import com.wakefield.wex.matching.sweep.SweepRateLimiter;
import com.wakefield.wex.matching.trade.CrossLog;
import com.wakefield.wex.matching.volatility.BandedBooks;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Everything that a partition's journal determines: what the rules act on, and what a snapshot holds. */
public final class MarketState implements AutoCloseable {
    /** Covers the order, its index buckets, and a share of the levels, trie nodes and sessions' list headers. */
    private static final int RESERVED_BYTES_PER_ORDER = Order.BYTES + OrderIndex.BYTES_PER_ORDER + 32;

    final NativeMemory memory = new NativeMemory();
    public final RecordPool orders = RecordPool.createWithNullRecord(memory, Order.BYTES);
    public final OrderExtensions extensions = new OrderExtensions(memory);
    public final BookTable bookTable = new BookTable(memory);
    public final PriceTrie trie = new PriceTrie(memory);
    public final PriceLevels levels = new PriceLevels(memory, orders, trie);
    public final OrderIndex orderIndex = new OrderIndex(memory, orders);
    private final RecordPool latestIdChunks = new RecordPool(memory, LatestIdIndex.CHUNK_BYTES);
    public final List<OrderBook> books = new ArrayList<>();
    public final AuctionSchedule auctions = new AuctionSchedule();
    public final BandedBooks bandedBooks = new BandedBooks(levels);
    public final ReserveOrders reserves = new ReserveOrders(this);
    public final LongHashSet blockedMemberIds = new LongHashSet();
    public final LongHashSet commandIds = new LongHashSet();
    public final LongArrayList brokenMatchIds = new LongArrayList();
    public final CrossLog crosses = new CrossLog();

    /**
     * The listing indexes of the books that have a collar, bands, hidden shares or a short sale restriction, or are not
     * open. Orders in others skip those checks.
     */
    final BitSet restrictedBooks = new BitSet();

    /** The sessions that have a limit on an order's notional value. */
    public final BitSet notionalLimitSessions = new BitSet();

    /** The sessions whose current login has cancel on disconnect. */
    final BitSet cancelOnDisconnectSessions = new BitSet();

    /**
     * The sessions that have unfinished mass cancels, in the order of their next steps. Without
     * {@link PartitionRules#hasImmediateMassCancels}, a session is here once for each of them.
     */
    public final Queue<Session> cancelingSessions = new ArrayDeque<>();

    public final SweepRateLimiter sweepLimiter = new SweepRateLimiter(MarketRules.PARTITION_SWEEPS_PER_PERIOD);
    public final MemberSweepDebts memberSweepDebts = new MemberSweepDebts();

    public PartitionRules rules = PartitionRules.BEFORE_START_OF_DAY;
    public int tradingDay;
    public int partition;
    public long exchangeOrderCount;
    public long matchCount;
    public int recoveryNumber;
    public boolean isMarketClosed;
    public boolean isMarketHalted;
    public HaltReason marketHaltReason = HaltReason.NONE;

    private final BitSet sessionIds = new BitSet();

    /** The sessions that have rules, by member and then by ID. */
    private final Long2ObjectHashMap<SortedMap<Integer, Session>> sessionsByMember = new Long2ObjectHashMap<>();

    private @Nullable Session[] sessions = new Session[0];

    /** It only falls, so a session that has a sparse list never extends its dense ones. */
    private long remainingDenseListBytes = MatchingEngine.MAX_DENSE_LIST_BYTES;

    @Nullable
    public OrderBook findBook(long symbol) {
        int listingIndex = bookTable.findListingIndex(symbol);
        return listingIndex == BookTable.NOT_LISTED ? null : books.get(listingIndex);
    }

    public OrderBook findOrAddBook(long symbol, int referencePrice) {
        OrderBook book = findBook(symbol);
        if (book == null) {
            int listingIndex = bookTable.addBook(symbol);
            book = new OrderBook(
                    levels, auctions.running, bookTable.getAddress(listingIndex), listingIndex, referencePrice);
            if (rules.recoversLaterNumbers()) {
                // A lost entry may have listed the symbol.
                Book.setLastEvent(book.getAddress(), Recoveries.moveCounter(0, recoveryNumber), 0);
            }
            books.add(book);
            levels.setSymbolCount(books.size());
            updateRestrictions(book);
        }
        return book;
    }

    MarketStatus getMarketStatus() {
        if (isMarketClosed) {
            return MarketStatus.CLOSED;
        }
        if (isMarketHalted) {
            return MarketStatus.HALTED;
        }
        return auctions.isPreOpen ? MarketStatus.PRE_OPEN : MarketStatus.OPEN;
    }

    /** Returns whether {@code book} may not trade, whatever the market's hours. */
    boolean isSuspended(OrderBook book) {
        return isMarketHalted || book.isHalted || book.isDelisted;
    }

    /** Call this after a change of the market's status, or of the halt, the collar or the listing of {@code book}. */
    public void updateRestrictions(OrderBook book) {
        MarketStatus baseStatus = isSuspended(book) ? MarketStatus.HALTED : MarketStatus.OPEN;
        MarketStatus status = auctions.updateBook(
                book, isMarketClosed || book.isDelisted ? MarketStatus.CLOSED : baseStatus, isSuspended(book));
        if (!book.isAuctionRunning()) {
            book.status = status;
            book.statusReason = switch (status) {
                case HALTED -> book.isHalted ? book.ownHaltReason : marketHaltReason;
                case PRE_OPEN, REOPENING -> book.pendingAuction.getReason();
                case OPEN, CLOSED -> HaltReason.NONE;
            };
        }
        bandedBooks.updateBook(book);
        updateRestrictedBit(book);
    }

    public void updateRestrictedBit(OrderBook book) {
        restrictedBooks.set(
                book.getListingIndex(),
                book.status != MarketStatus.OPEN
                        || book.collarBasisPoints != 0
                        || book.bands != null
                        || book.hasHadHiddenShares
                        || book.shortSales.isInEffect());
    }

    /** Call this after a change of the rules of {@code session}, or of its member's kill switch. */
    public void updateRestrictions(Session session) {
        SessionRules sessionRules = session.rules;
        if (sessionRules != null) {
            setMember(session, sessionRules.memberId());
            session.selfTradeFlags = sessionRules.selfTradePrevention().value();
            notionalLimitSessions.set(session.id, sessionRules.maxOrderNotional() != 0);
            session.isRestricted = sessionRules.maxOrderQuantity() != 0
                    || sessionRules.maxOrderNotional() != 0
                    || blockedMemberIds.contains(sessionRules.memberId());
        }
    }

    private void setMember(Session session, long memberId) {
        SortedMap<Integer, Session> previousSessions = sessionsByMember.get(session.memberId);
        if (previousSessions != null) {
            previousSessions.remove(session.id);
        }
        session.memberId = memberId;
        sessionsByMember.computeIfAbsent(memberId, unused -> new TreeMap<>()).put(session.id, session);
    }

    /** Returns a view of the sessions that the rules assign to {@code memberId}, in order. */
    Collection<Session> getMemberSessions(long memberId) {
        return sessionsByMember
                .getOrDefault(memberId, Collections.emptySortedMap())
                .values();
    }

    @Nullable
    public Session findSession(int id) {
        return id >= 0 && id < sessions.length ? sessions[id] : null;
    }

    public Session getSession(int id) {
        return Objects.requireNonNull(sessions[id]);
    }

    public List<Session> getSessions() {
        return sessionIds.stream().mapToObj(this::getSession).toList();
    }

    public Session findOrAddSession(int id) {
        if (id < 1 || id > MarketRules.MAX_SESSION) {
            throw new IllegalArgumentException("session " + id + " is not from 1 to " + MarketRules.MAX_SESSION);
        }
        if (id >= sessions.length) {
            sessions = Arrays.copyOf(sessions, BitUtil.findNextPositivePowerOfTwo(id + 1));
        }
        if (sessions[id] == null) {
            sessions[id] = createSession(id);
            sessionIds.set(id);
        }
        return getSession(id);
    }

    /** Returns a session that is not part of this state. */
    Session createSession(int id) {
        return new Session(id, new LatestIdIndex(id, orders, latestIdChunks), new SparseOrderLists(memory, trie));
    }

    public void setGracePeriodMs(Session session, int gracePeriodMs) {
        session.gracePeriodMs = gracePeriodMs;
        cancelOnDisconnectSessions.set(session.id, gracePeriodMs != CancelOnDisconnect.OFF);
    }

    /** Passes on the address of each record in use among {@code maxCount}, and returns the next index or -1. */
    public int scanRecords(int startIndex, int maxCount, LongConsumer orderVisitor) {
        int recordCount = orders.getHighestHandle();
        int endIndex = (int) Math.min(recordCount, (long) startIndex + maxCount);
        for (int index = startIndex; index < endIndex; index++) {
            long order = orders.getAddress(index + 1);
            if (Order.getOpenQuantity(order) > 0) {
                orderVisitor.accept(order);
            }
        }
        return endIndex >= recordCount ? -1 : endIndex;
    }

    public void addUnfinishedMassCancel(MassCancel massCancel) {
        Session session = getSession(massCancel.session);
        session.massCancels.add(massCancel);
        auctions.coveredOrderSessions.set(session.id);
        if (session.massCancels.size() == 1 || !rules.hasImmediateMassCancels()) {
            cancelingSessions.add(session);
        }
    }

    /** Returns whether a resting order may be covered by a mass cancel, and so must not trade. */
    public boolean hasCoveredOrders() {
        return !cancelingSessions.isEmpty() && rules.hasImmediateMassCancels();
    }

    /** Returns the unfinished mass cancel that keeps {@code order} from trading, or null. */
    @Nullable
    public MassCancel findCoveringMassCancel(long order) {
        return hasCoveredOrders()
                ? getSession(Order.getSession(order)).massCancels.findCovering(order, rules)
                : null;
    }

    /**
     * Returns whether {@code session} may rest no further order. Its limit falls with the partition's free capacity, so
     * the largest sessions are refused first and the total is never exceeded.
     */
    boolean isAtOpenOrderLimit(Session session) {
        long freeCount = (long) rules.maxOpenOrders() - orderIndex.getOrderCount() - reserves.getSliceCount();
        return session.openOrderCount
                >= Math.min(rules.maxOpenOrdersPerSession(), freeCount * MarketRules.OPEN_ORDERS_PER_FREE_ORDER);
    }

    /** Returns the first IDs of the open orders of {@code session}. */
    long[] listFirstOrderIds(Session session) {
        return Arrays.stream(listHandles(session))
                .mapToLong(handle -> Order.getFirstOrderId(orders.getAddress(handle)))
                .toArray();
    }

    /** Returns the open orders of {@code session}, by list and then by first ID. */
    private int[] listHandles(Session session) {
        int[] handles = new int[session.openOrderCount];
        int count = 0;
        for (int listKey = 0; count < handles.length; listKey++) {
            listKey = session.findNextListKey(listKey);
            for (int handle = session.getOldestOrder(listKey); handle != RecordPool.NULL; ) {
                handles[count++] = handle;
                handle = OrderList.getNext(orders.getAddress(handle), Order.SESSION_LINKS_OFFSET);
            }
        }
        return handles;
    }

    /** Gives {@code session} a list for each side. This visits all its orders, so its rules request it in advance. */
    public void splitListsBySide(Session session) {
        if (session.hasSideLists()) {
            return;
        }
        int[] handles = listHandles(session);
        for (int handle : handles) {
            removeFromList(session, orders.getAddress(handle));
        }
        session.enableSideLists();
        for (int handle : handles) {
            appendToList(session, handle, orders.getAddress(handle));
        }
    }

    /** Call this after reading a snapshot. */
    void rebuildLatestIdIndexes() {
        for (int handle = 1; handle <= orders.getHighestHandle(); handle++) {
            long order = orders.getAddress(handle);
            if (Order.getOrderId(order) != Order.getFirstOrderId(order)) {
                getSession(Order.getSession(order)).latestIds.addOrder(Order.getOrderId(order), handle);
            }
        }
        getSessions().forEach(session -> session.latestIds.sortEntries());
    }

    public long getMemberId(long order) {
        return getSession(Order.getSession(order)).memberId;
    }

    public long getBookSide(long order) {
        return getBookSide(bookTable.getAddress(Order.getListingIndex(order)), order);
    }

    /** Returns the side that {@code order} rests in. {@code book} is its symbol's record. */
    long getBookSide(long book, long order) {
        long queue = Order.isDisplayed(order)
                ? book
                : books.get(Order.getListingIndex(order)).getQueueAddress(Order.getQueue(order));
        return Book.getSide(queue, Order.getSide(order));
    }

    /** Moves an order that is in no level to {@code queue}. */
    public void assignQueue(long order, OrderQueue queue) {
        OrderBook book = books.get(Order.getListingIndex(order));
        if (queue != OrderQueue.DISPLAYED && !book.hasUndisplayedQueues()) {
            book.undisplayedQueues = Book.allocateQueues(memory, book.getSymbol());
        }
        if (queue != OrderQueue.DISPLAYED && queue.isDayLimit()) {
            book.hasHadHiddenShares = true;
            updateRestrictedBit(book);
        }
        Order.setQueue(order, queue);
    }

    public long getLastMatchId() {
        return MarketRules.composeExchangeId(partition, matchCount);
    }

    /** Moves exchange order IDs and match IDs past those that lost entries can have used until {@code timestampNs}. */
    void startIdRange(long timestampNs) {
        long ordinal = MarketRules.computeIdRangeStart(tradingDay, timestampNs);
        exchangeOrderCount = Math.max(exchangeOrderCount, ordinal);
        matchCount = Math.max(matchCount, ordinal);
    }

    /** Stops at the range of {@code timestampNs}, above which a later history starts. */
    void skipIds(long count, long timestampNs) {
        long limit = MarketRules.computeIdRangeStart(tradingDay, timestampNs);
        exchangeOrderCount = Math.max(exchangeOrderCount, Math.min(exchangeOrderCount + count, limit));
        matchCount = Math.max(matchCount, Math.min(matchCount + count, limit));
    }

    public long assignExchangeOrderId() {
        return MarketRules.composeExchangeId(partition, ++exchangeOrderCount);
    }

    long assignMatchId() {
        return MarketRules.composeExchangeId(partition, ++matchCount);
    }

    /** Makes an order reachable by cancels. Its first order ID must be the session's highest in that symbol. */
    public void registerOrder(Session session, long bucket, int handle, long order) {
        appendToList(session, handle, order);
        orderIndex.add(bucket, handle, order);
        session.openOrderCount++;
    }

    private void appendToList(Session session, int handle, long order) {
        int listingIndex = Order.getListingIndex(order);
        long header = session.hasDenseList(listingIndex)
                ? session.getDenseList(listingIndex)
                : findOrAddOrderList(session, session.getListKey(order));
        OrderList.append(orders, header, Order.SESSION_LINKS_OFFSET, handle, order);
    }

    private void removeFromList(Session session, long order) {
        int listingIndex = Order.getListingIndex(order);
        if (session.hasDenseList(listingIndex)) {
            OrderList.remove(orders, session.getDenseList(listingIndex), Order.SESSION_LINKS_OFFSET, order);
        } else {
            session.sparseLists.removeOrder(orders, session.getListKey(order), order);
        }
    }

    private long findOrAddOrderList(Session session, int listKey) {
        remainingDenseListBytes -= session.growDenseLists(memory, books.size(), remainingDenseListBytes);
        return session.hasDenseList(listKey)
                ? session.getDenseList(listKey)
                : session.sparseLists.findOrAddList(listKey);
    }

    /** Reverses {@link #registerOrder} and frees the record, if the order has no open shares. */
    void releaseIfClosed(Session session, long bucket, int handle, long order) {
        if (Order.getOpenQuantity(order) > 0) {
            return;
        }
        removeFromList(session, order);
        orderIndex.remove(bucket, handle, order);
        session.latestIds.compactIfDue(--session.openOrderCount);
        freeOrder(handle, order);
    }

    /** Frees the records of an order that is in no list. */
    public void freeOrder(int handle, long order) {
        if (Order.hasExtension(order)) {
            extensions.freeExtension(order);
        }
        orders.free(handle);
    }

    void reserveCapacity(int orderCount) {
        if (orderCount < 0 || orderCount > RecordPool.MAX_RECORD_COUNT) {
            throw new IllegalArgumentException(
                    "orderCount " + orderCount + " is not from 0 to " + RecordPool.MAX_RECORD_COUNT);
        }
        memory.reserve((long) orderCount * RESERVED_BYTES_PER_ORDER - memory.getAllocatedBytes());
        orderIndex.reserveCapacity(orderCount);
    }

    @Override
    public void close() {
        books.forEach(OrderBook::detach);
        memory.close();
    }
}
