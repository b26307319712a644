package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A host that a standby has replaced does not take the session back when its network returns. */
class TakeoverTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldEndAHostThatNeverReachedOnePartition() {
        exchange.pausePartition(1);
        TestMember oldHost = exchange.logIn(1, 0);
        oldHost.getProcess().pause();
        oldHost.getProcess().resetConnections(1);

        assertStandbyKeepsTheSession(oldHost);
    }

    @Test
    void shouldEndAHostWhoseLostLoginsHaveRaisedItsNumber() {
        TestMember oldHost = exchange.logIn(1, 0);
        exchange.cutLinks(exchange.getGateway(0), exchange.getConfig().getNodes(NodeKind.REPLICA));
        exchange.waitUntil(() -> oldHost.getDisconnectCount() == 3);
        oldHost.getProcess().pause();
        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(4_000);

        assertStandbyKeepsTheSession(oldHost);
    }

    @Test
    void shouldEndAHostThatReturnsWhileThePartitionsAreDown() {
        TestMember oldHost = exchange.logIn(1, 0);
        oldHost.getProcess().pause();
        oldHost.getProcess().resetConnections(1);
        oldHost.getSession().massCancel(ACME);
        TestMember standby = exchange.logIn(1, 1);
        standby.enter(1_000, ACME, Side.BUY, 100);
        exchange.waitForAnswers(standby);
        List.of(0, 1).forEach(exchange::pausePartition);

        oldHost.getProcess().resume();
        reconnectTwice(oldHost);
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(5_000);

        assertThat(standby.getTerminationCause()).isEmpty();
        assertThat(standby.getReportTypes()).containsExactly(ACCEPTED);
        assertThat(oldHost.getTerminationCause()).contains("another login took over");
    }

    @Test
    void shouldNotEndASuccessorForTheHeldLoginOfAProgramThatHasExited() {
        List.of(0, 1).forEach(exchange::pausePartition);
        TestMember firstRun = exchange.logIn(1, 0);
        reconnectTwice(firstRun);
        firstRun.getProcess().crash();
        TestMember successor = exchange.logIn(1, 1);
        exchange.runForMs(100);

        exchange.getProcess(exchange.getGateway(0)).pause();
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.waitUntil(successor.getSession()::isCaughtUp);
        exchange.getProcess(exchange.getGateway(0)).resume();
        exchange.runForMs(5_000);

        assertThat(successor.getTerminationCause()).isEmpty();
    }

    @Test
    void shouldNotEndASuccessorForAHeldLoginThatArrivesAfterAFailover() {
        List.of(0, 1).forEach(exchange::pausePartition);
        TestMember firstRun = exchange.logIn(1, 0);
        reconnectTwice(firstRun);
        firstRun.getProcess().crash();
        exchange.runForMs(100);
        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.getProcess(exchange.getGateway(1)).crash();
        exchange.start(exchange.getGateway(1));
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(1_000);
        TestMember successor = exchange.logIn(1, 1);

        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.getProcess(exchange.getGateway(0)).resume();
        exchange.runForMs(5_000);

        assertThat(successor.getTerminationCause()).isEmpty();
    }

    @Test
    void shouldNotEndASuccessorForAClosedLoginThatIsResentToANewPrimary() {
        List<NodeConfig> primaries = List.of(exchange.getPrimary(0), exchange.getPrimary(1));
        exchange.pauseNodes(exchange.getConfig().getNodes(NodeKind.REPLICA));
        new PlainMember(exchange, 1, 9, 0).getConnection().close();
        exchange.runForMs(100);
        primaries.forEach(primary -> exchange.getProcess(primary).crash());
        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.getBackups(0).forEach(backup -> exchange.getProcess(backup).resume());
        exchange.getBackups(1).forEach(backup -> exchange.getProcess(backup).resume());
        TestMember successor = exchange.logIn(1, 1);
        exchange.waitUntil(successor.getSession()::isCaughtUp);

        exchange.getProcess(exchange.getGateway(0)).resume();
        exchange.runForMs(5_000);

        assertThat(successor.getTerminationCause()).isEmpty();
    }

    @Test
    void shouldNotUseUpTheNumberOfAClosedLoginThatIsResentToANewPrimary() {
        List<NodeConfig> primaries = List.of(exchange.getPrimary(0), exchange.getPrimary(1));
        List<NodeConfig> replicas = exchange.getConfig().getNodes(NodeKind.REPLICA);
        exchange.pauseNodes(replicas);
        new PlainMember(exchange, 1, 9, 0).getConnection().close();
        exchange.runForMs(100);
        primaries.forEach(primary -> exchange.getProcess(primary).crash());
        replicas.stream()
                .filter(replica -> !primaries.contains(replica))
                .forEach(backup -> exchange.getProcess(backup).resume());
        exchange.runForMs(3_000);

        new PlainMember(exchange, 1, 1, 0).enterOrder(TestExchange.ACME);
    }

    @Test
    void shouldNotEndASuccessorForAClosedLoginThatIsDelayedOnItsLink() {
        RawConnection firstRun = exchange.authenticate(1, 0);
        exchange.getConfig()
                .getNodes(NodeKind.REPLICA)
                .forEach(replica -> exchange.getSimulation()
                        .getNetwork()
                        .getLink(exchange.getGateway(0).host(), replica.host())
                        .setFixedDelayNs(MILLISECONDS.toNanos(40)));
        firstRun.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TestExchange.TRADING_DAY)
                        .loginNumber(9)
                        .clientId(7)));
        exchange.runForMs(2);
        firstRun.close();
        TestMember successor = exchange.logIn(1, 1);

        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(5_000);

        assertThat(successor.getTerminationCause()).isEmpty();
        assertThat(successor.getSession().isCaughtUp()).isTrue();
    }

    @Test
    void shouldConfirmALoginWhoseRivalClosedWhileThePartitionsWereDown() {
        List.of(0, 1).forEach(exchange::pausePartition);
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION, 0);
        exchange.logIn(TestExchange.DROP_COPY_SESSION, 0).getProcess().crash();

        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(5_000);

        assertThat(dropCopy.getSession().isCaughtUp()).isTrue();
    }

    @Test
    void shouldNotEndTheOwnerForTheUnconfirmedNumberOfAReplacedHost() {
        new PlainMember(exchange, 1).getConnection().close();
        TestMember standby = exchange.logIn(1, 0);
        exchange.waitUntil(standby.getSession()::isCaughtUp);
        List.of(0, 1).forEach(exchange::pausePartition);
        RawConnection oldHost = exchange.authenticate(1);
        for (int partition : List.of(0, 1)) {
            oldHost.send(Frames.encode(
                    new ResumeStreamEncoder(),
                    resume -> resume.session(1).partition(partition).openingLoginNumber(1)));
        }
        oldHost.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TestExchange.TRADING_DAY)
                        .loginNumber(3)
                        .clientId(7)));
        exchange.waitUntil(() -> !oldHost.getMessages(LoginAcceptedDecoder::new).isEmpty());

        standby.getProcess().resetConnections(1);
        exchange.runForMs(500);
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(5_000);

        assertThat(standby.getTerminationCause()).isEmpty();
        assertThat(standby.getSession().isCaughtUp()).isTrue();
        assertThat(oldHost.getCloseText()).contains("SUPERSEDED");
    }

    @Test
    void shouldRejectASupersededHostWhileItsStandbysLoginIsNotYetApplied() {
        TestMember oldHost = exchange.logIn(1, 0);
        oldHost.getProcess().pause();
        oldHost.getProcess().resetConnections(1);
        List.of(0, 1).forEach(exchange::pausePartition);
        PlainMember standby =
                new PlainMember(exchange, 1, 0, login -> login.loginNumber(2).clientId(7));
        oldHost.getProcess().resume();
        reconnectTwice(oldHost);

        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(5_000);

        assertThat(oldHost.getTerminationCause()).contains("another login took over");
        assertThat(standby.getConnection().isOpen()).isTrue();
    }

    private void reconnectTwice(TestMember member) {
        for (int count = 0; count < 2; count++) {
            exchange.runForMs(500);
            member.getProcess().resetConnections(1);
        }
        exchange.runForMs(500);
    }

    private void assertStandbyKeepsTheSession(TestMember oldHost) {
        oldHost.getSession().massCancel(ACME);
        TestMember standby = exchange.logIn(1, 1);
        standby.enter(1_000, ACME, Side.BUY, 100);
        exchange.waitForAnswers(standby);

        oldHost.getProcess().resume();
        exchange.runForMs(5_000);

        assertThat(standby.getTerminationCause()).isEmpty();
        assertThat(standby.getReportTypes()).containsExactly(ACCEPTED);
        assertThat(oldHost.getTerminationCause()).contains("another login took over");
    }
}
