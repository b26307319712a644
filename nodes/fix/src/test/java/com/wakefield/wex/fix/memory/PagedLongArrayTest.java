package com.wakefield.wex.fix.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagedLongArrayTest {
    @Test
    void shouldKeepAscendingValuesAndTakeLittleMemoryForRuns() {
        SplittableRandom random = new SplittableRandom(1);
        long[] expected = LongStream.iterate(0, value -> value + (random.nextInt(2_000) == 0 ? 2 : 1))
                .limit(200_000)
                .toArray();
        try (Arena arena = new Arena()) {
            PagedLongArray array = new PagedLongArray(arena, 1);

            for (long value : expected) {
                array.appendAscending(value);
            }
            assertThat(arena.getUsedBytes()).isLessThan(expected.length);
            array.freePages(0, 1_000);

            assertThat(LongStream.range(1_000, expected.length).map(array::get).toArray())
                    .isEqualTo(Arrays.copyOfRange(expected, 1_000, expected.length));
        }
    }
}
