package com.wakefield.wex.checker.digest;

import java.util.List;

/**
 * What one history shows about deadlines.
 *
 * @param untimedCount the orders that took effect, stated no deadline, and may have reached the exchange at any later
 *     time
 * @param lateOrders the orders that were late if their partition's primary did not change
 * @param offsetSamples the lowest offset of each partition in each short interval; empty without {@code lateOrders}
 */
public record OrderTiming(long untimedCount, List<LateOrder> lateOrders, List<OffsetSample> offsetSamples) {
    /**
     * An upper bound of a primary's clock less the client's, from a request that was sequenced between the two
     * timestamps. It includes that request's delivery.
     */
    public record OffsetSample(int partition, long minTimestampNs, long maxTimestampNs, long offsetNs) {
        /** Two hosts' clocks drift apart by at most 200 parts per million. */
        private static final int CLOCK_DRIFT_DIVISOR = 5_000;

        /** Returns the bound at {@code elapsedNs} after the sample, or before it if negative. */
        public long computeOffsetNs(long elapsedNs) {
            return offsetNs + Math.abs(elapsedNs) / CLOCK_DRIFT_DIVISOR;
        }
    }

    /**
     * An order whose {@code delayNs} exceeds {@code maxDelayNs}, if {@code sample} is of the clock that sequenced it.
     *
     * @param minTimestampNs the earliest time of its sequencing, on the primary's clock
     * @param sentNs the latest time of its sending, on the client's clock
     * @param unrecordedAllowanceNs adds to {@code maxDelayNs} if a release with a transit allowance sequenced it
     */
    public record LateOrder(
            String description,
            long minTimestampNs,
            long sentNs,
            long maxDelayNs,
            long unrecordedAllowanceNs,
            long delayNs,
            OffsetSample sample) {}
}
