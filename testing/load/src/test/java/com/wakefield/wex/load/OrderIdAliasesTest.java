package com.wakefield.wex.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OrderIdAliasesTest {
    private final OrderIdAliases aliases = new OrderIdAliases();

    @BeforeEach
    void replaceTwoOrders() {
        aliases.addAlias(1, 3);
        aliases.addAlias(1, 4);
        aliases.addAlias(2, 5);
        aliases.addAlias(1, 6);
    }

    @Test
    void shouldMapEveryIdOfAnOrderToItsFirst() {
        assertThat(getFirstIds()).containsExactly(1L, 2L, 1L, 1L, 2L, 1L);
    }

    @Test
    void shouldRemoveOneAliasAndThenAllOthersOfAClosedOrder() {
        aliases.removeAlias(4);
        assertThat(getFirstIds()).containsExactly(1L, 2L, 1L, 4L, 2L, 1L);

        aliases.removeOrder(1);
        assertThat(getFirstIds()).containsExactly(1L, 2L, 3L, 4L, 2L, 6L);
    }

    private LongStream getFirstIds() {
        return LongStream.rangeClosed(1, 6).map(aliases::getFirstId);
    }
}
