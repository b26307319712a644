package com.wakefield.wex.partition.admission;

import com.wakefield.wex.transport.timing.RunningClock;
import org.agrona.collections.LongArrayQueue;

/**
 * The saved entries that wait for the matcher. Their ages are on the matcher's running clock: its thread can be paused
 * while the event loop runs, so of a time without progress only {@link RunningClock#MAX_STEP_NS} counts.
 */
final class MatcherQueue {
    // One record per advance of the saved position.
    private final LongArrayQueue endPositions = new LongArrayQueue();
    private final LongArrayQueue savedTimesNs = new LongArrayQueue();

    private long savedPosition;
    private long appliedPosition;
    private long updateNs;
    private long matcherNowNs;
    private long idleNs;

    // When the queue last began.
    private long startNs;
    private long startPosition;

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
            matcherNowNs += Math.max(0, Math.min(elapsedNs, RunningClock.MAX_STEP_NS - idleNs));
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
}
