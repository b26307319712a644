package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.matching.MatchingEngine;
import java.lang.management.ManagementFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows whether the matcher's memory depends on the number of messages. */
@Command(
        name = "matcher-day",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs a trading day's messages through the matcher and prints its memory use.")
public final class TradingDayRun implements Runnable {
    private static final int SAMPLE_COUNT = 20;
    private static final int INPUTS_PER_ENTRY = 64;

    @Option(names = "--messages", description = "Number of messages.")
    private long messageCount = 3_500_000_000L;

    @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}.")
    private Scenario scenario = Scenario.PARTITION_2M;

    @Option(names = "--seed", description = "Seed of the commands.")
    private long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TradingDayRun()).execute(arguments));
    }

    @Override
    public void run() {
        long messagesPerSample = messageCount / SAMPLE_COUNT;
        try (WexTarget matcher = new WexTarget(scenario, INPUTS_PER_ENTRY)) {
            MatchingEngine engine = matcher.getEngine();
            CommandGenerator generator = new CommandGenerator(scenario, seed, engine, matcher);
            System.out.println("      messages  resting orders  native bytes  heap bytes, the generator's included");
            for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
                runMessages(generator, matcher, messagesPerSample);
                System.gc();
                System.out.printf(
                        "%,14d %,15d %,13d %,11d%n",
                        sample * messagesPerSample,
                        engine.getRestingOrderCount(),
                        engine.getNativeMemoryBytes(),
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
            }
        }
    }

    private static void runMessages(CommandGenerator generator, WexTarget matcher, long count) {
        for (long remaining = count - 1; remaining >= 0; remaining--) {
            generator.generateCommand();
            if (remaining % INPUTS_PER_ENTRY == 0) {
                matcher.executeBatch();
            }
        }
    }
}
