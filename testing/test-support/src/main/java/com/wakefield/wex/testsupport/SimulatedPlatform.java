package com.wakefield.wex.testsupport;

import static java.util.concurrent.TimeUnit.HOURS;

import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.Platform;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The clock, network, random numbers and threads of one {@link SimulatedProcess}. */
final class SimulatedPlatform implements Platform, Clock {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final SimulatedSelector selector;
    private final RandomGenerator random;

    // Differs between processes, so that code which compares their monotonic times fails.
    private final long monotonicOffsetNs;

    SimulatedPlatform(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.process = process;
        this.selector = new SimulatedSelector(simulation, process);
        this.random = simulation.getRandom().split();
        this.monotonicOffsetNs = simulation.drawLogUniform(1_000_000, HOURS.toNanos(1)) - simulation.getNowNs();
    }

    @Override
    public long getMonotonicNs() {
        return monotonicOffsetNs + simulation.getNowNs() + process.getCpuTimeNs();
    }

    @Override
    public long getWallClockNs() {
        return process.getHost().getWallClockNs() + process.getCpuTimeNs();
    }

    /** Only the event loop's CPU time is simulated. */
    @Override
    public long getCpuTimeNs(Thread thread) {
        return process.getLoopCpuTimeNs();
    }

    @Override
    public void sleepUntil(long deadlineNs) {
        if (simulation.getCurrentProcess() == process) {
            process.sleepFor(deadlineNs - getMonotonicNs());
        }
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public SimulatedSelector getNetwork() {
        return selector;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Executor createExecutor(String name) {
        return new SimulatedExecutor(simulation, process);
    }

    @Override
    public void repeatStep(BooleanSupplier step, Runnable resubmit) {
        if (step.getAsBoolean()) {
            resubmit.run();
        }
    }

    @Override
    public void completeTask(Runnable completion) {
        process.runAfterSystemCalls(completion);
    }

    @Override
    public void close() {
        process.crash();
    }
}
