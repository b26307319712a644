package com.wakefield.wex.load.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AckGapTrackerTest {
    private static final long MINUTE_NS = 60_000_000_000L;

    private final AckGapTracker tracker = new AckGapTracker();

    @Test
    void shouldNotCountTimeInWhichNothingWasSent() {
        tracker.onSend(10);
        tracker.onAck(15);
        tracker.onSend(1_000);
        tracker.onAck(1_007);

        assertThat(tracker.getMaxGapNs()).isEqualTo(7);
    }

    @Test
    void shouldNotTreatBusyAsAnAcknowledgement() {
        for (long timeNs = 100; timeNs < 200; timeNs += 10) {
            tracker.onSend(timeNs);
            tracker.onRefusal(timeNs + 5);
        }
        tracker.onSend(200);
        tracker.onAck(201);

        assertThat(tracker.getMaxGapNs()).isEqualTo(101);
    }

    @Test
    void shouldEndAGapWhenSendingStopsAfterARefusal() {
        tracker.onSend(10);
        tracker.onRefusal(15);
        tracker.onSend(MINUTE_NS);
        tracker.onAck(MINUTE_NS + 1);

        assertThat(tracker.getMaxGapNs()).isEqualTo(5);
    }

    @Test
    void shouldCountAPartitionThatNeverAnswers() {
        tracker.onSend(0);
        tracker.onRefusal(MINUTE_NS);

        assertThat(tracker.getMaxGapNs()).isEqualTo(MINUTE_NS);
    }
}
