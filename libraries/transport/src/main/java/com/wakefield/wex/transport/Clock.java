package com.wakefield.wex.transport;

/** The only source of time for node code. */
public interface Clock {
    /** Returns nanoseconds from an arbitrary origin. The value is positive and never decreases. */
    long getMonotonicNs();

    /** Returns nanoseconds since 1970. The value can jump in either direction. */
    long getWallClockNs();

    /** Returns the CPU time that {@code thread} has used, or 0 if that is unknown. */
    default long getCpuTimeNs(Thread thread) {
        return 0;
    }

    /** Blocks the calling thread, which must not be an event loop, until the monotonic time {@code deadlineNs}. */
    void sleepUntil(long deadlineNs);
}
