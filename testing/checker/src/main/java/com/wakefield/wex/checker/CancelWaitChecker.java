package com.wakefield.wex.checker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Bounds a cancel's wait while its partition is up. The evidence for that is the partition's answers to the other
 * requests of the same history.
 */
final class CancelWaitChecker {
    /** Covers the detection of a frozen or cut-off gateway, the move to another, and the longest auction. */
    static final int MAX_WAIT_SECONDS = 5;

    private final Findings findings;
    private final Int2ObjectHashMap<LongHashSet> answerSecondsByPartition = new Int2ObjectHashMap<>();
    private long lastAnswerNs = Long.MIN_VALUE;
    private long unexplainedWaitCount;

    CancelWaitChecker(Findings findings) {
        this.findings = findings;
    }

    /** Returns a lower bound of the send time of the request that is being recorded. A client can be late itself. */
    long computeSendTimeNs(long intendedTimeNs) {
        return Math.max(intendedTimeNs, lastAnswerNs);
    }

    /** Returns the cancels that waited for longer than the limit while nothing showed that they could be served. */
    long getUnexplainedWaitCount() {
        return unexplainedWaitCount;
    }

    /** Checks an answer of {@code partition}. A FIX session's cancel also waits for its shard, which may be down. */
    void checkAnswer(SentRequest request, int partition, boolean overFix, long timeNs) {
        lastAnswerNs = timeNs;
        long second = NANOSECONDS.toSeconds(timeNs);
        LongHashSet answerSeconds = answerSecondsByPartition.computeIfAbsent(partition, unused -> new LongHashSet());
        answerSeconds.add(second);
        long waitNs = timeNs - request.sendTimeNs;
        boolean isFirstAnswer = !request.hasSequencedAnswer;
        request.hasSequencedAnswer = true;
        // A mass cancel's answer follows the removal of any number of orders.
        if (waitNs <= SECONDS.toNanos(MAX_WAIT_SECONDS)
                || !isFirstAnswer
                || !request.isCancel()
                || request.isMassCancel()) {
            return;
        }
        int upSecondCount = 0;
        for (long waited = NANOSECONDS.toSeconds(request.sendTimeNs) + 1; waited < second; waited++) {
            upSecondCount += answerSeconds.contains(waited) ? 1 : 0;
        }
        if (overFix || upSecondCount < MAX_WAIT_SECONDS) {
            unexplainedWaitCount++;
        } else {
            findings.addViolation(
                    Promise.CANCEL_WAIT,
                    request + " was answered after " + NANOSECONDS.toMillis(waitNs) + " ms, while partition "
                            + partition + " answered other requests in " + upSecondCount + " of those seconds");
        }
    }
}
