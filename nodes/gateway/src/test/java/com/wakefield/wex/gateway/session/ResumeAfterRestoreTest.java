package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static com.wakefield.wex.protocol.codec.ReportType.NOTICE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedDecoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway compares the history of the report from which a stream resumes. */
class ResumeAfterRestoreTest {
    private static final int REPORTS_PER_BLOCK = 128;

    /** A restarted replica loads a snapshot. */
    private static final ClusterSettings SETTINGS = SettingsTable.replaceValue(
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            "snapshot_interval_bytes",
            "100000");

    @AutoClose
    private final TestExchange exchange = new TestExchange(2, SETTINGS, GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    private final TestMember buyer = exchange.logIn(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void shouldTellSessionsWhichReportsAreVoidAndDeliverThoseWithTheSameNumbers(int fillCount) {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        List<TestMember> lateMembers = List.of(buyer, dropCopy);
        reuseReportNumbers(lateMembers, fillCount);

        for (TestMember member : lateMembers) {
            member.getProcess().resume();
            exchange.runForMs(3_000);

            assertThat(member.getReportTypes().subList(0, 3)).containsExactly(ACCEPTED, ACCEPTED, NOTICE);
            assertThat(member.getReports().get(2).previousOrderId()).isOne();
            assertThat(member.getReportTypes().stream().skip(3))
                    .containsExactlyElementsOf(Collections.nCopies(fillCount, FILLED));
        }
    }

    @Test
    void shouldTellAMemberThatItsFillIsVoidAndNotReuseItsMatchId() {
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        TestMember seller = exchange.logIn(2);
        restoreReplicas(List.of(seller), () -> enterOrders(seller, Side.SELL, 1, 1, 40));

        seller.getProcess().resume();
        exchange.runForMs(3_000);
        enterOrders(seller, Side.SELL, 2, 2, 100);
        exchange.runForMs(100);

        assertThat(seller.getReportTypes()).containsExactly(ACCEPTED, FILLED, NOTICE, ACCEPTED, FILLED);
        assertThat(seller.getReports().get(2).previousOrderId()).isZero();
        assertThat(buyer.getReportTypes()).containsExactly(ACCEPTED, FILLED, NOTICE, FILLED);
        assertThat(buyer.getReports().get(3).matchId())
                .isGreaterThan(seller.getReports().get(1).matchId());
    }

    @Test
    void shouldNotGiveADiscardedTradeThatIsRestoredTheMatchIdOfItsReplacement() {
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        TestMember seller = exchange.logIn(2);
        exchange.runForMs(100);
        List<NodeConfig> backups = exchange.getBackups(0);
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        exchange.cutLinks(exchange.getPrimary(0), backups);
        exchange.pauseNodes(backups);
        seller.enter(1, ACME, Side.SELL, 40);
        exchange.runForMs(5);
        seller.getProcess().crash();
        gateways.forEach(gateway -> exchange.getProcess(gateway).crash());

        restoreReplicas(List.of(), () -> {
            backups.forEach(backup -> exchange.getProcess(backup).resume());
            exchange.runForMs(1_000);
            exchange.getSimulation().getNetwork().heal();
            gateways.forEach(exchange::start);
            exchange.runForMs(2_000);
            enterOrders(exchange.logIn(2), Side.SELL, 2, 2, 30);
        });
        exchange.runForMs(3_000);

        assertThat(buyer.getReports())
                .filteredOn(report -> report.type() == FILLED)
                .extracting(TestMember.Received::matchId)
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldTellANewProcessThatItsStoredReportIsVoid() {
        reuseReportNumbers(List.of(buyer), 1);

        TestMember nextRun = restartBuyer(buyer.getSession().getStreamPositions());

        assertThat(nextRun.getReportTypes()).containsExactly(NOTICE, FILLED);
    }

    @Test
    void shouldRejectEachLoginThatNamesOnlyANumberWhichWasUsedAgain() {
        reuseReportNumbers(List.of(buyer), 1);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(restartBuyer(getBuyersNumbers()).getTerminationCause()).contains("report that does not exist");
        }
    }

    @Test
    void shouldRejectAReusedNumberAfterALoginThatNamedNoPosition() {
        reuseReportNumbers(List.of(buyer), 1);
        List<StreamPosition> positions = getBuyersNumbers();
        TestMember orderCommand = exchange.connect(exchange.createOptions(1, ReplayStart.LOGIN, List.of()));
        exchange.waitUntil(orderCommand.getSession()::isCaughtUp);
        orderCommand.getProcess().crash();

        TestMember nextRun = restartBuyer(positions);

        assertThat(nextRun.isTerminated())
                .as("the login from a lost report is rejected")
                .isTrue();
        assertThat(nextRun.getTerminationCause()).contains("report that does not exist");
    }

    @ParameterizedTest
    @CsvSource({"10, true", "1, false"})
    void shouldLetOnlyTheSameRunOfAVersion2ClientResumeAfterItSkippedReports(int nextLoginNumber, boolean isAccepted) {
        reuseReportNumbers(List.of(buyer), 1);
        buyer.getProcess().crash();
        PlainMember program =
                new PlainMember(exchange, 1, 0, 2, login -> login.loginNumber(9).replayStart(ReplayStart.LOGIN));
        exchange.runForMs(100);
        program.getConnection().close();

        RawConnection connection = resumeWithVersion2(nextLoginNumber);

        assertThat(connection.getMessages(LoginAcceptedDecoder::new)).hasSize(isAccepted ? 1 : 0);
        assertThat(connection.getMessages(LoginRejectedDecoder::new))
                .extracting(LoginRejectedDecoder::reason)
                .isEqualTo(isAccepted ? List.of() : List.of(LoginRejectReason.INVALID_RESUME_POSITION));
    }

    /** The position is from before the restore, but the bytes are those of a login that the previous test accepts. */
    @Test
    @ExpectedFailure(bug = 1173, message = "the login of the other program")
    void shouldNotLetAnotherRunningVersion2ClientResumeFromALostReport() {
        reuseReportNumbers(List.of(buyer), 1);
        buyer.getProcess().crash();
        new PlainMember(exchange, 1, 0, 2, login -> login.loginNumber(9).replayStart(ReplayStart.LOGIN));

        RawConnection otherProgram = resumeWithVersion2(20);

        assertThat(otherProgram.getMessages(LoginAcceptedDecoder::new))
                .as("the login of the other program")
                .isEmpty();
    }

    private RawConnection resumeWithVersion2(int loginNumber) {
        RawConnection connection = exchange.authenticate(1, 1);
        connection.send(Frame.encodeForVersion(
                        new ResumeStreamEncoder(),
                        2,
                        resume -> resume.session(1).lastReportSequence(2))
                .byteArray());
        connection.send(Frame.encodeForVersion(
                        new LoginEncoder(),
                        2,
                        login -> login.tradingDay(TestExchange.TRADING_DAY)
                                .loginNumber(loginNumber)
                                .replayStart(ReplayStart.LOGIN))
                .byteArray());
        exchange.runForMs(3_000);
        return connection;
    }

    @Test
    void shouldRejectAReusedNumberAfterAToolHasReconnected() {
        reuseReportNumbers(List.of(buyer), 1);
        List<StreamPosition> positions = getBuyersNumbers();
        TestMember tool = exchange.connect(
                exchange.createOptions(1, ReplayStart.LOGIN, List.of()).withLoginFlags(LoginFlags.SKIP_REPORTS));
        exchange.waitUntil(tool.getSession()::isCaughtUp);
        tool.getProcess().resetConnections(1);
        exchange.waitUntil(
                () -> tool.getDisconnectCount() > 0 && tool.getSession().isCaughtUp());
        tool.getProcess().crash();

        assertThat(restartBuyer(positions).getTerminationCause()).contains("report that does not exist");
    }

    @Test
    void shouldRejectAReusedNumberAgainAfterALoginThatWasAcceptedDuringAnOutage() {
        reuseReportNumbers(List.of(buyer), 1);
        List<StreamPosition> positions = getBuyersNumbers();
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).pause());
        exchange.runForMs(3_000);
        TestMember firstRun = exchange.connect(exchange.createOptions(1, ReplayStart.START_OF_DAY, positions));
        exchange.waitUntil(firstRun.getSession()::isLoggedIn);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).resume());
        exchange.waitUntil(firstRun::isTerminated);

        TestMember nextRun = restartBuyer(positions);

        assertThat(nextRun.isTerminated()).isTrue();
        assertThat(nextRun.getTerminationCause()).contains("report that does not exist");
    }

    @Test
    void shouldAcceptOnlyANumberFromAConnectionThatHasOutlastedAColdStart() {
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.getReplicas(0).forEach(exchange::start);
        exchange.runForMs(3_000);
        enterOrders(exchange.logIn(2), Side.SELL, 1, 1, 1);
        exchange.runForMs(100);
        assertThat(buyer.getDisconnectCount()).isZero();
        assertThat(buyer.getReportTypes()).containsExactly(ACCEPTED, FILLED);

        TestMember nextRun = restartBuyer(getBuyersNumbers());

        assertThat(nextRun.getSession().isCaughtUp()).isTrue();
        assertThat(nextRun.getReportTypes()).isEmpty();
    }

    @Test
    void shouldResumeAtTheEndOfTheLastBlockWhileAllReadsAreStalled() {
        TestMember seller = sealAndEvictBuyersBlock();
        for (NodeConfig replica : exchange.getReplicas(0)) {
            exchange.getProcess(replica).crash();
            exchange.start(replica);
            exchange.waitUntil(exchange.getNode(replica)::isReady);
        }
        exchange.runForMs(1_000);
        exchange.getReplicas(0).forEach(replica -> getDisk(replica).setReadLatencyNs(SECONDS.toNanos(60)));

        buyer.getProcess().resetConnections(1);
        enterOrders(seller, Side.SELL, 20_001, 20_001, 1);
        exchange.runForMs(1_000);

        assertThat(buyer.getDisconnectCount()).isOne();
        assertThat(buyer.getReportTypes()).hasSize(REPORTS_PER_BLOCK + 1).endsWith(FILLED);
    }

    @Test
    void shouldDeliverLaterReportsIfNoReplicaCanReadTheLastOne() {
        TestMember seller = sealAndEvictBuyersBlock();
        exchange.getReplicas(0).forEach(replica -> getDisk(replica).setFailingReads(name -> name.contains("output")));
        buyer.getProcess().pause();
        exchange.runForMs(60_000);
        enterOrders(seller, Side.SELL, 20_001, 20_001, REPORTS_PER_BLOCK);

        buyer.getProcess().resume();
        exchange.runForMs(2_000);

        assertThat(buyer.getDisconnectCount()).isOne();
        assertThat(buyer.getReportTypes()).hasSize(2 * REPORTS_PER_BLOCK).endsWith(FILLED);
    }

    /** The primary halts the set when it learns what a gateway has seen. The backups hear from that gateway earlier. */
    @Test
    void shouldPassOnNoReportOfAnotherHistoryBeforeTheSetHalts() {
        List<NodeConfig> replicas = exchange.getReplicas(0);
        List<SimulatedDisk.Image> longerImages = new ArrayList<>();
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        restoreReplicas(List.of(), () -> {
            enterOrders(buyer, Side.BUY, 2, 3, 100);
            replicas.forEach(replica -> longerImages.add(getDisk(replica).createImage()));
        });
        assertThat(buyer.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED, ACCEPTED, NOTICE);

        for (NodeConfig replica : replicas) {
            exchange.getProcess(replica).crash();
            getDisk(replica).restoreImage(longerImages.get(replicas.indexOf(replica)));
        }
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        exchange.pauseNodes(gateways);
        List<RuntimeException> failures = new ArrayList<>();
        for (NodeConfig replica : replicas) {
            exchange.start(replica);
            exchange.getProcess(replica).setFailureHandler(failures::add);
        }
        exchange.runForMs(500);
        NodeConfig primary = exchange.getPrimary(0);
        Stream.concat(gateways.stream(), replicas.stream())
                .forEach(node -> exchange.getLink(node, primary).setFixedDelayNs(20_000_000));
        gateways.forEach(gateway -> exchange.getProcess(gateway).resume());
        exchange.runForMs(3_000);

        assertThat(failures).isNotEmpty();
        assertThat(buyer.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED, ACCEPTED, NOTICE);
    }

    @Test
    void shouldRejectEachLoginOfADropCopyThatNamesOnlyANumberWhichWasUsedAgain() {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        reuseReportNumbers(List.of(buyer, dropCopy), 1);
        dropCopy.getProcess().crash();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(runSession(DROP_COPY_SESSION, ReplayStart.START_OF_DAY, getNumbers(dropCopy))
                            .getTerminationCause())
                    .contains("report that does not exist");
        }
    }

    @Test
    void shouldAcceptTheNumberOfADropCopyThatHasResumedAfterAColdStart() {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        restoreReplicas(List.of(), () -> dropCopy.getProcess().crash());
        TestMember secondRun = runSession(DROP_COPY_SESSION, ReplayStart.LOGIN, getNumbers(dropCopy));
        enterOrders(buyer, Side.BUY, 2, 2, 100);
        secondRun.getProcess().crash();
        assertThat(secondRun.getReportTypes()).containsExactly(ACCEPTED);

        TestMember thirdRun = runSession(DROP_COPY_SESSION, ReplayStart.LOGIN, getNumbers(secondRun));

        assertThat(thirdRun.getTerminationCause()).isEmpty();
    }

    @Test
    void shouldVoidTheReportsOfASessionThatTheRestoreHasRemoved() {
        TestMember seller = exchange.logIn(2);
        TestMember dropCopy = exchange.logIn(exchange.assignAllSessionsToDropCopy(0), 0);

        restoreReplicas(List.of(seller), () -> enterOrders(seller, Side.SELL, 1, 1, 100));
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        dropCopy.getProcess().resetConnections(1);
        exchange.runForMs(1_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED, NOTICE, ACCEPTED);
        assertThat(dropCopy.getReports().get(1).previousOrderId()).isZero();
        assertThat(dropCopy.getSession().isCaughtUp()).isTrue();
    }

    @Test
    void shouldNotVoidTheReportsOfARemovedSessionThatTheJournalHasKept() {
        TestMember seller = exchange.logIn(2);
        TestMember dropCopy = exchange.logIn(exchange.assignAllSessionsToDropCopy(0), 0);
        enterOrders(seller, Side.SELL, 1, 1, 100);

        restoreReplicas(List.of(seller), () -> {});

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
        assertThat(dropCopy.getTerminationCause()).contains("report that does not exist");
    }

    @Test
    void shouldRejectADropCopyThatNamesAnotherMembersStreamOfTheCurrentHistory() {
        TestMember seller = exchange.logIn(2);
        enterOrders(seller, Side.SELL, 1, 1, 100);

        TestMember dropCopy = runSession(
                DROP_COPY_SESSION, ReplayStart.START_OF_DAY, seller.getSession().getStreamPositions());

        assertThat(dropCopy.getTerminationCause()).contains("report that does not exist");
        assertThat(dropCopy.getReports()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotLetASupersededHostWithAHigherLoginNumberRetakeTheSession(boolean returnsInAnOutage) {
        restoreReplicas(exchange.getConfig().getNodes(NodeKind.REPLICA), List.of(buyer), () -> reconnectBuyer(3));
        TestMember standby = exchange.logIn(1);
        if (returnsInAnOutage) {
            exchange.pausePartition(0);
            exchange.pausePartition(1);
        }

        buyer.getProcess().resume();
        exchange.runForMs(3_000);
        assertThat(buyer.getSession().isLoggedIn()).isEqualTo(returnsInAnOutage);
        exchange.resumePartition(0);
        exchange.resumePartition(1);
        exchange.runForMs(5_000);

        assertThat(buyer.getTerminationCause()).contains("another login took over");
        assertThat(standby.getTerminationCause()).isEmpty();
    }

    @Test
    void shouldLetAHostContinueWhoseTakeoverTheRestoreHasLost() {
        List<TestMember> standbys = new ArrayList<>();

        restoreReplicas(
                exchange.getConfig().getNodes(NodeKind.REPLICA), List.of(), () -> standbys.add(exchange.logIn(1)));

        assertThat(standbys.get(0).getSession().isCaughtUp()).isTrue();
    }

    private void reconnectBuyer(int count) {
        for (int index = 0; index < count; index++) {
            buyer.getProcess().resetConnections(1);
            exchange.runForMs(500);
        }
    }

    private List<StreamPosition> getBuyersNumbers() {
        return getNumbers(buyer);
    }

    private static List<StreamPosition> getNumbers(TestMember member) {
        return member.getSession().getStreamPositions().stream()
                .filter(position -> position.session() != StreamPosition.OTHER_SESSIONS)
                .map(position -> new StreamPosition(
                        position.session(), position.partition(), position.lastReportSequence(), position.tradingDay()))
                .toList();
    }

    private TestMember restartBuyer(List<StreamPosition> positions) {
        buyer.getProcess().crash();
        return runSession(1, ReplayStart.START_OF_DAY, positions);
    }

    private TestMember runSession(int session, ReplayStart replayStart, List<StreamPosition> positions) {
        TestMember nextRun = exchange.connect(exchange.createOptions(session, replayStart, positions));
        exchange.waitUntil(() -> nextRun.isTerminated() || nextRun.getSession().isCaughtUp());
        exchange.runForMs(1_000);
        return nextRun;
    }

    /** The buyer's report 2 is lost, and its first order fills while {@code lateMembers} are paused. */
    private void reuseReportNumbers(List<TestMember> lateMembers, int fillCount) {
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        restoreReplicas(lateMembers, () -> enterOrders(buyer, Side.BUY, 2, 2, 100));
        enterOrders(exchange.logIn(2), Side.SELL, 1, fillCount, 1);
    }

    private void restoreReplicas(List<TestMember> lateMembers, Runnable lostAction) {
        restoreReplicas(exchange.getReplicas(0), lateMembers, lostAction);
    }

    private void restoreReplicas(List<NodeConfig> replicas, List<TestMember> lateMembers, Runnable lostAction) {
        List<NodeConfig> nodes = Stream.concat(
                        replicas.stream(), exchange.getConfig().getNodes(NodeKind.GATEWAY).stream())
                .toList();
        exchange.runForMs(100);
        List<SimulatedDisk.Image> images =
                replicas.stream().map(replica -> getDisk(replica).createImage()).toList();
        lostAction.run();
        exchange.runForMs(100);
        lateMembers.forEach(member -> member.getProcess().pause());
        nodes.forEach(node -> exchange.getProcess(node).crash());
        replicas.forEach(replica -> getDisk(replica).restoreImage(images.get(replicas.indexOf(replica))));
        nodes.forEach(exchange::start);
        exchange.runForMs(3_000);
    }

    /** Returns another member, whose orders have evicted that block from the cache of the output log. */
    private TestMember sealAndEvictBuyersBlock() {
        enterOrders(buyer, Side.BUY, 1, REPORTS_PER_BLOCK, 1);
        TestMember other = exchange.logIn(2);
        enterOrders(other, Side.BUY, 1, 20_000, 1);
        exchange.runForMs(1_000);
        return other;
    }

    private void enterOrders(TestMember member, Side side, int firstOrderId, int lastOrderId, int quantity) {
        for (int orderId = firstOrderId; orderId <= lastOrderId; orderId++) {
            member.enter(orderId, ACME, side, quantity);
            if (orderId % 100 == 0 || orderId == lastOrderId) {
                exchange.waitForAnswers(member);
            }
        }
    }

    private SimulatedDisk getDisk(NodeConfig node) {
        return exchange.getSimulation().getHost(node.host()).getDisk("data");
    }
}
