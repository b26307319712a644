package com.wakefield.wex.benchmarks.matcher;

import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Time per command on full books. Every batch is new, so that a branch predictor cannot learn it; generating it is
 * untimed.
 */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(BenchmarkTarget.BATCH_SIZE)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(
        value = 3,
        jvmArgsPrepend = {
            "-Xms2g",
            "-Xmx2g",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=4",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages"
        })
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the set-up methods.
public class MatcherBenchmark {
    @Benchmark
    public long runWex(WexMarket market) {
        return market.target.executeBatch();
    }

    @Benchmark
    public long runExchangeCore(ExchangeCoreMarket market) {
        return market.target.executeBatch();
    }

    /** A target and the generator that feeds it. */
    @State(Scope.Thread)
    public abstract static class Market {
        @Param
        public Scenario scenario;

        @Param("1")
        public long seed;

        BenchmarkTarget target;
        private FilteredCommands generator;

        abstract BenchmarkTarget createTarget();

        @Setup(Level.Trial)
        public void fillBooks() {
            target = createTarget();
            generator = new FilteredCommands(scenario, seed, target);
            for (int count = 0; count < 3 * scenario.restingOrderCount; count += BenchmarkTarget.BATCH_SIZE) {
                generateBatch();
                target.executeBatch();
            }
        }

        @Setup(Level.Invocation)
        public void generateBatch() {
            generator.generateCommands(BenchmarkTarget.BATCH_SIZE);
        }

        @TearDown(Level.Trial)
        public void close() {
            generator.close();
            target.close();
        }
    }

    /** The state of {@link #runWex}. */
    public static class WexMarket extends Market {
        /**
         * A journal entry holds what arrived in one pass of the primary's loop: one input when idle, dozens at peak.
         */
        @Param({"1", "32"})
        public int inputsPerEntry = 32;

        @Override
        BenchmarkTarget createTarget() {
            return new WexTarget(scenario, inputsPerEntry);
        }
    }

    /** The state of {@link #runExchangeCore}. */
    public static class ExchangeCoreMarket extends Market {
        @Override
        BenchmarkTarget createTarget() {
            return new ExchangeCoreTarget(scenario);
        }
    }
}
