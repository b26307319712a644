package com.wakefield.wex.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SymbolLocksTest {
    private final SymbolLocks locks = new SymbolLocks(2);

    @Test
    void shouldAdmitAnotherSessionOnlyAfterAllAnswersInItsSymbol() {
        assertThat(locks.tryAcquire(0, 1)).isTrue();
        assertThat(locks.tryAcquire(0, 1)).isTrue();
        assertThat(locks.tryAcquire(1, 2)).isTrue();

        locks.release(0);
        assertThat(locks.tryAcquire(0, 2)).isFalse();
        locks.release(0);
        assertThat(locks.tryAcquire(0, 2)).isTrue();
    }

    @Test
    void shouldRunAMassCancelOfAllSymbolsAlone() {
        locks.tryAcquire(0, 1);
        assertThat(locks.tryAcquire(locks.getAllSymbolsIndex(), 2)).isFalse();

        locks.release(0);
        assertThat(locks.tryAcquire(locks.getAllSymbolsIndex(), 2)).isTrue();
        assertThat(locks.tryAcquire(1, 1)).isFalse();
    }
}
