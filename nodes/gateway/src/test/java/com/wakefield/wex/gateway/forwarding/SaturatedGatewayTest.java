package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderCreditDecoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One session that sends more than its gateway's CPU can handle. */
class SaturatedGatewayTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            new LogSizes(16 << 20, 8 << 20));

    private final SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000_000})
    void shouldAcceptAsManyOrdersOfAnOverloadAsTheGatewayCanHandle(long memberDelayNs) {
        checkAcceptedOrders(memberDelayNs, 200);
    }

    /** The gateway can refuse orders faster than TCP delivers them, so the backlog is at the member. */
    @ParameterizedTest
    @ValueSource(longs = {6_000_000, 10_000_000})
    void shouldAcceptAsManyOrdersOfAnOverloadThatExceedsTheTcpWindow(long memberDelayNs) {
        checkAcceptedOrders(memberDelayNs, 400);
    }

    private void checkAcceptedOrders(long memberDelayNs, int durationMs) {
        exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(0).host())
                .setFixedDelayNs(memberDelayNs);
        TestMember member = exchange.logIn(1);
        // An order and its report take 3.4 microseconds, which allows 290 per millisecond.
        gateway.setReadCostNsPerByte(20);

        for (int orderId = 1; orderId <= durationMs * 690; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 690 == 0) {
                exchange.runForMs(1);
            }
        }
        exchange.waitForAnswers(member);

        assertThat(member.getReports().stream()
                        .filter(report -> report.type() == ACCEPTED && report.orderId() > (durationMs - 100) * 690)
                        .count())
                .as("orders accepted in the last 100 ms")
                .isGreaterThan(100 * 290 * 80 / 100);
    }

    @Test
    void shouldThrottleNoCancelAndNoOrderAfterTheOverload() {
        TestMember member = exchange.logIn(1);
        gateway.setReadCostNsPerByte(20);
        int orderId = 0;
        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
            for (int count = 0; count < 690; count++) {
                member.enter(++orderId, ACME, Side.BUY, 1);
            }
            member.getSession().cancel(Long.MAX_VALUE, ACME);
            exchange.runForMs(1);
        }
        exchange.runForMs(20);

        assertThat(member.getReportTypes()).hasSize(100 * 691).contains(ReportType.UNAVAILABLE);
        assertThat(member.getReportTypes())
                .filteredOn(ReportType.NOT_OPEN::equals)
                .hasSize(100);

        member.getReports().clear();
        for (int count = 1; count <= 100 * 100; count++) {
            member.enter(++orderId, ACME, Side.BUY, 1);
            exchange.runForMs(count % 100 == 0 ? 1 : 0);
        }
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(100 * 100).containsOnly(ACCEPTED);
    }

    @Test
    void shouldNotThrottleASessionThatMeetsItsShortDeadlines() {
        PlainMember member = new PlainMember(exchange, 1);

        for (int orderId = 1; orderId <= 1_000; orderId++) {
            long id = orderId;
            long deadlineNs = gateway.getLoop().getClock().getMonotonicNs() + 900_000;
            member.getConnection()
                    .send(Frames.encode(
                            new OrderRequestEncoder(),
                            message -> message.deadlineNs(deadlineNs)
                                    .request()
                                    .requestId(id)
                                    .action(Action.ENTER)
                                    .orderId(id)
                                    .symbol(ACME)
                                    .side(Side.BUY)
                                    .quantity(1)
                                    .price(TestExchange.TEN_DOLLARS)));
            exchange.getSimulation().runFor(Duration.ofNanos(100_000));
        }

        assertThat(member.getReports()).hasSizeGreaterThan(900).allMatch(answer -> answer.reportType() == ACCEPTED);
        assertThat(member.getConnection().getMessages(OrderCreditDecoder::new)).isEmpty();
    }

    @Test
    void shouldNotThrottleASessionWhoseNetworkIsSlowForAWhile() {
        TestMember member = exchange.logIn(1);
        SimulatedLink uplink = exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(0).host());

        for (int orderId = 1; orderId <= 4_000; orderId++) {
            uplink.setFixedDelayNs(orderId > 500 && orderId <= 3_000 ? MILLISECONDS.toNanos(40) : 0);
            member.enter(orderId, ACME, Side.BUY, 1);
            exchange.getSimulation().runFor(Duration.ofNanos(200_000));
        }
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsOnly(ACCEPTED, ReportType.BUSY);
    }

    @Test
    void shouldAcceptAnotherMembersOrdersDuringAFloodOnASlowCpu() {
        exchange.getSimulation().getNetwork().setSocketBufferBytes(16 << 20);
        gateway.setReadCostNsPerByte(200);
        PlainMember member = new PlainMember(exchange, 2);
        PlainMember flooder = new PlainMember(exchange, 1);
        flooder.getConnection().send(Frames.repeat(Frames.encodeRequest(Action.CANCEL, 1, 1, ACME), 100_000));
        exchange.runForMs(30);

        assertOrdersAreAccepted(member, ACME);
    }

    @Test
    void shouldAcceptAnotherMembersOrdersWhileASlowCpuForwardsHeldCancels() {
        PlainMember member = new PlainMember(exchange, 2);
        PlainMember flooder = new PlainMember(exchange, 1);
        exchange.pausePartition(0);
        flooder.getConnection().send(Frames.repeat(Frames.encodeRequest(Action.CANCEL, 1, 1, ACME), 100_000));
        exchange.runForMs(500);
        gateway.setReadCostNsPerByte(200);
        exchange.resumePartition(0);
        exchange.waitUntil(() -> !flooder.getReports().isEmpty());

        assertOrdersAreAccepted(member, TestExchange.ZETA);
    }

    /** The backlog is smaller than the window, and the other member trades in the same partition. */
    @ParameterizedTest
    @CsvSource({"0, 10", "20, 20", "200, 200"})
    void shouldAnswerHeldCancelsInOrderAndInBoundedTime(int readCostNsPerByte, int maxDurationMs) {
        PlainMember member = new PlainMember(exchange, 2);
        PlainMember flooder = new PlainMember(exchange, 1);
        exchange.pausePartition(0);
        List<Long> requestIds =
                Stream.generate(() -> flooder.sendCancel(1, ACME)).limit(3_000).toList();
        exchange.runForMs(500);
        gateway.setReadCostNsPerByte(readCostNsPerByte);
        exchange.resumePartition(0);
        exchange.waitUntil(() -> !flooder.getReports().isEmpty());

        long startNs = exchange.getSimulation().getNowNs();
        int orderCount = 0;
        while (flooder.getReports().size() < requestIds.size()) {
            member.sendOrder(ACME);
            orderCount++;
            exchange.runForMs(1);
        }
        long durationNs = exchange.getSimulation().getNowNs() - startNs;
        exchange.runForMs(50);

        assertThat(durationNs).isLessThanOrEqualTo(MILLISECONDS.toNanos(maxDurationMs));
        assertThat(flooder.getReports().stream().map(ReportDecoder::requestId).toList())
                .isEqualTo(requestIds);
        assertThat(member.getReports()).hasSize(orderCount).allMatch(answer -> answer.reportType() == ACCEPTED);
    }

    private void assertOrdersAreAccepted(PlainMember member, long symbol) {
        for (int count = 0; count < 100; count++) {
            member.sendOrder(symbol);
            exchange.runForMs(1);
        }
        exchange.waitUntil(() -> member.getReports().size() == 100);

        assertThat(member.getReports().stream()
                        .filter(answer -> answer.reportType() != ACCEPTED)
                        .count())
                .as("refused orders of the other member")
                .isZero();
    }
}
