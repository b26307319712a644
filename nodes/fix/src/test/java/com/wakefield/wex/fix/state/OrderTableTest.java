package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OrderTableTest {
    @Test
    void shouldKeepOpenOrdersAndTheNewestClosedOnesInConstantMemory() {
        try (Arena arena = new Arena()) {
            OrderTable orders = new OrderTable(arena, 1, 10);
            orders.addAlias(orders.addOrder(1), 1);

            for (long id = 2; id <= 100_000; id++) {
                Order order = orders.addOrder(id);
                orders.addAlias(order, id);
                orders.addAlias(order, -id);
                orders.retainClosedOrder(order);
            }

            assertThat(LongStream.of(1, 99_991, -99_991, 100_000))
                    .allMatch(alias ->
                            requireNonNull(orders.findByAlias(alias)).read().firstOrderId() == Math.abs(alias));
            assertThat(orders.findByAlias(-99_990)).isNull();
            assertThat(orders.findByFirstOrderId(99_990)).isNull();
            assertThat(arena.getUsedBytes()).isLessThan(16 * 1024);
        }
    }
}
