package com.wakefield.wex.checker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.OrderTiming;
import com.wakefield.wex.checker.digest.OrderTiming.LateOrder;
import com.wakefield.wex.checker.digest.OrderTiming.OffsetSample;
import com.wakefield.wex.checker.digest.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides which of the histories' late orders are violations. Each primary has its own wall clock, so a clock offset
 * holds only within one epoch, and only the journals show where epochs end. Without them, one epoch is assumed.
 */
final class LateOrderVerifier {
    private LateOrderVerifier() {}

    static void verifyOrders(Digest digest, Findings findings) {
        long untimedCount = 0;
        for (HistoryDigest history : digest.histories()) {
            OrderTiming timing = history.orderTiming();
            for (LateOrder order : timing.lateOrders()) {
                Optional<JournalDigest> journal =
                        findMostAdvancedJournal(digest, order.sample().partition());
                OptionalLong delayNs = computeDelayNs(
                        order,
                        timing.offsetSamples(),
                        journal.map(JournalDigest::epochEndsNs).orElse(List.of()));
                boolean predatesAllowance = journal.isPresent()
                        && order.minTimestampNs() < journal.get().allowanceStartNs();
                long maxDelayNs = order.maxDelayNs() + (predatesAllowance ? 0 : order.unrecordedAllowanceNs());
                if (delayNs.isEmpty()) {
                    untimedCount++;
                } else if (delayNs.getAsLong() > maxDelayNs) {
                    addViolation(order, delayNs.getAsLong(), findings);
                }
            }
        }
        findings.addUnreadData(
                "deadlines", "deadlines of orders whose primary has no known clock offset", untimedCount);
    }

    static void addViolation(LateOrder order, long delayNs, Findings findings) {
        findings.addViolation(
                Promise.DEADLINE,
                order.description() + " at least " + NANOSECONDS.toMicros(delayNs) + " us after it was sent");
    }

    /** Returns the greatest delay that a sample of the order's own epoch proves, if there is such a sample. */
    private static OptionalLong computeDelayNs(LateOrder order, List<OffsetSample> samples, List<Long> epochEndsNs) {
        if (isSameEpoch(order, order.sample(), epochEndsNs)) {
            return OptionalLong.of(order.delayNs());
        }
        return samples.stream()
                .filter(sample -> sample.partition() == order.sample().partition())
                .filter(sample -> isSameEpoch(order, sample, epochEndsNs))
                .mapToLong(sample -> order.minTimestampNs()
                        - sample.computeOffsetNs(order.minTimestampNs() - sample.maxTimestampNs())
                        - order.sentNs())
                .max();
    }

    /**
     * A primary whose clock is behind repeats its predecessor's last timestamp. That timestamp is a lower bound on the
     * predecessor's clock, so an order with it belongs to the earlier epoch, and a sample with it to neither.
     */
    private static boolean isSameEpoch(LateOrder order, OffsetSample sample, List<Long> epochEndsNs) {
        return epochEndsNs.stream()
                .allMatch(endNs -> order.minTimestampNs() <= endNs
                        ? sample.maxTimestampNs() < endNs
                        : sample.minTimestampNs() > endNs);
    }

    private static Optional<JournalDigest> findMostAdvancedJournal(Digest digest, int partition) {
        return digest.journals().stream()
                .filter(journal -> journal.partition() == partition)
                .max(Comparator.comparing(JournalDigest::getLastEntryId));
    }
}
