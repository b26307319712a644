package com.wakefield.wex.gateway.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CancelPacerTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final CancelPacer pacer = new CancelPacer();

    @Test
    void shouldAdmitABurstAndThenFiveHundredCancelsAMillisecond() {
        assertThat(countAdmittedCancels(0)).isEqualTo(2_001);
        assertThat(countAdmittedCancels(MILLISECOND_NS)).isEqualTo(500);
    }

    @Test
    void shouldAdmitOneMoreCancelForEachOrderAtAnyRate() {
        countAdmittedCancels(0);

        for (int index = 0; index < 10_000; index++) {
            pacer.onOrder();
            assertThat(countAdmittedCancels(0)).isOne();
        }
    }

    @Test
    void shouldNotLengthenTheBurstForEarlierOrders() {
        for (int index = 0; index < 10_000; index++) {
            pacer.onOrder();
        }

        assertThat(countAdmittedCancels(0)).isEqualTo(2_001);
    }

    private int countAdmittedCancels(long nowNs) {
        int count = 0;
        for (; pacer.admitsInput(nowNs); count++) {
            pacer.onCancel(nowNs);
        }
        return count;
    }
}
