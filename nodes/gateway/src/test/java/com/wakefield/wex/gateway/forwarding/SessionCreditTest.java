package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionCreditTest {
    @ParameterizedTest
    @ValueSource(ints = {50, 3_000})
    void shouldEndTheLimitAtTheFirstRequestAfterABurstHasDrained(int idleMs) {
        List<Integer> rates = new ArrayList<>();
        SessionCredit credit = new SessionCredit(rates::add);
        long nowNs = 0;
        for (; nowNs < MILLISECONDS.toNanos(50); nowNs += 5_000) {
            credit.onRequest(nowNs, 0, nowNs);
        }
        assertThat(rates).last().isNotEqualTo(SessionCredit.UNLIMITED);
        rates.clear();

        credit.onRequest(0, 0, nowNs + MILLISECONDS.toNanos(idleMs));

        assertThat(rates).containsExactly(SessionCredit.UNLIMITED);
    }

    @Test
    void shouldKeepTheLimitWhenFewRequestsAreReadBecauseAQueueHasFormed() {
        List<Integer> rates = new ArrayList<>();
        SessionCredit credit = new SessionCredit(rates::add);
        long nowNs = 0;
        for (; rates.isEmpty(); nowNs += 5_000) {
            credit.onRequest(nowNs, 0, nowNs);
        }

        credit.onRequest(0, 0, nowNs);
        credit.onRequest(MILLISECONDS.toNanos(3), 0, nowNs + MILLISECONDS.toNanos(4));

        assertThat(rates).hasSize(2).doesNotContain(SessionCredit.UNLIMITED);
    }
}
