package com.wakefield.wex.transport.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;

/**
 * Measures the delay that a node's machine adds to a message, so that nodes of one kind can be compared. Each check
 * interval yields one sample: the longest pause of the event loop, plus the lowest round trip to the node's peers.
 * Neither includes queueing, so a busy node looks no worse than an idle one.
 *
 * <p>A node states an upper bound of its delay, and compares its own lower bound with that of others. Equal machines
 * therefore never differ clearly, however noisy they are. See journal/slow-machines.md.
 */
public final class HealthMeter {
    /** The upper bound of a node that has too few samples. */
    public static final long UNKNOWN_DELAY_NS = Integer.MAX_VALUE;

    private static final int RECENT_SAMPLE_COUNT = 8;

    /** Pauses come at random, but the lowest of several round trips is steady, so fewer samples prove a change. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 3;

    /** The long-term mean covers about this many samples. */
    private static final int MEAN_DIVISOR = 128;

    /** One long pause must not dominate the mean. */
    private static final long MAX_PAUSE_NS = MILLISECONDS.toNanos(25);

    /** A smaller gain does not repay a move, which interrupts the work for about this long. */
    private static final long MIN_GAIN_NS = MILLISECONDS.toNanos(3);

    private final EventLoop loop;
    private final long tickIntervalNs;
    private final long[] recentSamplesNs = new long[RECENT_SAMPLE_COUNT];
    private final long[] recentRoundTripsNs = new long[ROUND_TRIP_SAMPLE_COUNT];
    private long sampleCount;
    private long meanNs;
    private long lowerBoundNs;
    private long upperBoundNs = UNKNOWN_DELAY_NS;
    private long lastTickNs;
    private long lastRunningNs;
    private long sampleEndNs;
    private long maxPauseNs;
    private long minRoundTripNs = Long.MAX_VALUE;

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
        minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
        lastTickNs = nowNs;
        lastRunningNs = runningNs;
        if (nowNs < sampleEndNs) {
            return false;
        }
        recentRoundTripsNs[(int) (sampleCount % ROUND_TRIP_SAMPLE_COUNT)] = minRoundTripNs;
        addSample(Math.min(maxPauseNs, MAX_PAUSE_NS) + minRoundTripNs);
        sampleEndNs = nowNs + Timeouts.DEFAULTS.checkIntervalNs();
        maxPauseNs = 0;
        minRoundTripNs = Long.MAX_VALUE;
        return true;
    }

    /** Returns the highest of the recent mean, the long-term mean and the last round trips. */
    public long getUpperBoundNs() {
        return upperBoundNs;
    }

    /** Returns whether this node is slow now, and clearly slower than one that states {@code otherUpperBoundNs}. */
    public boolean isClearlySlowerThan(long otherUpperBoundNs) {
        return isClearlySlower(lowerBoundNs, otherUpperBoundNs);
    }

    public static boolean isClearlySlower(long lowerBoundNs, long otherUpperBoundNs) {
        return lowerBoundNs > 2 * otherUpperBoundNs + MIN_GAIN_NS;
    }

    /** Returns the delay that this node has had throughout the last samples, or for long and still has. */
    public long getLowerBoundNs() {
        return lowerBoundNs;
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
                        Long.toString(NANOSECONDS.toMicros(lowerBoundNs)),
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

    private void addSample(long sampleNs) {
        recentSamplesNs[(int) (sampleCount++ % RECENT_SAMPLE_COUNT)] = sampleNs;
        meanNs += (sampleNs - meanNs) / MEAN_DIVISOR;
        long minNs = Long.MAX_VALUE;
        long sumNs = 0;
        for (long recentNs : recentSamplesNs) {
            minNs = Math.min(minNs, recentNs);
            sumNs += recentNs;
        }
        if (sampleCount >= RECENT_SAMPLE_COUNT) {
            long recentMeanNs = sumNs / RECENT_SAMPLE_COUNT;
            lowerBoundNs = Math.max(minNs, Math.min(meanNs, recentMeanNs));
            upperBoundNs = Math.max(meanNs, recentMeanNs);
            long lastingRoundTripNs = Long.MAX_VALUE;
            for (long roundTripNs : recentRoundTripsNs) {
                lastingRoundTripNs = Math.min(lastingRoundTripNs, roundTripNs);
                upperBoundNs = Math.max(upperBoundNs, roundTripNs);
            }
            lowerBoundNs = Math.max(lowerBoundNs, lastingRoundTripNs);
        }
    }
}
