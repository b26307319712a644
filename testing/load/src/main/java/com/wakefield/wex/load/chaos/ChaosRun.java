package com.wakefield.wex.load.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.load.run.LoadRun;
import com.wakefield.wex.load.run.LoadSummary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One run of a campaign: a new cluster, load, a scenario's faults, and the check. */
record ChaosRun(
        Scenario scenario,
        FaultTestOptions options,
        long seed,
        boolean checksSpeed,
        PrintWriter output,
        PrintWriter progress) {

    /** Returns the injected faults. Throws if the run failed. */
    List<Fault> execute() throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        ClusterSettings settings = scenario.chooseSettings(random);
        try (FaultTestRun testRun = options.createTestRun("wex-chaos-" + seed + "-", settings)) {
            progress.println(describeRun() + " with "
                    + testRun.getDirectory().clusterFile().settings());
            try {
                return runFaultTest(testRun, random);
            } catch (IOException | RuntimeException e) {
                testRun.keepFiles(progress);
                throw new IllegalStateException(describeRun() + " failed: " + e.getMessage(), e);
            }
        }
    }

    private List<Fault> runFaultTest(FaultTestRun testRun, SplittableRandom random)
            throws IOException, InterruptedException {
        if (scenario.needsProxy()) {
            testRun.routeLinksThroughProxy();
        }
        testRun.getCluster().startNodes(FaultTestRun.READY_TIMEOUT, progress::println);
        FaultInjector injector = new FaultInjector(testRun, progress);
        ClusterConfig config = injector.getConfig();
        boolean hasFix = config.getFixShardCount() > 0;
        LoadRun load = testRun.startSurge(
                progress,
                "--rate=" + options.rate,
                "--seconds=" + options.seconds,
                "--seed=" + seed,
                "--sessions=" + config.getAccounts(AccessProtocol.NATIVE).size(),
                "--fix-sessions="
                        + (hasFix ? config.getAccounts(AccessProtocol.FIX).size() : 0),
                "--fix-drop-copies=" + (hasFix ? 1 : 0),
                "--timeout=" + FaultTestRun.READY_TIMEOUT.toSeconds(),
                "--hot-symbol-rate=" + scenario.getHotSymbolRate(options.rate),
                "--subscriber-groups=" + writeSubscriberGroups(testRun));
        load.setInjectedOutageCheck(() -> injector.hasFeedOutage() || injector.hasPartitionOutage());
        CompletableFuture<Boolean> feedOutageAtPeakEnd = CompletableFuture.supplyAsync(
                injector::hasFeedOutage,
                CompletableFuture.delayedExecutor(load.getTimeUntilPeakEnd().toNanos(), NANOSECONDS));
        scenario.injectFaults(injector, load, random);
        injector.waitUntilReady(testRun.getDirectory().getNodes());
        LoadSummary summary = load.awaitSummary();

        // The feeds' deadline starts when load eases. It presumes one publisher per partition and one relay per tier.
        boolean checksCatchUp = checksSpeed && !feedOutageAtPeakEnd.join();
        CheckReport check = testRun.stopAndCheck();
        List<Promise> excusedPromises =
                checksSpeed ? List.of(Promise.FEED_CATCH_UP) : List.of(Promise.FEED_CATCH_UP, Promise.CANCEL_WAIT);
        if (!check.isClean() && (checksCatchUp || !check.violatesOnly(excusedPromises))) {
            output.println(check.text());
            throw new IllegalStateException("the check is not clean");
        }
        if (checksSpeed && summary.maxAckGapMs() > scenario.getMaxAckGapMs()) {
            throw new IllegalStateException("a partition acknowledged nothing for " + summary.maxAckGapMs() + " ms");
        }
        output.printf(
                Locale.ROOT,
                "%s: %d faults, %,d requests, %,d busy, %,d fills, longest gap %.0f ms: clean%s%n",
                describeRun(),
                injector.getFaults().size(),
                summary.sent(),
                summary.busy(),
                summary.fills(),
                summary.maxAckGapMs(),
                checksCatchUp ? "" : " (feed catch-up not judged: " + describeCatchUpExemption() + ")");
        return injector.getFaults();
    }

    private String describeCatchUpExemption() {
        return checksSpeed ? "a whole tier of the feed was down when load eased" : "--no-speed-limits";
    }

    private Path writeSubscriberGroups(FaultTestRun testRun) {
        int groupSize = Math.max(1, options.getSubscriberCount(scenario.getSubscriberMultiplier()) / 2);
        Path file = testRun.getPath().resolve("subscribers.csv");
        TextFiles.write(
                file,
                "group,count,read_bytes_per_second,stall_ms\nhealthy," + groupSize + ",,\nslow," + groupSize
                        + ",5000,\nstalling," + Math.max(1, groupSize / 5) + ",,3000\n");
        return file;
    }

    private String describeRun() {
        return EnumNames.format(scenario) + ", seed " + seed;
    }
}
