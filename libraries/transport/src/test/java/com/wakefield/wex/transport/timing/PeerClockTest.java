package com.wakefield.wex.transport.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerClockTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long OFFSET_NS = 5_000 * MILLISECOND_NS;

    private final PeerClock clock = new PeerClock();

    @Test
    void shouldKeepTheFastestDeliveryAfterADelayedReply() {
        addSample(0, OFFSET_NS, 1);

        addSample(10, OFFSET_NS, 100);

        assertThat(clock.toPeerTimeNs(0)).isBetween(OFFSET_NS - 2 * MILLISECOND_NS, OFFSET_NS);
    }

    @Test
    void shouldFollowAClockThatIsSlewedBack() {
        addSample(0, OFFSET_NS, 1);
        long slewedOffsetNs = OFFSET_NS - 250 * MILLISECOND_NS;

        addSample(3_000, slewedOffsetNs, 1);

        assertThat(clock.toPeerTimeNs(0)).isBetween(slewedOffsetNs - 2 * MILLISECOND_NS, slewedOffsetNs);
    }

    /** The request takes 1 ms. */
    private void addSample(long requestMs, long offsetNs, long replyDelayMs) {
        long answerNs = (requestMs + 1) * MILLISECOND_NS;
        clock.addSample(answerNs + offsetNs, requestMs * MILLISECOND_NS, answerNs + replyDelayMs * MILLISECOND_NS);
    }
}
