package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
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
        cutLinks(gateway, cutNodes, isRefusing);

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
    void shouldMoveAMemberWhenEachSideOfASplitHasOnePartition() {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));

        splitBetweenPartitions(false);

        assertOrderIsCanceledWithinMs(member, 2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReportFillsFromBothSidesOfASplitWithinTheGracePeriod(boolean isRefusing) {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1).withCancelOnDisconnectMs(5_000));
        member.enter(2, ZETA, Side.BUY, 100);
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        splitBetweenPartitions(isRefusing);
        exchange.runForMs(20_000);

        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            exchange.logIn(2, gatewayIndex).enter(1, gatewayIndex == 0 ? ZETA : ACME, Side.SELL, 100);
        }
        exchange.runForMs(5_000);

        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED, FILLED, FILLED);
        assertThat(dropCopy.getReportTypes()).isEqualTo(member.getReportTypes());
        assertThat(member.getDisconnectCount()).isLessThan(17);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldMoveAMemberAlthoughThePrimaryIsOftenLate(boolean reachesOtherGateway) {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        TestMember otherMember = exchange.logIn(2, 1);
        exchange.cutLinks(gateway, exchange.getReplicas(0));
        if (!reachesOtherGateway) {
            exchange.cutLinks(gateway, List.of(exchange.getGateway(1)));
        }

        member.getSession().cancel(1, ACME);
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
            if (elapsedMs % 500 == 0) {
                exchange.pauseNodes(exchange.getReplicas(0));
            } else if (elapsedMs % 500 == 100) {
                exchange.resumePartition(0);
            }
            otherMember.getSession().cancel(1, ACME);
            exchange.runForMs(1);
        }

        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, CANCELED);
    }

    @Test
    void shouldDisconnectAMemberWithoutQueriesInASplitOnceItsCancelWaits() {
        PlainMember member = new PlainMember(exchange, 1);
        long orderId = member.enterOrder(ACME);
        exchange.runForMs(1_000);
        splitBetweenPartitions(false);
        exchange.runForMs(5_000);
        assertThat(member.getConnection().isOpen()).isTrue();

        member.sendCancel(orderId, ACME);
        exchange.runForMs(100);

        assertThat(member.getConnection().getCloseText()).contains("cannot reach partition 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 6})
    void shouldKeepAMemberWithAWaitingCancelWhileReplicasAndTheOtherGatewayAreSilent(int replicaCount) {
        TestMember member = logInAndEnterOrder(exchange.createOptions(1));
        exchange.runForMs(1_000);
        List<NodeConfig> silentNodes = pauseOtherGatewayAndReplicas(replicaCount);

        member.getSession().cancel(1, ACME);
        exchange.runForMs(10_000);
        silentNodes.forEach(node -> exchange.getProcess(node).resume());
        exchange.runForMs(5_000);

        assertThat(member.getDisconnectCount()).isZero();
        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, CANCELED);
    }

    @Test
    void shouldDisconnectAMemberWithoutQueriesWhoseCancelWaitsWhileAPartitionAndTheOtherGatewayAreSilent() {
        PlainMember member = new PlainMember(exchange, 1);
        long orderId = member.enterOrder(ACME);
        List<NodeConfig> silentNodes = pauseOtherGatewayAndReplicas(3);

        member.sendCancel(orderId, ACME);
        exchange.runForMs(10_000);
        assertThat(member.getConnection().getCloseText()).contains("cannot reach partition 0");

        PlainMember returned = new PlainMember(exchange, 1, 2, 0);
        returned.sendCancel(orderId, ACME);
        exchange.runForMs(1_400);
        assertThat(returned.getConnection().isOpen()).isTrue();
        silentNodes.forEach(node -> exchange.getProcess(node).resume());
        exchange.runForMs(1_000);
        assertThat(returned.getReports()).extracting(ReportDecoder::reportType).contains(CANCELED);
    }

    @Test
    void shouldHoldTheCancelOfAMemberWithoutQueriesUntilASplitThatRefusesConnectionsEnds() {
        PlainMember member = new PlainMember(exchange, 1);
        long orderId = member.enterOrder(ACME);
        exchange.runForMs(1_000);
        splitBetweenPartitions(true);
        exchange.runForMs(5_000);

        long requestId = member.sendCancel(orderId, ACME);
        exchange.runForMs(10_000);
        assertThat(member.getAnswers(requestId)).isEmpty();

        exchange.getSimulation().getNetwork().heal();
        assertThat(member.waitForAnswer(requestId, 1_000).reportType()).isEqualTo(CANCELED);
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

    /** Separates the second gateway and a majority of partition 0 from the other nodes. */
    private void splitBetweenPartitions(boolean isRefusing) {
        List<NodeConfig> otherSide = new ArrayList<>(exchange.getBackups(0));
        otherSide.add(exchange.getGateway(1));
        exchange.getConfig().nodes().stream()
                .filter(node -> node.kind() != NodeKind.PUBLISHER && !otherSide.contains(node))
                .forEach(node -> cutLinks(node, otherSide, isRefusing));
    }

    private void cutLinks(NodeConfig node, List<NodeConfig> others, boolean isRefusing) {
        for (NodeConfig other : others) {
            for (SimulatedLink link : List.of(exchange.getLink(node, other), exchange.getLink(other, node))) {
                link.setRefusing(isRefusing);
                link.setBlocked(!isRefusing);
            }
        }
    }

    private List<NodeConfig> pauseOtherGatewayAndReplicas(int replicaCount) {
        List<NodeConfig> nodes =
                new ArrayList<>(exchange.getConfig().getNodes(NodeKind.REPLICA).subList(0, replicaCount));
        nodes.add(exchange.getGateway(1));
        exchange.pauseNodes(nodes);
        return nodes;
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
