package com.wakefield.wex.simulator.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.simulator.cluster.RunLog;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One command is paused before each of its steps in turn, while another runs. */
class PromotionOverlapTest extends PromotionTestBase {
    private static final int STORE_STEP = 4;
    private static final int FENCE_STEP = 8;

    private boolean hasOverlapped;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, STORE_STEP})
    void shouldStayFencedWhenAPausedChangeOfTheConfigurationResumes(int pausedStep) {
        runOnSmallSites(80, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            runFor(1_000);

            boolean isComplete = tryChangeConfig(oldSite, "rotated", step -> {
                if (step == pausedStep) {
                    interruptPromotion(
                            false, () -> scenario.getOtherSite().getVersion().getSiteRole() == Role.FENCED);
                }
            });

            assertThat(isComplete).isFalse();
            runFor(3_000);
            assertThat(oldSite.getNodes()).allMatch(node -> node.runsAs(Role.FENCED));
            runPromotion(false);
            scenario.resumeAtOtherSite();
            assertNoLoss();
        });
    }

    @Test
    void shouldStayTheStandbyWhenAChangeResumesThatBeganAfterTheSuccessorsPromotion() {
        runOnSmallSites(81, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            SimulatedSite newSite = scenario.getOtherSite();
            oldSite.setBlocked(newSite, true);
            oldSite.setBlocked(SimulatedOperator.HOST, true);
            runPromotion(true);
            scenario.resumeAtOtherSite();
            oldSite.setBlocked(SimulatedOperator.HOST, false);

            tryChangeConfig(oldSite, "rotated", step -> {
                if (step == STORE_STEP) {
                    oldSite.setBlocked(newSite, false);
                    scenario.waitForSite(oldSite, Role.STANDBY);
                    hasOverlapped = true;
                }
            });

            assertThat(hasOverlapped).isTrue();
            assertThat(oldSite.getNodes()).allMatch(node -> node.getVersion().getSiteRole() == Role.STANDBY);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLeaveOneActiveSiteAndOneStandbyAfterTwoPromotions(boolean isOppositeDirection) {
        runOnSmallSites(82, () -> {
            int step = 0;
            do {
                int pausedStep = ++step;
                SimulatedSite oldSite = scenario.getActiveSite();
                SimulatedSite newSite = scenario.getOtherSite();
                hasOverlapped = false;
                boolean hasSucceeded = tryPromotion(newSite, current -> {
                    if (current == pausedStep) {
                        hasOverlapped = true;
                        tryPromotion(isOppositeDirection ? oldSite : newSite, other -> {});
                        if (!isOppositeDirection) {
                            scenario.waitForSite(oldSite, Role.STANDBY);
                        }
                    }
                });
                assertThat(hasSucceeded || hasOverlapped).isTrue();
                runFor(100);
                assertOneActiveSite();

                if (newSite.getVersion().getSiteRole() == Role.ACTIVE) {
                    scenario.resumeAtOtherSite();
                } else {
                    scenario.resumeMarket();
                }
                scenario.waitForSite(scenario.getOtherSite(), Role.STANDBY);
                assertNoLoss();
            } while (hasOverlapped);
        });
    }

    @Test
    void shouldNotFenceTheStandbyOfAPromotionThatHasComeFirst() {
        runOnSmallSites(83, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            SimulatedSite newSite = scenario.getOtherSite();

            boolean hasSucceeded = tryPromotion(newSite, step -> {
                if (step == FENCE_STEP) {
                    runPromotion(false);
                    scenario.waitForSite(oldSite, Role.STANDBY);
                }
            });

            assertThat(hasSucceeded).isFalse();
            assertThat(oldSite.getVersion().getSiteRole()).isEqualTo(Role.STANDBY);
            scenario.resumeAtOtherSite();
        });
    }

    @Test
    void shouldNotCommitAfterASwitchBack() {
        runOnSmallSites(84, () -> {
            boolean hasSucceeded = tryPromotion(scenario.getOtherSite(), step -> {
                if (!hasOverlapped && output.toString().contains("open orders")) {
                    hasOverlapped = true;
                    scenario.getActiveSite().setBlocked(scenario.getOtherSite(), true);
                    runPromotion(scenario.getActiveSite(), false, false, other -> {});
                }
            });

            assertThat(hasSucceeded).isFalse();
            scenario.resumeMarket();
        });
    }

    @Test
    void shouldNotForceAPromotionPastASwitchBackThatItSees() {
        runOnSmallSites(85, () -> {
            SimulatedSite oldSite = scenario.getActiveSite();
            oldSite.setBlocked(scenario.getOtherSite(), true);

            assertThatThrownBy(() -> runPromotion(true, false, step -> {
                        if (!hasOverlapped && oldSite.getVersion().getSiteRole() == Role.FENCED) {
                            hasOverlapped = true;
                            runPromotion(oldSite, false, false, other -> {});
                        }
                    }))
                    .hasMessageContaining("another promotion has come first");

            scenario.resumeMarket();
            assertNoLoss();
        });
    }

    private boolean tryPromotion(SimulatedSite site, IntConsumer stepListener) {
        try {
            runPromotion(site, false, false, stepListener);
            return true;
        } catch (OperationException | IllegalStateException e) {
            RunLog.trace(SimulatedOperator.HOST, e);
            return false;
        }
    }
}
