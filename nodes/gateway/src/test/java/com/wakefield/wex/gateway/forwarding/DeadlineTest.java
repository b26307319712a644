package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With the default allowance, a pause is no queue, and no order is sequenced over 30 ms after it should have arrived.
 */
class DeadlineTest {
    /** With the longest one-way delay of the member's link. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(30) + 200_000;

    private enum Hop {
        GATEWAY,
        FORWARDER,
        PRIMARY
    }

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TimedMember member = new TimedMember(exchange, 1);

    @ParameterizedTest
    @EnumSource
    void shouldRefuseNothingWhileAMachineIsStoppedHalfOfTheTime(Hop hop) {
        SimulatedProcess process = routeThrough(hop);

        for (int count = 0; count < 20; count++) {
            process.pause();
            member.sendOrdersForMs(15);
            process.resume();
            member.sendOrdersForMs(15);
        }

        assertThat(member.takeAnswers())
                .hasSize(600)
                .allMatch(answer -> answer.isAccepted() && answer.queuedUs() < 2_500);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRefuseExactlyTheOrdersThatAPauseHasKeptPastTheirDeadline(Hop hop) {
        SimulatedProcess process = routeThrough(hop);

        process.pause();
        member.sendOrdersForMs(18);
        exchange.runForMs(20);
        process.resume();

        // The orders are from 38 to 21 ms old.
        List<Answer> answers = member.takeAnswers();
        assertThat(answers)
                .filteredOn(Answer::isAccepted)
                .hasSizeBetween(9, 10)
                .allMatch(answer -> answer.sequencingDelayNs() <= MAX_DELAY_NS);
        assertThat(answers)
                .hasSize(18)
                .filteredOn(answer -> !answer.isAccepted())
                .allMatch(answer -> answer.type() == ReportType.BUSY);
        assertThat(exchange.getConfig().nodes().stream()
                        .filter(node -> exchange.getNode(node) != null)
                        .mapToDouble(node -> RecordedMetrics.collectFrom(exchange.getNode(node))
                                .get("missed_deadlines"))
                        .sum())
                .isEqualTo(
                        answers.stream().filter(answer -> !answer.isAccepted()).count());
    }

    @Test
    void shouldForwardToASilentPrimaryUntilTheOldestInputIsPastItsDeadline() {
        member.sendOrdersForMs(100);
        member.takeAnswers();
        SimulatedProcess primary = routeThrough(Hop.PRIMARY);

        primary.pause();
        member.sendOrdersForMs(28);
        primary.resume();

        assertThat(member.takeAnswers()).hasSize(28).allMatch(Answer::isAccepted);
    }

    @Test
    void shouldCountADelayBeforeTheGatewayFromTheLibrarysSendTime() {
        SimulatedLink link = getMemberLink();

        link.setFixedDelayNs(MILLISECONDS.toNanos(31));
        member.sendOrder();

        assertThat(member.takeAnswers()).extracting(Answer::type).containsExactly(ReportType.BUSY);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 700})
    void shouldNotRefuseTheOrdersOfADistantMember(int oneWayDelayMs) {
        getMemberLink().setFixedDelayNs(MILLISECONDS.toNanos(oneWayDelayMs));
        exchange.runForMs(3_000 + oneWayDelayMs);

        member.sendOrdersForMs(100);

        assertThat(member.takeAnswers()).allMatch(Answer::isAccepted);
    }

    @Test
    void shouldIgnoreTheMembersWallClock() {
        exchange.getSimulation().getHost("member").adjustWallClock(-MILLISECONDS.toNanos(60_000));

        member.sendOrdersForMs(1_000);

        assertThat(member.takeAnswers()).allMatch(Answer::isAccepted);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 3", "25, 3"})
    void shouldStateTheQueueLimitPlusTheAllowanceAndTheRoundTrip(int allowanceMs, int latencyMs) {
        member.getSession().setTransitAllowanceMs(allowanceMs);
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        for (NodeConfig gateway : List.of(exchange.getGateway(0), exchange.getGateway(1))) {
            network.getLink("member", gateway.host()).setFixedDelayNs(MILLISECONDS.toNanos(latencyMs));
            network.getLink(gateway.host(), "member").setFixedDelayNs(MILLISECONDS.toNanos(latencyMs));
        }
        exchange.runForMs(60_000);

        long expectedNs = MILLISECONDS.toNanos(5 + allowanceMs + 2 * latencyMs);
        assertThat(member.getSession().getMaxOrderDelayNs()).isBetween(expectedNs, expectedNs + 300_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 4, ACCEPTED", "0, 6, BUSY", "10, 14, ACCEPTED", "10, 16, BUSY", "100, 31, BUSY"})
    void shouldLetASessionAskOnlyForLess(int allowanceMs, int pauseMs, ReportType expectedType) {
        member.getSession().setTransitAllowanceMs(allowanceMs);
        SimulatedProcess primary = routeThrough(Hop.PRIMARY);

        primary.pause();
        member.sendOrder();
        exchange.runForMs(pauseMs);
        primary.resume();

        assertThat(member.takeAnswers()).extracting(Answer::type).containsExactly(expectedType);
    }

    @ParameterizedTest
    @CsvSource({"29, ACCEPTED", "31, BUSY"})
    void shouldCountTheDeadlineOfAPlainMemberFromItsEarliestArrival(int pauseMs, ReportType expectedType) {
        PlainMember plainMember = new PlainMember(exchange, 2);
        plainMember.enterOrder(TestExchange.ACME);
        SimulatedProcess gateway = routeThrough(Hop.GATEWAY);

        gateway.pause();
        exchange.runForMs(pauseMs - 1);
        long orderId = plainMember.sendOrder(TestExchange.ACME);
        exchange.runForMs(1);
        gateway.resume();

        assertThat(plainMember.waitForAnswer(orderId).reportType()).isEqualTo(expectedType);
    }

    @ParameterizedTest
    @CsvSource({"20, ACCEPTED", "31, BUSY"})
    void shouldNotBackdateAnOrderOverAPauseBetweenItsReadAndItsEntry(int pauseMs, ReportType expectedType) {
        SimulatedProcess primary = routeThrough(Hop.PRIMARY);
        primary.pause();
        member.sendOrder();
        exchange.runForMs(1);

        // Tasks run between an iteration's reads and its entry.
        primary.execute(() -> primary.preemptThread(MILLISECONDS.toNanos(pauseMs)));
        primary.resume();

        Answer answer = member.takeAnswers().get(0);
        assertThat(answer.type()).isEqualTo(expectedType);
        assertThat(answer.sequencingDelayNs()).isGreaterThan(MILLISECONDS.toNanos(pauseMs));
    }

    @ParameterizedTest
    @CsvSource({
        "GATEWAY, 4, ACCEPTED", "FORWARDER, 4, ACCEPTED", "PRIMARY, 4, ACCEPTED",
        "GATEWAY, 6, BUSY", "FORWARDER, 6, BUSY", "PRIMARY, 6, BUSY"
    })
    void shouldCountOneLongStepOfWorkAsWaiting(Hop hop, int workMs, ReportType expectedType) {
        SimulatedProcess process = routeThrough(hop);
        process.execute(() -> process.chargeCpuTime(MILLISECONDS.toNanos(workMs)));

        member.sendOrder();

        assertThat(member.takeAnswers()).extracting(Answer::type).containsExactly(expectedType);
    }

    @Test
    void shouldCountTheGatewaysWorkBeforeItsWriteWhileThePrimaryIsPaused() {
        SimulatedProcess gateway = routeThrough(Hop.GATEWAY);
        SimulatedProcess primary = routeThrough(Hop.PRIMARY);
        gateway.enableWriteDelay();
        primary.pause();
        gateway.pause();
        member.sendOrder();
        exchange.runForMs(1);

        // Tasks run between an iteration's reads and its writes.
        gateway.execute(() -> gateway.chargeCpuTime(MILLISECONDS.toNanos(6)));
        gateway.resume();
        exchange.runForMs(8);
        primary.resume();

        assertThat(member.takeAnswers()).extracting(Answer::type).containsExactly(ReportType.BUSY);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORWARDER", "PRIMARY"})
    void shouldCountTheGatewaysWorkAfterAPartialWrite(Hop nextHop) {
        routeThrough(nextHop);
        SimulatedProcess gateway = routeThrough(Hop.GATEWAY);
        gateway.enableWriteDelay();
        gateway.pause();
        for (int count = 0; count < 40; count++) {
            member.sendOrder();
        }
        exchange.runForMs(1);
        exchange.getSimulation().getNetwork().setSocketBufferBytes(2_000);

        gateway.setIterationListener(() -> {
            gateway.setIterationListener(() -> {});
            gateway.execute(() -> gateway.chargeCpuTime(MILLISECONDS.toNanos(6)));
        });
        gateway.resume();

        assertThat(member.takeAnswers())
                .anyMatch(Answer::isAccepted)
                .anyMatch(answer -> answer.type() == ReportType.BUSY)
                .allMatch(answer -> !answer.isAccepted() || answer.sequencingDelayNs() < MILLISECONDS.toNanos(5));
    }

    @Test
    void shouldCountTheGatewaysWorkForABatchBehindAFullSocket() {
        assertBatchBehindAFullSocketIsBusy(500);
    }

    @Test
    @ExpectedFailure(bug = 1169, message = "the answer to the last order")
    void shouldCountTheGatewaysWorkForACompressedBatchBehindAFullSocket() {
        exchange.getLink(exchange.getGateway(0), exchange.getPrimary(0)).setFixedDelayNs(600_000);
        exchange.runForMs(20_000);

        assertBatchBehindAFullSocketIsBusy(150);
    }

    @ParameterizedTest
    @CsvSource({"2, ACCEPTED", "6, BUSY"})
    void shouldCountTheLongStepThatEndsAHold(int workMs, ReportType expectedType) {
        SimulatedProcess primary = routeThrough(Hop.PRIMARY);
        exchange.pauseNodes(exchange.getBackups(0));
        member.sendOrder();
        exchange.runForMs(8);
        member.sendOrder();
        exchange.runForMs(2);
        primary.pause();
        exchange.getBackups(0).forEach(backup -> exchange.getProcess(backup).resume());
        exchange.runForMs(3);

        // Tasks run between an iteration's reads and its matching.
        primary.execute(() -> primary.chargeCpuTime(MILLISECONDS.toNanos(workMs)));
        primary.resume();

        assertThat(member.takeAnswers()).extracting(Answer::type).containsExactly(ReportType.ACCEPTED, expectedType);
    }

    @Test
    void shouldRefuseAnOrderOnAnIdlePartitionWhoseBackupsAreSilent() {
        // Recent pauses lengthen the timeout after which a primary considers a backup dead.
        exchange.pauseNodes(exchange.getBackups(0));
        exchange.runForMs(150);
        exchange.resumePartition(0);
        exchange.runForMs(50);

        exchange.pauseNodes(exchange.getBackups(0));
        exchange.runForMs(45);
        member.sendOrder();
        exchange.runForMs(1_000);
        exchange.resumePartition(0);

        Answer answer = member.takeAnswers().get(0);
        assertThat(answer.type()).isEqualTo(ReportType.BUSY);
        assertThat(answer.answerDelayNs()).isLessThan(MILLISECONDS.toNanos(7));
    }

    @Test
    void shouldLetOnlyTheFirstOrdersOfAStallOfBothBackupsWaitItOut() {
        member.sendOrdersForMs(100);
        member.takeAnswers();

        exchange.pauseNodes(exchange.getBackups(0));
        member.sendOrdersForMs(100);
        exchange.runForMs(900);
        exchange.resumePartition(0);

        assertThat(member.takeAnswers())
                .filteredOn(Answer::isAccepted)
                .hasSizeBetween(1, 8)
                .allMatch(answer -> answer.sequencingDelayNs() < MILLISECONDS.toNanos(1))
                .allMatch(answer -> answer.answerDelayNs() > MILLISECONDS.toNanos(990));
    }

    /**
     * The first batch fills the socket. The second follows while the gateway cannot write, and waits for its iterations
     * of 1 ms.
     */
    private void assertBatchBehindAFullSocketIsBusy(int socketBufferBytes) {
        SimulatedProcess gateway = routeThrough(Hop.GATEWAY);
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        gateway.enableWriteDelay();
        primary.pause();
        gateway.pause();
        for (int count = 0; count < 100; count++) {
            member.sendOrder();
        }
        exchange.runForMs(1);
        exchange.getSimulation().getNetwork().setSocketBufferBytes(socketBufferBytes);
        gateway.resume();
        exchange.runForMs(1);
        member.sendOrder();
        exchange.runForMs(1);
        gateway.setIterationListener(() -> gateway.chargeCpuTime(MILLISECONDS.toNanos(1)));
        primary.resume();

        Answer answer = member.takeAnswers().stream()
                .max(Comparator.comparingLong(Answer::orderId))
                .orElseThrow();
        assertThat(answer.sequencingDelayNs()).isBetween(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(25));
        assertThat(answer.type()).as("the answer to the last order").isEqualTo(ReportType.BUSY);
    }

    private SimulatedLink getMemberLink() {
        return exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(0).host());
    }

    /** Returns the process of {@code hop}, after making it part of the member's path. */
    private SimulatedProcess routeThrough(Hop hop) {
        NodeConfig gateway = exchange.getGateway(0);
        NodeConfig primary = exchange.getPrimary(0);
        List<NodeConfig> backups = exchange.getBackups(0);
        if (hop == Hop.FORWARDER) {
            exchange.cutLinks(gateway, List.of(primary, backups.get(1)));
            exchange.runForMs(2_000);
            return exchange.getProcess(backups.get(0));
        }
        return exchange.getProcess(hop == Hop.GATEWAY ? gateway : primary);
    }
}
