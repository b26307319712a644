package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.load.run.LoadRun;
import com.wakefield.wex.load.run.LoadSummary;
import com.wakefield.wex.server.console.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

    @Option(names = "--keep", description = "Afterwards, leaves the cluster running and prints its console's address.")
    private boolean keep;

    @Mixin
    private FaultTestOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        PrintWriter output = spec.commandLine().getOut();
        FaultTestRun testRun = options.createTestRun("wex-demo-", ClusterSettings.DEFAULTS);
        boolean clean;
        try (testRun) {
            clean = runFaultTest(testRun, progress, output);
            if (keep) {
                testRun.keepFiles(progress);
            }
        }
        if (keep) {
            restartDetached(testRun.getDirectory(), progress, output);
        }
        return clean ? 0 : 1;
    }

    /** Returns whether the check is clean. */
    private boolean runFaultTest(FaultTestRun testRun, PrintWriter progress, PrintWriter output)
            throws IOException, InterruptedException {
        LocalCluster cluster = testRun.getCluster();
        cluster.startNodes(FaultTestRun.READY_TIMEOUT, progress::println);
        progress.println("watch it at " + getConsoleUri(testRun.getDirectory()));
        LoadRun load = testRun.startSurge(
                progress,
                "--rate=" + options.rate,
                "--seconds=" + options.seconds,
                "--seed=" + options.seed,
                "--subscribers=" + options.getSubscriberCount(1));
        load.waitUntilPeak();
        Thread.sleep(load.getTimeUntilPeakEnd().toMillis() / 2);

        NodeConfig oldPrimary = cluster.waitForPrimary(HOTTEST_SYMBOL_PARTITION, FaultTestRun.READY_TIMEOUT);
        progress.println("kill -9 " + oldPrimary.name() + ", the primary of the hottest symbol's partition");
        cluster.killNodes(List.of(oldPrimary));
        NodeConfig newPrimary = cluster.waitForPrimary(HOTTEST_SYMBOL_PARTITION, FaultTestRun.READY_TIMEOUT);
        LoadSummary summary = load.awaitSummary();

        progress.println("checking what every client sent and received against the journals");
        CheckReport check = testRun.stopAndCheck();
        output.println(
                "Killed the primary " + oldPrimary.name() + " at the peak; " + newPrimary.name() + " took over.");
        output.println(summary);
        output.println(check.text());
        return check.isClean();
    }

    /** The run's nodes have been stopped for the check, and could not have outlived this process anyway. */
    private static void restartDetached(ClusterDirectory directory, PrintWriter progress, PrintWriter output)
            throws InterruptedException {
        LocalCluster.createDetached(directory).startNodes(FaultTestRun.READY_TIMEOUT, progress::println);
        Path path = directory.path();
        output.println("Console:  " + getConsoleUri(directory));
        output.println("Add load: wex load --dir " + path + " --output " + path.resolveSibling("more-load")
                + " --profile surge --rate 10000 --subscribers 30");
        output.println("Stop:     wex cluster stop --dir " + path);
    }

    private static URI getConsoleUri(ClusterDirectory directory) {
        return Console.getUri(directory.getNodes(), directory.clusterFile().tls());
    }
}
