package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuorumTest {
    private final Quorum quorum = new Quorum(1);

    @Test
    void shouldReturnTheMedianUpToTheEndOfTheOwnJournal() {
        quorum.recordStoredPosition(0, 5, 300);
        quorum.recordStoredPosition(2, 5, 200);

        assertThat(quorum.computeSavedPosition(5, 400, 400)).isEqualTo(300);
        assertThat(quorum.computeSavedPosition(5, 250, 400)).isEqualTo(250);
        assertThat(quorum.computeSavedPosition(5, 100, 400)).isEqualTo(200);
        assertThat(quorum.computeSavedPosition(5, 100, 150)).isEqualTo(150);
    }

    @Test
    void shouldNotCarryAPositionIntoAnotherEpoch() {
        quorum.recordStoredPosition(2, 5, 300);
        assertThat(quorum.computeSavedPosition(6, 400, 400)).isZero();

        quorum.recordStoredPosition(2, 6, 100);

        assertThat(quorum.computeSavedPosition(6, 400, 400)).isEqualTo(100);
    }
}
