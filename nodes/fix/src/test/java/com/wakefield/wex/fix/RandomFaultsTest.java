package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Trades through random faults. {@code -Dwex.fix.firstSeed} and {@code -Dwex.fix.seedCount} choose the runs. */
class RandomFaultsTest {
    private static final int ROUND_COUNT = 8;

    private enum Fault {
        CRASH,
        WIPE,
        POWER_LOSS,
        PAUSE,
        ISOLATION,
        BLOCKED_LINK,
        CONNECTION_RESET,
        HANDOVER
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wex.fix.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wex.fix.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shouldAnswerEachRequestOnceAndDeliverEachEventOnce(long seed) {
        try (TestExchange exchange = new TestExchange(seed, FixGatewayNode.MAX_CL_ORD_ID_COUNT)) {
            List<RandomTrader> traders = List.of(new RandomTrader(exchange, 1), new RandomTrader(exchange, 2));
            for (int round = 0; round < ROUND_COUNT; round++) {
                runRound(exchange, traders);
            }

            exchange.waitUntilPolled(() -> traders.stream().allMatch(RandomTrader::hasAllAnswers));
            traders.forEach(trader -> trader.getSession().requestAllMessages());
            exchange.runForMs(5_000);
            exchange.waitUntilPolled(() -> traders.stream().allMatch(RandomTrader::hasAllEvents));
            traders.forEach(RandomTrader::verifyHistory);
        }
    }

    /** Fails at most one node of each kind while requests are in flight, and then repairs them. */
    private static void runRound(TestExchange exchange, List<RandomTrader> traders) {
        Simulation simulation = exchange.getSimulation();
        ClusterConfig config = exchange.getConfig();
        List<NodeConfig> candidates = List.of(
                exchange.pickRandom(config.getNodes(NodeKind.REPLICA)),
                exchange.pickRandom(config.getNodes(NodeKind.GATEWAY)),
                simulation.getRandom().nextBoolean()
                        ? exchange.getFixPrimary()
                        : exchange.pickRandom(config.getFixGateways(0)));
        trade(exchange, traders, SECONDS.toNanos(1));
        for (NodeConfig node : candidates) {
            if (simulation.getRandom().nextDouble() < (node.kind() == NodeKind.FIX_GATEWAY ? 0.8 : 0.4)) {
                trade(exchange, traders, simulation.drawLogUniform(10_000, 10_000_000));
                injectFault(exchange, node, exchange.pickRandom(List.of(Fault.values())));
            }
        }
        trade(exchange, traders, simulation.drawLogUniform(MILLISECONDS.toNanos(5), SECONDS.toNanos(12)));
        simulation.getNetwork().heal();
        for (NodeConfig node : candidates) {
            if (!exchange.getProcess(node).isAlive()) {
                exchange.startNode(node);
            } else if (exchange.getProcess(node).isPaused()) {
                exchange.getProcess(node).resume();
            }
        }
        trade(exchange, traders, MILLISECONDS.toNanos(20));
        exchange.waitUntilReady();
    }

    private static void trade(TestExchange exchange, List<RandomTrader> traders, long durationNs) {
        int requestCount = 30;
        for (int count = 0; count < requestCount; count++) {
            exchange.pickRandom(traders).sendRandomRequest();
            exchange.getSimulation().runFor(Duration.ofNanos(durationNs / requestCount));
        }
    }

    private static void injectFault(TestExchange exchange, NodeConfig node, Fault fault) {
        SimulatedProcess process = exchange.getProcess(node);
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        List<NodeConfig> nodes = exchange.getConfig().nodes();
        switch (fault) {
            case CRASH -> process.crash();
            case WIPE -> {
                process.crash();
                exchange.getDisk(node).wipe();
            }
            case POWER_LOSS -> process.getHost().losePower();
            case PAUSE -> process.pause();
            case ISOLATION ->
                exchange.getConfig().getNodes(node.kind()).forEach(peer -> network.partition(node.host(), peer.host()));
            case BLOCKED_LINK ->
                network.getLink(node.host(), exchange.pickRandom(nodes).host()).setBlocked(true);
            case CONNECTION_RESET -> process.resetConnections(0.5);
            case HANDOVER -> process.execute(exchange.getNode(node)::startHandover);
        }
    }
}
