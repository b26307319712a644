package com.wakefield.wex.benchmarks.matcher;

import java.io.IOException;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.CommandLineOptionException;
import org.openjdk.jmh.runner.options.CommandLineOptions;
import org.openjdk.jmh.runner.options.OptionsBuilder;

/** Runs {@link MatcherBenchmark}, checks that both targets make the same trades, and prints the ratios. */
public final class MatcherComparison {
    private MatcherComparison() {}

    public static void main(String[] arguments) throws CommandLineOptionException, IOException, RunnerException {
        CommandLineOptions options = new CommandLineOptions(arguments);
        if (options.shouldHelp()) {
            options.showHelp();
            return;
        }
        Collection<RunResult> results = new Runner(new OptionsBuilder()
                        .parent(options)
                        .shouldFailOnError(true)
                        .build())
                .run();
        System.out.printf("%nscenario      target            ns/command (range of forks)  speedup%n");
        for (Scenario scenario : Scenario.values()) {
            List<RunResult> selected = results.stream()
                    .filter(result -> result.getParams().getParam("scenario").equals(scenario.name()))
                    .toList();
            if (!selected.isEmpty()) {
                checkSameTrades(
                        scenario, Long.parseLong(selected.get(0).getParams().getParam("seed")));
                printResults(scenario, selected);
            }
        }
    }

    private static void checkSameTrades(Scenario scenario, long seed) {
        if (computeTradeDigest(new MatcherBenchmark.WexMarket(), scenario, seed)
                != computeTradeDigest(new MatcherBenchmark.ExchangeCoreMarket(), scenario, seed)) {
            throw new IllegalStateException("the targets' trades differ in " + scenario + " with seed " + seed);
        }
    }

    private static long computeTradeDigest(MatcherBenchmark.Market market, Scenario scenario, long seed) {
        market.scenario = scenario;
        market.seed = seed;
        market.fillBooks();
        long digest = market.target.executeBatch();
        market.close();
        return digest;
    }

    private static void printResults(Scenario scenario, List<RunResult> results) {
        double peerNs = results.stream()
                .filter(MatcherComparison::isPeer)
                .mapToDouble(result -> result.getPrimaryResult().getScore())
                .findFirst()
                .orElse(Double.NaN);
        for (RunResult result : results) {
            DoubleSummaryStatistics forksNs = result.getBenchmarkResults().stream()
                    .mapToDouble(fork -> fork.getPrimaryResult().getScore())
                    .summaryStatistics();
            String name = isPeer(result)
                    ? "exchange-core"
                    : "wex, " + result.getParams().getParam("inputsPerEntry") + " per entry";
            System.out.printf(
                    "%-13s %-20s %10.1f (%5.1f to %5.1f) %7.2fx%n",
                    scenario,
                    name,
                    forksNs.getAverage(),
                    forksNs.getMin(),
                    forksNs.getMax(),
                    peerNs / forksNs.getAverage());
        }
    }

    private static boolean isPeer(RunResult result) {
        return result.getParams().getBenchmark().endsWith("runExchangeCore");
    }
}
