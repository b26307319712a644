package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work leaves a machine that is clearly slower than another, and stays put otherwise. */
class SlowMachineTest {
    private static final long PAUSE_NS = MILLISECONDS.toNanos(15);

    private enum Slowness {
        PAUSES,
        NETWORK_DELAY
    }

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TimedMember member = new TimedMember(exchange, 1);
    private final List<NodeConfig> nodes = Stream.of(NodeKind.REPLICA, NodeKind.GATEWAY)
            .flatMap(kind -> exchange.getConfig().getNodes(kind).stream())
            .toList();
    private final List<String> moves = new ArrayList<>();

    @BeforeEach
    void recordMoves() {
        for (NodeConfig node : nodes) {
            exchange.getProcess(node).getLoop().setEventRecorder((kind, text) -> {
                if (kind == Kind.MOVE || kind == Kind.FAILOVER) {
                    moves.add(node.name() + " " + text);
                }
            });
        }
        exchange.runForMs(2_000);
    }

    @ParameterizedTest
    @EnumSource(Slowness.class)
    void shouldHandOverFromASlowPrimaryOnce(Slowness slowness) {
        NodeConfig primary = exchange.getPrimary(0);
        long undisturbedNs = measureP99Ns();

        slowDown(primary, slowness);
        member.sendOrdersForMs(slowness == Slowness.PAUSES ? 350 : 700);

        assertThat(exchange.getPrimary(0)).isNotEqualTo(primary);
        assertThat(member.takeAnswers().stream()
                        .filter(answer -> !answer.isAccepted())
                        .count())
                .isLessThan(slowness == Slowness.PAUSES ? 30 : 250);
        member.sendOrdersForMs(300);
        member.takeAnswers();
        assertThat(measureP99Ns()).isLessThan(3 * undisturbedNs);
        exchange.runForMs(30_000);
        assertThat(moves).singleElement().asString().startsWith(primary.name() + " has handed over to replica ");
    }

    @ParameterizedTest
    @EnumSource(Slowness.class)
    void shouldMoveTheSessionsOfASlowGatewayWithoutRefusingAnOrder(Slowness slowness) {
        long undisturbedNs = measureP99Ns();

        slowDown(exchange.getGateway(0), slowness);
        member.sendOrdersForMs(800);

        assertThat(countMembers(exchange.getGateway(1))).isOne();
        assertThat(member.takeAnswers().stream()
                        .filter(answer -> !answer.isAccepted())
                        .count())
                .isLessThan(slowness == Slowness.PAUSES ? 1 : 500);
        assertThat(measureP99Ns()).isLessThan(3 * undisturbedNs);
        exchange.runForMs(60_000);
        assertThat(moves)
                .singleElement()
                .asString()
                .startsWith("gateway-0 has sent 1 of its sessions to gateway-1, because");
        assertThat(RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(0))))
                .containsEntry("moves reason slow", 1.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldNotReturnToTheReportsOfASlowBackup(int backupIndex) {
        long undisturbedNs = measureP99Ns();
        slowDown(exchange.getBackups(0).get(backupIndex), Slowness.PAUSES);
        member.sendOrdersForMs(1_000);
        member.takeAnswers();
        double changeCount = countSourceChanges();

        assertThat(measureP99Ns()).isLessThan(2 * undisturbedNs);
        assertThat(countSourceChanges()).isEqualTo(changeCount);
    }

    @Test
    void shouldPreferAnIdleGateway() {
        NodeConfig spare = exchange.addGateway();
        exchange.logIn(DROP_COPY_SESSION, 1);
        TestMember other = exchange.logIn(2);
        exchange.runForMs(1_000);

        slowDown(exchange.getGateway(0), Slowness.PAUSES);
        exchange.runForMs(1_000);

        assertThat(other.getSession().isCaughtUp()).isTrue();
        assertThat(countMembers(spare)).isOne();
        assertThat(countMembers(exchange.getGateway(0)))
                .as("the session that does not list the idle gateway stays")
                .isOne();
    }

    @Test
    void shouldReturnSessionsFromASharedGatewayOnceTheirOwnHasRecovered() {
        exchange.logIn(2, 1);
        Runnable stopPauses =
                exchange.getProcess(exchange.getGateway(0)).startRepeatedPauses(() -> PAUSE_NS, () -> PAUSE_NS);
        member.sendOrdersForMs(1_000);
        exchange.runForMs(40_000);
        assertThat(countMembers(exchange.getGateway(1))).isEqualTo(2);

        stopPauses.run();
        exchange.runForMs(60_000);

        assertThat(countMembers(exchange.getGateway(0))).isOne();
        assertThat(moves).hasSize(2).last().asString().endsWith("because that gateway has recovered");
    }

    @Test
    void shouldShareAGatewayOnlyWhileTheSessionsTradeAndFit() {
        TestMember other = exchange.logIn(2, 1);
        slowDown(exchange.getGateway(0), Slowness.PAUSES);
        exchange.runForMs(3_000);
        assertThat(moves).isEmpty();
        member.sendOrdersForMs(3_000);
        assertThat(countMembers(exchange.getGateway(1))).isEqualTo(2);

        for (int elapsedMs = 0; elapsedMs < 500; elapsedMs++) {
            IntStream.range(0, 200).forEach(unused -> other.getSession().cancel(1, TestExchange.ZETA));
            exchange.runForMs(1);
        }

        assertThat(countMembers(exchange.getGateway(0))).isOne();
        assertThat(moves).hasSize(2).last().asString().contains("no room");
    }

    @Test
    void shouldReturnASessionThatArrivesAfterASurgeAtTheSharedGateway() {
        member.getSession().close();
        TestMember late = exchange.logIn(1, 0);
        TestMember other = exchange.logIn(2, 1);
        Runnable stopPauses =
                exchange.getProcess(exchange.getGateway(0)).startRepeatedPauses(() -> PAUSE_NS, () -> PAUSE_NS);
        for (int elapsedMs = 0; elapsedMs < 3_000 && moves.isEmpty(); elapsedMs++) {
            late.getSession().cancel(1, TestExchange.ZETA);
            exchange.runForMs(1);
        }
        assertThat(moves).singleElement().asString().startsWith("gateway-0 has sent 1 ");
        stopPauses.run();
        for (int elapsedMs = 0; elapsedMs < 500; elapsedMs++) {
            IntStream.range(0, 200).forEach(unused -> other.getSession().cancel(1, TestExchange.ZETA));
            exchange.runForMs(1);
        }

        late.getSession().close();
        List<Endpoint> gateways = exchange.getGatewayEndpoints();
        exchange.connect(new SessionOptions(
                List.of(gateways.get(1), gateways.get(0)), exchange.getCredentials(1), TestExchange.TRADING_DAY));
        exchange.runForMs(30_000);

        assertThat(moves).last().asString().startsWith("gateway-1 has sent 1 ");
        assertThat(countMembers(exchange.getGateway(0))).isOne();
    }

    @Test
    void shouldNotCancelOnDisconnectInAMove() {
        TestMember other = exchange.connect(exchange.createOptions(2).withCancelOnDisconnectMs(1));
        other.enter(1, TestExchange.ACME, Side.BUY, 1);
        exchange.waitForAnswers(other);

        slowDown(exchange.getGateway(0), Slowness.PAUSES);
        exchange.runForMs(3_000);

        assertThat(countMembers(exchange.getGateway(1))).isEqualTo(2);
        assertThat(other.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @ParameterizedTest
    @EnumSource(Slowness.class)
    void shouldNotMoveWhenAllMachinesBecomeSlowTogether(Slowness slowness) {
        nodes.forEach(node -> slowDown(node, slowness));

        member.sendOrdersForMs(5_000);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldNotMoveInAnOverloadOfAllNodes() {
        nodes.forEach(node -> exchange.getProcess(node).setReadCostNsPerByte(200));

        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
            IntStream.range(0, 100).forEach(unused -> member.sendOrder());
            exchange.runForMs(1);
        }

        assertThat(member.takeAnswers().stream()
                        .filter(answer -> !answer.isAccepted())
                        .count())
                .isGreaterThan(20_000);
        assertThat(moves).isEmpty();
    }

    @Test
    void shouldHandOverToTheHealthierBackup() {
        List<NodeConfig> backups = exchange.getBackups(0);
        slowDown(backups.get(0), Slowness.PAUSES);
        slowDown(exchange.getPrimary(0), Slowness.PAUSES);

        member.sendOrdersForMs(2_000);

        assertThat(exchange.getPrimary(0)).isEqualTo(backups.get(1));
        assertThat(moves).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldHandOverToTheOtherBackupIfOnesDiskIsStalled(int stalledIndex) {
        List<NodeConfig> backups = exchange.getBackups(0);
        exchange.getProcess(backups.get(stalledIndex)).getHost().getDisk("data").stallSyncs(SECONDS.toNanos(60));
        slowDown(exchange.getPrimary(0), Slowness.PAUSES);

        member.sendOrdersForMs(1_000);

        assertThat(exchange.getPrimary(0)).isEqualTo(backups.get(1 - stalledIndex));
    }

    @Test
    void shouldHoldACancelDuringAMoveOnlyUntilTheDeadlineOfTheOrdersInFlight() {
        TestMember mover = exchange.logIn(2);
        TradingSession session = mover.getSession();
        slowDown(exchange.getGateway(0), Slowness.PAUSES);
        while (session.isLoggedIn()) {
            mover.enter(session.getNextOrderId(), TestExchange.ACME, Side.BUY, 1);
            exchange.getSimulation().runFor(Duration.ofNanos(100_000));
        }
        exchange.cutLinks(exchange.getGateway(0), exchange.getReplicas(0));
        long startNs = exchange.getSimulation().getNowNs();
        long maxDelayNs = session.getMaxOrderDelayNs();

        session.cancel(1, TestExchange.ACME);
        exchange.waitUntil(() -> session.getUnansweredCount() == 0);

        assertThat(exchange.getSimulation().getNowNs() - startNs).isLessThan(maxDelayNs + MILLISECONDS.toNanos(5));
        assertThat(countMembers(exchange.getGateway(1))).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(Slowness.class)
    void shouldNotMoveBecauseOfSlowBackups(Slowness slowness) {
        exchange.getBackups(0).forEach(backup -> slowDown(backup, slowness));

        member.sendOrdersForMs(5_000);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldNotMoveAfterOneLongPause() {
        exchange.pauseNodes(nodes);
        exchange.runForMs(200);
        nodes.forEach(node -> {
            exchange.getProcess(node).resume();
            exchange.runForMs(1);
        });

        member.sendOrdersForMs(2_000);

        assertThat(moves).isEmpty();
    }

    /**
     * Each machine loses {@code pausedPercent} of its time, in pauses of 5 to 15 ms at random times, for ten minutes.
     */
    @ParameterizedTest
    @CsvSource({"0, 0", "3, 0", "10, 0", "30, 0", "3, 1500", "10, 1500", "30, 1500"})
    void shouldNotMoveBetweenEquallyNoisyMachines(int pausedPercent, int linkDelayUs) {
        nodes.forEach(node -> setLinkDelayNs(node, MICROSECONDS.toNanos(linkDelayUs)));
        if (pausedPercent > 0) {
            nodes.forEach(node -> startRandomPauses(node, pausedPercent));
        }

        for (int orderCount = 0; orderCount < 30_000; orderCount++) {
            member.sendOrder();
            exchange.runForMs(20);
        }

        assertThat(moves).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"REPLICA, 0", "REPLICA, 1500", "GATEWAY, 0", "GATEWAY, 1500"})
    void shouldLeaveTheNoisiestOfNoisyMachines(NodeKind kind, int linkDelayUs) {
        NodeConfig noisiest = kind == NodeKind.REPLICA ? exchange.getPrimary(0) : exchange.getGateway(0);
        for (NodeConfig node : nodes) {
            setLinkDelayNs(node, MICROSECONDS.toNanos(linkDelayUs));
            startRandomPauses(node, node.equals(noisiest) ? 25 : 3);
        }

        for (int elapsedMs = 0; elapsedMs < 20_000 && moves.isEmpty(); elapsedMs++) {
            member.sendOrdersForMs(1);
        }
        double initialShare = takeDelayedShare();
        member.sendOrdersForMs(10_000);

        assertThat(takeDelayedShare()).isLessThan(0.6 * initialShare);
        assertThat(moves).singleElement().asString().startsWith(noisiest.name());
    }

    @Test
    void shouldNotShareAGatewayForASmallGain() {
        exchange.logIn(2, 1);
        setLinkDelayNs(exchange.getGateway(0), MICROSECONDS.toNanos(2_500));

        member.sendOrdersForMs(30_000);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldStopHandingOverIfTheRoleMakesEachMachineSlow() {
        for (int checkCount = 0; checkCount < 4_000; checkCount++) {
            SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
            primary.pause();
            exchange.runForMs(15);
            primary.resume();
            exchange.runForMs(15);
        }

        assertThat(moves).hasSize(2);
    }

    /** Returns the share of the orders that are refused, or take 3 ms longer than the fastest. */
    private double takeDelayedShare() {
        List<Answer> answers = member.takeAnswers();
        long limitNs = answers.stream()
                        .filter(Answer::isAccepted)
                        .mapToLong(Answer::answerDelayNs)
                        .sorted()
                        .toArray()[answers.size() / 10]
                + PAUSE_NS / 5;
        return answers.stream()
                        .filter(answer -> !answer.isAccepted() || answer.answerDelayNs() > limitNs)
                        .count()
                / (double) answers.size();
    }

    private void startRandomPauses(NodeConfig node, int pausedPercent) {
        RandomGenerator random = exchange.getSimulation().getRandom();
        double meanRunNs = MILLISECONDS.toNanos(10) * (100.0 - pausedPercent) / pausedPercent;
        exchange.getProcess(node).startRepeatedPauses(() -> random.nextLong(PAUSE_NS / 3, PAUSE_NS), () ->
                (long) (meanRunNs * (0.1 + 0.9 * random.nextExponential())));
    }

    private double countSourceChanges() {
        return RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(0)))
                .get("report_source_changes partition 0");
    }

    private int countMembers(NodeConfig gateway) {
        return RecordedMetrics.collectFrom(exchange.getNode(gateway))
                .get("member_connections")
                .intValue();
    }

    private long measureP99Ns() {
        member.sendOrdersForMs(2_000);
        List<Answer> answers = member.takeAnswers();
        assertThat(answers).allMatch(Answer::isAccepted);
        return answers.stream().mapToLong(Answer::answerDelayNs).sorted().toArray()[answers.size() * 99 / 100];
    }

    private void slowDown(NodeConfig node, Slowness slowness) {
        if (slowness == Slowness.PAUSES) {
            exchange.getProcess(node).startRepeatedPauses(() -> PAUSE_NS, () -> PAUSE_NS);
            return;
        }
        setLinkDelayNs(node, MILLISECONDS.toNanos(20));
    }

    private void setLinkDelayNs(NodeConfig node, long delayNs) {
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        Stream.concat(Stream.of("member"), nodes.stream().map(NodeConfig::host))
                .forEach(host -> network.getLink(node.host(), host).setFixedDelayNs(delayNs));
    }
}
