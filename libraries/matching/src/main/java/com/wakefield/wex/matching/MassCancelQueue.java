package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One session's unfinished mass cancels, oldest first. It finds the one that covers an order without visiting each. */
public final class MassCancelQueue implements Iterable<MassCancel> {
    private static final int ALL_SYMBOLS = -1;

    private final Queue<MassCancel> massCancels = new ArrayDeque<>();

    /**
     * By {@link #getScopeKey}, then by {@code maxFirstOrderId}: the mass cancels that cover higher IDs than all older
     * ones of their scope.
     */
    private final Int2ObjectHashMap<NavigableMap<Long, MassCancel>> massCancelsByScope = new Int2ObjectHashMap<>();

    private long addedCount;

    int size() {
        return massCancels.size();
    }

    MassCancel getOldest() {
        return massCancels.element();
    }

    void add(MassCancel massCancel) {
        massCancels.add(massCancel);
        massCancel.queueOrdinal = ++addedCount;
        for (int scopeKey : listScopeKeys(massCancel)) {
            NavigableMap<Long, MassCancel> scope =
                    massCancelsByScope.computeIfAbsent(scopeKey, unused -> new TreeMap<>());
            if (scope.isEmpty() || massCancel.maxFirstOrderId > scope.lastKey()) {
                scope.put(massCancel.maxFirstOrderId, massCancel);
            }
        }
    }

    /** Removes the oldest once it has finished. A narrower one of the same scope then covers no order either. */
    void removeOldest() {
        MassCancel oldest = massCancels.remove();
        for (int scopeKey : listScopeKeys(oldest)) {
            NavigableMap<Long, MassCancel> scope = massCancelsByScope.get(scopeKey);
            if (scope != null && scope.remove(oldest.maxFirstOrderId, oldest) && scope.isEmpty()) {
                massCancelsByScope.remove(scopeKey);
            }
        }
    }

    /** Returns the mass cancel for which {@code order} counts under {@code rules}, or null if none covers it. */
    @Nullable
    MassCancel findCovering(long order, PartitionRules rules) {
        MassCancel forSymbol = findCoveringInScope(order, Order.getListingIndex(order), rules);
        MassCancel forAllSymbols = findCoveringInScope(order, ALL_SYMBOLS, rules);
        if (forSymbol == null || forAllSymbols == null) {
            return forSymbol == null ? forAllSymbols : forSymbol;
        }
        return rules.hasOrderedMassCancels() && forAllSymbols.queueOrdinal < forSymbol.queueOrdinal
                ? forAllSymbols
                : forSymbol;
    }

    @Override
    public Iterator<MassCancel> iterator() {
        return massCancels.iterator();
    }

    private @Nullable MassCancel findCoveringInScope(long order, int listingIndex, PartitionRules rules) {
        NavigableMap<Long, MassCancel> scope =
                massCancelsByScope.get(getScopeKey(listingIndex, OrderExtensions.getSideIndex(order)));
        if (scope == null || scope.lastKey() < Order.getFirstOrderId(order)) {
            return null;
        }
        return scope.get(
                rules.hasOrderedMassCancels() ? scope.ceilingKey(Order.getFirstOrderId(order)) : scope.lastKey());
    }

    private static int[] listScopeKeys(MassCancel massCancel) {
        int listingIndex = massCancel.symbol == Symbols.ALL ? ALL_SYMBOLS : massCancel.endListingIndex - 1;
        return IntStream.range(0, SideMasks.SIDE_COUNT)
                .filter(sideIndex -> SideMasks.containsSide(massCancel.sideMask, sideIndex))
                .map(sideIndex -> getScopeKey(listingIndex, sideIndex))
                .toArray();
    }

    /** {@code listingIndex} may be {@link #ALL_SYMBOLS}. */
    private static int getScopeKey(int listingIndex, int sideIndex) {
        return listingIndex * SideMasks.SIDE_COUNT + sideIndex;
    }
}
