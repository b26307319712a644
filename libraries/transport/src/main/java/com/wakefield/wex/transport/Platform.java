package com.wakefield.wex.transport;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Every source of nondeterminism of one {@link EventLoop}, apart from the {@code Disk}. */
public interface Platform extends AutoCloseable {
    Clock getClock();

    Network getNetwork();

    /** Returns the generator for nonces and jitter. */
    RandomGenerator getRandom();

    /** Returns an executor that runs blocking tasks outside the event loop, one at a time and in order. */
    Executor createExecutor(String name);

    /**
     * Called as the last step of a task on an executor of this platform, with the action that reports its result. A
     * simulated task takes no time to run, so the simulator defers the action by the duration of its system calls.
     */
    default void completeTask(Runnable completion) {
        completion.run();
    }

    /**
     * Called by a task on an executor of this platform, to run {@code step} until it returns false. The simulator runs
     * one step and then {@code resubmit}, so that other events come between the steps.
     */
    default void repeatStep(BooleanSupplier step, Runnable resubmit) {
        while (step.getAsBoolean()) {
            // The step does all the work.
        }
    }

    /** Closes every socket, then waits for submitted tasks. */
    @Override
    void close();
}
