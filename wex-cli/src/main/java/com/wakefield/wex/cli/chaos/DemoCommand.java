package com.wakefield.wex.cli.chaos;

import com.wakefield.wex.cli.cluster.LocalCluster;
import com.wakefield.wex.cli.load.LoadRun;
import com.wakefield.wex.cli.load.LoadSummary;
import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code wex demo}. */
@Command(
        name = "demo",
        sortOptions = false,
        description = "Runs a surge on a temporary local cluster, kills a primary at the peak, and checks the history.")
public final class DemoCommand implements Callable<Integer> {
    /** Partitions are filled heaviest symbol first. */
    private static final int HOTTEST_SYMBOL_PARTITION = 0;

    @Spec
    private CommandSpec spec;

    @Mixin
    private TrialOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        PrintWriter output = spec.commandLine().getOut();
        try (Trial trial = options.createTrial("wex-demo-", ClusterSettings.DEFAULTS)) {
            LocalCluster cluster = trial.getCluster();
            cluster.startNodes(Trial.READY_TIMEOUT, progress::println);
            LoadRun load = trial.startSurge(
                    progress,
                    "--rate=" + options.rate,
                    "--seconds=" + options.seconds,
                    "--seed=" + options.seed,
                    "--subscribers=" + options.getSubscriberCount(1));
            load.waitUntilPeak();
            Thread.sleep(load.getTimeUntilPeakEnd().toMillis() / 2);

            NodeConfig oldPrimary = cluster.waitForPrimary(HOTTEST_SYMBOL_PARTITION, Trial.READY_TIMEOUT);
            progress.println("kill -9 " + oldPrimary.name() + ", the primary of the hottest symbol's partition");
            cluster.killNodes(List.of(oldPrimary));
            NodeConfig newPrimary = cluster.waitForPrimary(HOTTEST_SYMBOL_PARTITION, Trial.READY_TIMEOUT);
            LoadSummary summary = load.awaitSummary();

            progress.println("checking what every client sent and received against the journals");
            CheckReport check = trial.stopAndCheck();
            output.println(
                    "Killed the primary " + oldPrimary.name() + " at the peak; " + newPrimary.name() + " took over.");
            output.println(summary);
            output.println(check.text());
            return check.clean() ? 0 : 1;
        }
    }
}
