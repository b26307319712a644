package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A process with one {@link EventLoop}. The loop runs only when it has a ready socket, a due timer or remaining work,
 * so idle simulated time is free.
 */
public final class SimulatedProcess {
    private static final long MIN_ITERATION_NS = 2_000;
    private static final long MAX_ITERATION_NS = 30_000;

    /** Unwinds the stack of a process that crashed in the middle of an iteration or task. */
    private static final class CrashError extends Error {
        private static final long serialVersionUID = 1;

        CrashError() {
            super("simulated crash", null, false, false);
        }
    }

    private final Simulation simulation;
    private final SimulatedHost host;
    private final SimulatedPlatform platform;
    private final EventLoop loop;
    private final List<Runnable> exitHooks = new ArrayList<>();
    private final List<Runnable> suspendedActions = new ArrayList<>();
    private Consumer<RuntimeException> failureHandler = failure -> {
        throw failure;
    };
    private Runnable iterationListener = () -> {};
    private boolean alive = true;
    private boolean paused;
    private boolean resumesByItself;
    private boolean inIteration;
    private boolean iterationScheduled;
    private long blockedUntilNs;
    private long timerEventNs = Long.MAX_VALUE;
    private long systemCallDurationNs;
    private long readCostNsPerByte;
    private long socketCallCostNs;
    private long cpuTimeNs;
    private long loopCpuTimeNs;
    private boolean delaysWrites;
    private int systemCallsUntilCrash;
    private int lastWorkCount;
    private int workerSlowdown = 1;

    SimulatedProcess(Simulation simulation, SimulatedHost host) {
        this.simulation = simulation;
        this.host = host;
        this.platform = new SimulatedPlatform(simulation, this);
        this.loop = new EventLoop(platform);
        this.blockedUntilNs = simulation.getNowNs();
        wake();
    }

    public EventLoop getLoop() {
        return loop;
    }

    public SimulatedHost getHost() {
        return host;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Runs {@code task} in the loop's next iteration. */
    public void execute(Runnable task) {
        loop.execute(task);
        wake();
    }

    /** Runs {@code hook} when the process has ended for any reason. */
    public void addExitHook(Runnable hook) {
        exitHooks.add(hook);
    }

    /** Runs {@code listener} after each iteration of the loop, outside the process. */
    public void setIterationListener(Runnable listener) {
        iterationListener = listener;
    }

    /** Sets the receiver of an exception that ends the process. By default it propagates to the test. */
    public void setFailureHandler(Consumer<RuntimeException> handler) {
        failureHandler = handler;
    }

    /** Ends the process like SIGKILL: the host closes its sockets, and what it wrote to sockets and files survives. */
    public void crash() {
        if (alive) {
            alive = false;
            platform.getNetwork().getChannels(SimulatedChannel.class).forEach(SimulatedChannel::close);
            if (simulation.getCurrentProcess() != this) {
                runExitHooks();
            }
        }
    }

    /**
     * Crashes the process just before its {@code callCount}th next socket write or disk modification; 0 means never.
     */
    public void crashAtSystemCall(int callCount) {
        systemCallsUntilCrash = callCount;
    }

    /** Frees the process's ports without its knowledge, as if its address had moved to another machine. */
    public void closeListeners() {
        platform.getNetwork().getChannels(SimulatedListener.class).forEach(SimulatedListener::close);
        platform.getNetwork().getChannels(SimulatedDatagramSocket.class).forEach(SimulatedDatagramSocket::close);
    }

    /** Resets each connection with {@code probability}. The data in flight on it is lost in both directions. */
    public void resetConnections(double probability) {
        for (SimulatedSocket socket : platform.getNetwork().getChannels(SimulatedSocket.class)) {
            if (simulation.getRandom().nextDouble() < probability) {
                socket.abort();
            }
        }
    }

    public int countSockets() {
        return platform.getNetwork().getChannels(SimulatedSocket.class).size();
    }

    /** Multiplies the delay before each task of a worker thread by {@code factor}. */
    public void setWorkerSlowdown(int factor) {
        workerSlowdown = factor;
    }

    /** Makes each byte that is read from a socket take {@code costNs} of CPU time. By default it takes none. */
    public void setReadCostNsPerByte(long costNs) {
        readCostNsPerByte = costNs;
    }

    /** Makes each read and write of a TCP socket take {@code costNs} of CPU time. By default it takes none. */
    public void setSocketCallCostNs(long costNs) {
        socketCallCostNs = costNs;
    }

    /**
     * Makes each write leave after the CPU time that precedes it in its iteration. By default it leaves at the
     * iteration's start, so a timestamp in it can arrive before its time.
     */
    public void enableWriteDelay() {
        delaysWrites = true;
    }

    /** Makes the code that is running take {@code durationNs} longer. */
    public void chargeCpuTime(long durationNs) {
        loopCpuTimeNs += inIteration ? durationNs : 0;
        preemptThread(durationNs);
    }

    /** Makes the code that is running take {@code durationNs} longer, in which its thread uses no CPU time. */
    public void preemptThread(long durationNs) {
        cpuTimeNs += durationNs;
        blockThread(durationNs);
    }

    /** Stops all threads like SIGSTOP. The host still accepts connections and buffers their input. */
    public void pause() {
        wake();
        paused = true;
        resumesByItself = false;
    }

    /**
     * Alternates between pauses and running, as on an overcommitted host, with durations from {@code pauseNs} and
     * {@code runNs}. Returns the action that ends it. It leaves a pause by {@link #pause} in place.
     */
    public Runnable startRepeatedPauses(LongSupplier pauseNs, LongSupplier runNs) {
        AtomicBoolean stopped = new AtomicBoolean();
        repeatPause(pauseNs, runNs, stopped);
        return () -> stopped.set(true);
    }

    private void repeatPause(LongSupplier pauseNs, LongSupplier runNs, AtomicBoolean stopped) {
        simulation.schedule(runNs.getAsLong(), () -> {
            if (stopped.get() || !alive) {
                return;
            }
            if (!paused) {
                pause();
                resumesByItself = true;
            }
            simulation.schedule(pauseNs.getAsLong(), () -> {
                if (resumesByItself) {
                    resume();
                }
                repeatPause(pauseNs, runNs, stopped);
            });
        });
    }

    public void resume() {
        resumesByItself = false;
        paused = false;
        suspendedActions.forEach(action -> schedule(drawIterationNs(), action));
        suspendedActions.clear();
    }

    int getWorkerSlowdown() {
        return workerSlowdown;
    }

    /** Returns the CPU time of the running iteration, by which the process's clock is ahead of the simulation's. */
    long getCpuTimeNs() {
        return cpuTimeNs;
    }

    long getLoopCpuTimeNs() {
        return loopCpuTimeNs;
    }

    long getWriteDelayNs() {
        return delaysWrites ? cpuTimeNs : 0;
    }

    /** The cost stands for the handling of the frames, during which the loop reads its clock. */
    void chargeRead(int length) {
        chargeSocketCall();
        for (int remaining = length; remaining > 0 && readCostNsPerByte > 0; remaining -= Connection.STEP_LENGTH) {
            chargeCpuTime(Math.min(remaining, Connection.STEP_LENGTH) * readCostNsPerByte);
            loop.getRunningClock().advanceTo(platform.getMonotonicNs());
        }
    }

    void chargeSocketCall() {
        chargeCpuTime(socketCallCostNs);
    }

    void wake() {
        if (alive && !iterationScheduled) {
            iterationScheduled = true;
            loop.addSleepTime(Math.max(0, simulation.getNowNs() - blockedUntilNs));
            schedule(Math.max(0, blockedUntilNs - simulation.getNowNs()) + drawIterationNs(), this::runIteration);
        }
    }

    /** Runs {@code action} after {@code delayNs} and after any pause, unless the process has ended by then. */
    void schedule(long delayNs, Runnable action) {
        simulation.schedule(delayNs, () -> {
            if (alive && paused) {
                suspendedActions.add(action);
            } else if (alive) {
                action.run();
            }
        });
    }

    /** Runs {@code code} on one of this process's threads, and returns how long its system calls block that thread. */
    long runOnThread(Runnable code) {
        RuntimeException failure = null;
        systemCallDurationNs = 0;
        simulation.setCurrentProcess(this);
        try {
            code.run();
        } catch (CrashError e) {
            crash();
        } catch (RuntimeException e) {
            failure = e;
            crash();
        } finally {
            simulation.setCurrentProcess(null);
            cpuTimeNs = 0;
        }
        if (!alive) {
            runExitHooks();
        }
        if (failure != null) {
            failureHandler.accept(failure);
        }
        return systemCallDurationNs;
    }

    void beginSystemCall(long durationNs) {
        systemCallDurationNs += durationNs;
        if (systemCallsUntilCrash > 0 && --systemCallsUntilCrash == 0) {
            crash();
        }
        if (!alive) {
            throw new CrashError();
        }
    }

    /** Runs {@code action} when the system calls of the running thread have returned. */
    void runAfterSystemCalls(Runnable action) {
        if (systemCallDurationNs == 0) {
            action.run();
        } else {
            schedule(systemCallDurationNs, () -> {
                action.run();
                wake();
            });
        }
    }

    /** Blocks the running thread for {@code durationNs} more, in a system call that has no effect. */
    void blockThread(long durationNs) {
        systemCallDurationNs += durationNs;
    }

    /** Blocks the running thread until the simulation's time {@code timeNs}, unless it is blocked for longer. */
    void blockThreadUntil(long timeNs) {
        systemCallDurationNs = Math.max(systemCallDurationNs, timeNs - simulation.getNowNs());
    }

    /** Blocks the running worker thread until {@code durationNs} after the start of its task. */
    void sleepFor(long durationNs) {
        if (inIteration) {
            throw new IllegalStateException("the event loop must not sleep or use a paced disk");
        }
        blockThreadUntil(simulation.getNowNs() + durationNs);
    }

    private void runIteration() {
        inIteration = true;
        blockedUntilNs = simulation.getNowNs() + runOnThread(() -> lastWorkCount = loop.runOnce(0));
        inIteration = false;
        iterationScheduled = false;
        if (alive) {
            iterationListener.run();
            if (lastWorkCount > 0 || platform.getNetwork().hasReadyChannel()) {
                wake();
            } else {
                wakeAtDeadline();
            }
        }
    }

    private void wakeAtDeadline() {
        long deadlineNs = loop.getNextDeadlineNs();
        long delayNs = deadlineNs - platform.getMonotonicNs();
        if (delayNs <= 0) {
            wake();
        } else if (deadlineNs != Long.MAX_VALUE && simulation.getNowNs() + delayNs < timerEventNs) {
            timerEventNs = simulation.getNowNs() + delayNs;
            simulation.schedule(delayNs, this::onTimerEvent);
        }
    }

    private void onTimerEvent() {
        if (alive && timerEventNs == simulation.getNowNs()) {
            timerEventNs = Long.MAX_VALUE;
            wakeAtDeadline();
        }
    }

    private void runExitHooks() {
        exitHooks.forEach(Runnable::run);
        exitHooks.clear();
    }

    private long drawIterationNs() {
        return simulation.getRandom().nextLong(MIN_ITERATION_NS, MAX_ITERATION_NS);
    }
}
