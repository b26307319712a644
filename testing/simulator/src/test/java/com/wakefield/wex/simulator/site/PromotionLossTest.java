package com.wakefield.wex.simulator.site;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.simulator.LedgerMember;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion loses only what no replica can supply, says so, and needs the operator's flag for that. */
class PromotionLossTest extends PromotionTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLoseNothingWhenFinishingAForcedPromotionAfterTheOldSiteHasReturned(boolean beginsNextDay) {
        runOnSmallSites(70, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            oldSite.losePower();
            interruptPromotion(true, () -> output.toString().contains("open orders are canceled"));
            scenario.waitForSite(oldSite, Role.ACTIVE);
            if (beginsNextDay) {
                scenario.beginNextDay();
            }
            scenario.waitForAcceptances();

            runPromotion(false);

            assertThat(scenario.getOtherSite().getConfig().day())
                    .isEqualTo(oldSite.getConfig().day());
            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldLoseNothingWhenSwitchingBackAfterAnInterruptedForcedPromotion() {
        runOnSmallSites(71, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            cutSites();
            scenario.waitForAcceptances();
            interruptPromotion(true, () -> oldSite.getVersion().getSiteRole() == Role.FENCED);
            oldSite.losePower();
            interruptPromotion(true, () -> output.toString().contains("open orders are canceled"));
            scenario.waitForSite(oldSite, Role.FENCED);

            runPromotion(oldSite, false, false, step -> {});

            scenario.resumeMarket();
            assertNoLoss();
        });
    }

    @Test
    void shouldRefuseToSwitchBackWhileTheOtherSiteCanStillStoreItsCommit() {
        runOnSmallSites(71, () -> {
            interruptPromotion(
                    false, () -> scenario.getOtherSite().getNodes().stream().anyMatch(SiteNode::hasAcceptedActivation));

            assertThatThrownBy(() -> runPromotion(scenario.getActiveSite(), false, false, step -> {}))
                    .hasMessageContaining("is in its last step, so finish that one");
            runPromotion(false);

            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldResumeTheStandbyWhenAnInterruptedPromotionIsAbandonedAfterTheOldSiteHasReturned() {
        runOnSmallSites(68, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            oldSite.losePower();
            interruptPromotion(true, () -> output.toString().contains("open orders are canceled"));
            scenario.waitForSite(oldSite, Role.ACTIVE);

            runPromotion(oldSite, false, false, step -> {});

            scenario.waitForSite(scenario.getOtherSite(), Role.STANDBY);
            assertThat(scenario.getReceipts()).noneMatch(PromotionTestBase::isCanceledByRecovery);
        });
    }

    @Test
    void shouldLoseNothingBecauseOfARelayThatHasMissedTheNextDay() {
        runOnSmallSites(72, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            SiteNode relay = oldSite.getNodes(NodeKind.RELAY).get(0);
            relay.crash();
            scenario.beginNextDay();
            oldSite.setBlocked(relay.getName(), true);
            relay.start();

            runPromotion(false);

            assertThat(relay.getVersion().config().day())
                    .isNotEqualTo(oldSite.getConfig().day());
            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldSwitchBackAlthoughTheSiteFileLacksNodes() {
        runOnSmallSites(69, 2, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            try (SimulatedOperator operator = new SimulatedOperator(oldSite, step -> {})) {
                assertThat(operator.tryChangeConfig(files -> {
                            SiteFile site = SiteFile.find(files).orElseThrow();
                            return site.withOtherNodes(site.otherNodes().stream()
                                            .filter(node -> node.partition() != 1)
                                            .toList())
                                    .replaceIn(files, files.revision());
                        }))
                        .isTrue();
            }
            interruptPromotion(false, () -> oldSite.getVersion().getSiteRole() == Role.FENCED);

            runPromotion(oldSite, false, false, step -> {});

            scenario.resumeMarket();
            assertNoLoss();
        });
    }

    @Test
    void shouldPrintTheLossAfterTwoOldReplicasHaveLostTheirDisks() {
        runOnSmallSites(73, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            List<SiteNode> replicas = oldSite.getNodes(NodeKind.REPLICA);
            cutSites();
            replicas.get(2).crash();
            scenario.waitForAcceptances();
            scenario.waitForAcceptances();
            oldSite.losePower();
            for (SiteNode replica : replicas.subList(0, 2)) {
                replica.getDisk().wipe();
                replica.getRecordDisk().wipe();
            }
            oldSite.startNodes();
            interruptPromotion(true, () -> oldSite.getVersion().getSiteRole() == Role.FENCED);

            assertThatThrownBy(() -> runPromotion(false))
                    .hasMessageContainingAll("partition-0 may lack saved entries", "--old-site-is-fenced");
            runPromotion(true);

            scenario.resumeAtOtherSite();
            scenario.waitUntil(() -> !scenario.listVoidReceipts().isEmpty(), () -> "a notice");
            assertLossIsPrinted(scenario.listVoidReceipts());
        });
    }

    @Test
    void shouldTakeEachRangeFromAnOldReplicaThatHasItIntact() {
        runOnSmallSites(74, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            cutSites();
            runFor(20_000);
            interruptPromotion(true, () -> oldSite.getVersion().getSiteRole() == Role.FENCED);
            scenario.waitForSite(oldSite, Role.FENCED);
            List<SiteNode> replicas = oldSite.getNodes(NodeKind.REPLICA);
            for (int index = 0; index < NodeCounts.REPLICAS_PER_PARTITION; index++) {
                deleteMissingSegment(replicas.get(index), index);
            }

            runPromotion(true);

            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldWaitForASlowOldSiteUntilTheTimeout(boolean answersTheFence) {
        runOnSmallSites(75, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            cutSites();
            scenario.waitForAcceptances();
            if (!answersTheFence) {
                oldSite.setBlocked(SimulatedOperator.HOST, true);
                scenario.getSimulation()
                        .schedule(SECONDS.toNanos(7), () -> oldSite.setBlocked(SimulatedOperator.HOST, false));
            }
            oldSite.getNodes().forEach(node -> node.setStartDelayNs(answersTheFence ? SECONDS.toNanos(7) : 0));

            runPromotion(true);

            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCarryTheChangesThatTheStandbyHasMissedOrPrintTheirLoss(boolean isOldSiteLost) {
        runOnSmallSites(76, () -> {
            cutSites();
            assertThat(tryChangeConfig(scenario.getActiveSite(), "rotated", step -> {}))
                    .isTrue();
            if (isOldSiteLost) {
                scenario.getActiveSite().losePower();
            }

            runPromotion(true);

            scenario.resumeAtOtherSite();
            assertThat(readChanges(scenario.getActiveSite())).isEqualTo(isOldSiteLost ? "" : "rotated");
            assertThat(output.toString().contains("changes of the configuration"))
                    .isEqualTo(isOldSiteLost);
            assertThat(scenario.getActiveSite()
                            .getVersion()
                            .files()
                            .textsByName()
                            .containsKey(LostHistories.FILE_NAME))
                    .isEqualTo(isOldSiteLost);
        });
    }

    @Test
    void shouldCopyAWholeDayThatTheStandbyHasMissed() {
        runOnSmallSites(77, () -> {
            cutSites();
            scenario.beginNextDay();

            runPromotion(true);

            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldReplaceTheVoidEntriesOfAFormerActiveSiteThatHasNeverFollowed() {
        runOnSmallSites(67, () -> {
            SimulatedSite firstSite = scenario.getActiveSite();
            cutSites();
            scenario.waitForAcceptances();
            runFor(500);
            firstSite.losePower();
            runPromotion(true);
            scenario.resumeAtOtherSite();
            scenario.waitForAcceptances();
            firstSite.getNodes().forEach(node -> node.setStartDelayNs(SECONDS.toNanos(3)));
            firstSite.setBlocked(scenario.getActiveSite(), false);
            firstSite.startNodes();
            runFor(2_000);
            cutSites();
            firstSite.getNodes().forEach(node -> node.setStartDelayNs(0));
            runFor(2_000);
            List<DisasterScenario.Receipt> voidReceipts = scenario.listVoidReceipts();
            output.getBuffer().setLength(0);

            runPromotion(true);

            scenario.resumeAtOtherSite();
            scenario.waitForAcceptances();
            assertThat(output.toString()).contains("open orders are kept");
            assertThat(scenario.listVoidReceipts()).isNotEmpty().isEqualTo(voidReceipts);
        });
    }

    @Test
    void shouldTradeOnWhenTheOldSiteReturnsWithItsOwnBeginningOfTheDay() {
        runOnSmallSites(66, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            cutSites();
            scenario.beginNextDay();
            runFor(2_000);
            oldSite.losePower();
            scenario.getMembers().forEach(LedgerMember::crash);
            runPromotion(true);
            scenario.resumeAtOtherSite();
            scenario.beginNextDay();

            oldSite.setBlocked(scenario.getActiveSite(), false);
            scenario.waitForSite(oldSite, Role.STANDBY);

            output.getBuffer().setLength(0);
            runPromotion(false);
            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldSwitchBackToASiteWhoseLostDayHadARecoveryOrAnotherDate(int dayCount) {
        runOnSmallSites(67, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            cutSites();
            scenario.beginNextDay();
            runFor(2_000);
            oldSite.losePower();
            scenario.getMembers().forEach(LedgerMember::crash);
            for (SiteNode replica : oldSite.getNodes(NodeKind.REPLICA)) {
                DataDirectory.startOperatorHistory(
                        replica.getDisk(), oldSite.getLogSizes(), 50, 0, ControlInputs.encodeAudit(1, "operator", ""));
            }
            scenario.waitForSite(oldSite, Role.ACTIVE);
            runFor(2_000);
            oldSite.losePower();
            runPromotion(true);
            scenario.resumeAtOtherSite();
            scenario.beginLaterDay(dayCount);

            oldSite.setBlocked(scenario.getActiveSite(), false);
            scenario.waitForSite(oldSite, Role.STANDBY);

            output.getBuffer().setLength(0);
            runPromotion(false);
            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldSwitchOnceTheStandbyHasCaughtUpWithANewDay() {
        runOnSmallSites(78, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            SimulatedSite newSite = scenario.getOtherSite();
            cutSites();
            scenario.beginNextDay();
            scenario.getSimulation().schedule(SECONDS.toNanos(3), () -> oldSite.setBlocked(newSite, false));

            runPromotion(false);

            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldNotFenceTheOldSiteForAStandbyThatCouldNotServe() {
        runOnSmallSites(79, () -> {
            List<SiteNode> gateways = scenario.getOtherSite().getNodes(NodeKind.GATEWAY);
            gateways.get(0).setListenErrors(List.of("tls/key.pem is missing"));
            assertThatThrownBy(() -> runPromotion(false)).hasMessageContainingAll("nothing has changed", "tls/key.pem");

            gateways.forEach(SiteNode::crash);
            assertThatThrownBy(() -> runPromotion(false)).hasMessageContainingAll("nothing has changed", "is down");

            assertThat(scenario.getActiveSite().getVersion().getSiteRole()).isEqualTo(Role.ACTIVE);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void shouldUseAHigherNumberThanAnUnheardPromotionOfTheSameSecond(boolean isFirstLossy, boolean isStandbyAgain) {
        runOnSmallSites(65, () -> {
            SimulatedSite firstSite = scenario.getActiveSite();
            SimulatedSite secondSite = scenario.getOtherSite();
            runFor(SECONDS.toMillis(20)
                    - NANOSECONDS.toMillis(scenario.getSimulation().getNowNs()));
            if (isFirstLossy) {
                firstSite.getNodes().get(0).crash();
            }
            runPromotion(isFirstLossy, false, step -> {
                if (!isStandbyAgain && output.toString().contains("open orders")) {
                    firstSite.getNodes().forEach(SiteNode::crash);
                }
            });
            scenario.swapSites();
            scenario.waitUntil(
                    () -> !isStandbyAgain || firstSite.getVersion().getSiteRole() == Role.STANDBY, () -> "a standby");
            int firstNumber = DataDirectory.readRecoveryNumber(
                    secondSite.getNodes().get(1).getDisk());
            secondSite.getNodes().forEach(SiteNode::crash);
            firstSite.startNodes();

            runPromotion(true);

            scenario.resumeAtOtherSite();
            assertThat(DataDirectory.readRecoveryNumber(
                            firstSite.getNodes().get(1).getDisk()))
                    .isGreaterThan(firstNumber);
        });
    }

    private void cutSites() {
        scenario.getActiveSite().setBlocked(scenario.getOtherSite(), true);
    }

    /** Deletes one of the segments that the standby lacks. It precedes the replica's snapshot. */
    private void deleteMissingSegment(SiteNode replica, int segmentIndex) {
        LogSizes sizes = scenario.getActiveSite().getLogSizes();
        long standbyPosition = DataDirectory.readJournalIndex(
                        scenario.getOtherSite().getNodes().get(0).getDisk(), sizes)
                .getEndPosition();
        long position = standbyPosition + (1 + 2L * segmentIndex) * sizes.segmentLength();
        JournalIndex index = DataDirectory.readJournalIndex(replica.getDisk(), sizes);
        SegmentDirectory segments = SegmentDirectory.scanFiles(replica.getDisk(), LogKind.JOURNAL, sizes);
        assertThat(segments.hasFile(position)).isTrue();
        replica.getDisk().delete(segments.getRawName(position));
        replica.getDisk().delete(segments.getCompressedName(position));
        assertThat(DataDirectory.readJournalIndex(replica.getDisk(), sizes).getEnd())
                .isEqualTo(index.getEnd());
    }
}
