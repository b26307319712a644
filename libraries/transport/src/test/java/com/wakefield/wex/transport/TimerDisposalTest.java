package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.system.SystemPlatform;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class TimerDisposalTest {
    @Test
    void shouldNotKeepTheOwnerOfADisposedTimerReachableUntilItsDeadline() {
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            WeakReference<ByteBuffer> owner = scheduleAndDispose(loop);

            System.gc();

            assertThat(owner.get()).isNull();
        }
    }

    private static WeakReference<ByteBuffer> scheduleAndDispose(EventLoop loop) {
        ByteBuffer owner = ByteBuffer.allocate(1);
        Timer timer = loop.createTimer(owner::clear);
        timer.schedule(SECONDS.toNanos(15));
        timer.dispose();
        return new WeakReference<>(owner);
    }
}
