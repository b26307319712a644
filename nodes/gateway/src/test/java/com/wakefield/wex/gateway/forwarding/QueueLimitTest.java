package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Without a transit allowance, an order that has waited more than 5 ms in total, wherever in the exchange, never takes
 * effect.
 */
class QueueLimitTest {
    @AutoClose
    private final TestExchange exchange = TestExchange.createWithAllowanceMs(0);

    private final PlainMember member = new PlainMember(exchange, 1);
    private final long restingOrderId = member.enterOrder(ACME);
    private final SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
    private final SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
    private final List<NodeConfig> backups = exchange.getBackups(0);

    @Test
    void shouldReportNoWaitWhileIdle() {
        // The smallest allowance that covers the links' 0.1 ms.
        try (TestExchange idleExchange = TestExchange.createWithAllowanceMs(1)) {
            PlainMember idleMember = new PlainMember(idleExchange, 1);
            idleExchange.runForMs(1_000);

            assertThat(idleMember.waitForAnswer(idleMember.sendOrder(ACME)).queuedUs())
                    .isLessThan(100);
        }
    }

    @Test
    void shouldRefuseAnOrderButNoCancelFromTheSocketOfAPausedGateway() {
        gateway.pause();
        long orderId = member.sendOrder(ACME);
        long cancelId = member.sendCancel(restingOrderId, ACME);
        exchange.runForMs(6);
        gateway.resume();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
        assertThat(member.waitForAnswer(cancelId).reportType()).isEqualTo(CANCELED);
        assertThat(member.waitForAnswer(cancelId).queuedUs()).isBetween(6_000, 6_100);
        member.enterOrder(ACME);
    }

    @Test
    void shouldRefuseOrdersThatDidNotFitInTheSocketOfAPausedGateway() {
        exchange.getSimulation().getNetwork().setSocketBufferBytes(48 * 1024);
        gateway.pause();
        sendOrdersForMs(200);
        exchange.runForMs(10);
        gateway.resume();
        exchange.runForMs(300);

        assertThat(member.getReports().stream().skip(1))
                .hasSize(200 * 20)
                .allMatch(answer -> answer.reportType() == BUSY);
        member.enterOrder(ACME);
    }

    @Test
    void shouldRefuseOnlyTheOldOrdersFromTheSocketOfAPausedPrimary() {
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        removeLinkJitter();
        // The delay of a probe's reply also includes the gateway's wake-up, which is random.
        exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(0).host())
                .setFixedDelayNs(100_000);
        primary.pause();
        long oldOrderId = member.sendOrder(ACME);
        exchange.runForMs(3);
        long newOrderId = member.sendOrder(ACME);
        exchange.runForMs(3);
        int wakeUpUs = resumePrimary();

        ReportDecoder refusal = member.waitForAnswer(oldOrderId);
        assertThat(refusal.reportType()).isEqualTo(BUSY);
        assertThat(refusal.reportSequence()).isEqualTo(2);
        assertThat(refusal.queuedUs()).isBetween(5_001, 6_000 + wakeUpUs);
        assertThat(member.waitForAnswer(newOrderId).reportType()).isEqualTo(ACCEPTED);
        assertThat(member.waitForAnswer(newOrderId).queuedUs()).isBetween(2_000, 3_000 + wakeUpUs);
        exchange.waitForAnswers(dropCopy);
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED, BUSY, ACCEPTED);
    }

    /** With jitter, a deadline is early by the random part of a probe reply's delay, which is at most 100 µs. */
    @ParameterizedTest
    @CsvSource({"0, ACCEPTED, 0", "2000, BUSY, 0", "0, ACCEPTED, 100", "2000, BUSY, 100"})
    void shouldAddTheWaitsOfAllStages(int earlierQueuedUs, ReportType expectedType, int jitterUs) {
        if (jitterUs == 0) {
            removeLinkJitter();
        }
        gateway.pause();
        primary.pause();
        long orderId = member.sendOrder(ACME, earlierQueuedUs);
        exchange.runForMs(2);
        gateway.resume();
        exchange.runForMs(2);
        primary.resume();

        ReportDecoder answer = member.waitForAnswer(orderId);
        assertThat(answer.reportType()).isEqualTo(expectedType);
        assertThat(answer.queuedUs() - earlierQueuedUs).isBetween(3_500, 4_100 + jitterUs);
    }

    @Test
    void shouldRefuseAnOrderThatIsResentAfterASlowFailover() {
        primary.pause();
        long orderId = member.sendOrder(ACME);
        long cancelId = member.sendCancel(restingOrderId, ACME);

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
        assertThat(member.waitForAnswer(cancelId).reportType()).isEqualTo(CANCELED);
    }

    @Test
    void shouldRefuseAnOrderThatIsRetransmittedAfterANetworkOutage() {
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getLink(exchange.getGateway(0), replica).setBlocked(true));
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(100);
        exchange.getSimulation().getNetwork().heal();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldStopSequencingOrdersSoonAfterBothBackupsPause() {
        sendOrdersForMs(100);
        backups.forEach(backup -> exchange.getProcess(backup).pause());
        sendOrdersForMs(1_000);
        int promptAnswerCount = member.getReports().size();
        backups.forEach(backup -> exchange.getProcess(backup).resume());
        exchange.runForMs(2_000);

        List<ReportDecoder> lateAnswers =
                member.getReports().stream().skip(promptAnswerCount).toList();
        assertThat(member.getReports()).hasSize(1 + 1_100 * 20);
        assertThat(lateAnswers).hasSizeLessThan(15 * 20);
        assertThat(lateAnswers)
                .filteredOn(answer -> answer.reportType() == ACCEPTED)
                .hasSizeLessThanOrEqualTo(8 * 20);
    }

    @Test
    void shouldRefuseAtOnceAtAnIdleGatewayWhileTheEntryOfAnotherIsOverdue() {
        TestMember otherMember = exchange.logIn(2, 1);
        backups.forEach(backup -> exchange.getProcess(backup).pause());
        member.sendOrder(ACME);
        exchange.runForMs(15);

        otherMember.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(7);

        assertThat(otherMember.getReportTypes()).containsExactly(BUSY);
    }

    @Test
    void shouldRefuseAtOnceWhileNoBackupIsRunning() {
        backups.forEach(backup -> exchange.getProcess(backup).crash());
        exchange.runForMs(1);

        assertThat(member.waitForAnswer(member.sendOrder(ACME), 7).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldRefuseAtOnceWhileTheOnlyBackupCannotFinishItsRecovery() {
        backups.forEach(backup -> exchange.getProcess(backup).crash());
        exchange.start(backups.get(0));
        exchange.runForMs(2_000);

        assertThat(member.waitForAnswer(member.sendOrder(ACME), 7).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldNotLetARefusedOrderTakeEffectAfterItsCancelIsAnswered() {
        long orderId = member.sendOrder(ACME, 6_000);
        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
        assertThat(member.waitForAnswer(member.sendCancel(orderId, ACME)).reportType())
                .isEqualTo(ReportType.NOT_OPEN);

        PlainMember nextLogin = new PlainMember(exchange, 1, 2, CancelOnDisconnect.OFF);
        nextLogin.getConnection().send(Frames.encodeRequest(Action.ENTER, orderId, 0, ACME));

        assertThat(nextLogin.waitForAnswer(orderId).reportType()).isEqualTo(ReportType.DUPLICATE);
    }

    @Test
    void shouldNotTakeTheStallsOfAForwardingBackupForDistance() {
        NodeConfig gatewayNode = exchange.getGateway(0);
        for (NodeConfig replica : List.of(exchange.getPrimary(0), backups.get(1))) {
            exchange.getLink(gatewayNode, replica).setBlocked(true);
            exchange.getLink(replica, gatewayNode).setBlocked(true);
        }
        SimulatedProcess forwarder = exchange.getProcess(backups.get(0));
        Map<Long, Long> sendTimesByOrderId = new HashMap<>();

        for (int count = 0; count < 300; count++) {
            forwarder.pause();
            long sendNs = gateway.getLoop().getClock().getWallClockNs();
            sendTimesByOrderId.put(member.sendOrder(ACME), sendNs);
            exchange.runForMs(10);
            forwarder.resume();
            exchange.getSimulation().runFor(Duration.ofNanos(20_000));
        }
        exchange.runForMs(500);

        List<ReportDecoder> answers = member.getReports().stream().skip(1).toList();
        assertThat(answers).hasSize(300).anyMatch(answer -> answer.reportSequence() != 0);
        assertThat(answers)
                .filteredOn(answer -> answer.reportType() == ACCEPTED)
                .allMatch(answer -> answer.timestampNs() - sendTimesByOrderId.get(answer.orderId()) < 7_000_000);
    }

    /** Returns the microseconds until the primary's first iteration, during which its input still waits. */
    private int resumePrimary() {
        long startNs = exchange.getSimulation().getNowNs();
        MutableLong wakeUpNs = new MutableLong();
        primary.resume();
        primary.execute(() -> wakeUpNs.set(exchange.getSimulation().getNowNs()));
        exchange.getSimulation().runUntil(() -> wakeUpNs.get() > 0, Duration.ofMillis(1));
        return (int) TimeUnit.NANOSECONDS.toMicros(wakeUpNs.get() - startNs);
    }

    /** A deadline is converted early by the delay of a probe's reply, which an equal delay from the member offsets. */
    private void removeLinkJitter() {
        List<String> hosts = List.of(
                "member", exchange.getGateway(0).host(), exchange.getPrimary(0).host());
        for (String source : hosts) {
            for (String target : hosts) {
                SimulatedLink link = exchange.getSimulation().getNetwork().getLink(source, target);
                link.setLatencyNs(0);
                link.setFixedDelayNs(50_000);
            }
        }
        exchange.runForMs(500);
    }

    private void sendOrdersForMs(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            for (int count = 0; count < 20; count++) {
                member.sendOrder(ACME);
            }
            exchange.runForMs(1);
        }
    }
}
