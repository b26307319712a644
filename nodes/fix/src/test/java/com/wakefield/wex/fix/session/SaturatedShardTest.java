package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many sessions of Zipf sizes together send more than a primary with a slow CPU can handle. */
class SaturatedShardTest {
    private static final int SESSION_COUNT = 30;
    /** At 8,000 per second, over 1% of the orders get busy. */
    private static final int CAPACITY_PER_SECOND = 7_000;

    private static final int DURATION_MS = 300;
    private static final int CANCEL_INTERVAL_MS = 5;
    private static final int MAX_CANCEL_LATENCY_MS = 50;

    private final TestExchange exchange = new TestExchange(
            1,
            FixGatewayNode.MAX_CL_ORD_ID_COUNT,
            new LogSizes(8 << 20, 4 << 20),
            Map.of("snapshot_interval_bytes", "1000000000"),
            SESSION_COUNT);
    private final RandomGenerator random = exchange.getSimulation().getRandom();
    private final List<TestInitiator> members = new ArrayList<>();
    private final Map<String, Integer> unansweredCancelTimesMs = new HashMap<>();
    private int acceptedCount;
    private int maxCancelLatencyMs;

    @BeforeEach
    void logOnMembers() {
        IntStream.rangeClosed(1, SESSION_COUNT).forEach(number -> members.add(exchange.logOn("fix-" + number)));
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldAcceptNearlyAllOrdersAtTheCapacity() {
        assertThat(measureAcceptedRate(CAPACITY_PER_SECOND)).isGreaterThan(CAPACITY_PER_SECOND * 99 / 100);
    }

    @Test
    void shouldAnswerCancelsPromptlyAndAcceptSomeOrdersAtThreeTimesTheCapacity() {
        assertThat(measureAcceptedRate(3 * CAPACITY_PER_SECOND)).isGreaterThan(CAPACITY_PER_SECOND / 8);
        assertThat(unansweredCancelTimesMs).isEmpty();
        assertThat(maxCancelLatencyMs).isLessThan(MAX_CANCEL_LATENCY_MS);
    }

    @Test
    void shouldKeepTwoFifthsOfItsThroughputAtThreeTimesTheCapacity() {
        assertThat(measureAcceptedRate(3 * CAPACITY_PER_SECOND)).isGreaterThan(CAPACITY_PER_SECOND * 2 / 5);
    }

    /** After the pause, the input of every large session is as old as a flood's. */
    @Test
    void shouldAnswerCancelsPromptlyAgainAfterAPauseAtThreeTimesTheCapacity() {
        measureAcceptedRate(3 * CAPACITY_PER_SECOND, 80, 2 * DURATION_MS);

        assertThat(unansweredCancelTimesMs).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = 555, message = "accepted orders per second")
    void shouldKeepItsThroughputAtThreeTimesTheCapacity() {
        assertThat(measureAcceptedRate(3 * CAPACITY_PER_SECOND))
                .as("accepted orders per second")
                .isGreaterThan(CAPACITY_PER_SECOND * 9 / 10);
    }

    @Test
    void shouldSpreadTheReadsOfABurstOverSeveralIterations() {
        Node primaryNode = exchange.getNode(exchange.getFixPrimary());
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        Set<Double> receivedCounts = new HashSet<>();
        primary.setSocketCallCostNs(50_000);
        // The scheduler predicts each read's cost from the previous one.
        members.forEach(member -> member.enterOrder("11=sample"));
        primary.pause();
        members.forEach(member -> member.sendOrder("11=A"));
        exchange.runForMs(1);
        primary.setIterationListener(() -> receivedCounts.add(RecordedMetrics.collectFrom(primaryNode)
                .get("fix_received_messages")
                .doubleValue()));

        primary.resume();

        members.forEach(member -> member.expectMessage("35=8|11=A"));
        assertThat(receivedCounts).hasSizeGreaterThanOrEqualTo(SESSION_COUNT / 10);
    }

    @Test
    void shouldAcceptTheOrdersOfAQuietMemberBesideSeveralFloods() {
        List<TestInitiator> flooders = members.subList(1, 5);
        TestInitiator member = members.get(0);
        exchange.getProcess(exchange.getFixPrimary()).setReadCostNsPerByte(200);
        flooders.forEach(flooder -> {
            flooder.getConnection().setReadEnabled(false);
            IntStream.range(0, 8_000).forEach(index -> flooder.sendOrder("11=" + index));
        });
        exchange.runForMs(100);

        for (int index = 0; index < 40; index++) {
            member.sendOrder("11=" + index);
            exchange.runForMs(10);
        }

        assertThat(member.readMessagesFor(50))
                .extracting(answer -> answer.get(FIX44Tags.ExecType))
                .hasSize(40)
                .containsOnly("0");
    }

    private int measureAcceptedRate(int ordersPerSecond) {
        return measureAcceptedRate(ordersPerSecond, 0, DURATION_MS);
    }

    /**
     * Sends {@code ordersPerSecond} and a few cancels, and returns the orders per second that are accepted. The primary
     * is paused for the first {@code pauseMs}.
     */
    private int measureAcceptedRate(int ordersPerSecond, int pauseMs, int durationMs) {
        List<TestInitiator> cancelSenders = new ArrayList<>();
        for (int timeMs = 0; timeMs < durationMs; timeMs += CANCEL_INTERVAL_MS) {
            TestInitiator member = chooseMember();
            member.enterOrder("11=resting-" + timeMs);
            cancelSenders.add(member);
        }
        // A refusal then costs about a quarter of an order, as on a real CPU.
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        primary.setReadCostNsPerByte(200);
        primary.setSocketCallCostNs(25_000);
        int ordersPerMs = ordersPerSecond / 1_000;
        for (int timeMs = 0; timeMs < durationMs + MAX_CANCEL_LATENCY_MS; timeMs++) {
            if (timeMs < pauseMs) {
                primary.pause();
            } else if (primary.isPaused()) {
                primary.resume();
            }
            if (timeMs < durationMs && timeMs % CANCEL_INTERVAL_MS == 0) {
                cancelSenders
                        .get(timeMs / CANCEL_INTERVAL_MS)
                        .send("35=F|11=cancel-" + timeMs + "|41=resting-" + timeMs);
                unansweredCancelTimesMs.put("cancel-" + timeMs, timeMs);
            }
            for (int count = 0; count < ordersPerMs; count++) {
                if (timeMs < durationMs) {
                    TestInitiator member = chooseMember();
                    member.sendOrder("11=" + member.nextSeqNum);
                }
                exchange.getSimulation().runFor(Duration.ofMillis(1).dividedBy(ordersPerMs));
            }
            recordAnswers(timeMs + 1);
        }
        return acceptedCount * 1_000 / durationMs;
    }

    private TestInitiator chooseMember() {
        return members.get((int) Math.pow(SESSION_COUNT + 1, random.nextDouble()) - 1);
    }

    private void recordAnswers(int timeMs) {
        for (TestInitiator member : members) {
            for (Map<Integer, String> answer : member.readMessagesFor(0)) {
                if ("0".equals(answer.get(FIX44Tags.ExecType))) {
                    acceptedCount++;
                } else if ("4".equals(answer.get(FIX44Tags.ExecType))) {
                    int latencyMs = timeMs - unansweredCancelTimesMs.remove(answer.get(FIX44Tags.ClOrdID));
                    maxCancelLatencyMs = Math.max(maxCancelLatencyMs, latencyMs);
                }
            }
        }
    }
}
