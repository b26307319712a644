package com.wakefield.wex.partition.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.inquiry.TradingDays;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OpenOrder;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds an open order by its exchange order ID. The matcher has no index of those, so this reads its orders in steps.
 */
public final class OrderFinder {
    /** Only a primary answers. */
    public static final Operation<Query, Result> FIND_ORDER =
            new Operation<>("find-open-order", Query.class, Result.class);

    /** One megabyte of records, which delays orders by about 0.1 ms. */
    private static final int ORDERS_PER_STEP = 16_384;

    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /** Names an order by its current exchange order ID. */
    public record Query(int tradingDay, long exchangeOrderId) {}

    /** {@code orders} has one element if the order is open, and otherwise none. */
    public record Result(List<OpenOrder> orders) {}

    private final EventLoop loop;
    private final int tradingDay;
    private final Supplier<MatchingEngine> primaryEngine;

    /** {@code primaryEngine} returns the drained matcher, or throws an {@link OperationException} on a backup. */
    public OrderFinder(EventLoop loop, int tradingDay, Supplier<MatchingEngine> primaryEngine) {
        this.loop = loop;
        this.tradingDay = tradingDay;
        this.primaryEngine = primaryEngine;
    }

    public void registerOperations(OperationRegistry registry) {
        registry.registerAsync(FIND_ORDER, (operator, query) -> {
            TradingDays.requireSameDay(tradingDay, query.tradingDay());
            CompletableFuture<Result> reply = new CompletableFuture<>();
            runStep(query, primaryEngine.get(), 0, reply);
            return reply;
        });
    }

    private void runStep(Query query, MatchingEngine engine, int startIndex, CompletableFuture<Result> reply) {
        List<OpenOrder> orders = new ArrayList<>();
        int nextIndex = engine.findOrder(query.exchangeOrderId(), startIndex, ORDERS_PER_STEP, orders::add);
        if (nextIndex < 0 || !orders.isEmpty()) {
            reply.complete(new Result(orders));
            return;
        }
        loop.createTimer(() -> {
                    try {
                        // A matcher that was rebuilt meanwhile has other indexes.
                        MatchingEngine current = primaryEngine.get();
                        runStep(query, current, current == engine ? nextIndex : 0, reply);
                    } catch (OperationException e) {
                        reply.completeExceptionally(e);
                    }
                })
                .schedule(STEP_INTERVAL_NS);
    }
}
