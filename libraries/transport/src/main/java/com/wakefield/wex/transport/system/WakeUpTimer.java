package com.wakefield.wex.transport.system;

import java.util.concurrent.locks.LockSupport;

/** Ends a selector's wait at a deadline between two whole milliseconds, which are all that the JDK's timeout has. */
final class WakeUpTimer implements AutoCloseable {
    private final Runnable wakeUp;
    private final Thread thread = new Thread(this::runTimer, "wake-up-timer");

    /** Even while the timer is off and odd while it runs. It changes whenever {@link #deadlineNs} does. */
    private volatile int generation;

    private volatile long deadlineNs;
    private volatile boolean closed;
    private boolean started;

    WakeUpTimer(Runnable wakeUp) {
        this.wakeUp = wakeUp;
        thread.setDaemon(true);
    }

    /** Only the selector's thread calls this, and then {@link #cancel} once. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One writer.
    void schedule(long delayNs) {
        deadlineNs = System.nanoTime() + delayNs;
        generation++;
        if (started) {
            LockSupport.unpark(thread);
        } else {
            started = true;
            thread.start();
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One writer.
    void cancel() {
        generation++;
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runTimer() {
        int firedGeneration = 0;
        while (!closed) {
            int currentGeneration = generation;
            long remainingNs = deadlineNs - System.nanoTime();
            if (currentGeneration % 2 == 0 || currentGeneration == firedGeneration) {
                LockSupport.park();
            } else if (remainingNs > 0) {
                LockSupport.parkNanos(remainingNs);
            } else {
                firedGeneration = currentGeneration;
                wakeUp.run();
            }
        }
    }
}
