package com.wakefield.wex.gateway.balancing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that cannot keep up gives sessions to one with far less load. Each can handle 29 orders per ms. */
class SaturationTest {
    private static final int SESSION_COUNT = 64;
    private static final int READ_COST_NS_PER_BYTE = 200;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            SESSION_COUNT,
            TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            new LogSizes(16 << 20, 8 << 20));

    private final List<TimedMember> members = new ArrayList<>();
    private final List<String> moves = new ArrayList<>();

    @BeforeEach
    void recordMoves() {
        exchange.addGateway();
        for (NodeConfig gateway : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            exchange.getProcess(gateway).setReadCostNsPerByte(READ_COST_NS_PER_BYTE);
            exchange.getProcess(gateway).getLoop().setEventRecorder((kind, text) -> {
                if (kind == Kind.MOVE) {
                    moves.add(gateway.name() + " " + text);
                }
            });
        }
        exchange.runForMs(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 40})
    void shouldGiveHalfOfItsLoadToTheGatewayWithTheLeast(int sessionCount) {
        logIn(0, sessionCount);
        logIn(1, sessionCount / 4);

        assertThat(sendAndCountRefusals(50, 1_000)).isPositive();

        assertThat(sendAndCountRefusals(50, 2_000)).isZero();
        assertThat(moves)
                .containsExactly("gateway-0 has sent " + sessionCount / 2 + " of its sessions to gateway-2, because it"
                        + " is saturated, and that gateway has far less load");
    }

    /** Under an {@code OrderCredit} the library drops the excess, and the gateway refuses next to nothing. */
    @Test
    void shouldNoticeASaturationThatItsMembersThrottle() {
        exchange.getProcess(exchange.getGateway(0)).setReadCostNsPerByte(READ_COST_NS_PER_BYTE / 4);
        logIn(0, 2);

        sendAndCountRefusals(200, 700);

        assertThat(moves).singleElement().asString().startsWith("gateway-0 has sent 1 of its sessions");
    }

    @Test
    void shouldMoveNothingWhileAllGatewaysAreSaturated() {
        logIn(0, 6);
        logIn(1, 4);
        logIn(2, 4);

        assertThat(sendAndCountRefusals(140, 2_000)).isGreaterThan(50_000);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldMoveNothingWhileThePartitionIsOverloaded() {
        logIn(0, 4);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).setReadCostNsPerByte(1_000));

        assertThat(sendAndCountRefusals(20, 2_000)).isGreaterThan(10_000);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldMoveNothingForAShortSaturation() {
        logIn(0, 4);

        assertThat(sendAndCountRefusals(60, 150)).isPositive();
        sendAndCountRefusals(10, 1_000);

        assertThat(moves).isEmpty();
    }

    /** At the start of a day, an ordinary gateway looks like a spare. */
    @Test
    void shouldReturnSessionsFromAGatewayWhoseOwnMembersLogInLater() {
        exchange.getProcess(exchange.getGateway(2)).crash();
        logIn(0, 2);
        Runnable stopPauses = exchange.getProcess(exchange.getGateway(0))
                .startRepeatedPauses(() -> MILLISECONDS.toNanos(15), () -> MILLISECONDS.toNanos(15));
        exchange.waitUntil(() -> !moves.isEmpty());
        stopPauses.run();
        exchange.runForMs(1_000);
        exchange.getProcess(exchange.getGateway(1)).setReadCostNsPerByte(0);
        exchange.getProcess(exchange.getGateway(0)).setReadCostNsPerByte(0);
        logIn(1, 2);

        assertThat(sendAndCountRefusals(200, 1_000)).isZero();

        assertThat(moves).hasSize(2).last().asString().startsWith("gateway-1 has sent 2 of its sessions to gateway-0");
    }

    private void logIn(int gatewayIndex, int sessionCount) {
        List<Endpoint> gateways = new ArrayList<>(exchange.getGatewayEndpoints());
        Collections.rotate(gateways, -gatewayIndex);
        for (int index = 0; index < sessionCount; index++) {
            SessionOptions options =
                    new SessionOptions(gateways, exchange.getCredentials(members.size() + 1), TestExchange.TRADING_DAY);
            members.add(new TimedMember(
                    exchange, exchange.getSimulation().startProcess("member").getLoop(), options));
        }
    }

    /** All sessions send at the same rate. */
    private long sendAndCountRefusals(int ordersPerMs, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            IntStream.range(elapsedMs * ordersPerMs, (elapsedMs + 1) * ordersPerMs)
                    .forEach(index -> members.get(index % members.size()).sendOrder());
            exchange.runForMs(1);
        }
        return members.stream()
                .flatMap(member -> member.takeAnswers().stream())
                .filter(answer -> !answer.isAccepted())
                .count();
    }
}
