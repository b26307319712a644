package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CancelOnDisconnectTest {
    private static final int GRACE_PERIOD_MS = 3_000;
    private static final int LINK_TIMEOUT_MS = 3_000;

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(new MemberRules("member-2", 0, 0, 0, SelfTradePrevention.NONE, GRACE_PERIOD_MS));

    private final TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
    private final TestMember broker = exchange.connect(
            new SessionOptions(exchange.getGatewayEndpoints(), exchange.getCredentials(1), TestExchange.TRADING_DAY)
                    .withCancelOnDisconnectMs(GRACE_PERIOD_MS));

    @BeforeEach
    void enterThreeOrders() {
        broker.enter(1, ACME, Side.BUY, 100);
        broker.enter(2, ACME, Side.BUY, 100);
        broker.enter(3, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(broker);
    }

    @Test
    void shouldCancelAfterTheGracePeriodAndContinueTrading() {
        broker.getProcess().crash();
        exchange.runForMs(GRACE_PERIOD_MS - 100);
        assertThat(getCanceledOrderIds(dropCopy)).isEmpty();

        exchange.runForMs(200);
        assertThat(getCanceledOrderIds(dropCopy)).containsExactlyInAnyOrder(1L, 2L, 3L);

        TestMember other = exchange.logIn(2);
        other.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(other);
        assertThat(other.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @Test
    void shouldCancelNothingWhenTheGatewayAndThePrimaryFailOver() {
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.runForMs(2 * GRACE_PERIOD_MS);
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(2 * GRACE_PERIOD_MS);

        assertThat(dropCopy.getReportTypes()).hasSize(3).containsOnly(ReportType.ACCEPTED);
    }

    @Test
    void shouldCancelNothingWhenTheGatewayIsPaused() {
        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.runForMs(LINK_TIMEOUT_MS + 2 * GRACE_PERIOD_MS);

        assertThat(dropCopy.getReportTypes()).hasSize(3).containsOnly(ReportType.ACCEPTED);
    }

    @Test
    void shouldCancelWhenTheMemberNeverReturnsFromAPausedGateway() {
        exchange.getProcess(exchange.getGateway(0)).pause();
        broker.getProcess().crash();
        exchange.runForMs(LINK_TIMEOUT_MS + GRACE_PERIOD_MS + 500);

        assertThat(getCanceledOrderIds(dropCopy)).containsExactlyInAnyOrder(1L, 2L, 3L);
    }

    @Test
    void shouldCancelWhenTheMemberItsGatewayAndThePrimaryFailTogether() {
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.getProcess(exchange.getGateway(0)).crash();
        broker.getProcess().crash();
        exchange.runForMs(GRACE_PERIOD_MS + 500);

        assertThat(getCanceledOrderIds(dropCopy)).containsExactlyInAnyOrder(1L, 2L, 3L);
    }

    @Test
    void shouldCancelWhenTheMemberStopsReadingAndSendsUntilItIsBlocked() {
        PlainMember member = new PlainMember(exchange, 1, 10, GRACE_PERIOD_MS);
        member.getConnection().setReadEnabled(false);
        member.getConnection().send(Frames.repeat(Frames.encodeRequest(Action.ENTER, -1, 0, ACME), 120_000));

        exchange.runForMs(1_000 * MemberOutput.IDLE_TIMEOUT_SECONDS + GRACE_PERIOD_MS - 100);
        assertThat(getCanceledOrderIds(dropCopy)).isEmpty();

        exchange.runForMs(500);
        assertThat(getCanceledOrderIds(dropCopy)).containsExactlyInAnyOrder(1L, 2L, 3L);
    }

    @Test
    void shouldKeepTheOrdersOfALaterLoginThatDidNotOptIn() {
        exchange.logIn(1).getProcess().crash();
        exchange.runForMs(2 * GRACE_PERIOD_MS);

        assertThat(getCanceledOrderIds(dropCopy)).isEmpty();
    }

    @Test
    void shouldApplyTheMembersGracePeriodToALoginThatChoosesNone() {
        TestMember other = exchange.logIn(2);
        other.enter(7, ACME, Side.BUY, 100);
        exchange.waitForAnswers(other);
        other.getProcess().crash();
        exchange.runForMs(GRACE_PERIOD_MS + 100);

        TestMember restarted = exchange.logIn(2);
        exchange.waitForAnswers(restarted);
        assertThat(getCanceledOrderIds(restarted)).containsExactly(7L);
    }

    private static List<Long> getCanceledOrderIds(TestMember receiver) {
        return receiver.getReports().stream()
                .filter(report -> report.type() == ReportType.CANCELED && report.reason() == Reason.DISCONNECTED)
                .map(Received::orderId)
                .toList();
    }
}
