package com.wakefield.wex.checker.digest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequenceDeltasTest {
    @Test
    void shouldKeepDeltasOnBothSidesOfAByte() {
        long[] deltas = {5_000_000_000L, 0, 1, 127, 128, 254, 255, 256, -1, 3};

        assertThat(new SequenceDeltas(deltas).toArray()).containsExactly(deltas);
    }
}
