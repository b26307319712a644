package com.wakefield.wex.load.chaos;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.wakefield.wex.config.text.EnumNames;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex chaos}. */
@Command(
        name = "chaos",
        sortOptions = false,
        description = {
            "Injects faults into temporary local clusters under load, and checks each run's history.",
            "Stops at the first failed run and keeps its files."
        })
public final class ChaosCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            defaultValue = "random",
            description = "random (the default), hot-symbol-failover, lagging-subscribers, retry-storm, "
                    + "slow-machines, slow-links, unreachable-primaries, interrupted-fetches, "
                    + "repeated-handover, fix-failover or replica-set-kill.")
    private String scenarioName;

    @Option(
            names = "--faults",
            paramLabel = "N",
            description = "Repeats runs, with consecutive seeds, until N faults have been injected (default: one run).")
    private int minFaultCount;

    @Option(
            names = "--no-speed-limits",
            description = "For a host without free cores: passes a run whose feeds catch up late, or whose "
                    + "acknowledgements or cancels take too long. The limits of orders still apply.")
    private boolean ignoresSpeedLimits;

    @Mixin
    private FaultTestOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = EnumNames.parse(scenarioName, Scenario.values());
        PrintWriter output = spec.commandLine().getOut();
        List<Fault> faults = new ArrayList<>();
        int runCount = 0;

        do {
            ChaosRun run = new ChaosRun(
                    scenario,
                    options,
                    options.seed + runCount++,
                    !ignoresSpeedLimits,
                    output,
                    spec.commandLine().getErr());
            faults.addAll(run.execute());
        } while (faults.size() < minFaultCount);
        faults.stream()
                .collect(groupingBy(Fault::describeCategory, TreeMap::new, counting()))
                .forEach((category, count) -> output.printf("%6d  %s%n", count, category));
        output.println("Result: clean; " + faults.size() + " faults in " + runCount + " runs");
        return 0;
    }
}
