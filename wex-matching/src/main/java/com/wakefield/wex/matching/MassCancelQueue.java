package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Symbols;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One session's unfinished mass cancels, oldest first. It finds the one that covers an order in constant time. */
final class MassCancelQueue implements Iterable<MassCancel> {
    private static final int ALL_SYMBOLS = -1;

    private final Queue<MassCancel> massCancels = new ArrayDeque<>();

    /** By listing index or {@link #ALL_SYMBOLS}, the oldest mass cancel with the highest {@code maxFirstOrderId}. */
    private final Int2ObjectHashMap<MassCancel> widestByScope = new Int2ObjectHashMap<>();

    int size() {
        return massCancels.size();
    }

    MassCancel getOldest() {
        return massCancels.element();
    }

    void add(MassCancel massCancel) {
        massCancels.add(massCancel);
        MassCancel widest = widestByScope.get(getScope(massCancel));
        if (widest == null || massCancel.maxFirstOrderId > widest.maxFirstOrderId) {
            widestByScope.put(getScope(massCancel), massCancel);
        }
    }

    /** Removes the oldest once it has finished. A narrower one of the same scope then covers no order either. */
    void removeOldest() {
        MassCancel oldest = massCancels.remove();
        if (widestByScope.get(getScope(oldest)) == oldest) {
            widestByScope.remove(getScope(oldest));
        }
    }

    /** Returns a mass cancel that covers {@code order}, preferring one that names its symbol, or null. */
    @Nullable
    MassCancel findCovering(long order) {
        MassCancel massCancel = findCoveringInScope(order, Order.getListingIndex(order));
        return massCancel != null ? massCancel : findCoveringInScope(order, ALL_SYMBOLS);
    }

    @Override
    public Iterator<MassCancel> iterator() {
        return massCancels.iterator();
    }

    private @Nullable MassCancel findCoveringInScope(long order, int scope) {
        MassCancel widest = widestByScope.get(scope);
        return widest != null && widest.coversOrderId(order) ? widest : null;
    }

    private static int getScope(MassCancel massCancel) {
        return massCancel.symbol == Symbols.ALL ? ALL_SYMBOLS : massCancel.endListingIndex - 1;
    }
}
