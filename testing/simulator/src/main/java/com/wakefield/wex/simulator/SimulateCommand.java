package com.wakefield.wex.simulator;

import com.wakefield.wex.simulator.cluster.RunLog;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of the simulator. */
@Command(
        name = "simulate",
        description = "Runs the exchange under random faults in simulated time, and checks every invariant.",
        showDefaultValues = true,
        sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of consecutive seeds.")
    private long seedCount = 1_000;

    @Option(names = "--threads", description = "The number of seeds that run in parallel.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Stop after this many seeds have failed.")
    private int maxFailureCount = 20;

    @Option(names = "--trace", description = "Run only the first seed, and print its faults, logs and messages.")
    private boolean trace;

    @Option(names = "--auctions", description = "Also open, halt, reopen and close the market by auction.")
    private boolean hasAuctions;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--count, --threads and --max-failures must be at least 1");
        }
        if (trace) {
            RandomScenario.runSeed(firstSeed, hasAuctions, new RunLog(System.out::println));
            return ExitCode.OK;
        }
        long startNs = System.nanoTime();
        Campaign campaign = new Campaign(hasAuctions, System.err::println);
        campaign.runSeeds(firstSeed, seedCount, threadCount, maxFailureCount);
        printResult(campaign, (System.nanoTime() - startNs) / 1e9);
        return campaign.getFailureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static void printResult(Campaign campaign, double elapsedSeconds) {
        System.out.printf("%13s %9s  %s%n", "count", "seeds", "event");
        campaign.getCountsByEvent()
                .forEach((event, counts) ->
                        System.out.printf(Locale.ROOT, "%,13d %,9d  %s%n", counts.getSum(), counts.getCount(), event));
        campaign.getFailuresBySeed()
                .forEach((seed, failure) -> System.out.println("seed " + seed + " failed: "
                        + (failure instanceof AssertionError ? failure.getMessage() : failure)));
        System.out.printf(
                Locale.ROOT,
                "%,d seeds run in %.1f s, %,d failed%n",
                campaign.getFinishedSeedCount(),
                elapsedSeconds,
                campaign.getFailureCount());
    }
}
