package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Clock;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;

/** Runs a warm-up in rounds of equal duration, and decides when it ends. Its timeout starts at construction. */
public final class WarmUpRounds {
    /** A restarted node is missing for this long, and further time compiles little that trading needs. */
    private static final long TIMEOUT_NS = SECONDS.toNanos(12);

    private static final long ROUND_NS = MILLISECONDS.toNanos(500);

    /** Of a round's duration. */
    private static final double MAX_COMPILER_UTILIZATION = 0.2;

    private final Clock clock;
    private final long deadlineNs;

    public WarmUpRounds(Clock clock) {
        this.clock = clock;
        this.deadlineNs = clock.getMonotonicNs() + TIMEOUT_NS;
    }

    void runRound(Runnable iteration) {
        long endNs = clock.getMonotonicNs() + ROUND_NS;
        while (clock.getMonotonicNs() < endNs) {
            iteration.run();
        }
    }

    /** Runs rounds until the timeout, or until {@code hasEnoughTraffic} and the compilers were nearly idle in one. */
    public void runUntilCompiled(Runnable iteration, BooleanSupplier hasEnoughTraffic) {
        boolean isCompiled = false;
        while (!isCompiled && clock.getMonotonicNs() < deadlineNs) {
            long startMs = readCompilationTimeMs();
            runRound(iteration);
            isCompiled = hasEnoughTraffic.getAsBoolean()
                    && readCompilationTimeMs() - startMs < MAX_COMPILER_UTILIZATION * NANOSECONDS.toMillis(ROUND_NS);
        }
    }

    private static long readCompilationTimeMs() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        return compiler == null || !compiler.isCompilationTimeMonitoringSupported()
                ? 0
                : compiler.getTotalCompilationTime();
    }
}
