package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.RecordPool.NULL;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;

/** The bids or the offers of one symbol, in price-time priority. */
final class BookSide {
    private final RecordPool orders;
    private final RecordPool levels;
    private final PriceTrie trie;

    /** -1 for bids and 1 for offers, so that a better price times the sign is lower on both sides. */
    private final int priceSign;

    private int bestLevelHandle;

    /** The best price times {@link #priceSign}. It is above that of any valid price while the side is empty. */
    private int bestRank;

    BookSide(BookStorage storage, Side side) {
        orders = storage.orders();
        levels = storage.levels();
        trie = new PriceTrie(storage.trieNodes(), levels, side);
        priceSign = side == Side.BUY ? -1 : 1;
        setBestLevel(NULL);
    }

    PriceTrie getTrie() {
        return trie;
    }

    /** Returns the limit price with which an incoming order trades with every level of this side. */
    int getWorstPrice() {
        return priceSign < 0 ? 0 : Prices.MAX_PRICE;
    }

    /** Returns whether an incoming order with {@code limitPrice} trades with this side. */
    boolean isCrossedBy(int limitPrice) {
        return bestRank <= limitPrice * priceSign;
    }

    /** Returns whether the levels up to {@code limitPrice} hold at least {@code quantity} shares. */
    boolean canFill(int limitPrice, int quantity) {
        long missingQuantity = quantity;
        for (int handle = bestLevelHandle; handle != NULL && missingQuantity > 0; handle = findNextLevel(handle)) {
            long level = levels.getAddress(handle);
            if (Level.getPrice(level) * priceSign > limitPrice * priceSign) {
                break;
            }
            missingQuantity -= Level.getQuantity(level);
        }
        return missingQuantity <= 0;
    }

    /** Returns the handle of the order with the highest priority. The side must not be empty. */
    int getFirstOrder() {
        return OrderList.getFirst(levels.getAddress(bestLevelHandle));
    }

    int getPrice(long order) {
        return Level.getPrice(getLevel(order));
    }

    /** Queues an order behind the others at {@code price}. */
    void add(int handle, long order, int price) {
        int levelHandle = trie.findOrAddLevel(price);
        long level = levels.getAddress(levelHandle);
        Order.setLevelHandle(order, levelHandle);
        Level.addQuantity(level, Order.getOpenQuantity(order));
        Level.addOrderCount(level, 1);
        OrderList.append(orders, level, Order.LEVEL_LINKS_OFFSET, handle, order);
        if (price * priceSign < bestRank) {
            setBestLevel(levelHandle);
        }
    }

    /** Takes {@code quantity} shares from an order. If none are left, the order leaves this side. */
    void reduce(long order, int quantity) {
        long level = getLevel(order);
        int openQuantity = Order.getOpenQuantity(order) - quantity;
        Order.setOpenQuantity(order, openQuantity);
        Level.addQuantity(level, -quantity);
        if (openQuantity == 0) {
            OrderList.remove(orders, level, Order.LEVEL_LINKS_OFFSET, order);
            Level.addOrderCount(level, -1);
            if (Level.getOrderCount(level) == 0) {
                removeLevel(Level.getPrice(level));
            }
        }
    }

    int forEachLevel(int maxLevelCount, OrderBook.LevelVisitor visitor) {
        return bestLevelHandle == NULL ? 0 : trie.forEachLevel(maxLevelCount, visitor);
    }

    /** Passes the address of each order to {@code consumer}, in priority order. */
    <E extends Exception> void forEachOrder(OrderConsumer<E> consumer) throws E {
        for (int levelHandle = bestLevelHandle; levelHandle != NULL; levelHandle = findNextLevel(levelHandle)) {
            int handle = OrderList.getFirst(levels.getAddress(levelHandle));
            while (handle != NULL) {
                long order = orders.getAddress(handle);
                consumer.accept(order);
                handle = OrderList.getNext(order, Order.LEVEL_LINKS_OFFSET);
            }
        }
    }

    /** Makes the side read as empty, so that a view that outlives its engine does not read freed memory. */
    void detach() {
        setBestLevel(NULL);
    }

    private void removeLevel(int price) {
        if (price * priceSign == bestRank) {
            setBestLevel(trie.findNextLevel(price));
        }
        trie.removeLevel(price);
    }

    private void setBestLevel(int handle) {
        bestLevelHandle = handle;
        bestRank = handle == NULL ? Integer.MAX_VALUE : Level.getPrice(levels.getAddress(handle)) * priceSign;
    }

    private int findNextLevel(int handle) {
        return trie.findNextLevel(Level.getPrice(levels.getAddress(handle)));
    }

    private long getLevel(long order) {
        return levels.getAddress(Order.getLevelHandle(order));
    }

    /** Receives the addresses of orders. */
    interface OrderConsumer<E extends Exception> {
        void accept(long order) throws E;
    }
}
