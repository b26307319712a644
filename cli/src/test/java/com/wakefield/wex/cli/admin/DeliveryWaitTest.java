package com.wakefield.wex.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.cli.admin.BacklogPoller.Delivery;
import com.wakefield.wex.cli.admin.BacklogPoller.State;
import com.wakefield.wex.cli.admin.DeliveryWait.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DeliveryWaitTest {
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
    private static final Delivery LAGGING = new Delivery("fix-1", State.LAGGING, "9 reports");
    private static final Delivery ABSENT = new Delivery("fix-1", State.ABSENT, "5 reports");
    private static final Delivery COMPLETE = new Delivery("fix-1", State.COMPLETE, "0 reports");
    private static final Delivery OTHER_LAGGING = new Delivery("fix-2", State.LAGGING, "2 reports");
    private static final Delivery OTHER_ABSENT = new Delivery("fix-2", State.ABSENT, "2 reports");

    @Test
    void shouldAwaitOnlyAReaderThatHasDisconnectedWhileLagging() {
        assertThat(waitThroughPolls(
                        LONG_TIMEOUT,
                        List.of(List.of(LAGGING, OTHER_ABSENT), List.of(), List.of(ABSENT), List.of(COMPLETE))))
                .isEqualTo(new Result(false, List.of("fix-2: 2 reports")));
    }

    @Test
    void shouldNameAReaderWhoseNodeHasFailed() {
        assertThat(waitThroughPolls(Duration.ZERO, List.of(List.of(LAGGING), List.of())))
                .isEqualTo(new Result(false, List.of("fix-1: 9 reports")));
    }

    @Test
    void shouldAwaitACompleteReaderThatResumesFromAnEarlierReport() {
        assertThat(waitThroughPolls(
                        Duration.ZERO,
                        List.of(List.of(COMPLETE, OTHER_LAGGING), List.of(LAGGING, OTHER_ABSENT), List.of(COMPLETE))))
                .isEqualTo(new Result(false, List.of("fix-2: 2 reports")));
    }

    @Test
    void shouldStopOnceAnotherCommandHasBegunTheNextDay() {
        assertThat(waitThroughPolls(LONG_TIMEOUT, List.of(List.of(LAGGING))))
                .isEqualTo(new Result(false, List.of("fix-1: 9 reports")));
    }

    /** The next day begins after the last of {@code polls}, each of which must be read. */
    private static Result waitThroughPolls(Duration reconnectTimeout, List<List<Delivery>> polls) {
        Queue<List<Delivery>> remainingPolls = new ArrayDeque<>(polls);
        Result result = new DeliveryWait(LONG_TIMEOUT, reconnectTimeout)
                .waitForReaders(() -> Optional.ofNullable(remainingPolls.poll()), progress -> {});
        assertThat(remainingPolls).isEmpty();
        return result;
    }
}
