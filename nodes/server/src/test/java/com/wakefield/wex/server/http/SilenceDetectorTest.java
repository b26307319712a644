package com.wakefield.wex.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int silenceCount;

    @BeforeEach
    void addDetector() {
        channel.freezeTime();
        channel.pipeline().addLast(new EventStreamClient.SilenceDetector(() -> silenceCount++));
    }

    @Test
    void shouldReportAPeerThatIsSilentForThreeSeconds() {
        runFor(2_950);
        assertThat(silenceCount).isZero();

        runFor(50);

        assertThat(silenceCount).isOne();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void shouldNotBlameThePeerForAPauseOfThisProcess() {
        channel.advanceTimeBy(60_000, MILLISECONDS);
        runFor(1_000);
        channel.writeInbound("event");
        runFor(2_500);

        assertThat(silenceCount).isZero();
    }

    private void runFor(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            channel.advanceTimeBy(50, MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
