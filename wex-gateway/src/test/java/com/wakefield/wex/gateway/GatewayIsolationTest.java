package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.Accounts;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway sends its members on if another may serve them better, and only then. */
class GatewayIsolationTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final NodeConfig gateway = exchange.getGateway(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldMoveAMemberWhetherACutDropsOrRefusesPackets(boolean isRefusing) {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        List<NodeConfig> cutNodes = new ArrayList<>(exchange.getReplicas(0));
        cutNodes.add(exchange.getGateway(1));
        for (NodeConfig node : cutNodes) {
            for (SimulatedLink link : List.of(exchange.getLink(gateway, node), exchange.getLink(node, gateway))) {
                link.setRefusing(isRefusing);
                link.setBlocked(!isRefusing);
            }
        }

        assertOrderIsCanceledWithinMs(member, 1_500);
    }

    @Test
    void shouldMoveAMemberFromGatewaysThatReachOnlyEachOther() {
        NodeConfig workingGateway = exchange.addGateway();
        List<Endpoint> endpoints =
                List.of(gateway.getEndpoint(Service.ORDER), workingGateway.getEndpoint(Service.ORDER));
        TestMember member = logInAndEnterOrder(new SessionOptions(endpoints, exchange.getCredentials(1), TRADING_DAY));
        for (NodeConfig cutGateway : List.of(gateway, exchange.getGateway(1))) {
            exchange.cutLinks(cutGateway, exchange.getReplicas(0));
            exchange.cutLinks(cutGateway, List.of(workingGateway));
        }

        assertOrderIsCanceledWithinMs(member, 1_500);
    }

    @Test
    void shouldMoveEachNewLoginAtOnceHoweverManyPrecededIt() {
        exchange.cutLinks(gateway, exchange.getReplicas(0));
        exchange.runForMs(1_500);

        for (int count = 0; count < 8; count++) {
            TestMember member = exchange.connect(exchange.createOptions(1 + count % 2));
            exchange.runForMs(500);
            assertThat(member.getSession().isCaughtUp())
                    .as("login %d has reached both partitions", count)
                    .isTrue();
            member.getProcess().crash();
        }
    }

    @Test
    void shouldServeTheOtherPartitionToAMemberThatKnowsNoOtherGateway() {
        exchange.cutLinks(gateway, exchange.getReplicas(0));
        TestMember member = exchange.logIn(1, 0);
        exchange.runForMs(20_000);

        member.enter(1, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(ACCEPTED);
        assertThat(member.getDisconnectCount()).isBetween(1, 15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAMemberWhileTwoReplicasAndTheOtherGatewayAreDown(boolean isSilent) {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1).withCancelOnDisconnectMs(1));
        List<NodeConfig> failedNodes = new ArrayList<>(exchange.getBackups(1));
        failedNodes.add(exchange.getGateway(1));
        failedNodes.stream()
                .map(exchange::getProcess)
                .forEach(isSilent ? SimulatedProcess::pause : SimulatedProcess::crash);

        exchange.runForMs(10_000);

        assertThat(member.getDisconnectCount()).isZero();
        assertOrderIsCanceledWithinMs(member, 5);
    }

    @Test
    void shouldKeepTheMembersOfAnAddedGatewayWhileAPartitionIsDown() {
        exchange.addGateway();
        TestMember member = exchange.logIn(1, 2);

        exchange.pauseNodes(exchange.getReplicas(1));
        exchange.runForMs(10_000);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldKeepAMemberWhenAWholePartitionFailsAfterAGateway() {
        exchange.getProcess(exchange.addGateway()).crash();
        TestMember member = exchange.logIn(1);
        exchange.runForMs(5_000);

        exchange.getReplicas(1).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.runForMs(10_000);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldMoveAMemberWhenAnotherPrimaryHearsFromTheSilentGateway() {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        exchange.runForMs(1_000);

        exchange.cutLinks(gateway, List.of(exchange.getGateway(1)));
        exchange.cutLinks(gateway, exchange.getBackups(0));
        exchange.cutLinks(exchange.getPrimary(0), exchange.getBackups(0));

        assertOrderIsCanceledWithinMs(member, 1_500);
    }

    @Test
    @ExpectedFailure(bug = 3, message = "CANCELED")
    void shouldMoveAMemberWhenEachSideOfASplitHasOnePartition() {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        List<NodeConfig> otherSide = new ArrayList<>(exchange.getBackups(0));
        otherSide.add(exchange.getGateway(1));

        exchange.getConfig().nodes().stream()
                .filter(node -> !otherSide.contains(node))
                .forEach(node -> exchange.cutLinks(node, otherSide));

        assertOrderIsCanceledWithinMs(member, 8_000);
    }

    @Test
    void shouldKeepAMemberWhenAGatewayExitsAfterAWholePartition() {
        NodeConfig addedGateway = exchange.addGateway();
        TestMember member = exchange.logIn(1);
        exchange.runForMs(1_000);
        exchange.getReplicas(1).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.runForMs(2_000);

        exchange.getProcess(addedGateway).crash();
        exchange.runForMs(10_000);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldAskAnAddedGatewayWhenCutOffTogetherWithOneReplica() {
        exchange.addGateway();
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        exchange.getProcess(exchange.getGateway(1)).crash();

        exchange.cutLinks(gateway, exchange.getBackups(0));
        exchange.cutLinks(exchange.getPrimary(0), exchange.getBackups(0));

        assertOrderIsCanceledWithinMs(member, 1_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 5_000})
    void shouldFenceTheOlderConnectionBeforeAcceptingALogin(int cutDurationMs) {
        TestMember active = exchange.logIn(1, 1);
        cutFromAllReplicas();
        exchange.runForMs(cutDurationMs);

        exchange.logIn(1);
        if (!active.isTerminated()) {
            active.enter(1, ACME, Side.BUY, 100);
        }
        exchange.runForMs(100);

        assertThat(active.getReports()).isEmpty();
        assertThat(active.getTerminationCause()).contains("another login took over");
    }

    @Test
    void shouldLeaveTheRefusalOfATradingDayToAGatewayThatReachesAPrimary() {
        cutFromAllReplicas();
        exchange.runForMs(1_000);

        TestMember member = exchange.connect(new SessionOptions(
                List.of(gateway.getEndpoint(Service.ORDER)), exchange.getCredentials(1), TRADING_DAY + 1));
        exchange.runForMs(2_000);
        assertThat(member.getTerminationCause()).isEmpty();

        exchange.getSimulation().getNetwork().heal();
        exchange.waitUntil(member::isTerminated);
        assertThat(member.getTerminationCause()).contains("expected " + TRADING_DAY);
    }

    @Test
    void shouldTryTheNextGatewayWhenOneLacksTheNewPassword() {
        List<Account> accounts = Accounts.generate(2, new SplittableRandom(2));
        exchange.getNode(exchange.getGateway(1))
                .onConfigChange(exchange.getConfig().withAccounts(accounts));

        TestMember member = exchange.connect(new SessionOptions(
                exchange.getGatewayEndpoints(), accounts.get(0).credentials(), TRADING_DAY));
        exchange.runForMs(500);

        assertThat(member.getSession().isCaughtUp()).isTrue();
    }

    @Test
    void shouldNotRefuseAPasswordFinallyWhileCutOff() {
        cutFromAllReplicas();
        exchange.runForMs(1_000);

        RawConnection connection = RawConnection.connect(
                exchange.getSimulation().startProcess("member").getLoop(),
                gateway.getEndpoint(Service.ORDER),
                new Credentials(exchange.getCredentials(1).username(), "rotated"));
        exchange.waitUntil(connection::isClosed);

        assertThat(connection.getCloseText()).startsWith("CLOSED").contains("wrong password");
    }

    private void cutFromAllReplicas() {
        exchange.cutLinks(gateway, exchange.getConfig().getNodes(NodeKind.REPLICA));
    }

    private TestMember logInAndEnterOrder(SessionOptions options) {
        TestMember member = exchange.connect(options);
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        return member;
    }

    private void assertOrderIsCanceledWithinMs(TestMember member, int timeoutMs) {
        member.getSession().cancel(1, ACME);
        exchange.runForMs(timeoutMs);
        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, CANCELED);
    }
}
