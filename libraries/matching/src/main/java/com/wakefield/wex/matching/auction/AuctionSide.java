package com.wakefield.wex.matching.auction;

import static com.wakefield.wex.matching.book.BookSide.NO_KEY;
import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.CumulativeQuantities;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.PriceTrie;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The buys or the sells of one auction: a merge of the {@link OrderQueue}s that take part, with a cursor over their
 * levels.
 *
 * <p>A level's <em>rank</em> is its price, negated for buys, so that the lowest rank trades first on either side.
 */
final class AuctionSide {
    /** The rank of market orders. */
    static final int MARKET_RANK = -Integer.MAX_VALUE;

    /** The cursor's rank after the last level. */
    static final int END_RANK = Integer.MAX_VALUE;

    private static final OrderQueue[] OPENING_QUEUES = {
        OrderQueue.DISPLAYED,
        OrderQueue.RESERVE,
        OrderQueue.HIDDEN,
        OrderQueue.OPEN_LIMIT,
        OrderQueue.DAY_MARKET,
        OrderQueue.OPEN_MARKET
    };
    private static final OrderQueue[] CLOSING_QUEUES = {
        OrderQueue.DISPLAYED,
        OrderQueue.RESERVE,
        OrderQueue.HIDDEN,
        OrderQueue.CLOSE_LIMIT,
        OrderQueue.DAY_MARKET,
        OrderQueue.CLOSE_MARKET
    };

    /** Only for an imbalance, which does not use the indexes below. */
    private static final OrderQueue[] PUBLIC_CLOSING_QUEUES = {
        OrderQueue.DISPLAYED, OrderQueue.CLOSE_LIMIT, OrderQueue.DAY_MARKET, OrderQueue.CLOSE_MARKET
    };

    /** No limit order has this rank or a lower one. */
    private static final int MAX_MARKET_RANK = -Prices.MAX_PRICE - 1;

    // Indexes in the first two arrays.
    private static final int DISPLAYED_INDEX = 0;
    private static final int RESERVE_INDEX = 1;
    private static final int HIDDEN_INDEX = 2;
    private static final int LIMIT_INDEX = 3;

    /** The rank of the cursor's level. */
    int rank;

    /** The shares of the cursor's level that {@link #takeShares} has left. */
    long quantity;

    /** The levels that the cursor has passed. */
    long passedCount;

    private final MarketState state;
    private final Side side;
    private final int sign;
    private final long[] sides = new long[OPENING_QUEUES.length];

    /** In each queue, the key of the first level that the cursor has not passed. */
    private final int[] keys = new int[OPENING_QUEUES.length];

    private final int[] markedKeys = new int[OPENING_QUEUES.length];
    private final CumulativeQuantities[] sums = new CumulativeQuantities[OPENING_QUEUES.length];
    private OrderQueue[] queues = OPENING_QUEUES;
    private int queueCount;
    private long markedQuantity;

    AuctionSide(MarketState state, Side side) {
        this.state = state;
        this.side = side;
        this.sign = side == Side.BUY ? -1 : 1;
        Arrays.setAll(sums, index -> new CumulativeQuantities(state.trie));
    }

    void selectQueues(OrderBook book, AuctionType type) {
        selectQueues(book, type == AuctionType.CLOSING ? CLOSING_QUEUES : OPENING_QUEUES);
    }

    /** Selects the closing auction's orders without the hidden and reserve shares. */
    void selectPublicClosingQueues(OrderBook book) {
        selectQueues(book, PUBLIC_CLOSING_QUEUES);
    }

    private void selectQueues(OrderBook book, OrderQueue[] newQueues) {
        queues = newQueues;
        queueCount = book.hasUndisplayedQueues() ? queues.length : 1;
        for (int index = 0; index < queueCount; index++) {
            sides[index] = Book.getSide(book.getQueueAddress(queues[index]), side.value());
        }
    }

    /** Returns the handle of the order or slice with the highest priority, or {@code NULL}. */
    int findFirstOrder(boolean includesDayLimitOrders) {
        int firstHandle = NULL;
        int firstRank = END_RANK;
        int firstIndex = 0;
        for (int index = includesDayLimitOrders ? DISPLAYED_INDEX : LIMIT_INDEX; index < queueCount; index++) {
            int queueRank = toRank(index, BookSide.getBestKey(sides[index]));
            if (queueRank != END_RANK && queueRank <= firstRank) {
                int handle = state.levels.getFirstOrder(sides[index]);
                if (queueRank < firstRank || precedes(index, handle, firstIndex, firstHandle)) {
                    firstHandle = handle;
                    firstIndex = index;
                    firstRank = queueRank;
                }
            }
        }
        return firstHandle;
    }

    void moveToFirstLevel() {
        passedCount = 0;
        for (int index = 0; index < queueCount; index++) {
            keys[index] = BookSide.getBestKey(sides[index]);
        }
        loadLevel();
    }

    /** Takes up to all of {@link #quantity}, and moves to the next level if none is left. */
    void takeShares(long takenQuantity) {
        quantity -= takenQuantity;
        if (quantity == 0) {
            passedCount++;
            for (int index = 0; index < queueCount; index++) {
                if (toRank(index, keys[index]) == rank) {
                    keys[index] = state.levels.findNextKey(sides[index], keys[index]);
                }
            }
            loadLevel();
        }
    }

    /** Moves to the next level, and returns the remaining shares of this one. */
    long takeLevel() {
        long takenQuantity = quantity;
        takeShares(takenQuantity);
        return takenQuantity;
    }

    void markCursor() {
        System.arraycopy(keys, 0, markedKeys, 0, queueCount);
        markedQuantity = quantity;
    }

    /** Returns the cursor to where it was at the last {@link #markCursor}. */
    void moveToMark() {
        System.arraycopy(markedKeys, 0, keys, 0, queueCount);
        loadLevel();
        quantity = markedQuantity;
    }

    /** Prepares {@link #sumQuantity} and {@link #moveBehindShares}. */
    void loadSums() {
        for (int index = 0; index < queueCount; index++) {
            sums[index].loadSide(sides[index]);
        }
    }

    /** Returns the shares of all levels up to {@code maxRank}, inclusive, wherever the cursor is. */
    long sumQuantity(int maxRank) {
        long sum = 0;
        for (int index = 0; index < queueCount; index++) {
            sum += sums[index].sumQuantity(toMaxKey(index, maxRank));
        }
        return sum;
    }

    /** Moves the cursor to where taking the side's first {@code takenQuantity} shares would leave it. */
    void moveBehindShares(long takenQuantity) {
        int takenRank =
                findLastMatch(MAX_MARKET_RANK, Prices.MAX_PRICE, maxRank -> sumQuantity(maxRank) <= takenQuantity);
        for (int index = 0; index < queueCount; index++) {
            keys[index] = takenRank < MAX_MARKET_RANK
                    ? BookSide.getBestKey(sides[index])
                    : state.levels.findNextKey(sides[index], toMaxKey(index, takenRank));
        }
        loadLevel();
        quantity = rank == END_RANK ? 0 : sumQuantity(rank) - takenQuantity;
    }

    /** Returns the highest value that passes {@code test}, or {@code min - 1}. All lower values must pass too. */
    static int findLastMatch(int min, int max, IntPredicate test) {
        long matching = min - 1L;
        long failing = max + 1L;
        while (failing - matching > 1) {
            int middle = (int) ((matching + failing) >> 1);
            if (test.test(middle)) {
                matching = middle;
            } else {
                failing = middle;
            }
        }
        return (int) matching;
    }

    /** Returns the cursor's rank, but with market orders at {@code marketRank} unless a limit order has a lower one. */
    int getBoundedRank(int marketRank) {
        if (rank != MARKET_RANK) {
            return rank;
        }
        int boundedRank = marketRank;
        for (int index = 0; index < queueCount; index++) {
            boundedRank = isMarketQueue(index) ? boundedRank : Math.min(boundedRank, toRank(index, keys[index]));
        }
        return boundedRank;
    }

    /** Returns the rank of the first level of day limit orders that the cursor has not passed. */
    int getDayLimitRank() {
        return Math.min(toRank(DISPLAYED_INDEX, keys[DISPLAYED_INDEX]), getHiddenRank());
    }

    /** Returns the rank of the first day limit order that keeps shares if all those taken so far are filled. */
    int findRemainingDayLimitRank() {
        if (queueCount > 1
                && keys[RESERVE_INDEX] != NO_KEY
                && toRank(RESERVE_INDEX, keys[RESERVE_INDEX]) == rank
                && Level.getQuantity(getLevel(RESERVE_INDEX)) > 0) {
            return rank;
        }
        int key = keys[DISPLAYED_INDEX];
        if (key != NO_KEY && toRank(DISPLAYED_INDEX, key) == rank && sumSharesBehindDisplayed() >= quantity) {
            key = state.levels.findNextKey(sides[DISPLAYED_INDEX], key);
        }
        return Math.min(toRank(DISPLAYED_INDEX, key), getHiddenRank());
    }

    private int getHiddenRank() {
        return queueCount == 1 ? END_RANK : toRank(HIDDEN_INDEX, keys[HIDDEN_INDEX]);
    }

    /** Compares the first orders of two queues at one price. */
    private boolean precedes(int queueIndex, int handle, int otherIndex, int otherHandle) {
        int difference = getPriorityClass(queueIndex, handle) - getPriorityClass(otherIndex, otherHandle);
        return difference == 0 ? getTime(handle) < getTime(otherHandle) : difference < 0;
    }

    /** A slice that the auction itself has displayed is part of its order's reserve, and so is never first. */
    private int getPriorityClass(int queueIndex, int handle) {
        if (queueIndex == DISPLAYED_INDEX && getTime(handle) > state.auctions.running.lastExchangeOrderId) {
            return HIDDEN_INDEX + 1;
        }
        return queueIndex < LIMIT_INDEX ? queueIndex : DISPLAYED_INDEX;
    }

    /** Sums the orders of the cursor's level that are newer than its last displayed one, up to {@link #quantity}. */
    private long sumSharesBehindDisplayed() {
        if (queueCount == 1 || toRank(LIMIT_INDEX, keys[LIMIT_INDEX]) != rank) {
            return 0;
        }
        long displayedTime = getTime(OrderList.getLast(getLevel(DISPLAYED_INDEX)));
        long sum = 0;
        int handle = OrderList.getLast(getLevel(LIMIT_INDEX));
        while (handle != NULL && sum < quantity && getTime(handle) > displayedTime) {
            long order = state.orders.getAddress(handle);
            sum += Order.getOpenQuantity(order);
            handle = OrderList.getPrevious(order, Order.LEVEL_LINKS_OFFSET);
        }
        return sum;
    }

    private void loadLevel() {
        rank = END_RANK;
        quantity = 0;
        for (int index = 0; index < queueCount; index++) {
            int queueRank = toRank(index, keys[index]);
            if (queueRank != END_RANK && queueRank <= rank) {
                quantity = Level.getQuantity(getLevel(index)) + (queueRank == rank ? quantity : 0);
                rank = queueRank;
            }
        }
    }

    private long getLevel(int queueIndex) {
        return state.levels.getLevel(sides[queueIndex], keys[queueIndex]);
    }

    private int toRank(int queueIndex, int key) {
        if (key == NO_KEY) {
            return END_RANK;
        }
        int price = BookSide.toPrice(sides[queueIndex], key);
        return price == 0 ? MARKET_RANK : sign * price;
    }

    /** Returns the highest key of a queue whose rank is at most {@code maxRank}. */
    private int toMaxKey(int queueIndex, int maxRank) {
        if (isMarketQueue(queueIndex)) {
            return PriceTrie.MAX_KEY;
        }
        return side == Side.BUY
                ? BookSide.toKey(sides[queueIndex], Math.max(0, -maxRank - 1)) - 1
                : BookSide.toKey(sides[queueIndex], Math.max(0, maxRank));
    }

    private boolean isMarketQueue(int queueIndex) {
        return queues[queueIndex] != queues[queueIndex].getLimitQueue();
    }

    /** Exchange order IDs ascend with time. */
    private long getTime(int handle) {
        return Order.getExchangeOrderId(state.orders.getAddress(handle));
    }
}
