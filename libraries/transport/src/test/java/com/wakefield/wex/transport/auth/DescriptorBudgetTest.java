package com.wakefield.wex.transport.auth;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DescriptorBudgetTest {
    private final DescriptorBudget budget = new DescriptorBudget(900);

    @Test
    void shouldLeaveSocketsForOtherPortsAndNeverExceedTheTotal() {
        int[] counts = new int[6];
        for (int port = 0; port < counts.length; port++) {
            counts[port] = acquireAll(budget.createShare());
        }

        assertThat(counts).containsExactly(800, 89, 10, 1, 0, 0);
    }

    @Test
    void shouldAdmitAnotherSocketAfterARelease() {
        DescriptorBudget.Share share = budget.createShare();
        acquireAll(share);

        share.release();

        assertThat(acquireAll(share)).isEqualTo(1);
    }

    private static int acquireAll(DescriptorBudget.Share share) {
        int count = 0;
        while (share.tryAcquire()) {
            count++;
        }
        return count;
    }
}
