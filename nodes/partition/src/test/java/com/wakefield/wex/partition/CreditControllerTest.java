package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CreditControllerTest {

    private final CreditController controller = new CreditController();
    private long nowNs;
    private long appliedCount;

    @Test
    void shouldGrantAllCreditWhileTheMatcherKeepsUp() {
        matchInputs(100, 10, 0);

        assertThat(controller.getCreditPerMs()).isEqualTo(CreditController.MAX_CREDIT_PER_MS);
    }

    @Test
    void shouldIgnoreAQueueThatClears() {
        for (int burst = 0; burst < 50; burst++) {
            matchInputs(1, 1_000, 500);
            matchInputs(1, 1_000, 0);
        }

        assertThat(controller.getCreditPerMs()).isEqualTo(CreditController.MAX_CREDIT_PER_MS);
    }

    @Test
    void shouldFollowTheMatchersSpeedUntilAStandingQueueClears() {
        matchInputs(20, 600, 500);
        assertThat(controller.getCreditPerMs()).isEqualTo(301);

        matchInputs(30, 600, 0);
        assertThat(controller.getCreditPerMs()).isEqualTo(CreditController.MAX_CREDIT_PER_MS);
    }

    @Test
    void shouldKeepHalfOfTheCreditAfterAPause() {
        matchInputs(2, 1_000, 500);
        nowNs += SECONDS.toNanos(1);
        matchInputs(1, 1_000, 500);

        assertThat(controller.getCreditPerMs()).isEqualTo(CreditController.MAX_CREDIT_PER_MS / 2 + 1);
    }

    private void matchInputs(int durationMs, long inputsPerMs, long queuedCount) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            appliedCount += inputsPerMs;
            controller.updateCredit(nowNs, appliedCount, queuedCount == 0);
        }
    }
}
