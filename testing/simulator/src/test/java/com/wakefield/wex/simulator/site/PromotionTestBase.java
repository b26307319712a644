package com.wakefield.wex.simulator.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.cli.site.Promotion;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.site.DisasterScenario.Receipt;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Runs the production {@link Promotion} in a {@link DisasterScenario} with a standby. */
abstract class PromotionTestBase {
    private static final Pattern LOSS = Pattern.compile("partition-(\\d+) +\\d+ +anything after (\\S+)");

    protected final StringWriter output = new StringWriter();
    protected DisasterScenario scenario;

    protected final void runScript(long seed, Runnable script) {
        DisasterScenario.runScript(seed, true, started -> {
            scenario = started;
            script.run();
        });
    }

    /** Like {@link #runScript}, with one partition and one relay, and small segments and snapshot intervals. */
    protected final void runOnSmallSites(long seed, Runnable script) {
        runOnSmallSites(seed, 1, script);
    }

    protected final void runOnSmallSites(long seed, int partitionCount, Runnable script) {
        UnaryOperator<RunParameters> editor = drawn -> new RunParameters(
                        new NodeCounts(partitionCount, 1, 1, List.of(1)),
                        drawn.settings(),
                        new LogSizes(4096, RunParameters.MIN_CACHE_LENGTH, RunParameters.MIN_CACHE_LENGTH),
                        Math.max(partitionCount, drawn.symbolCount()),
                        drawn.sessionCount(),
                        drawn.socketBufferBytes(),
                        drawn.members(),
                        false)
                .withSetting("snapshot_interval_bytes", "65536");
        DisasterScenario.runScript(seed, true, editor, started -> {
            scenario = started;
            script.run();
        });
    }

    protected final void runPromotion(boolean isOldSiteFenced) {
        runPromotion(isOldSiteFenced, false, step -> {});
    }

    protected final void runPromotion(boolean isOldSiteFenced, boolean keepsOpenOrders, IntConsumer faultInjector) {
        runPromotion(scenario.getOtherSite(), isOldSiteFenced, keepsOpenOrders, faultInjector);
    }

    protected final void runPromotion(
            SimulatedSite site, boolean isOldSiteFenced, boolean keepsOpenOrders, IntConsumer faultInjector) {
        Promotion.Request request = new Promotion.Request(
                isOldSiteFenced,
                keepsOpenOrders,
                SimulatedOperator.TIMEOUT,
                scenario.getSimulation().getRandom().nextLong(),
                "operator",
                "promote");
        IntConsumer stepListener = step -> {
            if (!isOldSiteFenced) {
                assertOneActiveSite();
            }
            faultInjector.accept(step);
        };
        try (SimulatedOperator operator = new SimulatedOperator(site, stepListener)) {
            new Promotion(
                            operator,
                            request,
                            new PrintWriter(output),
                            message -> RunLog.trace(SimulatedOperator.HOST, message))
                    .promoteSite();
        }
    }

    /** Runs a promotion of the standby, and kills it before the first step at which {@code condition} holds. */
    protected final void interruptPromotion(boolean isOldSiteFenced, BooleanSupplier condition) {
        assertThatThrownBy(() -> runPromotion(isOldSiteFenced, false, step -> {
                    if (condition.getAsBoolean()) {
                        throw new IllegalStateException("interrupted");
                    }
                }))
                .hasMessage("interrupted");
        output.getBuffer().setLength(0);
    }

    protected final boolean tryChangeConfig(SimulatedSite site, String text, IntConsumer stepListener) {
        try (SimulatedOperator operator = new SimulatedOperator(site, stepListener)) {
            return operator.tryChangeConfig(files -> {
                Map<String, String> texts = new HashMap<>(files.textsByName());
                texts.merge(CredentialsFile.NAME, text, String::concat);
                return new ConfigFiles(files.revision(), texts);
            });
        }
    }

    /** Returns the texts of the changes that {@code site} has. */
    protected static String readChanges(SimulatedSite site) {
        return site.getVersion().files().textsByName().getOrDefault(CredentialsFile.NAME, "");
    }

    protected final void runFor(long durationMs) {
        scenario.getSimulation().runFor(Duration.ofMillis(durationMs));
    }

    protected final void assertOneActiveSite() {
        assertThat(List.of(scenario.getActiveSite(), scenario.getOtherSite()))
                .filteredOn(site ->
                        site.getNodes(NodeKind.REPLICA).stream().anyMatch(replica -> replica.runsAs(Role.ACTIVE)))
                .hasSizeLessThan(2);
    }

    /** Call this once the market has resumed. */
    protected final void assertNoLoss() {
        scenario.waitForAcceptances();
        assertThat(output.toString()).contains("open orders are kept").doesNotContain("anything", "lost");
        assertThat(scenario.listVoidReceipts()).isEmpty();
        assertThat(scenario.getReceipts()).noneMatch(PromotionTestBase::isCanceledByRecovery);
    }

    /** A repeated command must not print a later time than the first. */
    protected final void assertLossIsPrinted(List<Receipt> voidReceipts) {
        assertThat(output.toString()).containsPattern(LOSS).contains("open orders are canceled");
        assertThat(voidReceipts).allMatch(receipt -> isPrintedAsLost(output.toString(), receipt));
    }

    protected static boolean isPrintedAsLost(String text, Receipt receipt) {
        int partition = receipt.stream().partition();
        List<Long> lastKeptTimesNs = LOSS.matcher(text)
                .results()
                .filter(loss -> Integer.parseInt(loss.group(1)) == partition)
                .map(loss -> Instant.EPOCH.until(Instant.parse(loss.group(2)), ChronoUnit.NANOS))
                .toList();
        return lastKeptTimesNs.isEmpty()
                ? Pattern.compile("partition-" + partition + " +\\d+ +anything of this day")
                        .matcher(text)
                        .find()
                : lastKeptTimesNs.stream().allMatch(timeNs -> receipt.timestampNs() >= timeNs);
    }

    protected static boolean isCanceledByRecovery(Receipt receipt) {
        return receipt.type() == ReportType.CANCELED && receipt.reason() == Reason.PARTITION_RECOVERED;
    }
}
