package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway's own BUSY and REJECTED say about the copies of an order on other connections. */
class GatewayRefusalTest {
    private static final int EXPIRED_QUEUED_US = 6_000;

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(new MemberRules("member-1", 0, 0, 1, SelfTradePrevention.NONE, 0));

    private final PlainMember member = new PlainMember(exchange, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseTruthfullyWhileCutOffFromALaterLogin(boolean reachesOneBackup) {
        List<NodeConfig> replicas = new ArrayList<>(exchange.getConfig().getNodes(NodeKind.REPLICA));
        if (reachesOneBackup) {
            NodeConfig backup = exchange.getBackups(0).get(0);
            replicas.remove(backup);
            exchange.cutLinks(backup, replicas);
        }
        exchange.cutLinks(exchange.getGateway(0), replicas);
        assertThat(sendOrderThroughOtherGateway(2)).containsExactly(BUSY);
        exchange.runForMs(350);

        long expiringOrderId = member.sendOrder(ACME);
        long rateLimitedOrderId = member.sendOrder(ACME);

        assertThat(List.of(member.waitForAnswer(expiringOrderId), member.waitForAnswer(rateLimitedOrderId)))
                .extracting(ReportDecoder::reportType, ReportDecoder::reason)
                .containsExactly(tuple(BUSY, Reason.NONE), tuple(ReportType.REJECTED, Reason.RATE_LIMIT));
        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(2_000);
        assertThat(sendOrderThroughOtherGateway(1)).containsExactly(BUSY, DUPLICATE);
    }

    @Test
    void shouldNotAcceptACopyOfAnOrderThatAPausedGatewayRefusesLater() {
        // Otherwise the gateway may first read that the login has ended, and answer nothing.
        exchange.getConfig()
                .getNodes(NodeKind.REPLICA)
                .forEach(replica ->
                        exchange.getLink(replica, exchange.getGateway(0)).setBlocked(true));
        SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
        gateway.pause();
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(1_000);
        assertThat(sendOrderThroughOtherGateway(orderId)).containsExactly(BUSY);
        gateway.resume();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldNotAcceptACopyOfAnOrderWhoseBusyIsDelayed() {
        sendOrderAndDelayItsBusy();

        assertThat(sendOrderThroughOtherGateway(1)).containsExactly(BUSY);
    }

    @Test
    void shouldNotAcceptARateLimitedIdAfterItsGatewayHasCrashed() {
        member.enterOrder(ACME);
        long orderId = member.sendOrder(ACME);
        exchange.waitUntil(() -> !member.getAnswers(orderId).isEmpty());
        exchange.getProcess(exchange.getGateway(0)).crash();

        assertThat(member.waitForAnswer(orderId).reason()).isEqualTo(Reason.RATE_LIMIT);
        assertThat(sendOrderThroughOtherGateway(orderId)).containsExactly(ACCEPTED, BUSY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotAcceptAnIdThatWasRefusedInAnOutage(boolean closesConnection) {
        exchange.pausePartition(0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
        if (closesConnection) {
            member.getConnection().close();
        }
        PlainMember nextLogin = logInAgain(0, 1);
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        assertThat(nextLogin.waitForAnswer(nextLogin.sendOrder(ACME)).reportType())
                .isEqualTo(BUSY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotUseUpTheIdOfAHeldMassCancelForALaterRefusal(boolean isResent) {
        exchange.pausePartition(0);
        member.sendMassCancel(ACME);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
        PlainMember sender = member;
        if (isResent) {
            member.getConnection().close();
            sender = logInAgain(0, 2);
            sender.sendMassCancel(ACME);
        }
        exchange.resumePartition(0);

        assertThat(sender.waitForAnswer(1).reportType()).isEqualTo(ReportType.MASS_CANCELED);
        exchange.runForMs(1_000);
        assertThat(sendOrderThroughOtherGateway(2)).endsWith(BUSY);
    }

    @Test
    void shouldNotTradeAResentRepeatOfAnIdWhoseRefusalWasNeverSaved() {
        TestMember trader = exchange.connect(exchange.createOptions(2).withMaxOrderAgeMs(60_000));
        exchange.waitUntil(trader.getSession()::isCaughtUp);
        exchange.pausePartition(0);
        trader.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(3);
        trader.enter(1, ACME, Side.BUY, 100);
        exchange.waitUntil(() -> !trader.getReports().isEmpty());

        trader.getProcess().pause();
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.resumePartition(0);
        exchange.runForMs(1_000);
        trader.getProcess().resume();
        exchange.waitForAnswers(trader);

        assertThat(trader.getReportTypes()).containsExactly(BUSY, BUSY);
    }

    @Test
    void shouldNotAcceptACopyOfAnOrderWhoseBusyIsDelayedAtAGatewayThatIsCutOff() {
        exchange.cutLinks(exchange.getGateway(0), exchange.getReplicas(0));
        long orderId = sendOrderAndDelayItsBusy();

        assertThat(sendOrderThroughOtherGateway(orderId)).containsExactly(BUSY);
        exchange.getSimulation().getNetwork().heal();

        assertThat(member.waitForAnswer(orderId).reportType())
                .as("the answer on the older connection")
                .isEqualTo(BUSY);
    }

    @Test
    void shouldNotAcceptARefusedIdOnANewConnection() {
        exchange.pausePartition(0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.start(exchange.getGateway(0));
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        PlainMember nextLogin = logInAgain(0, 1);

        assertThat(nextLogin.waitForAnswer(nextLogin.sendOrder(ACME)).reportType())
                .as("the answer to a refused ID")
                .isEqualTo(BUSY);
    }

    @Test
    void shouldNotAcceptAnIdThatWasRefusedInAnOutageAfterAMoveToAnotherGateway() {
        exchange.pausePartition(0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
        exchange.getProcess(exchange.getGateway(0)).crash();
        PlainMember nextLogin = logInAgain(1, 1);
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        assertFirstIdIsUsed(nextLogin);
    }

    @Test
    void shouldNotAcceptAnIdThatWasRefusedInAnOutageAfterAllGatewaysLostPower() {
        exchange.pausePartition(0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
        exchange.runForMs(100);
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        gateways.forEach(gateway -> exchange.getProcess(gateway).getHost().losePower());
        exchange.resumePartition(0);
        gateways.forEach(exchange::start);

        assertFirstIdIsUsed(logInAgain(0, 1));
    }

    @Test
    void shouldNotAcceptAnIdThatWasRefusedAtTheStartOfACutFromThePartition() {
        exchange.cutLinks(exchange.getGateway(0), exchange.getReplicas(0));
        assertThat(member.waitForAnswer(member.sendOrder(ACME, EXPIRED_QUEUED_US))
                        .reportType())
                .isEqualTo(BUSY);
        exchange.runForMs(700);

        assertFirstIdIsUsed(logInAgain(1, 1));
    }

    @Test
    void shouldNotAcceptAnIdThatAGatewayRefusedWhileItWasCutOffFromAllNodes() {
        exchange.cutLinks(exchange.getGateway(0), exchange.getConfig().nodes());
        assertThat(member.waitForAnswer(member.sendOrder(ACME, EXPIRED_QUEUED_US))
                        .reportType())
                .isEqualTo(BUSY);
        exchange.runForMs(700);

        assertFirstIdIsUsed(logInAgain(1, 1));
    }

    @Test
    void shouldNotAcceptAnIdThatWasRejectedForItsSymbol() {
        long orderId = member.sendOrder(Symbols.encode("NEWCO"));
        assertThat(member.waitForAnswer(orderId).reason()).isEqualTo(Reason.UNKNOWN_SYMBOL);

        assertFirstIdIsUsed(logInAgain(1, orderId));
    }

    @Test
    void shouldAnswerBusyToAResendThatWaitsForAPartition() {
        PlainMember nextLogin = logInAgain(0, 1);
        exchange.pausePartition(0);

        assertThat(nextLogin.waitForAnswer(nextLogin.sendOrder(ACME)).reportType())
                .isEqualTo(BUSY);
    }

    @Test
    void shouldNotTradeTheLibrarysResendOfAnOrderThatDiedWithAPausedGateway() {
        TestMember trader = exchange.logIn(2);
        SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
        gateway.pause();
        // The library would otherwise leave the silent gateway by itself.
        exchange.getProcess(exchange.getGateway(1)).pause();
        trader.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(600);

        exchange.getProcess(exchange.getGateway(1)).resume();
        gateway.crash();
        exchange.waitUntil(() -> !trader.getSession().isLoggedIn());
        trader.enter(2, ACME, Side.BUY, 100);
        exchange.waitForAnswers(trader);

        assertThat(trader.getReportTypes()).containsExactly(BUSY, ACCEPTED);
    }

    private PlainMember logInAgain(int gatewayIndex, long highestSentOrderId) {
        return new PlainMember(
                exchange, 1, gatewayIndex, login -> login.loginNumber(2).highestSentOrderId(highestSentOrderId));
    }

    /** The wait keeps the second order within the rate limit. */
    private void assertFirstIdIsUsed(PlainMember nextLogin) {
        assertThat(nextLogin.waitForAnswer(nextLogin.sendOrder(ACME)).reportType())
                .as("the answer to a refused ID")
                .isEqualTo(BUSY);
        exchange.runForMs(1_000);
        nextLogin.enterOrder(ACME);
    }

    private long sendOrderAndDelayItsBusy() {
        exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), "member")
                .setBlocked(true);
        long orderId = member.sendOrder(ACME, EXPIRED_QUEUED_US);
        exchange.runForMs(1);
        return orderId;
    }

    private List<ReportType> sendOrderThroughOtherGateway(long orderId) {
        TestMember standby = exchange.connect(new SessionOptions(
                        List.of(exchange.getGatewayEndpoints().get(1)),
                        exchange.getCredentials(1),
                        TestExchange.TRADING_DAY)
                .withHighestSentOrderId(orderId));
        exchange.waitUntil(standby.getSession()::isLoggedIn);
        standby.enter(orderId, ACME, Side.BUY, 100);
        exchange.waitForAnswers(standby);
        return standby.getReportTypes();
    }
}
