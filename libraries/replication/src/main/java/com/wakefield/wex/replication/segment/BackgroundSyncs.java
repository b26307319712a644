package com.wakefield.wex.replication.segment;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.collections.LongArrayList;

/**
 * The syncs and write-backs of one log's segments by background threads. One that fails can consume the error for
 * appended bytes: Linux does not report it to a descriptor that is opened later. A segment is named by its end
 * position.
 */
final class BackgroundSyncs {
    private final Lock lock = new ReentrantLock();
    private final Condition callEnded = lock.newCondition();
    private final LongArrayList activeEndPositions = new LongArrayList();
    private volatile long failedEndPosition;

    void beginCall(long segmentEndPosition) {
        lock.lock();
        try {
            activeEndPositions.addLong(segmentEndPosition);
        } finally {
            lock.unlock();
        }
    }

    void endCall(long segmentEndPosition, boolean failed) {
        lock.lock();
        try {
            if (failed) {
                failedEndPosition = Math.max(failedEndPosition, segmentEndPosition);
            }
            activeEndPositions.removeLong(segmentEndPosition);
            callEnded.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Blocks while a call is in progress on a segment that has bytes from {@code position} on. */
    void awaitCalls(long position) {
        lock.lock();
        try {
            while (activeEndPositions.stream().anyMatch(endPosition -> endPosition > position)) {
                callEnded.awaitUninterruptibly();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns the end of the last segment on which a call has failed in this process, or 0. */
    long getFailedEndPosition() {
        return failedEndPosition;
    }
}
