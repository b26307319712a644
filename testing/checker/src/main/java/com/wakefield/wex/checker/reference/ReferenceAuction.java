package com.wakefield.wex.checker.reference;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The outcome of one auction, computed by trying every candidate price. It changes no order. */
final class ReferenceAuction {
    private static final Comparator<Interest> PRIORITY = Comparator.comparing(
                    (Interest interest) -> interest.order.price != 0)
            .thenComparingInt(
                    interest -> interest.order.side == Side.BUY ? -interest.order.price : interest.order.price)
            .thenComparing(Interest::kind)
            .thenComparingLong(Interest::time);

    private final List<Interest> buys;
    private final List<Interest> sells;
    private final Map<Interest, Integer> filledQuantities = new HashMap<>();
    private final List<Trade> trades = new ArrayList<>();
    private final Candidate result;
    private final int reference;
    private final long collarWidth;

    /** In priority order. */
    enum Kind {
        DISPLAYED,
        RESERVE,
        HIDDEN
    }

    /** What an auction keeps from its sequencing. */
    record Terms(boolean isClosing, int reference, long collarWidth) {
        List<ReferenceOrder> listOrders(ReferenceBook book) {
            TimeInForce ownTimeInForce = isClosing ? TimeInForce.ON_CLOSE : TimeInForce.ON_OPEN;
            return book.listOrders().stream()
                    .filter(order -> order.timeInForce == TimeInForce.DAY || order.timeInForce == ownTimeInForce)
                    .toList();
        }
    }

    /** The shares of one order that rank together. */
    record Interest(ReferenceOrder order, Kind kind, long time, int quantity) {}

    record Trade(Interest buy, Interest sell, int quantity) {}

    /** A price, with the shares bid at or above it and those offered at or below it. */
    record Candidate(int price, long bidQuantity, long offeredQuantity) {
        long getTradedQuantity() {
            return Math.min(bidQuantity, offeredQuantity);
        }

        long getSurplus() {
            return bidQuantity - offeredQuantity;
        }
    }

    /** {@code reference} is on a tick, and the collar extends {@code collarWidth} to each side of it. */
    ReferenceAuction(Collection<ReferenceOrder> orders, int reference, long collarWidth) {
        this.reference = reference;
        this.collarWidth = collarWidth;
        buys = sortByPriority(orders, Side.BUY);
        sells = sortByPriority(orders, Side.SELL);
        List<Candidate> candidates = IntStream.concat(
                        IntStream.of(reference), orders.stream().mapToInt(order -> order.price))
                .filter(price -> price != 0 && Math.abs(price - reference) <= collarWidth)
                .distinct()
                .mapToObj(this::evaluatePrice)
                .toList();
        Candidate chosen = chooseCandidate(candidates, reference);
        result = chosen.getTradedQuantity() == 0 ? evaluatePrice(reference) : chosen;
        pairOrders();
    }

    /** Returns the auction's price, or the reference if no shares trade. */
    Candidate getResult() {
        return result;
    }

    List<Trade> getTrades() {
        return trades;
    }

    /**
     * Returns the orders that wait only for an auction and keep open shares: buys and then sells, in priority order.
     */
    List<ReferenceOrder> listUnfilledWaitingOrders() {
        return Stream.concat(buys.stream(), sells.stream())
                .filter(interest -> !interest.order.isDayLimit() && getUnfilledQuantity(interest) > 0)
                .map(Interest::order)
                .toList();
    }

    /**
     * Counts the price levels that fill completely or accept a price beyond the collar; without a trade, the reference.
     */
    long countReadLevels() {
        return countReadLevels(buys, reference + collarWidth + 1) + countReadLevels(sells, reference - collarWidth - 1);
    }

    private long countReadLevels(List<Interest> interests, long outerPrice) {
        int testedPrice = trades.isEmpty() ? reference : (int) Math.max(0, Math.min(Integer.MAX_VALUE, outerPrice));
        return interests.stream().collect(Collectors.groupingBy(interest -> interest.order.price)).values().stream()
                .filter(level -> level.get(0).order.acceptsPrice(testedPrice)
                        || level.stream().allMatch(interest -> getUnfilledQuantity(interest) == 0))
                .count();
    }

    boolean leavesBookCrossed() {
        OptionalInt bestBid = findBestRemainingPrice(buys);
        OptionalInt bestOffer = findBestRemainingPrice(sells);
        return bestBid.isPresent() && bestOffer.isPresent() && bestBid.getAsInt() >= bestOffer.getAsInt();
    }

    /**
     * Returns whether an unfilled buy and sell would trade at some price, within the price collar for a market order.
     */
    boolean leavesOrdersCrossed(ReferenceBook book) {
        List<ReferenceOrder> unfilledBuys = listUnfilledOrders(buys);
        List<ReferenceOrder> unfilledSells = listUnfilledOrders(sells);
        return acceptsBestLimit(unfilledBuys, unfilledSells, book)
                || acceptsBestLimit(unfilledSells, unfilledBuys, book);
    }

    private List<ReferenceOrder> listUnfilledOrders(List<Interest> interests) {
        return interests.stream()
                .filter(interest -> getUnfilledQuantity(interest) > 0)
                .map(Interest::order)
                .toList();
    }

    private static boolean acceptsBestLimit(
            List<ReferenceOrder> orders, List<ReferenceOrder> oppositeOrders, ReferenceBook book) {
        return oppositeOrders.stream()
                .filter(opposite -> opposite.price != 0)
                .limit(1)
                .anyMatch(best -> orders.stream()
                        .anyMatch(order -> order.price == 0
                                ? book.getCollar(order.side).test(best.price)
                                : order.acceptsPrice(best.price)));
    }

    private static Candidate chooseCandidate(List<Candidate> candidates, int reference) {
        List<Candidate> mostTraded = keepLowest(candidates, candidate -> -candidate.getTradedQuantity());
        List<Candidate> remaining = keepLowest(mostTraded, candidate -> Math.abs(candidate.getSurplus()));
        if (remaining.get(0).getSurplus() != 0) {
            Stream<Candidate> highestWithBuySurplus = remaining.stream()
                    .filter(candidate -> candidate.getSurplus() > 0)
                    .max(comparingInt(Candidate::price))
                    .stream();
            Stream<Candidate> lowestWithSellSurplus = remaining.stream()
                    .filter(candidate -> candidate.getSurplus() < 0)
                    .min(comparingInt(Candidate::price))
                    .stream();
            remaining =
                    Stream.concat(highestWithBuySurplus, lowestWithSellSurplus).toList();
        }
        List<Candidate> nearest = keepLowest(remaining, candidate -> Math.abs(candidate.price() - reference));
        return keepLowest(nearest, Candidate::price).get(0);
    }

    private static List<Candidate> keepLowest(List<Candidate> candidates, ToLongFunction<Candidate> measure) {
        long lowest = measure.applyAsLong(
                candidates.stream().min(comparingLong(measure)).orElseThrow());
        return candidates.stream()
                .filter(candidate -> measure.applyAsLong(candidate) == lowest)
                .toList();
    }

    private Candidate evaluatePrice(int price) {
        return new Candidate(price, sumQuantitiesAt(buys, price), sumQuantitiesAt(sells, price));
    }

    private static long sumQuantitiesAt(List<Interest> interests, int price) {
        long quantity = 0;
        for (Interest interest : interests) {
            quantity += interest.order.acceptsPrice(price) ? interest.quantity : 0;
        }
        return quantity;
    }

    private void pairOrders() {
        int buyIndex = 0;
        int sellIndex = 0;
        for (long unpairedQuantity = result.getTradedQuantity(); unpairedQuantity > 0; ) {
            Interest buy = buys.get(buyIndex);
            Interest sell = sells.get(sellIndex);
            int quantity = Math.min(getUnfilledQuantity(buy), getUnfilledQuantity(sell));
            trades.add(new Trade(buy, sell, quantity));
            filledQuantities.merge(buy, quantity, Integer::sum);
            filledQuantities.merge(sell, quantity, Integer::sum);
            unpairedQuantity -= quantity;
            buyIndex += getUnfilledQuantity(buy) == 0 ? 1 : 0;
            sellIndex += getUnfilledQuantity(sell) == 0 ? 1 : 0;
        }
    }

    private int getUnfilledQuantity(Interest interest) {
        return interest.quantity - filledQuantities.getOrDefault(interest, 0);
    }

    private OptionalInt findBestRemainingPrice(List<Interest> interests) {
        return interests.stream()
                .filter(interest -> interest.order.isDayLimit() && getUnfilledQuantity(interest) > 0)
                .mapToInt(interest -> interest.order.price)
                .findFirst();
    }

    private static List<Interest> sortByPriority(Collection<ReferenceOrder> orders, Side side) {
        return orders.stream()
                .filter(order -> order.side == side)
                .flatMap(ReferenceAuction::splitOrder)
                .filter(interest -> interest.quantity > 0)
                .sorted(PRIORITY)
                .toList();
    }

    private static Stream<Interest> splitOrder(ReferenceOrder order) {
        if (!order.isReserve()) {
            Kind kind = order.isHidden() ? Kind.HIDDEN : Kind.DISPLAYED;
            return Stream.of(new Interest(order, kind, order.exchangeOrderId, order.openQuantity));
        }
        return Stream.of(
                new Interest(order, Kind.DISPLAYED, order.queuedId, order.queuedQuantity),
                new Interest(order, Kind.RESERVE, order.exchangeOrderId, order.openQuantity - order.queuedQuantity));
    }
}
