package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpinningExecutorTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 100_000})
    void shouldRunEveryTaskInOrderWhetherOrNotItSleeps(long spinNs) {
        List<Integer> results = new ArrayList<>();
        try (SpinningExecutor executor = new SpinningExecutor("test", spinNs)) {
            IntStream.range(0, 10_000).forEach(index -> {
                CompletableFuture<Void> done = CompletableFuture.runAsync(() -> results.add(index), executor);
                if (index % 100 == 99) {
                    done.join();
                }
            });
        }

        assertThat(results).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    }
}
