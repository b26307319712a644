package com.wakefield.wex.simulator.site;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.site.Promotion;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.simulator.LedgerMember;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.site.DisasterScenario.Receipt;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each round damages the sites, and attempts promotions that are killed, or overlap a fault or another command, at a
 * random step. Only a promotion with the flag may lose anything, and only what it has printed.
 * {@code -Dwex.promotion.seed.count=N} runs more seeds.
 */
class PromotionCampaignTest extends PromotionTestBase {
    private static final int ROUND_COUNT = 3;
    private static final int MAX_STEP_COUNT = 32;

    private final Map<Long, String> outputsByGeneration = new HashMap<>();
    private final List<String> completeChanges = new ArrayList<>();
    private RandomGenerator random;
    private List<SimulatedSite> sites = List.of();
    private int completeDayCounter;
    private int changeCount;

    /** Whether the active site has lost two disks of a partition, which only a promotion with the flag survives. */
    private boolean hasLostQuorum;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wex.promotion.seed.count", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shouldLoseOnlyWhatAForcedPromotionPrints(long seed) {
        runOnSmallSites(1_000 + seed, 1 + (int) (seed % 2), () -> {
            random = scenario.getSimulation().getRandom();
            sites = List.of(scenario.getActiveSite(), scenario.getOtherSite());
            for (int round = 0; round < ROUND_COUNT; round++) {
                runRound();
            }
        });
    }

    private void runRound() {
        outputsByGeneration.clear();
        hasLostQuorum = false;
        completeDayCounter = getDayCounter(scenario.getActiveSite());
        scenario.waitForAcceptances();
        Set<Receipt> earlierReceipts = new HashSet<>(scenario.listVoidReceipts());
        scenario.getReceipts().stream()
                .filter(PromotionTestBase::isCanceledByRecovery)
                .forEach(earlierReceipts::add);
        damageSites();
        int memberDayCounter = completeDayCounter;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            if (random.nextInt(3) == 0) {
                attemptChange(scenario.getActiveSite(), true);
            }
            attemptPromotion(chooseSite(), random.nextInt(3) == 0, true);
            if (random.nextBoolean()) {
                repairSites();
            }
            runFor(random.nextInt(1_500));
        }
        finishRound();
        String printed = outputsByGeneration.entrySet().stream()
                .filter(entry -> sites.stream()
                        .anyMatch(site -> site.getActiveGenerations().contains(entry.getKey())))
                .map(Map.Entry::getValue)
                .collect(joining());
        SimulatedSite activeSite = scenario.getActiveSite();
        if (!printed.contains("changes of the configuration")) {
            assertThat(completeChanges).allMatch(readChanges(activeSite)::contains);
            assertThat(getDayCounter(activeSite)).isGreaterThanOrEqualTo(completeDayCounter);
        }
        completeChanges.removeIf(change -> !readChanges(activeSite).contains(change));
        if (getDayCounter(activeSite) == memberDayCounter) {
            assertOnlyPrintedLoss(printed, earlierReceipts);
        } else if (getDayCounter(activeSite) > memberDayCounter) {
            scenario.replaceMembers();
        }
        // A site that has begun a later day follows only from that day on.
        while (getDayCounter(activeSite) < getDayCounter(scenario.getOtherSite())) {
            scenario.beginNextDay();
        }
        scenario.waitForSite(scenario.getOtherSite(), Role.STANDBY);
    }

    private void assertOnlyPrintedLoss(String printed, Set<Receipt> earlierReceipts) {
        scenario.getMembers().forEach(LedgerMember::start);
        scenario.waitForAcceptances();
        scenario.waitUntil(
                () -> scenario.getMembers().stream().allMatch(LedgerMember::isCaughtUp), () -> "all members caught up");
        assertThat(scenario.listVoidReceipts())
                .as(printed)
                .allMatch(receipt -> earlierReceipts.contains(receipt) || isPrintedAsLost(printed, receipt));
        if (!printed.contains("open orders are canceled")) {
            assertThat(scenario.getReceipts())
                    .noneMatch(receipt -> !earlierReceipts.contains(receipt) && isCanceledByRecovery(receipt));
        }
    }

    private void damageSites() {
        SimulatedSite oldSite = scenario.getActiveSite();
        List<SiteNode> replicas = Choices.rotate(random, oldSite.getNodes().subList(0, 3));
        if (random.nextInt(3) == 0) {
            oldSite.setBlocked(scenario.getOtherSite(), true);
        }
        if (random.nextInt(5) == 0) {
            scenario.beginNextDay();
            completeDayCounter++;
            scenario.waitForSite(oldSite, Role.ACTIVE);
        }
        if (random.nextInt(5) == 0) {
            emptyReplica(Choices.pick(random, scenario.getOtherSite().getNodes(NodeKind.REPLICA)));
        }
        if (random.nextInt(4) == 0) {
            replicas.get(0).crash();
        }
        runFor(random.nextInt(1_000));
        switch (random.nextInt(8)) {
            case 0 -> oldSite.losePower();
            case 1 -> emptyReplica(replicas.get(0));
            case 2 -> damageJournal(replicas.get(0));
            case 3 -> {
                hasLostQuorum = true;
                replicas.subList(1, 3).forEach(this::emptyReplica);
                replicas.get(0).crash();
                oldSite.startNodes();
            }
            default -> {}
        }
    }

    private void emptyReplica(SiteNode replica) {
        RunLog.trace("simulator", "fault: emptying " + replica);
        replica.getHost().losePower();
        replica.getDisk().wipe();
        if (random.nextBoolean()) {
            replica.getRecordDisk().wipe();
        }
        replica.start();
    }

    private void damageJournal(SiteNode replica) {
        replica.crash();
        String name = Choices.pick(
                random,
                replica.getDisk().listFiles().stream()
                        .filter(file -> file.startsWith("journal-"))
                        .toList());
        RunLog.trace("simulator", "fault: deleting " + name + " of " + replica);
        replica.getDisk().delete(name);
        replica.start();
    }

    private void repairSites() {
        sites.get(0).setBlocked(sites.get(1), false);
        sites.forEach(SimulatedSite::startNodes);
    }

    /** An operator promotes no site that is known to have lost its data. */
    private SimulatedSite chooseSite() {
        return hasLostQuorum || random.nextInt(4) > 0 ? scenario.getOtherSite() : scenario.getActiveSite();
    }

    private boolean attemptPromotion(SimulatedSite site, boolean isOldSiteFenced, boolean isDisturbed) {
        int disturbedStep = isDisturbed ? random.nextInt(1, 2 * MAX_STEP_COUNT) : 0;
        StringWriter table = new StringWriter();
        Promotion.Request request = new Promotion.Request(
                isOldSiteFenced, false, SimulatedOperator.TIMEOUT, random.nextLong(), "operator", "promote");
        RunLog.trace(SimulatedOperator.HOST, "promoting " + site + ": " + request);
        if (isOldSiteFenced && getDayCounter(site) < completeDayCounter) {
            // The new site may refuse their trading day, which ends a session.
            scenario.getMembers().forEach(LedgerMember::crash);
        }
        List<Role> roles = listActiveRoles();
        SimulatedOperator operator = new SimulatedOperator(site, step -> {
            if (step == disturbedStep) {
                disturbCommand(isOldSiteFenced);
            }
        });
        try (operator) {
            new Promotion(operator, request, new PrintWriter(table), line -> RunLog.trace(SimulatedOperator.HOST, line))
                    .promoteSite();
            return true;
        } catch (OperationException | IllegalStateException e) {
            RunLog.trace(SimulatedOperator.HOST, e);
            if (!isDisturbed && String.valueOf(e.getMessage()).contains("nothing has changed")) {
                assertThat(listActiveRoles()).isEqualTo(roles);
            }
            return false;
        } finally {
            RunLog.trace(SimulatedOperator.HOST, table);
            outputsByGeneration.put(operator.getPreparedGeneration(), table.toString());
            assertThat(isOldSiteFenced || !table.toString().contains("anything"))
                    .isTrue();
            assertOneTradingSite();
        }
    }

    /** A site that is down cannot be fenced, so it does not return during a promotion with the flag. */
    private void disturbCommand(boolean isOldSiteFenced) {
        switch (random.nextInt(6)) {
            case 0 -> attemptPromotion(chooseSite(), false, random.nextBoolean());
            case 1 -> attemptChange(Choices.pick(random, sites), false);
            case 2 -> attemptNextDay(Choices.pick(random, sites));
            case 3 -> {
                SiteNode node = Choices.pick(random, Choices.pick(random, sites).getNodes());
                RunLog.trace("simulator", "fault: power loss of " + node);
                node.getHost().losePower();
                if (!isOldSiteFenced && random.nextBoolean()) {
                    node.start();
                }
            }
            default -> throw new IllegalStateException("interrupted");
        }
    }

    private void attemptChange(SimulatedSite site, boolean mayBePaused) {
        String change = "<" + ++changeCount + ">";
        int pausedStep = mayBePaused && random.nextInt(3) == 0 ? random.nextInt(2, 5) : 0;
        boolean isComplete = tryChangeConfig(site, change, step -> {
            if (step == pausedStep) {
                attemptPromotion(scenario.getOtherSite(), false, true);
            }
        });
        if (isComplete) {
            completeChanges.add(change);
        }
    }

    private void attemptNextDay(SimulatedSite site) {
        scenario.getMembers().forEach(LedgerMember::crash);
        try (SimulatedOperator operator = new SimulatedOperator(site, step -> {})) {
            if (!hasLostQuorum && operator.tryChangeConfig(DisasterScenario::deriveNextDay)) {
                completeDayCounter = getDayCounter(site);
            }
        }
    }

    /**
     * With every node running, either site must be promotable without the flag, unless data is gone. Only a site that
     * has accepted its commit may exclude the other.
     */
    private void finishRound() {
        repairSites();
        runFor(3_000);
        boolean needsFlag =
                hasLostQuorum && scenario.getOtherSite().getVersion().getSiteRole() != Role.ACTIVE;
        if (needsFlag || !listActiveRoles().contains(Role.ACTIVE)) {
            SimulatedSite site = chooseSite();
            SimulatedSite rival = sites.get(1 - sites.indexOf(site));
            boolean mustFinishRival = !needsFlag && rival.getNodes().stream().anyMatch(SiteNode::hasAcceptedActivation);
            assertThat(attemptPromotion(site, needsFlag, false)
                            || (mustFinishRival && attemptPromotion(rival, false, false)))
                    .isTrue();
        }
        if (scenario.getOtherSite().getVersion().getSiteRole() == Role.ACTIVE) {
            scenario.swapSites();
        }
        scenario.resumeMarket();
        if (scenario.getOtherSite().getVersion().getSiteRole() == Role.FENCED) {
            // The promotion that fenced the standby was abandoned.
            SimulatedSite standby = scenario.getOtherSite();
            boolean mustFinish = standby.getNodes().stream().anyMatch(SiteNode::hasAcceptedActivation);
            if (!attemptPromotion(scenario.getActiveSite(), false, false) && mustFinish) {
                assertThat(attemptPromotion(standby, false, false)).isTrue();
                scenario.resumeAtOtherSite();
            }
        }
    }

    private List<Role> listActiveRoles() {
        return sites.stream()
                .map(site -> site.getVersion().getSiteRole() == Role.ACTIVE ? Role.ACTIVE : Role.FENCED)
                .toList();
    }

    /** A quorum of one partition is enough to trade. */
    private void assertOneTradingSite() {
        assertThat(sites)
                .filteredOn(site -> site.getNodes(NodeKind.REPLICA).stream()
                        .filter(replica -> replica.runsAs(Role.ACTIVE))
                        .map(replica -> replica.getConfig().partition())
                        .collect(groupingBy(partition -> partition))
                        .values()
                        .stream()
                        .anyMatch(replicas -> replicas.size() >= 2))
                .hasSizeLessThan(2);
    }

    private static int getDayCounter(SimulatedSite site) {
        return site.getConfig().day().dayCounter();
    }
}
