package com.wakefield.wex.transport.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Paces all bulk I/O of a process: everything except the journal's appends. A device has one queue, so a journal sync
 * waits for whatever was submitted before it. Bulk I/O is therefore split into chunks that are spread over time, and
 * each written chunk is written back before the next one is accepted. See journal/io-scheduler.md.
 *
 * <p>A thread reserves a time slot for one chunk at a time, so busy threads get equal shares. No lock is held during
 * I/O, so a stalled device delays only the threads that use it. Jobs that share a {@code Worker} get equal shares of it
 * if each has at most one task submitted.
 */
public final class IoScheduler {
    /** The most bytes in one read or write, and the most dirty bytes of one file. */
    public static final int CHUNK_LENGTH = 256 * 1024;

    public static final long BYTES_PER_SECOND = 256L << 20;

    /** A small request costs the device about as much as one of this length. */
    private static final int MIN_CHARGED_LENGTH = 16 * 1024;

    private final Clock clock;
    private final AtomicLong reservedUntilNs = new AtomicLong();

    public IoScheduler(Clock clock) {
        this.clock = clock;
    }

    /**
     * Returns a view of {@code disk} whose reads and writes are paced. They block, so an event loop must use it only
     * through a {@code Worker}.
     */
    public Disk createPacedDisk(Disk disk) {
        return new PacedDisk(this, disk);
    }

    /** Blocks until the calling thread may transfer {@code length} bytes. An idle scheduler does not block. */
    public void acquireBandwidth(int length) {
        long durationNs = computeDurationNs(length);
        // Unused time carries over for one chunk, which absorbs the imprecision of sleeping.
        long earliestStartNs = clock.getMonotonicNs() - computeDurationNs(CHUNK_LENGTH);
        long endNs = reservedUntilNs.updateAndGet(untilNs -> Math.max(untilNs, earliestStartNs) + durationNs);
        clock.sleepUntil(endNs - durationNs);
    }

    private static long computeDurationNs(int length) {
        return Math.max(length, MIN_CHARGED_LENGTH) * SECONDS.toNanos(1) / BYTES_PER_SECOND;
    }
}
