package com.wakefield.wex.testsupport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A machine of a {@link Simulation}: its processes, disks and wall clock. */
public final class SimulatedHost {
    private static final long START_WALL_CLOCK_NS =
            SECONDS.toNanos(Instant.parse("2027-01-08T15:00:00Z").getEpochSecond());

    private final Simulation simulation;
    private final String name;
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final Map<String, SimulatedDisk> disks = new LinkedHashMap<>();
    private long wallClockOffsetNs = START_WALL_CLOCK_NS;
    private boolean powered = true;
    private int powerLossCount;

    SimulatedHost(Simulation simulation, String name) {
        this.simulation = simulation;
        this.name = name;
    }

    public String getName() {
        return name;
    }

    /** Starts a process with an empty event loop. Powers the host on if it is off. */
    public SimulatedProcess startProcess() {
        powered = true;
        SimulatedProcess process = new SimulatedProcess(simulation, this);
        processes.add(process);
        process.addExitHook(() -> processes.remove(process));
        return process;
    }

    /** Returns the directory {@code directoryName}, which outlives processes, and creates it on first use. */
    public SimulatedDisk getDisk(String directoryName) {
        return disks.computeIfAbsent(directoryName, key -> new SimulatedDisk(simulation, name + ":" + key));
    }

    /**
     * Stops every process without closing its connections and drops a random part of the unsynced disk state. The host
     * is unreachable until a process is started on it.
     */
    public void losePower() {
        powered = false;
        powerLossCount++;
        crashProcesses();
        disks.values().forEach(SimulatedDisk::losePower);
    }

    /** Makes the wall clock jump by {@code deltaNs}, which may be negative. */
    public void adjustWallClock(long deltaNs) {
        wallClockOffsetNs += deltaNs;
        simulation.onClockJump();
    }

    long getWallClockNs() {
        return wallClockOffsetNs + simulation.getNowNs();
    }

    boolean isPowered() {
        return powered;
    }

    int getPowerLossCount() {
        return powerLossCount;
    }

    void crashProcesses() {
        List.copyOf(processes).forEach(SimulatedProcess::crash);
    }

    void wakeProcesses() {
        processes.forEach(SimulatedProcess::wake);
    }
}
