package com.wakefield.wex.partition.admission;

import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RunningClock;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;

/**
 * The saved entries that wait for the matcher. Their ages are on the matcher's running clock: its thread can be paused
 * while the event loop runs, so a time without progress counts for {@link RunningClock#MAX_STEP_NS}, and from then on
 * only as far as that thread uses the CPU.
 */
final class MatcherQueue {
    // One record per advance of the saved position.
    private final LongArrayQueue endPositions = new LongArrayQueue();
    private final LongArrayQueue savedTimesNs = new LongArrayQueue();

    private final LongSupplier matcherCpuClock;
    private long matcherCpuNs;
    private long savedPosition;
    private long appliedPosition;
    private long updateNs;
    private long matcherNowNs;
    private long idleNs;

    // When the queue last began.
    private long startNs;
    private long startPosition;

    MatcherQueue(LongSupplier matcherCpuClock) {
        this.matcherCpuClock = matcherCpuClock;
    }

    void clear() {
        endPositions.clear();
        savedTimesNs.clear();
        savedPosition = 0;
        idleNs = 0;
    }

    /** {@code runningNs} is the event loop's running time. */
    void update(long newSavedPosition, long newAppliedPosition, long runningNs) {
        long elapsedNs = runningNs - updateNs;
        if (newAppliedPosition != appliedPosition || endPositions.isEmpty()) {
            matcherNowNs += elapsedNs;
            idleNs = 0;
        } else {
            matcherNowNs += measureWorkNs(elapsedNs);
            idleNs += elapsedNs;
        }
        updateNs = runningNs;
        appliedPosition = newAppliedPosition;
        while (!endPositions.isEmpty() && endPositions.peekLong() <= appliedPosition) {
            endPositions.removeLong();
            savedTimesNs.removeLong();
        }
        if (appliedPosition >= savedPosition) {
            startNs = matcherNowNs;
            startPosition = appliedPosition;
        }
        if (newSavedPosition > Math.max(savedPosition, appliedPosition)) {
            endPositions.addLong(newSavedPosition);
            savedTimesNs.addLong(matcherNowNs);
        }
        savedPosition = newSavedPosition;
    }

    /** Returns for how long the oldest entry has waited, or 0. */
    long getAgeNs() {
        return savedTimesNs.isEmpty() ? 0 : matcherNowNs - savedTimesNs.peekLong();
    }

    /** Returns whether the matcher has made no progress for the queue limit, and not because of its work. */
    boolean isPaused() {
        return idleNs > OrderLimits.MAX_QUEUED_NS && getAgeNs() <= OrderLimits.MAX_QUEUED_NS;
    }

    /** Returns for how long the matcher has had work without interruption. */
    long getBusyNs() {
        return matcherNowNs - startNs;
    }

    /** Returns how long the entries will take at the speed since the queue began, or their age if that is unknown. */
    long estimateDrainNs() {
        return appliedPosition == startPosition
                ? getAgeNs()
                : (savedPosition - appliedPosition) * (matcherNowNs - startNs) / (appliedPosition - startPosition);
    }

    /**
     * Returns the part of {@code elapsedNs} without progress that counts. The usual short time needs no system call.
     */
    private long measureWorkNs(long elapsedNs) {
        long previousCpuNs = matcherCpuNs;
        if (idleNs + elapsedNs > RunningClock.MAX_STEP_NS) {
            matcherCpuNs = matcherCpuClock.getAsLong();
        }
        long workNs =
                idleNs > RunningClock.MAX_STEP_NS ? matcherCpuNs - previousCpuNs : RunningClock.MAX_STEP_NS - idleNs;
        return Math.max(0, Math.min(elapsedNs, workNs));
    }
}
