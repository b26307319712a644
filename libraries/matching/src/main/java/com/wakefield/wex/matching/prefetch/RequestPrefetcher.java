package com.wakefield.wex.matching.prefetch;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.RequestQueue;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderIndex;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;

/**
 * Loads the cache lines that a batch of requests will need. It changes no state, so a wrong guess only costs time.
 *
 * <p>One request follows a chain of dependent pointers, and waits for memory at each. Here all requests advance by one
 * pointer per round, so that their cache misses overlap.
 */
public final class RequestPrefetcher {
    /** Smaller books stay in the second-level cache, where prefetching only adds work. */
    public static final int MIN_RESTING_ORDER_COUNT = 16_384;

    private static final int MIN_REQUEST_COUNT = 2;
    private static final int MAX_ADDRESSES_PER_REQUEST = 12;
    private static final int MAX_SEARCHES_PER_REQUEST = 2;

    private final MarketState state;
    private final RecordPool orders;
    private final PrefetchQueue loads;
    private final LevelPrefetcher levels;

    /** The indexes in the batch of the enters, and of the requests that have a target. */
    private final int[] enterIndexes = new int[RequestQueue.CAPACITY];

    private final int[] targetIndexes = new int[RequestQueue.CAPACITY];

    /** The side that each marketable enter trades with. */
    private final long[] crossedSides = new long[RequestQueue.CAPACITY];

    private int enterCount;
    private int targetCount;
    private int crossedSideCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    public RequestPrefetcher(MarketState state) {
        this.state = state;
        orders = state.orders;
        loads = new PrefetchQueue(state, RequestQueue.CAPACITY * MAX_ADDRESSES_PER_REQUEST);
        levels = new LevelPrefetcher(state.trie, loads, RequestQueue.CAPACITY * MAX_SEARCHES_PER_REQUEST);
    }

    public void prefetchRequests(Request[] requests, int requestCount) {
        if (requestCount < MIN_REQUEST_COUNT || state.orderIndex.getOrderCount() < MIN_RESTING_ORDER_COUNT) {
            return;
        }
        classifyRequests(requests, requestCount);
        queueTargetBuckets(requests);
        loadSessions(requests, requestCount);
        loads.flush();
        for (int index = 0; index < enterCount; index++) {
            queueEnter(requests[enterIndexes[index]]);
        }
        levels.finishSearches();
        loads.flush();
        queueSecondOrdersOfBuckets(requests);
        loads.flush();
        for (int index = 0; index < crossedSideCount; index++) {
            loads.addFilledOrder(orders.getAddress(state.levels.getFirstOrder(crossedSides[index])));
        }
        for (int index = 0; index < targetCount; index++) {
            queueTarget(requests[targetIndexes[index]]);
        }
        levels.finishSearches();
        loads.flush();
        loads.flush();
    }

    /** Queues the books, and partitions the requests that can reach one by action, without an unpredictable branch. */
    private void classifyRequests(Request[] requests, int requestCount) {
        enterCount = 0;
        targetCount = 0;
        crossedSideCount = 0;
        for (int index = 0; index < requestCount; index++) {
            Request request = requests[index];
            if (request.isListed()) {
                loads.addAddress(state.bookTable.getAddress(request.listingIndex));
                int enterBit = request.getEnterBit();
                enterIndexes[enterCount] = index;
                targetIndexes[targetCount] = index;
                enterCount += enterBit;
                targetCount += 1 - enterBit;
            }
        }
    }

    private void loadSessions(Request[] requests, int requestCount) {
        long sum = 0;
        for (int index = 0; index < requestCount; index++) {
            Session session = state.findSession(requests[index].session);
            if (session != null) {
                sum += session.loadCacheLines();
            }
        }
        loadedSum += sum;
    }

    private void queueTargetBuckets(Request[] requests) {
        for (int index = 0; index < targetCount; index++) {
            loads.addOrderLink(requests[targetIndexes[index]].bucket);
        }
    }

    private void queueEnter(Request request) {
        long book = state.bookTable.getAddress(request.listingIndex);
        long oppositeSide = Book.getOppositeSide(book, request.side);
        int oppositeKey = BookSide.getBestKey(oppositeSide);
        if (oppositeKey <= request.getLimitKey(oppositeSide)) {
            levels.addLevel(oppositeSide, oppositeKey, OrderList.FIRST_OFFSET);
            crossedSides[crossedSideCount++] = oppositeSide;
        } else {
            long side = Book.getSide(book, request.side);
            levels.addLevel(side, BookSide.toKey(side, request.price), OrderList.LAST_OFFSET);
            Session session = state.findSession(request.session);
            if (session != null && session.hasDenseList(request.listingIndex)) {
                loads.addOrderLink(session.getDenseList(request.listingIndex) + OrderList.LAST_OFFSET);
            }
            loads.addAddress(request.bucket);
        }
    }

    private void queueSecondOrdersOfBuckets(Request[] requests) {
        for (int index = 0; index < targetCount; index++) {
            Request request = requests[targetIndexes[index]];
            int handle = OrderIndex.getFirstInBucket(request.bucket);
            long order = orders.getAddress(handle);
            if (handle != NULL && Order.getFirstOrderId(order) != request.firstOrderId) {
                loads.addOrder(OrderIndex.getNextInBucket(order));
            }
        }
    }

    private void queueTarget(Request request) {
        int handle = state.orderIndex.findInBucket(request.bucket, request.session, request.firstOrderId);
        if (handle == NULL) {
            return;
        }
        long order = orders.getAddress(handle);
        long side = state.getBookSide(order);
        loads.addNeighbors(order);
        levels.addLevel(side, BookSide.toKey(side, Order.getPrice(order)), LevelPrefetcher.NO_LINK);
        if (request.action == Request.REPLACE) {
            levels.addLevel(side, BookSide.toKey(side, request.price), OrderList.LAST_OFFSET);
        }
    }
}
