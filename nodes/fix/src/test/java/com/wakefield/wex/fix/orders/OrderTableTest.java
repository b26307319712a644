package com.wakefield.wex.fix.orders;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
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

    /** The first two IDs share a group, so only the first has an {@link InlineAlias}. */
    @Test
    void shouldFindEachAliasOfAGroupAndThenItsFinalStatus() {
        try (Arena arena = new Arena()) {
            OrderTable orders = new OrderTable(arena, 1, 0);
            ClOrdIdSet ids = new ClOrdIdSet(arena, 1);
            List<Long> keys =
                    Stream.of("a1", "a2", "b").map(id -> createKey(ids, id)).toList();
            String statuses = "" + OrdStatusValues.Canceled + OrdStatusValues.Expired + OrdStatusValues.Filled;
            for (int index = 0; index < keys.size(); index++) {
                assertThat(orders.findByAlias(keys.get(index))).isNull();
                orders.addAlias(orders.addOrder(index + 1), keys.get(index));
            }

            for (int index = 0; index < keys.size(); index++) {
                Order order = requireNonNull(orders.findByAlias(keys.get(index)));
                assertThat(order.read().firstOrderId()).isEqualTo(index + 1);
                order.update().status((byte) statuses.charAt(index));
                orders.retainClosedOrder(order);
            }

            for (int index = 0; index < keys.size(); index++) {
                Order restored = Order.createDetached();
                orders.getFinalStates().copyTo(keys.get(index), restored.update());
                assertThat((char) restored.read().status()).isEqualTo(statuses.charAt(index));
                assertThat(orders.findByAlias(keys.get(index))).isNull();
            }
        }
    }

    private static long createKey(ClOrdIdSet ids, String clOrdId) {
        ids.select(new UnsafeBuffer(Arrays.copyOf(clOrdId.getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength())), 0);
        return ids.createKey();
    }
}
