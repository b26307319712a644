package com.wakefield.wex.testsupport;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** A background thread of a {@link SimulatedProcess}. Each task runs atomically, after a random delay. */
final class SimulatedExecutor implements Executor {
    private static final long MIN_DELAY_NS = 10_000;
    private static final long MAX_DELAY_NS = 1_000_000;

    /** For a task that the thread has submitted to itself, and so does not have to wake up for. */
    private static final long MAX_CONTINUATION_DELAY_NS = 100_000;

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
            scheduleNextTask(MAX_DELAY_NS);
        }
    }

    private void scheduleNextTask(long maxDelayNs) {
        long blockedNs = Math.max(0, blockedUntilNs - simulation.getNowNs());
        long delayNs = simulation.drawLogUniform(MIN_DELAY_NS, maxDelayNs) * process.getWorkerSlowdown();
        process.schedule(blockedNs + delayNs, this::runNextTask);
    }

    private void runNextTask() {
        boolean wasLastTask = tasks.size() == 1;
        blockedUntilNs = simulation.getNowNs() + process.runOnThread(tasks.element());
        tasks.remove();
        process.wake();
        if (!tasks.isEmpty()) {
            scheduleNextTask(wasLastTask ? MAX_CONTINUATION_DELAY_NS : MAX_DELAY_NS);
        }
    }
}
