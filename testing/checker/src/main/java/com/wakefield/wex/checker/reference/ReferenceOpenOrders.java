package com.wakefield.wex.checker.reference;

import com.wakefield.wex.checker.history.Hashes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The open orders of one reference book, by their sessions and IDs. */
final class ReferenceOpenOrders {
    private static final Comparator<Key> KEY_ORDER =
            Comparator.comparingInt(Key::session).thenComparingLong(Key::orderId);

    private final Map<Key, ReferenceOrder> ordersByFirstId = new HashMap<>();
    private final Map<Key, ReferenceOrder> replacedOrders = new HashMap<>();

    /** Null until a mass cancel needs it, since it would be a third of a replay's work. */
    private @Nullable NavigableSet<Key> sortedFirstIds;

    private record Key(int session, long orderId) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Key key && key.session == session && key.orderId == orderId;
        }

        /** The default would collide often, because the sessions' IDs overlap. */
        @Override
        public int hashCode() {
            return Long.hashCode(Hashes.combine((long) session << Integer.SIZE, orderId));
        }
    }

    void addOrder(ReferenceOrder order) {
        Key key = new Key(order.session, order.firstOrderId);
        ordersByFirstId.put(key, order);
        if (sortedFirstIds != null) {
            sortedFirstIds.add(key);
        }
        addLatestId(order);
    }

    void removeOrder(ReferenceOrder order) {
        Key key = new Key(order.session, order.firstOrderId);
        ordersByFirstId.remove(key);
        if (sortedFirstIds != null) {
            sortedFirstIds.remove(key);
        }
        removeLatestId(order);
    }

    /** Sets the ID that a replace gives {@code order}, which need not be open. */
    void setLatestId(ReferenceOrder order, long orderId) {
        removeLatestId(order);
        order.orderId = orderId;
        if (order.openQuantity > 0) {
            addLatestId(order);
        }
    }

    @Nullable
    ReferenceOrder findByFirstId(int session, long firstOrderId) {
        return ordersByFirstId.get(new Key(session, firstOrderId));
    }

    /** Returns the order that a replace has last given {@code orderId}, or null. */
    @Nullable
    ReferenceOrder findByLatestId(int session, long orderId) {
        return replacedOrders.get(new Key(session, orderId));
    }

    /** Returns the lowest first ID above {@code afterId} among the selected orders of {@code session}, or 0. */
    long getLowestFirstId(int session, long afterId, Predicate<ReferenceOrder> filter) {
        if (sortedFirstIds == null) {
            sortedFirstIds = new TreeSet<>(KEY_ORDER);
            sortedFirstIds.addAll(ordersByFirstId.keySet());
        }
        for (Key key :
                sortedFirstIds.subSet(new Key(session, afterId), false, new Key(session, Long.MAX_VALUE), true)) {
            if (filter.test(ordersByFirstId.get(key))) {
                return key.orderId();
            }
        }
        return 0;
    }

    /** Returns the orders in no particular order. */
    List<ReferenceOrder> listOrders() {
        return List.copyOf(ordersByFirstId.values());
    }

    private void addLatestId(ReferenceOrder order) {
        if (order.orderId != order.firstOrderId) {
            replacedOrders.put(new Key(order.session, order.orderId), order);
        }
    }

    private void removeLatestId(ReferenceOrder order) {
        if (order.orderId != order.firstOrderId) {
            replacedOrders.remove(new Key(order.session, order.orderId));
        }
    }
}
