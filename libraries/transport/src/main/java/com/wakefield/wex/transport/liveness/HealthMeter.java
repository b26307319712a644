package com.wakefield.wex.transport.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.Arrays;

/**
 * Measures the delay that a node's machine adds to a message, so that nodes of one kind can be compared. Each check
 * interval yields one sample: the longest pause of the event loop, plus the median round trip to the node's peers.
 * Neither includes queueing, so a busy node looks no worse than an idle one.
 *
 * <p>A node states an upper bound of its delay, and compares its own lower bounds with that of others. Equal machines
 * therefore never differ clearly, however noisy they are. A large difference shows within half a second, and a small
 * one within seconds. See journal/slow-machines.md.
 */
public final class HealthMeter {
    /** The upper bound of a node that has too few samples. */
    public static final long UNKNOWN_DELAY_NS = Integer.MAX_VALUE;

    private static final int RECENT_SAMPLE_COUNT = 8;
    private static final int LATEST_SAMPLE_COUNT = RECENT_SAMPLE_COUNT / 2;
    private static final int MAX_TICKS_PER_SAMPLE = 8;

    /** Pauses come at random, but the lowest of several round trips is steady, so fewer samples prove a change. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 3;

    /** The long-term mean covers about this many samples. */
    private static final int MEAN_DIVISOR = 128;

    /** One long pause must not dominate the mean. */
    private static final long MAX_PAUSE_NS = MILLISECONDS.toNanos(25);

    /** A smaller gain does not repay a move, which interrupts the work for about this long. */
    private static final long MIN_GAIN_NS = MILLISECONDS.toNanos(3);

    /** A lasting difference repays a move from this size, plus a fifth of the other node's delay. */
    private static final long MIN_LASTING_GAIN_NS = MILLISECONDS.toNanos(1);

    /** Of the long-term mean, on each side. */
    private static final int STANDARD_ERROR_COUNT = 3;

    /** For this long after a node has given its work away, it assumes that the work made it slow. */
    private static final long LOADED_DELAY_LIFETIME_NS = 10 * Timeouts.DEFAULTS.maxMoveIntervalNs();

    private final EventLoop loop;
    private final long tickIntervalNs;
    private final long[] recentSamplesNs = new long[RECENT_SAMPLE_COUNT];
    private final long[] recentRoundTripsNs = new long[ROUND_TRIP_SAMPLE_COUNT];
    private long sampleCount;
    private long meanNs;
    private double variance;
    private long currentDelayNs;
    private long typicalDelayNs;
    private long largeGainThresholdNs;
    private long moveThresholdNs;
    private long loadedDelayNs;
    private long loadedDelayExpiryNs = Long.MIN_VALUE;
    private long upperBoundNs = UNKNOWN_DELAY_NS;
    private long lastTickNs;
    private long lastRunningNs;
    private long sampleEndNs;
    private long maxPauseNs;
    private final long[] roundTripsNs = new long[MAX_TICKS_PER_SAMPLE];
    private int tickCount;

    public HealthMeter(EventLoop loop, long tickIntervalNs) {
        this.loop = loop;
        this.tickIntervalNs = tickIntervalNs;
        this.lastTickNs = loop.getNowNs();
        this.lastRunningNs = loop.getRunningClock().getNowNs();
        this.sampleEndNs = lastTickNs;
    }

    /**
     * Call this from a timer that repeats every {@code tickIntervalNs}. A pause counts only as far as it delays that
     * timer, because a sleeping loop can notice no other. Returns whether the bounds were updated.
     *
     * @param roundTripNs the latest round trip to the peers, without its queueing
     */
    public boolean recordTick(long roundTripNs) {
        long nowNs = loop.getNowNs();
        long runningNs = loop.getRunningClock().getNowNs();
        maxPauseNs = Math.max(maxPauseNs, nowNs - lastTickNs - Math.max(tickIntervalNs, runningNs - lastRunningNs));
        roundTripsNs[tickCount++] = roundTripNs;
        lastTickNs = nowNs;
        lastRunningNs = runningNs;
        if (nowNs < sampleEndNs && tickCount < MAX_TICKS_PER_SAMPLE) {
            return false;
        }
        Arrays.sort(roundTripsNs, 0, tickCount);
        recentRoundTripsNs[(int) (sampleCount % ROUND_TRIP_SAMPLE_COUNT)] = roundTripsNs[0];
        // The lowest is too low whenever either end has paused, because each subtracts its longest possible wait.
        addSample(Math.min(maxPauseNs, MAX_PAUSE_NS) + roundTripsNs[tickCount / 2]);
        sampleEndNs = nowNs + Timeouts.DEFAULTS.checkIntervalNs();
        maxPauseNs = 0;
        tickCount = 0;
        return true;
    }

    /** Returns the highest of the recent mean, the long-term mean's upper bound and the last round trips. */
    public long getUpperBoundNs() {
        return upperBoundNs;
    }

    /** Returns the delay that this node has had in each of its latest samples, or for long. One pause hardly counts. */
    public long getTypicalDelayNs() {
        return typicalDelayNs;
    }

    /** Returns the upper bound that this node would have with work that is offered to it. */
    public long getExpectedDelayNs() {
        return loop.getNowNs() < loadedDelayExpiryNs ? Math.max(upperBoundNs, loadedDelayNs) : upperBoundNs;
    }

    /** Without this, work that makes any machine slow would circle among them. */
    public void onWorkMoved() {
        loadedDelayNs = currentDelayNs;
        loadedDelayExpiryNs = loop.getNowNs() + LOADED_DELAY_LIFETIME_NS;
    }

    /** Returns the delay below which another node is clearly healthier than this one. It can be negative. */
    public long getMoveThresholdNs() {
        return moveThresholdNs;
    }

    /** Like {@link #getMoveThresholdNs}, without small differences, for a node that the move would burden. */
    public long getLargeGainThresholdNs() {
        return largeGainThresholdNs;
    }

    public static boolean isClearlySlower(long lowerBoundNs, long otherUpperBoundNs) {
        return otherUpperBoundNs < computeThresholdNs(lowerBoundNs);
    }

    /** Returns whether the difference would repay a move if it lasted. */
    public static boolean isSlower(long delayNs, long otherDelayNs) {
        return otherDelayNs < computeLastingThresholdNs(delayNs);
    }

    /** Returns whether {@code roundTripNs} would make this node clearly slower than it has been, if it lasted. */
    public boolean isUnusual(long roundTripNs) {
        return isClearlySlower(roundTripNs, meanNs);
    }

    /** Returns the reason for a move to a node that states {@code otherUpperBoundNs}. */
    public Move describeMove(long otherUpperBoundNs) {
        // Linking the + operator at its first use would delay this node by milliseconds.
        return new Move(
                Move.Reason.SLOW,
                String.join(
                        " ",
                        "its own delay is",
                        Long.toString(NANOSECONDS.toMicros(currentDelayNs)),
                        "us, against",
                        Long.toString(NANOSECONDS.toMicros(otherUpperBoundNs)),
                        "us there"));
    }

    public void collectMetrics(MetricSink sink) {
        sink.addGauge(
                "machine_delay_seconds",
                "The delay that this node's pauses and network add to a message.",
                upperBoundNs == UNKNOWN_DELAY_NS ? 0 : upperBoundNs / 1e9);
    }

    private static long computeThresholdNs(long lowerBoundNs) {
        return (lowerBoundNs - MIN_GAIN_NS) / 2;
    }

    private static long computeLastingThresholdNs(long delayNs) {
        return (delayNs - MIN_LASTING_GAIN_NS) * 5 / 6;
    }

    private void addSample(long sampleNs) {
        recentSamplesNs[(int) (sampleCount++ % RECENT_SAMPLE_COUNT)] = sampleNs;
        long divisor = Math.min(sampleCount, MEAN_DIVISOR);
        long deviationNs = sampleNs - meanNs;
        meanNs += deviationNs / divisor;
        variance += ((double) deviationNs * (sampleNs - meanNs) - variance) / divisor;
        if (sampleCount >= RECENT_SAMPLE_COUNT) {
            updateBounds();
        }
    }

    private void updateBounds() {
        long minNs = Long.MAX_VALUE;
        long sumNs = 0;
        for (long recentNs : recentSamplesNs) {
            minNs = Math.min(minNs, recentNs);
            sumNs += recentNs;
        }
        long recentMeanNs = sumNs / RECENT_SAMPLE_COUNT;
        // An exponential mean is as accurate as a plain one of twice as many samples.
        long errorNs = (long) (STANDARD_ERROR_COUNT * Math.sqrt(variance / Math.min(sampleCount, 2L * MEAN_DIVISOR)));
        upperBoundNs = Math.max(meanNs + errorNs, recentMeanNs);
        long lastingRoundTripNs = Long.MAX_VALUE;
        for (long roundTripNs : recentRoundTripsNs) {
            lastingRoundTripNs = Math.min(lastingRoundTripNs, roundTripNs);
            upperBoundNs = Math.max(upperBoundNs, roundTripNs);
        }
        long latestMinNs = Long.MAX_VALUE;
        long latestSumNs = 0;
        for (int age = 1; age <= LATEST_SAMPLE_COUNT; age++) {
            long sampleNs = recentSamplesNs[(int) ((sampleCount - age) % RECENT_SAMPLE_COUNT)];
            latestMinNs = Math.min(latestMinNs, sampleNs);
            latestSumNs += sampleNs;
        }
        currentDelayNs = Math.max(recentMeanNs, Math.max(latestSumNs / LATEST_SAMPLE_COUNT, lastingRoundTripNs));
        typicalDelayNs = Math.max(latestMinNs, Math.min(meanNs, recentMeanNs));
        // Half as many samples prove as much if the difference is far larger.
        long latestThresholdNs = computeThresholdNs(latestMinNs) / 4;
        long lastingDelayNs = sampleCount < MEAN_DIVISOR ? 0 : Math.min(meanNs - errorNs, recentMeanNs);
        largeGainThresholdNs = Math.max(
                latestThresholdNs, computeThresholdNs(Math.max(Math.max(minNs, lastingRoundTripNs), lastingDelayNs)));
        moveThresholdNs = Math.max(largeGainThresholdNs, computeLastingThresholdNs(lastingDelayNs));
    }
}
