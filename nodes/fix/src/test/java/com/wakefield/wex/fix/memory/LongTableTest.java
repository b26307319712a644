package com.wakefield.wex.fix.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongTableTest {
    @Test
    void shouldAgreeWithATreeMapThroughSplitsAndRemovals() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Long> expected = new TreeMap<>();
        try (Arena arena = new Arena()) {
            LongTable table = LongTable.createMap(arena, random.nextLong());

            for (long step = 1; step <= 500_000; step++) {
                long key = random.nextLong(1, 100_000);
                assertThat(table.get(key)).isEqualTo(expected.getOrDefault(key, 0L));
                if (random.nextBoolean() && expected.remove(key) != null) {
                    table.remove(key);
                } else {
                    expected.put(key, step);
                    table.put(key, step);
                }
            }

            assertThat(Arrays.stream(table.listSortedKeys()).boxed().toList())
                    .isEqualTo(List.copyOf(expected.keySet()));
        }
    }
}
