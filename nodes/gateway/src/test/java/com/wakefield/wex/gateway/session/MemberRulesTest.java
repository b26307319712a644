package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MemberRulesTest {
    private static final int MAX_ORDERS_PER_SECOND = 10;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            new MemberRules("member-1", 500, 0, MAX_ORDERS_PER_SECOND, SelfTradePrevention.CANCEL_NEWEST, 0));

    private final TestMember member = exchange.logIn(1);

    @Test
    void shouldRejectOrdersOverTheRateOfAllPartitionsButNoCancel() {
        IntStream.rangeClosed(1, 12)
                .forEach(orderId -> member.enter(orderId, orderId % 2 == 0 ? ZETA : ACME, Side.BUY, 1));
        member.getSession().cancel(1, ACME);
        member.getSession().massCancel(13, ZETA);
        exchange.waitForAnswers(member);

        assertThat(member.getReports())
                .filteredOn(report -> report.reason() == Reason.RATE_LIMIT)
                .extracting(Received::type, Received::orderId)
                .containsExactly(tuple(ReportType.REJECTED, 11L), tuple(ReportType.REJECTED, 12L));
        assertThat(member.getReportTypes())
                .filteredOn(ReportType.CANCELED::equals)
                .hasSize(6);

        exchange.runForMs(1_000 / MAX_ORDERS_PER_SECOND);
        member.enter(14, ACME, Side.BUY, 1);
        exchange.waitForAnswers(member);
        assertThat(member.getReportTypes()).endsWith(ReportType.ACCEPTED);
    }

    @Test
    void shouldNotRejectARetryOverTheRateWhoseFirstCopyTookEffect() {
        IntStream.rangeClosed(1, MAX_ORDERS_PER_SECOND).forEach(orderId -> member.enter(orderId, ACME, Side.BUY, 1));
        member.enter(1, ACME, Side.BUY, 1);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsOnlyOnce(ReportType.UNAVAILABLE)
                .doesNotContain(ReportType.REJECTED);
    }

    @Test
    void shouldNotExecuteAResentOrderAfterItsCancelWhenItsRefusalWasLost() {
        NodeConfig gateway = exchange.getGateway(0);
        exchange.getProcess(exchange.getGateway(1)).crash();
        exchange.runForMs(1_000);
        exchange.getSimulation().getNetwork().getLink(gateway.host(), "member").setBlocked(true);
        IntStream.rangeClosed(1, 11).forEach(orderId -> member.enter(orderId, ACME, Side.BUY, 1));
        member.getSession().cancel(11, ACME);
        exchange.start(exchange.getGateway(1));
        // The library would otherwise leave the silent gateway by itself.
        SimulatedLink standbyLink = exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(1).host(), "member");
        standbyLink.setBlocked(true);
        exchange.runForMs(500);

        // The other partition delays LoginAccepted, so the replay precedes the resend.
        exchange.getReplicas(1).forEach(node -> exchange.getProcess(node).pause());
        standbyLink.setBlocked(false);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(12).endsWith(ReportType.NOT_OPEN, ReportType.DUPLICATE);
    }

    @Test
    void shouldNotLimitOtherMembers() {
        TestMember other = exchange.logIn(2);
        IntStream.rangeClosed(1, 50).forEach(orderId -> other.enter(orderId, ACME, Side.BUY, 501));
        exchange.waitForAnswers(other);

        assertThat(other.getReportTypes()).containsOnly(ReportType.ACCEPTED);
    }

    @Test
    void shouldEnforceTheRulesOfTheReferenceDataAfterAFailover() {
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(500);
        member.enter(1, ACME, Side.BUY, 501);
        member.enter(2, ACME, Side.BUY, 500);
        member.enter(3, ACME, Side.SELL, 500);
        exchange.waitForAnswers(member);

        assertThat(member.getReports())
                .extracting(Received::reason)
                .containsExactly(Reason.QUANTITY_LIMIT, Reason.NONE, Reason.NONE, Reason.SELF_TRADE);
    }
}
