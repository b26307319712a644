package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CancelFloodTest {
    /** The transit allowance is the longest delay of the injected link: 2 ms plus 50% jitter. */
    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2, TestExchange.createSettings(3), GatewayNode.MAX_TOTAL_BUFFERED_BYTES, new LogSizes(16 << 20, 8 << 20));

    @ParameterizedTest
    @EnumSource(names = {"CANCEL", "MASS_CANCEL"})
    void shouldDelayOnlyTheMemberThatFloodsCancels(Action action) {
        // The window is then the only bottleneck.
        exchange.getSimulation().getNetwork().setSocketBufferBytes(16 << 20);
        exchange.getLink(exchange.getGateway(0), exchange.getPrimary(0)).setLatencyNs(2_000_000);
        exchange.runForMs(2_000);
        RawConnection flooder = exchange.authenticate(1);
        flooder.send(Frames.encodeLogin(TestExchange.TRADING_DAY, 10));
        flooder.send(Frames.repeat(Frames.encodeRequest(action, 1, 1, ACME), 240_000));
        PlainMember victim = new PlainMember(exchange, 2, 10, CancelOnDisconnect.OFF);

        for (int count = 1; count <= 400; count++) {
            victim.sendOrder(ACME);
            exchange.runForMs(count % 20 == 0 ? 1 : 0);
        }
        assertThat(flooder.getMessages(ReportDecoder::new).size()).isBetween(1_000, 220_000);
        exchange.runForMs(10);

        assertThat(victim.getReports())
                .hasSize(400)
                .allMatch(answer -> answer.reportType() == ReportType.ACCEPTED && answer.queuedUs() < 1_000);
    }

    @Test
    void shouldNotAgeOtherMembersOrdersWhileReadingAFlood() {
        exchange.getSimulation().getNetwork().setSocketBufferBytes(16 << 20);
        // The gateway's CPU is then the only bottleneck: a cancel and its report take 3 microseconds.
        exchange.getProcess(exchange.getGateway(0)).setReadCostNsPerByte(20);
        PlainMember victim = new PlainMember(exchange, 2, 10, CancelOnDisconnect.OFF);
        RawConnection flooder = exchange.authenticate(1);
        flooder.send(Frames.encodeLogin(TestExchange.TRADING_DAY, 10));
        flooder.send(Frames.repeat(Frames.encodeRequest(Action.CANCEL, 1, 1, ACME), 100_000));
        exchange.runForMs(30);

        for (int count = 0; count < 100; count++) {
            victim.sendOrder(ACME);
            exchange.runForMs(1);
        }
        exchange.runForMs(20);

        // 150 ms of the gateway's time are enough for 50,000 cancels.
        assertThat(flooder.getMessages(ReportDecoder::new).size()).isBetween(40_000, 55_000);
        List<ReportDecoder> answers = victim.getReports();
        assertThat(answers).hasSize(100).allMatch(answer -> answer.reportType() == ReportType.ACCEPTED);
        assertThat(answers.stream().mapToInt(ReportDecoder::queuedUs).average().orElseThrow())
                .isLessThan(1_500);
    }

    /** The flooder's reports are dropped while it does not read, and their replay shares the partition's link. */
    @Test
    void shouldRefuseNoOtherMembersOrdersWhileAFlooderReadsIrregularly() {
        try (TestExchange strict = new TestExchange(
                2,
                TestExchange.createSettings(0),
                GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
                new LogSizes(16 << 20, 8 << 20))) {
            strict.getSimulation().getNetwork().setSocketBufferBytes(1 << 20);
            strict.getReplicas(0).forEach(replica -> limitSpeed(strict.getProcess(replica), 12));
            limitSpeed(strict.getProcess(strict.getGateway(0)), 5);
            PlainMember victim = new PlainMember(strict, 2);
            RawConnection flooder = new PlainMember(strict, 1).getConnection();
            strict.runForMs(3_000);

            flooder.send(Frames.repeat(Frames.encodeRequest(Action.CANCEL, 1, 1, ACME), 700_000));
            for (int count = 0; count < 400; count++) {
                victim.sendOrder(ACME);
                flooder.setReadEnabled(count % 40 > 25);
                strict.runForMs(2);
            }

            assertThat(victim.getReports().stream()
                            .filter(answer -> answer.reportType() != ReportType.ACCEPTED)
                            .count())
                    .as("the other member's refusals")
                    .isZero();
        }
    }

    private static void limitSpeed(SimulatedProcess process, int readCostNsPerByte) {
        process.enableWriteDelay();
        process.setReadCostNsPerByte(readCostNsPerByte);
    }
}
