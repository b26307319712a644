package com.wakefield.wex.simulator.site;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.site.Promotion;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.simulator.LedgerMember;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.site.DisasterScenario.Receipt;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the production {@link Promotion}. Each round promotes the other site, so every second one switches back. */
class PromotionScenarioTest extends PromotionTestBase {
    private static final int MIN_STEP_COUNT = 12;

    private boolean hasCrashed;

    /** What crashes in a step of the promotion. Machines lose power. */
    enum Victim {
        COMMAND,
        NEW_REPLICA,
        NEW_SITE,
        OLD_REPLICA,
        OLD_SITE
    }

    @ParameterizedTest
    @EnumSource
    void shouldLoseNothingInAPlannedSwitchWithACrashAtEachStep(Victim victim) {
        runScript(victim.ordinal(), () -> {
            int step = 0;
            do {
                SimulatedSite oldSite = scenario.getActiveSite();
                promoteWithCrash(false, victim, ++step);

                assertThat(output.toString()).contains("open orders are kept").doesNotContain("anything");
                scenario.resumeAtOtherSite();
                scenario.waitForSite(oldSite, Role.STANDBY);
                scenario.waitForAcceptances();
            } while (hasCrashed);

            assertThat(step).isGreaterThan(MIN_STEP_COUNT);
            assertThat(scenario.listVoidReceipts()).isEmpty();
            assertThat(scenario.getReceipts())
                    .noneMatch(receipt ->
                            receipt.type() == ReportType.CANCELED && receipt.reason() == Reason.PARTITION_RECOVERED);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMAND", "NEW_REPLICA", "NEW_SITE"})
    void shouldNameEveryLostReportAfterTheLossOfASiteWithACrashAtEachStep(Victim victim) {
        runScript(10 + victim.ordinal(), () -> {
            int step = 0;
            do {
                SimulatedSite oldSite = scenario.getActiveSite();
                oldSite.setBlocked(scenario.getOtherSite(), true);
                scenario.getSimulation()
                        .runFor(Duration.ofMillis(
                                scenario.getSimulation().getRandom().nextInt(300)));
                oldSite.losePower();
                int receiptCount = scenario.getReceipts().size();
                List<Receipt> earlierVoidReceipts = scenario.listVoidReceipts();
                promoteWithCrash(true, victim, ++step);

                scenario.resumeAtOtherSite();
                scenario.waitForAcceptances();
                oldSite.setBlocked(scenario.getActiveSite(), false);
                scenario.waitForSite(oldSite, Role.STANDBY);
                assertThat(scenario.getReceipts()).hasSizeGreaterThan(receiptCount);
                assertLossIsPrinted(scenario.listVoidReceipts().stream()
                        .filter(receipt -> !earlierVoidReceipts.contains(receipt))
                        .toList());
            } while (hasCrashed);

            assertThat(step).isGreaterThan(MIN_STEP_COUNT);
            assertThat(scenario.listVoidReceipts()).isNotEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 21, 22, 23})
    void shouldStopAnOldSiteThatStillTradesOnceAMemberShowsItsSuccessorsToken(long seed) {
        runScript(seed, this::fenceOldSiteByToken);
    }

    /** Fails quickly, for check-mutations. */
    @Test
    void shouldStopASmallOldSiteByItsSuccessorsToken() {
        runOnSmallSites(24, this::fenceOldSiteByToken);
    }

    private void fenceOldSiteByToken() {
        SimulatedSite oldSite = scenario.getActiveSite();
        SimulatedSite newSite = scenario.getOtherSite();
        LedgerMember movingMember = scenario.getMembers().get(0);
        String movingHost = movingMember.getName();
        oldSite.setBlocked(newSite, true);
        oldSite.setBlocked(SimulatedOperator.HOST, true);
        assertThatThrownBy(() -> runPromotion(false)).hasMessageContaining("the old site may still trade");

        runPromotion(true);
        scenario.resumeAtOtherSite();
        oldSite.setBlocked(movingHost, true);
        // Other members have both sites in their lists too, and one can move first.
        scenario.waitUntil(
                () -> movingMember.getReportsByStream().values().stream()
                        .anyMatch(reports -> !reports.isEmpty() && Recoveries.getRecoveryNumber(reports.lastKey()) > 0),
                () -> movingHost + " at the new site");
        scenario.waitForAcceptances();
        assertThat(oldSite.getNodes()).allMatch(node -> node.runsAs(Role.ACTIVE));
        oldSite.setBlocked(movingHost, false);
        newSite.setBlocked(movingHost, true);

        scenario.waitForSite(oldSite, Role.FENCED);
        newSite.setBlocked(movingHost, false);
        oldSite.losePower();
        scenario.waitForSite(oldSite, Role.FENCED);
        oldSite.setBlocked(newSite, false);
        oldSite.setBlocked(SimulatedOperator.HOST, false);
        switchBack();
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 31, 32, 33})
    void shouldMakeAnOldSiteThatStillTradesTheStandbyOnceItReachesItsSuccessor(long seed) {
        runScript(seed, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            oldSite.setBlocked(scenario.getOtherSite(), true);
            oldSite.setBlocked(SimulatedOperator.HOST, true);
            runPromotion(true);
            scenario.resumeAtOtherSite();
            scenario.waitForAcceptances();

            oldSite.setBlocked(scenario.getActiveSite(), false);
            oldSite.setBlocked(SimulatedOperator.HOST, false);
            switchBack();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 41})
    void shouldLeaveNothingToReplayToThePromotedReplicas(long seed) {
        runScript(seed, () -> {
            scenario.getActiveSite().losePower();
            scenario.getSimulation().runFor(Duration.ofSeconds(1));
            List<SiteNode> replicas = scenario.getOtherSite().getNodes(NodeKind.REPLICA);
            List<String> expectedNames = replicas.stream()
                    .map(replica -> DataDirectory.readJournalIndex(
                            replica.getDisk(), scenario.getOtherSite().getLogSizes()))
                    .map(index -> SnapshotStore.getFileName(index.getEndPosition()))
                    .toList();

            runPromotion(true);

            assertThat(replicas)
                    .zipSatisfy(
                            expectedNames,
                            (replica, name) ->
                                    assertThat(replica.getDisk().listFiles()).contains(name));
            scenario.resumeAtOtherSite();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 51})
    void shouldDownloadNoSnapshotToAReplicaThatLacksOnlyTheLastEntries(long seed) {
        runScript(seed, () -> {
            scenario.getActiveSite()
                    .setBlocked(scenario.getOtherSite().getNodes().get(0).getName(), true);
            scenario.waitForAcceptances();
            scenario.getSimulation().runFor(Duration.ofMillis(200));
            scenario.getActiveSite().losePower();

            runPromotion(true);
            scenario.resumeAtOtherSite();

            assertThat(scenario.getLog().getEventCounts().keySet())
                    .noneMatch(event -> event.contains("downloading the snapshot"));
        });
    }

    @Test
    void shouldKeepTheOpenOrdersThatAnInterruptedPromotionWouldHaveCanceled() {
        runScript(60, () -> {
            scenario.getActiveSite().losePower();
            IntConsumer interrupter = step -> {
                if (output.toString().contains("open orders are canceled")) {
                    throw new IllegalStateException("interrupted");
                }
            };
            assertThatThrownBy(() -> runPromotion(true, false, interrupter)).hasMessage("interrupted");

            runPromotion(true, true, step -> {});

            scenario.resumeAtOtherSite();
            scenario.waitForAcceptances();
            assertThat(output.toString()).contains("open orders are kept");
            assertThat(scenario.getReceipts())
                    .noneMatch(receipt ->
                            receipt.reason() == Reason.PARTITION_RECOVERED && receipt.type() == ReportType.CANCELED);
        });
    }

    @Test
    void shouldNotWaitUntilTheTimeoutForAGatewayThatIsOutOfService() {
        runScript(61, () -> {
            scenario.getActiveSite().losePower();
            Simulation simulation = scenario.getSimulation();
            List<Long> stepTimesNs = new ArrayList<>();

            runPromotion(true, false, step -> {
                stepTimesNs.add(simulation.getNowNs());
                if (scenario.getOtherSite().getNodes().stream().anyMatch(node -> node.runsAs(Role.ACTIVE))) {
                    scenario.getOtherSite()
                            .getNodes(NodeKind.GATEWAY)
                            .get(0)
                            .getHost()
                            .losePower();
                }
            });

            assertThat(scenario.getOtherSite().getNodes(NodeKind.GATEWAY).get(0).runsAs(Role.ACTIVE))
                    .isFalse();
            assertThat(Duration.ofNanos(simulation.getNowNs() - Collections.max(stepTimesNs)))
                    .isLessThan(SimulatedOperator.TIMEOUT);
            scenario.resumeAtOtherSite();
        });
    }

    private void switchBack() {
        SimulatedSite newSite = scenario.getActiveSite();
        scenario.waitForSite(scenario.getOtherSite(), Role.STANDBY);
        scenario.waitForAcceptances();
        assertThat(scenario.listVoidReceipts()).isNotEmpty();
        output.getBuffer().setLength(0);

        runPromotion(false);

        assertThat(output.toString()).contains("open orders are kept");
        scenario.resumeAtOtherSite();
        scenario.waitForSite(newSite, Role.STANDBY);
    }

    /** Restarts what has crashed, and repeats a command that has failed. */
    private void promoteWithCrash(boolean isOldSiteLost, Victim victim, int crashStep) {
        output.getBuffer().setLength(0);
        hasCrashed = false;
        try {
            runPromotion(isOldSiteLost, false, step -> {
                if (step == crashStep) {
                    scheduleCrash(victim);
                }
            });
        } catch (OperationException | IllegalStateException e) {
            assertThat(hasCrashed).as(e::toString).isTrue();
            scenario.getSimulation().runFor(Duration.ofMillis(100));
            scenario.getOtherSite().startNodes();
            if (!isOldSiteLost) {
                scenario.getActiveSite().startNodes();
            }
            scenario.getSimulation()
                    .runFor(Duration.ofMillis(
                            scenario.getSimulation().getRandom().nextInt(100, 3_000)));
            runPromotion(isOldSiteLost);
        }
        // The crash may follow the last step.
        scenario.getSimulation().runFor(Duration.ofMillis(10));
    }

    /** The crash comes before, while or after the nodes handle the step's requests. */
    private void scheduleCrash(Victim victim) {
        Simulation simulation = scenario.getSimulation();
        SimulatedSite site = victim == Victim.NEW_REPLICA || victim == Victim.NEW_SITE
                ? scenario.getOtherSite()
                : scenario.getActiveSite();
        hasCrashed = true;
        simulation.schedule(simulation.getRandom().nextLong(MILLISECONDS.toNanos(3)), () -> {
            RunLog.trace("simulator", "fault: " + victim);
            switch (victim) {
                case COMMAND -> simulation.getHost(SimulatedOperator.HOST).losePower();
                case NEW_SITE, OLD_SITE -> site.losePower();
                case NEW_REPLICA, OLD_REPLICA ->
                    Choices.pick(simulation.getRandom(), site.getNodes(NodeKind.REPLICA))
                            .getHost()
                            .losePower();
            }
        });
    }
}
