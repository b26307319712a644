package com.wakefield.wex.testsupport;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** A background thread of a {@link SimulatedProcess}. Each task runs atomically, after a random delay. */
final class SimulatedExecutor implements Executor {
    private static final long MIN_DELAY_NS = 10_000;
    private static final long MAX_DELAY_NS = 1_000_000;

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long blockedUntilNs;

    SimulatedExecutor(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.process = process;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            scheduleNextTask();
        }
    }

    private void scheduleNextTask() {
        long blockedNs = Math.max(0, blockedUntilNs - simulation.getNowNs());
        long delayNs = simulation.drawLogUniform(MIN_DELAY_NS, MAX_DELAY_NS) * process.getWorkerSlowdown();
        process.schedule(blockedNs + delayNs, this::runNextTask);
    }

    private void runNextTask() {
        blockedUntilNs = simulation.getNowNs() + process.runOnThread(tasks.element());
        tasks.remove();
        process.wake();
        if (!tasks.isEmpty()) {
            scheduleNextTask();
        }
    }
}
