package com.wakefield.wex.marketdata.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuotaTest {
    private final Quota quota = new Quota(1_000);

    @Test
    void shouldGiveEachAccountFourFifthsOfWhatTheOthersLeave() {
        assertThat(Stream.of("a", "b", "c").map(this::acquireMaximum).map(Quota.Lease::getAmount))
                .containsExactly(800L, 160L, 32L);
    }

    @Test
    void shouldRefuseTheLargestAccountWhileASmallOneGrows() {
        Quota.Lease large = acquireMaximum("large");
        large.release(100);

        assertThat(quota.openLease("small").tryAcquire(200)).isTrue();
        assertThat(quota.openLease("large").tryAcquire(1)).isFalse();
        assertThat(large.tryAcquire(-1))
                .as("a decrease is accepted above the share")
                .isTrue();
    }

    @Test
    void shouldReturnAReleasedLeaseToItsAccount() {
        acquireMaximum("a").releaseAll();

        assertThat(quota.getTotalAmount()).isZero();
        assertThat(acquireMaximum("a").getAmount()).isEqualTo(quota.getMaxAccountAmount());
    }

    private Quota.Lease acquireMaximum(String username) {
        Quota.Lease lease = quota.openLease(username);
        boolean accepted = true;
        while (accepted) {
            accepted = lease.tryAcquire(1);
        }
        return lease;
    }
}
