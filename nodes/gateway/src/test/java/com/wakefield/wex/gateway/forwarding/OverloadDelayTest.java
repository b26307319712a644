package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The transit allowance hides no queue. Members time their accepted orders, on an idle and on an overloaded exchange.
 */
class OverloadDelayTest {
    private static final int SESSION_COUNT = 4;

    /** About what each bottleneck can handle. */
    private static final int CAPACITY_PER_MS = 1_000;

    private static final long STEP_NS = 100_000;

    private enum Bottleneck {
        GATEWAY,
        SEQUENCER,
        MATCHER
    }

    private enum RoleChange {
        CRASH,
        PAUSE,
        CUT,
        HANDOVER
    }

    private enum PausedNodes {
        GATEWAY,
        PRIMARY,
        BACKUPS
    }

    /** One iteration of a replica: its saved and unapplied bytes, and how many of them it applied. */
    private record ApplyStep(long backlogLength, long appliedLength) {}

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            SESSION_COUNT,
            TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            new LogSizes(16 << 20, 8 << 20));

    private final List<TimedMember> members = IntStream.rangeClosed(1, SESSION_COUNT)
            .mapToObj(session -> new TimedMember(exchange, session))
            .toList();

    @ParameterizedTest
    @CsvSource({
        "GATEWAY, 1.2", "GATEWAY, 2", "GATEWAY, 10",
        "SEQUENCER, 1.2", "SEQUENCER, 2", "SEQUENCER, 10",
        "MATCHER, 1.2", "MATCHER, 2", "MATCHER, 10"
    })
    void shouldSequenceAcceptedOrdersAtMostTheQueueLimitLater(Bottleneck bottleneck, double loadFactor) {
        checkAddedDelay(bottleneck, loadFactor, Answer::sequencingDelayNs);
    }

    @Test
    void shouldAcknowledgeAtMostTheQueueLimitLaterBehindASlowMatcher() {
        checkAddedDelay(Bottleneck.MATCHER, 2, Answer::answerDelayNs);
    }

    @Test
    @ExpectedFailure(bug = 415, message = "the added delay")
    void shouldAcknowledgeAcceptedOrdersAtMostTheQueueLimitLater() {
        checkAddedDelay(Bottleneck.GATEWAY, 2, Answer::answerDelayNs);
    }

    @ParameterizedTest
    @CsvSource({"SEQUENCER, 1.2", "SEQUENCER, 3", "SEQUENCER, 10", "MATCHER, 1.2"})
    void shouldAcknowledgeAtMostTheQueueLimitLaterAtOtherLoads(Bottleneck bottleneck, double loadFactor) {
        checkAddedDelay(bottleneck, loadFactor, Answer::answerDelayNs);
    }

    /** Until the first answer shows the queue, up to 8,000 inputs leave, which this matcher needs 7 ms for. */
    @Test
    @ExpectedFailure(bug = 415, message = "the added delay")
    void shouldAcknowledgeAtMostTheQueueLimitLaterAtTheStartOfASteepOverload() {
        checkAddedDelay(Bottleneck.MATCHER, 10, Answer::answerDelayNs);
    }

    /** The rest of each iteration takes as long as matching an entry, as with many gateways and slow system calls. */
    @Test
    void shouldDrainTheBacklogOfAPrimaryThatAppendsAnEntryInEachIteration() {
        checkBacklogDrains(8, 3 * STEP_NS);
    }

    @Test
    void shouldDrainTheBacklogOfALongerPauseOfTheBackups() {
        checkBacklogDrains(12, 3 * STEP_NS);
    }

    /** The primary's own pause creates the backlog, because a pause of the backups would make it send the reports. */
    @ParameterizedTest
    @CsvSource({"false, 8, 0", "true, 4, 8192"})
    void shouldMatchMorePerIterationWhenThePrimarysBacklogIsLarger(
            boolean primarySendsReports, int backlogDivisor, int minLength) {
        waitForStableReportSource();
        if (primarySendsReports) {
            drainBackups();
        }
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        List<ApplyStep> steps = recordSlowIterations(exchange.getPrimary(0));
        EventLoop loop = exchange.getSimulation().startProcess("test").getLoop();
        loop.createTimer(primary::pause).schedule(MILLISECONDS.toNanos(20));
        loop.createTimer(primary::resume).schedule(MILLISECONDS.toNanos(32));

        sendOrders(0.75, 60);

        steps.removeIf(step -> step.appliedLength() == 0);
        assertThat(steps).anyMatch(step -> step.backlogLength() > 80 * 1024);
        assertThat(steps).allSatisfy(step -> {
            long expectedLength = Math.min(32 * 1024, Math.max(minLength, step.backlogLength() / backlogDivisor));
            // The last slice, of 4 KiB or one entry, may end after the expected length.
            assertThat(step.appliedLength())
                    .isBetween(Math.min(step.backlogLength(), expectedLength), expectedLength + 8 * 1024);
        });
    }

    /** Each iteration of the backup takes 0.3 ms, in which more orders arrive than one slice has. */
    @Test
    void shouldApplySeveralSlicesPerIterationOnABackup() {
        waitForStableReportSource();
        List<ApplyStep> steps = recordSlowIterations(exchange.getBackups(0).get(0));

        sendOrders(1.5, 60);

        steps.removeIf(step -> step.backlogLength() < 8 * 1024);
        assertThat(steps).isNotEmpty().allMatch(step -> step.appliedLength() >= 8 * 1024);
    }

    @ParameterizedTest
    @CsvSource({"8, 3", "16, 3", "12, 5"})
    void shouldDrainTheBacklogOfAPrimaryThatSendsReports(int backupPauseMs, int iterationStepCount) {
        drainBackups();

        checkBacklogDrains(backupPauseMs, iterationStepCount * STEP_NS);
    }

    /** More than one batch of orders arrives per iteration. */
    @Test
    void shouldReleaseHeldOrdersFasterThanNewOnesArrive() {
        checkBacklogDrains(8, 7 * STEP_NS);
    }

    /** Sequencing and matching together take three quarters of the primary's time, and matching half of a backup's. */
    @Test
    void shouldSequenceTheBacklogOfAPausedPrimaryBeforeMatchingIt() {
        waitForStableReportSource();
        limitCapacity(Bottleneck.MATCHER);
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.setReadCostNsPerByte(5);
        EventLoop loop = exchange.getSimulation().startProcess("test").getLoop();
        List<NodeConfig> nodes = List.of(exchange.getPrimary(0));
        loop.createTimer(() -> exchange.pauseNodes(nodes)).schedule(MILLISECONDS.toNanos(20));
        loop.createTimer(primary::resume).schedule(MILLISECONDS.toNanos(28));

        List<Answer> answers = sendOrders(0.6, 80);

        assertThat(countRefused(answers)).isZero();
    }

    /** The hold begins after 5 ms. If it lasted until the late entries were matched, the matcher would then idle. */
    @Test
    void shouldEndAHoldWithTheLateSync() {
        waitForStableReportSource();
        limitCapacity(Bottleneck.MATCHER);
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(40), () -> setSyncLatencyNs(MILLISECONDS.toNanos(10)));
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(41), () -> setSyncLatencyNs(STEP_NS));

        List<Answer> answers = sendOrders(0.6, 80);

        assertThat(countRefused(answers)).isZero();
        assertThat(computeP99(answers, Answer::sequencingDelayNs))
                .isBetween(MILLISECONDS.toNanos(3), MILLISECONDS.toNanos(6));
    }

    /** No node sees this pause. Its backlog takes the matcher about 3 ms. */
    @Test
    void shouldRefuseNothingAfterAPauseOfTheMembers() {
        limitCapacity(Bottleneck.MATCHER);

        List<Answer> answers =
                sendOrders(elapsedMs -> 0.5 * (elapsedMs > 300 && elapsedMs < 307 ? 300 : elapsedMs), 350);

        assertThat(countRefused(answers)).isZero();
    }

    @Test
    void shouldLimitAnOverloadAtOnceSoonAfterAPause() {
        limitCapacity(Bottleneck.MATCHER);
        List<Answer> idleAnswers = sendOrders(0.01, 500);
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(5), () -> exchange.pauseNodes(exchange.getBackups(0)));
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(15), () -> exchange.resumePartition(0));
        sendOrders(0.01, 100);

        checkAddedDelay(idleAnswers, sendOrders(1.5, 100), Answer::answerDelayNs);
    }

    /** The load does not rise, so at first the queue looks like the backlog of a pause. */
    @ParameterizedTest
    @EnumSource(names = {"SEQUENCER", "MATCHER"})
    void shouldLimitAnOverloadThatALossOfCapacityCauses(Bottleneck bottleneck) {
        List<Answer> idleAnswers = sendOrders(0.01, 200);
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(300), () -> limitCapacity(bottleneck));

        List<Answer> answers = sendOrders(1.5, 600);

        List<Answer> lastAnswers = answers.stream()
                .filter(answer -> answer.orderId() > 1.5 * CAPACITY_PER_MS * 500 / SESSION_COUNT)
                .toList();
        checkAddedDelay(idleAnswers, lastAnswers, Answer::answerDelayNs);
        assertThat(lastAnswers.size() - countRefused(lastAnswers)).isGreaterThan(90 * CAPACITY_PER_MS);
    }

    private void setSyncLatencyNs(long latencyNs) {
        exchange.getReplicas(0)
                .forEach(node ->
                        exchange.getProcess(node).getHost().getDisk("data").setSyncLatencyNs(latencyNs));
    }

    private List<ApplyStep> recordSlowIterations(NodeConfig node) {
        SimulatedProcess process = exchange.getProcess(node);
        Replica<?> replica = ((ReplicaNode) exchange.getNode(node)).getReplica();
        List<ApplyStep> steps = new ArrayList<>();
        AtomicLong previousPosition = new AtomicLong(replica.getAppliedPosition());
        process.getLoop().addAgent(nowNs -> {
            process.chargeCpuTime(3 * STEP_NS);
            long position = previousPosition.getAndSet(replica.getAppliedPosition());
            steps.add(new ApplyStep(replica.getSavedPosition() - position, replica.getAppliedPosition() - position));
            return 0;
        });
        return steps;
    }

    /** A draining backup sends no reports, so the primary does, and may not lag. */
    private void drainBackups() {
        exchange.getBackups(0)
                .forEach(node ->
                        ((ReplicaNode) exchange.getNode(node)).getReplica().startDrain());
        exchange.runForMs(100);
    }

    /** A new gateway's first comparison of positions can make the primary send the reports, so that it may not lag. */
    private void waitForStableReportSource() {
        exchange.runForMs(500);
    }

    private void checkBacklogDrains(int backupPauseMs, long iterationCostNs) {
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.enableWriteDelay();
        primary.getLoop().addAgent(nowNs -> {
            primary.chargeCpuTime(iterationCostNs);
            return 0;
        });
        EventLoop loop = exchange.getSimulation().startProcess("test").getLoop();
        List<NodeConfig> backups = exchange.getBackups(0);
        loop.createTimer(() -> exchange.pauseNodes(backups)).schedule(MILLISECONDS.toNanos(20));
        loop.createTimer(() -> exchange.resumePartition(0)).schedule(MILLISECONDS.toNanos(20 + backupPauseMs));

        List<Answer> answers = sendOrders(0.75, 100);

        assertThat(countRefused(answers)).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"SEQUENCER", "MATCHER"})
    void shouldAcceptNearlyTheCapacityAtThreeTimesThat(Bottleneck bottleneck) {
        limitCapacity(bottleneck);

        assertThat(sendOrders(3, 100).stream().filter(Answer::isAccepted).count())
                .isGreaterThan(90 * CAPACITY_PER_MS);
    }

    /** The backlog of each pause drains in about 4 ms. */
    @ParameterizedTest
    @CsvSource({"GATEWAY, 0", "PRIMARY, 0", "BACKUPS, 0", "GATEWAY, 1400", "PRIMARY, 1400", "BACKUPS, 1400"})
    void shouldRefuseNothingAfterPausesAtAQuarterOfTheCapacity(PausedNodes pausedNodes, int linkDelayUs) {
        List<NodeConfig> allNodes = exchange.getConfig().nodes();
        allNodes.forEach(source ->
                allNodes.forEach(target -> exchange.getLink(source, target).setFixedDelayNs(linkDelayUs * 1_000L)));
        exchange.runForMs(2_000);
        limitCapacity(Bottleneck.MATCHER);
        List<NodeConfig> nodes = switch (pausedNodes) {
            case GATEWAY -> List.of(exchange.getGateway(0));
            case PRIMARY -> List.of(exchange.getPrimary(0));
            case BACKUPS -> exchange.getBackups(0);
        };
        EventLoop loop = exchange.getSimulation().startProcess("test").getLoop();
        for (long startMs = 100; startMs < 300; startMs += 60) {
            loop.createTimer(() -> exchange.pauseNodes(nodes)).schedule(MILLISECONDS.toNanos(startMs));
            loop.createTimer(() ->
                            nodes.forEach(node -> exchange.getProcess(node).resume()))
                    .schedule(MILLISECONDS.toNanos(startMs + 15));
        }

        List<Answer> answers = sendOrders(0.25, 350);

        assertThat(countRefused(answers)).isZero();
        assertThat(computeP99(answers, Answer::answerDelayNs)).isGreaterThan(MILLISECONDS.toNanos(12));
    }

    /** The former primary has read its last orders late, and then sends the gateway's reports as a backup. */
    @Test
    void shouldOpenTheWindowAfterAnOverloadThatFollowsTheReturnOfAFrozenPrimary() {
        limitCapacity(Bottleneck.SEQUENCER);
        NodeConfig formerPrimary = exchange.getPrimary(0);
        exchange.getReplicas(0).forEach(node -> exchange.getProcess(node).setReadCostNsPerByte(12));
        exchange.pauseNodes(List.of(formerPrimary));
        sendOrders(0.5, 100);
        exchange.resumePartition(0);
        exchange.runForMs(1_000);
        exchange.getBackups(0).stream()
                .filter(node -> !node.equals(formerPrimary))
                .forEach(node -> exchange.getProcess(node).crash());
        exchange.runForMs(200);

        sendOrders(3, 30);
        sendOrders(0.5, 50);

        assertThat(countRefused(sendOrders(0.5, 50))).isZero();
    }

    /** The last order that the former primary has read waited behind 20 ms of work, and none follows it. */
    @Test
    void shouldOpenTheWindowAlthoughTheSourcesLastOrderAsAPrimaryWasLate() {
        limitCapacity(Bottleneck.SEQUENCER);
        NodeConfig formerPrimary = exchange.getPrimary(0);
        SimulatedProcess process = exchange.getProcess(formerPrimary);
        process.execute(() -> process.chargeCpuTime(MILLISECONDS.toNanos(20)));
        members.get(0).sendOrder();
        assertThat(countRefused(members.get(0).takeAnswers())).isOne();
        deposePrimary(formerPrimary, RoleChange.HANDOVER);

        checkNormalLoadWithReportsFrom(formerPrimary);
    }

    /** The failure of the other backup makes the former primary the source of the reports. */
    @ParameterizedTest
    @EnumSource
    void shouldAcceptTheNormalLoadAfterThePrimaryChangesInAnOverload(RoleChange change) {
        limitCapacity(Bottleneck.SEQUENCER);
        exchange.getReplicas(0).forEach(node -> exchange.getProcess(node).setReadCostNsPerByte(12));
        NodeConfig formerPrimary = exchange.getPrimary(0);
        exchange.getSimulation().schedule(MILLISECONDS.toNanos(10), () -> deposePrimary(formerPrimary, change));
        sendOrders(2, 100);
        exchange.resumePartition(0);
        exchange.getSimulation().getNetwork().heal();
        if (change == RoleChange.CRASH) {
            exchange.start(formerPrimary);
        }

        checkNormalLoadWithReportsFrom(formerPrimary);
    }

    private void checkNormalLoadWithReportsFrom(NodeConfig formerPrimary) {
        exchange.waitUntil(() -> exchange.getBackups(0).contains(formerPrimary));
        exchange.runForMs(1_000);
        exchange.getBackups(0).stream()
                .filter(node -> !node.equals(formerPrimary))
                .forEach(node -> exchange.getProcess(node).crash());
        exchange.runForMs(200);

        sendOrders(3, 30);
        sendOrders(0.5, 50);

        assertThat(countRefused(sendOrders(0.5, 50))).isZero();
    }

    private void deposePrimary(NodeConfig primary, RoleChange change) {
        SimulatedProcess process = exchange.getProcess(primary);
        switch (change) {
            case CRASH -> process.crash();
            case PAUSE -> process.pause();
            case CUT -> exchange.cutLinks(primary, exchange.getBackups(0));
            case HANDOVER ->
                process.execute(() -> ((ReplicaNode) exchange.getNode(primary))
                        .getReplica()
                        .startHandover(exchange.getReplicas(0)
                                .indexOf(exchange.getBackups(0).get(0))));
        }
    }

    private void checkAddedDelay(Bottleneck bottleneck, double loadFactor, ToLongFunction<Answer> delay) {
        limitCapacity(bottleneck);
        List<Answer> idleAnswers = sendOrders(0.01, 500);

        checkAddedDelay(idleAnswers, sendOrders(loadFactor, 100), delay);
    }

    private static void checkAddedDelay(List<Answer> idleAnswers, List<Answer> answers, ToLongFunction<Answer> delay) {
        List<Answer> accepted = answers.stream().filter(Answer::isAccepted).toList();
        assertThat(idleAnswers).allMatch(Answer::isAccepted);
        assertThat(accepted.size()).isBetween(CAPACITY_PER_MS, answers.size() - 1);
        assertThat(computeP99(accepted, delay) - computeP99(idleAnswers, delay))
                .as("the added delay at p99, in ns")
                .isLessThanOrEqualTo(MILLISECONDS.toNanos(5));
    }

    private void limitCapacity(Bottleneck bottleneck) {
        exchange.getConfig()
                .getReplicas(0)
                .forEach(node -> exchange.getProcess(node).enableWriteDelay());
        exchange.getProcess(exchange.getGateway(0)).enableWriteDelay();

        switch (bottleneck) {
            case GATEWAY -> exchange.getProcess(exchange.getGateway(0)).setReadCostNsPerByte(5);
            case SEQUENCER -> exchange.getProcess(exchange.getPrimary(0)).setReadCostNsPerByte(12);
            case MATCHER -> exchange.getReplicas(0).forEach(exchange::chargeForMatching);
        }
    }

    private List<Answer> sendOrders(double loadFactor, int durationMs) {
        return sendOrders(elapsedMs -> loadFactor * elapsedMs, durationMs);
    }

    /** {@code dueWorkMs} maps the elapsed milliseconds to the orders that are due, in milliseconds of the capacity. */
    private List<Answer> sendOrders(DoubleUnaryOperator dueWorkMs, int durationMs) {
        long sentCount = 0;
        for (long elapsedNs = 0; elapsedNs < MILLISECONDS.toNanos(durationMs); elapsedNs += STEP_NS) {
            for (; sentCount < CAPACITY_PER_MS * dueWorkMs.applyAsDouble(elapsedNs / 1e6); sentCount++) {
                members.get((int) (sentCount % SESSION_COUNT)).sendOrder();
            }
            exchange.getSimulation().runFor(Duration.ofNanos(STEP_NS));
        }
        return members.stream().flatMap(member -> member.takeAnswers().stream()).toList();
    }

    private static long countRefused(List<Answer> answers) {
        return answers.stream().filter(answer -> !answer.isAccepted()).count();
    }

    private static long computeP99(List<Answer> answers, ToLongFunction<Answer> delay) {
        return answers.stream().mapToLong(delay).sorted().toArray()[answers.size() * 99 / 100];
    }
}
