package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.RecordPool.NULL;

/**
 * Loads the cache lines that a batch of requests will need. It changes no state, so a wrong guess only costs time.
 *
 * <p>One request follows a chain of dependent pointers, and waits for memory at each. Here all requests advance by one
 * pointer per round, so that their cache misses overlap.
 */
final class RequestPrefetcher {
    /** Smaller books stay in the second-level cache, where prefetching only adds work. */
    static final int MIN_RESTING_ORDER_COUNT = 16_384;

    private static final int MIN_REQUEST_COUNT = 2;
    private static final int MAX_ADDRESSES_PER_REQUEST = 6;
    private static final int MAX_SEARCHES_PER_REQUEST = 2;

    private final MarketState state;
    private final RecordPool orders;
    private final RecordPool levels;
    private final PrefetchQueue loads;

    /** The list that each enter appends to. */
    private final long[] sessionLists = new long[RequestQueue.CAPACITY];

    private int sessionListCount;

    /** The index in the batch of each cancel and replace, and the bucket and handle of its target. */
    private final int[] targetRequestIndexes = new int[RequestQueue.CAPACITY];

    private final long[] targetBuckets = new long[RequestQueue.CAPACITY];
    private final int[] targetHandles = new int[RequestQueue.CAPACITY];
    private int targetCount;

    /** The key of each unfinished trie search, and the reference that it has reached. */
    private final int[] searchKeys = new int[RequestQueue.CAPACITY * MAX_SEARCHES_PER_REQUEST];

    private final int[] searchReferences = new int[searchKeys.length];
    private int searchCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    RequestPrefetcher(MarketState state) {
        this.state = state;
        orders = state.orders;
        levels = state.storage.levels();
        loads = new PrefetchQueue(state.storage, RequestQueue.CAPACITY * MAX_ADDRESSES_PER_REQUEST);
    }

    void prefetchRequests(Request[] requests, int requestCount) {
        if (requestCount < MIN_REQUEST_COUNT || state.orderIndex.getOrderCount() < MIN_RESTING_ORDER_COUNT) {
            return;
        }
        loadBookObjects(requests, requestCount);
        sessionListCount = 0;
        targetCount = 0;
        for (int index = 0; index < requestCount; index++) {
            queueBucketAndSessionList(requests[index], index);
        }
        loads.flush();
        queueBucketHeadsAndListTails();
        loads.flush();
        queueSecondOrdersOfBuckets(requests);
        loads.flush();
        queueLevelsAndNeighbors(requests);
        loads.flush();
        startTargetSearches(requests);
        while (searchCount > 0) {
            queueSearchedRecords();
            loads.flush();
            advanceSearches();
        }
        loads.flush();
    }

    private void loadBookObjects(Request[] requests, int requestCount) {
        long sum = 0;
        for (int index = 0; index < requestCount; index++) {
            OrderBook book = requests[index].book;
            Session session = state.findSession(requests[index].session);
            if (book != null && session != null) {
                sum += session.lastReportSequence
                        + book.getSymbolSequence()
                        + book.getSide(Request.BUY).getTrie().getRoot()
                        + book.getSide(Request.SELL).getTrie().getRoot();
            }
        }
        loadedSum += sum;
    }

    private void queueBucketAndSessionList(Request request, int requestIndex) {
        Session session = state.findSession(request.session);
        OrderBook book = request.book;
        if (session == null || book == null || !session.hasOrderList(book.getListingIndex())) {
            return;
        }
        long sessionList = session.getOrderList(book.getListingIndex());
        loads.addAddress(sessionList);
        if (request.action == Request.ENTER) {
            loads.addAddress(state.orderIndex.getBucket(session.id, request.orderId));
            sessionLists[sessionListCount++] = sessionList;
            startSearch(book.getSide(request.side), request.price);
        } else {
            long bucket = state.orderIndex.getBucket(session.id, request.firstOrderId);
            loads.addAddress(bucket);
            targetBuckets[targetCount] = bucket;
            targetRequestIndexes[targetCount++] = requestIndex;
        }
    }

    private void queueBucketHeadsAndListTails() {
        for (int index = 0; index < targetCount; index++) {
            targetHandles[index] = OrderIndex.getFirstInBucket(targetBuckets[index]);
            loads.addOrder(targetHandles[index]);
        }
        for (int index = 0; index < sessionListCount; index++) {
            loads.addOrder(OrderList.getLast(sessionLists[index]));
        }
    }

    private void queueSecondOrdersOfBuckets(Request[] requests) {
        for (int index = 0; index < targetCount; index++) {
            long order = orders.getAddress(targetHandles[index]);
            if (targetHandles[index] != NULL
                    && Order.getFirstOrderId(order) != requests[targetRequestIndexes[index]].firstOrderId) {
                loads.addOrder(OrderIndex.getNextInBucket(order));
            }
        }
    }

    private void queueLevelsAndNeighbors(Request[] requests) {
        for (int index = 0; index < targetCount; index++) {
            Request request = requests[targetRequestIndexes[index]];
            targetHandles[index] = state.orderIndex.find(request.session, request.firstOrderId);
            if (targetHandles[index] != NULL) {
                long order = orders.getAddress(targetHandles[index]);
                loads.addLevel(Order.getLevelHandle(order));
                loads.addNeighbors(order, Order.LEVEL_LINKS_OFFSET);
                loads.addNeighbors(order, Order.SESSION_LINKS_OFFSET);
            }
        }
    }

    /** Searches for each level that a target leaves empty, and each level that a replace moves it to. */
    private void startTargetSearches(Request[] requests) {
        for (int index = 0; index < targetCount; index++) {
            if (targetHandles[index] == NULL) {
                continue;
            }
            Request request = requests[targetRequestIndexes[index]];
            long order = orders.getAddress(targetHandles[index]);
            long level = levels.getAddress(Order.getLevelHandle(order));
            if (Level.getOrderCount(level) == 1) {
                startSearch(state.getBookSide(order), Level.getPrice(level));
            }
            if (request.action == Request.REPLACE) {
                startSearch(state.getBookSide(order), request.price);
            }
        }
    }

    private void startSearch(BookSide side, int price) {
        searchKeys[searchCount] = side.getTrie().toKey(price);
        continueSearch(side.getTrie().getRoot());
    }

    private void continueSearch(int reference) {
        searchReferences[searchCount] = reference;
        searchCount += reference == NULL ? 0 : 1;
    }

    private void queueSearchedRecords() {
        for (int index = 0; index < searchCount; index++) {
            int reference = searchReferences[index];
            int height = PriceTrie.getHeight(reference);
            if (height == 0) {
                loads.addLevel(PriceTrie.getHandle(reference));
            } else {
                long node = state.storage.trieNodes().getAddress(PriceTrie.getHandle(reference));
                loads.addAddress(node);
                loads.addAddress(PriceTrie.getSlot(node, PriceTrie.getDigit(searchKeys[index], height)));
            }
        }
    }

    private void advanceSearches() {
        int previousCount = searchCount;
        searchCount = 0;
        for (int index = 0; index < previousCount; index++) {
            int handle = PriceTrie.getHandle(searchReferences[index]);
            int height = PriceTrie.getHeight(searchReferences[index]);
            if (height == 0) {
                loads.addOrder(OrderList.getLast(levels.getAddress(handle)));
            } else {
                searchKeys[searchCount] = searchKeys[index];
                long node = state.storage.trieNodes().getAddress(handle);
                continueSearch(PriceTrie.findChild(node, PriceTrie.getDigit(searchKeys[index], height)));
            }
        }
    }
}
