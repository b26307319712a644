package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The day limit orders of one side of a reference book, best price first. */
final class ReferenceSide {
    final ReferenceLevels displayedLevels;

    private final ReferenceLevels hiddenLevels;
    private final Comparator<Integer> bestFirst;
    private int reserveOrderCount;

    /**
     * {@code quantity} shares of {@code order} that an incoming order would meet, with {@code reserveQuantity} behind.
     */
    record Position(ReferenceOrder order, int quantity, int reserveQuantity) {}

    /** Returns whether to go on. {@code renewals} takes the position of the order's next slice, if it trades. */
    interface PositionVisitor {
        boolean visitPosition(Position position, Queue<Position> renewals);
    }

    ReferenceSide(Side side) {
        bestFirst = side == Side.BUY ? Comparator.reverseOrder() : Comparator.naturalOrder();
        displayedLevels = new ReferenceLevels(side);
        hiddenLevels = new ReferenceLevels(side);
    }

    boolean hasHiddenShares() {
        return reserveOrderCount > 0 || !hiddenLevels.isEmpty();
    }

    /** Returns the order that trades next, or null. */
    @Nullable
    ReferenceOrder findFirstOrder() {
        ReferenceOrder displayed = getFirstOrder(displayedLevels);
        ReferenceOrder hidden = getFirstOrder(hiddenLevels);
        boolean isHiddenFirst =
                displayed == null || (hidden != null && bestFirst.compare(hidden.price, displayed.price) < 0);
        return isHiddenFirst ? hidden : displayed;
    }

    /** Returns the first displayed and the first hidden order. */
    Stream<ReferenceOrder> listBestOrders() {
        return Stream.of(displayedLevels, hiddenLevels).flatMap(levels -> Stream.ofNullable(getFirstOrder(levels)));
    }

    /** Returns the best price at which any order rests, of those that follow {@code price}, or null. */
    @Nullable
    Integer findNextPrice(int price) {
        return Stream.of(displayedLevels.findNextPrice(price), hiddenLevels.findNextPrice(price))
                .filter(Objects::nonNull)
                .min(bestFirst)
                .orElse(null);
    }

    /**
     * Visits what an incoming order would meet at the prices that it accepts. Returns the first other price, or null.
     */
    @Nullable
    Integer visitPositions(Predicate<Integer> acceptsPrice, PositionVisitor visitor) {
        ReferenceOrder first = findFirstOrder();
        Integer price = first == null ? null : first.price;
        for (; price != null && acceptsPrice.test(price); price = findNextPrice(price)) {
            if (!visitLevel(displayedLevels.findLevel(price), visitor)
                    || !visitLevel(hiddenLevels.findLevel(price), visitor)) {
                return null;
            }
        }
        return price;
    }

    /** Puts {@code order} behind the others of its level, under {@code exchangeOrderId}. */
    void addOrder(ReferenceOrder order, long exchangeOrderId) {
        ReferenceLevel level = getLevels(order).getOrAddLevel(order.price);
        order.queuedId = exchangeOrderId;
        order.queuedQuantity = order.getSliceQuantity(order.openQuantity);
        level.appendOrder(order);
        level.quantity += order.queuedQuantity;
        reserveOrderCount += order.isReserve() ? 1 : 0;
    }

    /** Takes {@code quantity} shares from the position of {@code order}, and removes that if none remain. */
    void reducePosition(ReferenceOrder order, int quantity) {
        ReferenceLevel level = Objects.requireNonNull(order.level);
        level.quantity -= quantity;
        order.queuedQuantity -= quantity;
        if (order.queuedQuantity == 0) {
            level.removeOrder(order);
            reserveOrderCount -= order.isReserve() ? 1 : 0;
        }
        if (level.getOrderCount() == 0) {
            getLevels(order).removeLevel(order.price);
        }
    }

    private ReferenceLevels getLevels(ReferenceOrder order) {
        return order.isHidden() ? hiddenLevels : displayedLevels;
    }

    private static boolean visitLevel(@Nullable ReferenceLevel level, PositionVisitor visitor) {
        Queue<Position> renewals = new ArrayDeque<>();
        boolean continues = true;
        for (ReferenceOrder order = level == null ? null : level.getFirstOrder();
                continues && order != null;
                order = order.next) {
            continues = visitor.visitPosition(
                    new Position(order, order.queuedQuantity, order.openQuantity - order.queuedQuantity), renewals);
        }
        while (continues && !renewals.isEmpty()) {
            continues = visitor.visitPosition(renewals.remove(), renewals);
        }
        return continues;
    }

    private static @Nullable ReferenceOrder getFirstOrder(ReferenceLevels levels) {
        return levels.isEmpty() ? null : levels.get(0).getFirstOrder();
    }
}
