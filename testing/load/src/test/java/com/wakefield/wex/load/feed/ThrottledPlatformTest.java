package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.EventLoop;
import org.junit.jupiter.api.Test;

class ThrottledPlatformTest {
    @Test
    void shouldNotCountAPollAsCompleteWhileTheTimersOfThrottledReadsAreLate() throws InterruptedException {
        ThrottledPlatform platform = new ThrottledPlatform(5_000, () -> {});
        try (EventLoop loop = platform.getLoop()) {
            long startNs = loop.getNowNs();
            // An iteration runs only some of them.
            for (int index = 0; index < 1_000; index++) {
                loop.createTimer(() -> {}).schedule(0);
            }
            MILLISECONDS.sleep(50);

            loop.runOnce(0);

            assertThat(platform.getCompletePollNs() - startNs).isLessThan(MILLISECONDS.toNanos(50));
        }
    }
}
