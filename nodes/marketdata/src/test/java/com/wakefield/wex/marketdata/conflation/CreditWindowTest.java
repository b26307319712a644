package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CreditWindowTest {
    private static final int INTERVAL_MS = 100;
    private static final int BOOK_BYTES = 100;
    private static final int READ_BOOK_COUNT = 5;

    private final CreditWindow window = new CreditWindow(INTERVAL_MS);
    private long nowNs;

    @Test
    void shouldPaceUntilThePacerNoLongerWithholdsBooksEvenIfPongsArePrompt() {
        window.setUsesDatagrams(true, new ReadRatePacer(INTERVAL_MS, 0));
        for (int roundIndex = 0; roundIndex < 10; roundIndex++) {
            runRound(2 * READ_BOOK_COUNT, 2 * INTERVAL_MS, true);
        }
        assertThat(window.isPaced()).isTrue();

        for (int roundIndex = 0; roundIndex < 24; roundIndex++) {
            runRound(Integer.MAX_VALUE, 0, roundIndex % 3 == 2);
            assertThat(window.isPaced()).as("paced in round %d", roundIndex).isTrue();
        }

        for (int roundIndex = 0; roundIndex < 30; roundIndex++) {
            runRound(1, 0, true);
        }
        assertThat(window.isPaced()).isFalse();
    }

    /** Sends up to {@code bookCount} books. The pong of a ping arrives after {@code roundTripMs}. */
    private void runRound(int bookCount, int roundTripMs, boolean sendsPing) {
        window.advanceTo(nowNs);
        for (int index = 0; index < bookCount && window.hasCredit(); index++) {
            window.consumeCredit(BOOK_BYTES);
        }
        if (sendsPing) {
            window.onPong(window.startPing(nowNs), nowNs + MILLISECONDS.toNanos(roundTripMs));
        }
        nowNs += MILLISECONDS.toNanos(Math.max(INTERVAL_MS, roundTripMs));
    }
}
