package com.wakefield.wex.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** A node or client on a host of its own, across the processes that run it one after another. */
public abstract class SupervisedProcess {
    private final SimulatedHost host;
    private @Nullable SimulatedProcess process;
    private boolean keptDown;
    private Runnable exitListener = () -> {};

    public SupervisedProcess(SimulatedHost host) {
        this.host = host;
    }

    /** Attaches the program to a new process. Runs on that process's event loop. */
    public abstract void onStart(SimulatedProcess started);

    public final String getName() {
        return host.getName();
    }

    public final SimulatedHost getHost() {
        return host;
    }

    public final boolean isRunning() {
        return process != null;
    }

    /** Requires {@link #isRunning}. */
    public final SimulatedProcess getProcess() {
        return requireNonNull(process);
    }

    /** Returns whether {@code candidate} has neither ended nor been {@linkplain #detachProcess detached}. */
    public final boolean isCurrent(SimulatedProcess candidate) {
        return process == candidate;
    }

    public final void setExitListener(Runnable listener) {
        exitListener = listener;
    }

    /** While this is set, {@link #start} has no effect. */
    public final void setKeptDown(boolean keptDown) {
        this.keptDown = keptDown;
    }

    /** Starts a process unless one is running. */
    public final void start() {
        if (process == null && !keptDown) {
            SimulatedProcess started = host.startProcess();
            process = started;
            started.execute(() -> onStart(started));
            started.addExitHook(() -> {
                if (isCurrent(started)) {
                    process = null;
                    exitListener.run();
                }
            });
        }
    }

    /** Crashes the process if one is running. */
    public final void crash() {
        if (process != null) {
            process.crash();
        }
    }

    /** Stops supervising the running process, which continues beside the next one that is started. */
    public final SimulatedProcess detachProcess() {
        SimulatedProcess detached = getProcess();
        process = null;
        return detached;
    }

    @Override
    public final String toString() {
        return getName();
    }
}
