package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.testsupport.Simulation;
import java.util.ArrayList;
import java.util.List;

/** Ends each fault after a random duration. The longest duration differs between seeds. */
final class UndoSchedule {
    private static final long MIN_DURATION_NS = MILLISECONDS.toNanos(1);

    private final Simulation simulation;
    private final long maxDurationNs;
    private final List<Runnable> pendingActions = new ArrayList<>();

    UndoSchedule(Simulation simulation) {
        this.simulation = simulation;
        this.maxDurationNs = simulation.drawLogUniform(MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(4_000));
    }

    void add(Runnable undoAction) {
        add(undoAction, 0);
    }

    void add(Runnable undoAction, long extraDurationNs) {
        pendingActions.add(undoAction);
        simulation.schedule(extraDurationNs + simulation.drawLogUniform(MIN_DURATION_NS, maxDurationNs), () -> {
            if (pendingActions.remove(undoAction)) {
                undoAction.run();
            }
        });
    }

    /** Runs the pending actions now, including those that they add. */
    void runAll() {
        while (!pendingActions.isEmpty()) {
            pendingActions.remove(0).run();
        }
    }
}
