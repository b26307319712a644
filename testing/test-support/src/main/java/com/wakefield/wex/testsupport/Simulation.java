package com.wakefield.wex.testsupport;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of hosts, their processes and disks, and the network between them. Everything runs on the
 * calling thread, and the seed determines the whole run.
 */
public final class Simulation implements AutoCloseable {
    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final SplittableRandom random;
    private final SimulatedNetwork network = new SimulatedNetwork();
    private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long eventCount;
    private boolean clockJumped;
    private @Nullable SimulatedProcess currentProcess;

    public Simulation(long seed) {
        this.random = new SplittableRandom(seed);
    }

    /** Returns the simulated time since the start. */
    public long getNowNs() {
        return nowNs;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the host that endpoints call {@code hostName}, and creates it on first use. */
    public SimulatedHost getHost(String hostName) {
        return hosts.computeIfAbsent(hostName, name -> new SimulatedHost(this, name));
    }

    /** Calls {@link SimulatedHost#startProcess} on the host {@code hostName}. */
    public SimulatedProcess startProcess(String hostName) {
        return getHost(hostName).startProcess();
    }

    /** Runs {@code action} after {@code delayNs}, outside any process. */
    public void schedule(long delayNs, Runnable action) {
        events.add(new Event(nowNs + Math.max(0, delayNs), eventCount++, action));
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /**
     * Runs until {@code condition} holds. It is evaluated after every event.
     *
     * @throws AssertionError if it does not hold within the simulated {@code timeout}
     */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError("the condition did not hold within " + timeout.toMillis() + " simulated ms");
        }
    }

    /** Like {@link #runUntil}, but returns false after {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNs = nowNs + timeout.toNanos();
        // The caller may have given any event loop work since the last run.
        hosts.values().forEach(SimulatedHost::wakeProcesses);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNs() > deadlineNs) {
                nowNs = deadlineNs;
                return false;
            }
            Event event = events.remove();
            nowNs = event.timeNs();
            event.action().run();
        }
        return true;
    }

    /** Returns a random value from {@code min} to {@code max} with each order of magnitude equally likely. */
    public long drawLogUniform(long min, long max) {
        return (long) (min * StrictMath.exp(random.nextDouble() * StrictMath.log((double) max / min)));
    }

    /** Returns the process whose code is running, or null if the caller is test code. */
    public @Nullable SimulatedProcess getCurrentProcess() {
        return currentProcess;
    }

    /** Ends every process, which runs its exit hooks. */
    @Override
    public void close() {
        hosts.values().forEach(SimulatedHost::crashProcesses);
    }

    /** Returns whether any host's wall clock has been adjusted. */
    public boolean hasClockJumped() {
        return clockJumped;
    }

    void onClockJump() {
        clockJumped = true;
    }

    void setCurrentProcess(@Nullable SimulatedProcess process) {
        currentProcess = process;
    }

    /** Precedes each operation with an effect outside the calling process, which blocks for {@code durationNs}. */
    void beginSystemCall(long durationNs) {
        if (currentProcess != null) {
            currentProcess.beginSystemCall(durationNs);
        }
    }
}
