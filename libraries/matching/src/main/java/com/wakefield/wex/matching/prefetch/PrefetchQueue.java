package com.wakefield.wex.matching.prefetch;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import org.agrona.UnsafeApi;

/**
 * Collects addresses and then loads them all, so that their cache misses overlap. Java has no prefetch instruction, and
 * a load that misses blocks the reorder buffer, so the loads need a loop that does nothing else.
 */
final class PrefetchQueue {
    private final MarketState state;
    private final RecordPool orders;
    private final long[] addresses;
    private final long[] orderLinks;
    private int addressCount;
    private int orderLinkCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    PrefetchQueue(MarketState state, int capacity) {
        this.state = state;
        orders = state.orders;
        orderLinks = new long[capacity];
        addresses = new long[capacity];
    }

    void addAddress(long address) {
        addresses[addressCount++] = address;
    }

    /** Accepts {@code NULL}, whose record is addressable once any order has been allocated. */
    void addOrder(int handle) {
        addAddress(orders.getAddress(handle));
    }

    /** Adds the address of an order's handle. The flush that loads it adds the order. */
    void addOrderLink(long link) {
        addAddress(link);
        orderLinks[orderLinkCount++] = link;
    }

    /** Adds the links that removing {@code order} from its two lists updates, other than those in its level. */
    void addNeighbors(long order) {
        addOrder(OrderList.getNext(order, Order.LEVEL_LINKS_OFFSET));
        addOrder(OrderList.getPrevious(order, Order.LEVEL_LINKS_OFFSET));
        Session session = state.getSession(Order.getSession(order));
        // A slice does not have the short sale mark that selects one of a symbol's lists.
        long header = session.hasSideLists() ? order : session.getOrderList(Order.getListingIndex(order));
        int linksOffset = Order.SESSION_LINKS_OFFSET;
        addAddress(OrderList.getLinks(orders, header, linksOffset, OrderList.getNext(order, linksOffset)));
        addAddress(OrderList.getLinks(orders, header, linksOffset, OrderList.getPrevious(order, linksOffset)));
    }

    /** Adds the lines needed to release an order that was reached through its level. */
    void addFilledOrder(long order) {
        addAddress(state.orderIndex.getBucket(Order.getSession(order), Order.getFirstOrderId(order)));
        addNeighbors(order);
    }

    void flush() {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += UnsafeApi.getByte(addresses[index]);
        }
        loadedSum += sum;
        addressCount = 0;
        for (int index = 0; index < orderLinkCount; index++) {
            addOrder(UnsafeApi.getInt(orderLinks[index]));
        }
        orderLinkCount = 0;
    }
}
