package com.wakefield.wex.testsupport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalEstimatorTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("host");
    private final EventLoop loop = process.getLoop();
    private final ArrivalEstimator estimator = new ArrivalEstimator(loop);
    private long waitNs;

    @Test
    void shouldNotCountTheSleepOfAnIdleLoop() {
        simulation.runFor(Duration.ofMillis(50));

        assertThat(readAndGetWaitMs(false)).isZero();
    }

    @Test
    void shouldCountAPauseOnce() {
        pauseForMs(20);

        assertThat(readAndGetWaitMs(false)).isEqualTo(20);
        assertThat(readAndGetWaitMs(false)).isZero();
    }

    @Test
    void shouldKeepTheAgeOfABacklogUntilAReadEmptiesTheSocket() {
        pauseForMs(20);

        assertThat(readAndGetWaitMs(true)).isEqualTo(20);
        assertThat(readAndGetWaitMs(false)).isEqualTo(21);
        assertThat(readAndGetWaitMs(false)).isZero();
    }

    @Test
    void shouldCountTheTimeForWhichReadingWasDisabled() {
        process.execute(estimator::onReadDisabled);
        simulation.runFor(Duration.ofMillis(30));

        assertThat(readAndGetWaitMs(false)).isEqualTo(30);
    }

    @Test
    void shouldKeepTheAgeOfWhatFollowsAFullReceiveBufferUntilAShortRead() {
        pauseForMs(1_000);

        assertThat(readAndGetWaitMs(40_000, false)).isEqualTo(1_000);
        assertThat(readAndGetWaitMs(2_896, false)).isEqualTo(1_001);
        assertThat(readAndGetWaitMs(500, false)).isEqualTo(1_002);
        assertThat(readAndGetWaitMs(2_896, false)).isZero();
    }

    @Test
    void shouldNotTakeAWaitAtTheSenderForAQueue() {
        pauseForMs(20);
        readAndRun(40_000, false, 6_000);

        assertThat(readAndGetWaitMs(2_896, false)).isEqualTo(26);
        assertThat(estimator.getQueueStartNs() - estimator.getArrivalNs()).isGreaterThan(MILLISECONDS.toNanos(25));
    }

    @Test
    void shouldKeepTheAgeOfWhatFollowsAFullCongestionWindowOnce() {
        pauseForMs(20);

        assertThat(readAndGetWaitMs(630, false)).isEqualTo(20);
        assertThat(readAndGetWaitMs(630, false)).isEqualTo(21);
        assertThat(readAndGetWaitMs(630, false)).isZero();
    }

    /** Only the read that empties the socket makes the kernel acknowledge. */
    @Test
    void shouldKeepTheAgeOfWhatFollowsAFullCongestionWindowThatWasReadInSlices() {
        pauseForMs(20);
        for (int count = 0; count < 4; count++) {
            readAndGetWaitMs(300, true);
        }

        assertThat(readAndGetWaitMs(100, false)).isEqualTo(24);
        assertThat(readAndGetWaitMs(630, false)).isEqualTo(25);
        assertThat(readAndGetWaitMs(630, false)).isZero();
    }

    @Test
    void shouldForgetAFullCongestionWindowThatNothingFollows() {
        pauseForMs(20);
        readAndRun(630, false, 2_500);

        assertThat(readAndGetWaitMs(630, false)).isZero();
    }

    @Test
    void shouldForgetAFullReceiveBufferAfterAsLongAsTheWait() {
        pauseForMs(20);
        readAndGetWaitMs(40_000, false);
        simulation.runFor(Duration.ofMillis(20));

        assertThat(readAndGetWaitMs(2_896, false)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000})
    void shouldKeepTheAgeOfABurstThatRefillsTheReceiveBuffer(int readIntervalUs) {
        simulation.runFor(Duration.ofMillis(50));
        for (int count = 0; count < 3; count++) {
            emptyFullBuffer(readIntervalUs, 100);
        }

        assertThat(readAndGetWaitMs(2_896, false)).isEqualTo(3 * 30 * readIntervalUs / 1_000);
    }

    @Test
    void shouldForgetABurstAfterAGap() {
        simulation.runFor(Duration.ofMillis(50));
        emptyFullBuffer(1_000, 1_000);

        assertThat(readAndGetWaitMs(2_896, false)).isZero();
    }

    @Test
    void shouldNotAddUpTheAgesOfLargeReadsThatEachEmptyTheSocket() {
        simulation.runFor(Duration.ofMillis(50));
        for (int count = 0; count < 100; count++) {
            readAndRun(40_000, false, 100);
        }

        assertThat(readAndGetWaitMs(2_896, false)).isZero();
    }

    @Test
    void shouldDateTheInputOfASocketThatIsNeverEmptyByItsUnreadLength() {
        simulation.runFor(Duration.ofMillis(50));
        for (int count = 0; count < 20; count++) {
            readLeavingUnread(2 * 4_096);
        }

        assertThat(getQueueWaitMs()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void shouldStartTheDeadlineInASocketThatIsNeverEmptyByItsUnreadLength(int pauseMs) {
        pauseForMs(pauseMs);
        for (int count = 0; count < 50; count++) {
            readLeavingUnread(2 * 4_096);
        }

        assertThat(estimator.getArrivalNs()).isEqualTo(estimator.getQueueStartNs());
    }

    /** More input then waits at the sender, for this node. */
    @Test
    void shouldIgnoreTheUnreadLengthOfAReceiveBufferThatMayHaveBeenFull() {
        simulation.runFor(Duration.ofMillis(50));
        readLeavingUnread(8 * 4_096);
        for (int blockCount = 7; blockCount > -13; blockCount--) {
            readLeavingUnread(Math.max(1, blockCount) * 4_096);
        }

        assertThat(getQueueWaitMs()).isEqualTo(20);
    }

    private void readLeavingUnread(int unreadLength) {
        process.execute(() -> {
            estimator.onRead(4_096, true);
            estimator.onReadEnd(new BackloggedSocket(unreadLength));
            waitNs = loop.getNowNs() - estimator.getQueueStartNs();
        });
        simulation.runFor(Duration.ofMillis(1));
    }

    private long getQueueWaitMs() {
        return Math.round((double) waitNs / MILLISECONDS.toNanos(1));
    }

    private void emptyFullBuffer(int readIntervalUs, int gapUs) {
        for (int count = 0; count < 30; count++) {
            readAndRun(4_096, true, readIntervalUs);
        }
        readAndRun(2_048, false, gapUs);
    }

    private void pauseForMs(long durationMs) {
        simulation.runFor(Duration.ofMillis(50));
        process.pause();
        simulation.runFor(Duration.ofMillis(durationMs));
        process.resume();
    }

    private long readAndGetWaitMs(boolean filledBuffer) {
        return readAndGetWaitMs(100, filledBuffer);
    }

    private long readAndGetWaitMs(int length, boolean filledBuffer) {
        readAndRun(length, filledBuffer, 1_000);
        return Math.round((double) waitNs / MILLISECONDS.toNanos(1));
    }

    private void readAndRun(int length, boolean filledBuffer, int durationUs) {
        process.execute(() -> {
            estimator.onRead(length, filledBuffer);
            waitNs = loop.getNowNs() - estimator.getArrivalNs();
        });
        simulation.runFor(Duration.of(durationUs, ChronoUnit.MICROS));
    }

    private record BackloggedSocket(int unreadLength) implements Socket {
        @Override
        public int countUnreadBytes() {
            return unreadLength;
        }

        @Override
        public void setHandler(Handler handler) {}

        @Override
        public void setInterest(boolean readable, boolean writable) {}

        @Override
        public int read(ByteBuffer destination) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer source) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
