package com.wakefield.wex.transport.system;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a selector's wait at a deadline between two whole milliseconds, which are all that the JDK's timeout has. A loop
 * often waits many times for one deadline, and only the first of those wakes this thread.
 */
final class WakeUpTimer implements AutoCloseable {
    private static final long OFF = Long.MAX_VALUE;

    /** Each wait computes the same deadline from a different reading of the clock. */
    private static final long TOLERANCE_NS = 10_000;

    private final SystemClock clock = new SystemClock();
    private final Runnable wakeUp;
    private final Thread thread = new Thread(this::runTimer, "wake-up-timer");
    private final AtomicLong deadlineNs = new AtomicLong(OFF);

    /** The thread reads {@link #deadlineNs} again by this time. */
    private volatile long parkEndNs = OFF;

    private volatile boolean closed;
    private boolean started;

    WakeUpTimer(Runnable wakeUp) {
        this.wakeUp = wakeUp;
        thread.setDaemon(true);
    }

    /** Only the selector's thread calls this, and then {@link #cancel} once. */
    void schedule(long delayNs) {
        long newDeadlineNs = clock.getMonotonicNs() + delayNs;
        deadlineNs.set(newDeadlineNs);
        if (!started) {
            started = true;
            thread.start();
        } else if (newDeadlineNs + TOLERANCE_NS < parkEndNs) {
            LockSupport.unpark(thread);
        }
    }

    void cancel() {
        deadlineNs.set(OFF);
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runTimer() {
        while (!closed) {
            long currentDeadlineNs = deadlineNs.get();
            parkEndNs = currentDeadlineNs;
            long remainingNs = currentDeadlineNs - clock.getMonotonicNs();
            if (remainingNs <= 0) {
                if (deadlineNs.compareAndSet(currentDeadlineNs, OFF)) {
                    wakeUp.run();
                }
            } else if (deadlineNs.get() == currentDeadlineNs) {
                // A later schedule sees parkEndNs, so none is missed.
                LockSupport.parkNanos(remainingNs);
            }
        }
    }
}
