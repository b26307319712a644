package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.BaseLatency;
import org.agrona.collections.LongArrayQueue;

/** Measures the primary's time from writing an entry until it is saved. */
final class SaveLatency {
    /** A network's round trip varies up to about this multiple of its lowest. */
    private static final int JITTER_FACTOR = 3;

    /** Less than an iteration of a loaded event loop. */
    private static final long IMMINENT_NS = MICROSECONDS.toNanos(100);

    /** Backups that take this long are not running, and polling may take their CPU. */
    private static final long OVERDUE_NS = MICROSECONDS.toNanos(2_000);

    private final Replica<?> replica;
    private final BaseLatency baseLatency = new BaseLatency();
    private final LongArrayQueue unsavedEndPositions = new LongArrayQueue();
    private final LongArrayQueue unsavedWriteTimesNs = new LongArrayQueue();
    private long endPosition;
    private long unsavedAgeNs;

    SaveLatency(Replica<?> replica) {
        this.replica = replica;
        this.endPosition = replica.getEndPosition();
    }

    /** Call this after applying entries. */
    void poll(long nowNs) {
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            unsavedEndPositions.addLong(endPosition);
            unsavedWriteTimesNs.addLong(nowNs);
        }
        while (!unsavedEndPositions.isEmpty() && unsavedEndPositions.peekLong() <= replica.getAppliedPosition()) {
            unsavedEndPositions.removeLong();
            baseLatency.addSample(nowNs - unsavedWriteTimesNs.removeLong(), nowNs);
        }
        unsavedAgeNs = unsavedWriteTimesNs.isEmpty() ? 0 : nowNs - unsavedWriteTimesNs.peekLong();
    }

    /** Returns the latency that the distance to the backups explains. */
    long getDistanceNs() {
        return JITTER_FACTOR * baseLatency.getNs();
    }

    /** Returns the age of the oldest unsaved entry at the last {@link #poll}, or 0. */
    long getUnsavedAgeNs() {
        return unsavedAgeNs;
    }

    boolean isAckImminent() {
        return !unsavedWriteTimesNs.isEmpty() && baseLatency.getNs() < IMMINENT_NS && unsavedAgeNs < OVERDUE_NS;
    }
}
