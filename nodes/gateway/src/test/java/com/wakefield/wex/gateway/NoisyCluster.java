package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.agrona.collections.MutableLong;

/**
 * One partition with a matcher of 1,100 orders per millisecond, three gateways, and one load host per gateway, on
 * machines that pause and on a network whose delay varies.
 */
final class NoisyCluster implements AutoCloseable {
    private static final int GATEWAY_COUNT = 3;
    private static final long SEND_INTERVAL_NS = MICROSECONDS.toNanos(100);
    private static final long ORDER_COST_NS = 700;
    private static final long SOCKET_CALL_COST_NS = MICROSECONDS.toNanos(10);
    private static final long SYNC_LATENCY_NS = MICROSECONDS.toNanos(400);

    private final TestExchange exchange;
    private final int sessionsPerGateway;
    /** Is split for each source of noise, so that the pauses do not depend on the behavior of the nodes. */
    private final SplittableRandom rootRandom;

    private final long linkDelayNs;
    private final List<NodeConfig> nodes = new ArrayList<>();
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<LoadHost> loadHosts = new ArrayList<>();

    private record LoadHost(SimulatedProcess process, List<TimedMember> members) {}

    /** Each packet takes at least {@code linkDelayUs}. */
    NoisyCluster(long seed, int sessionsPerGateway, int linkDelayUs) {
        this.exchange = new TestExchange(
                GATEWAY_COUNT * sessionsPerGateway,
                TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
                GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
                new LogSizes(16 << 20, 8 << 20));
        this.sessionsPerGateway = sessionsPerGateway;
        this.rootRandom = new SplittableRandom(seed);
        this.linkDelayNs = MICROSECONDS.toNanos(linkDelayUs);
        exchange.addGateway();
        for (NodeConfig replica : exchange.getReplicas(0)) {
            exchange.chargeForMatching(replica);
            exchange.getProcess(replica).getHost().getDisk("data").setSyncLatencyNs(SYNC_LATENCY_NS);
            addNode(replica);
        }
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            addNode(exchange.getGateway(index));
            processes.add(exchange.getSimulation().startProcess("load-" + index));
        }
        processes.forEach(process -> setDelayNs(process, linkDelayNs));
        exchange.runForMs(2_000);
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            addLoadHost(index, processes.get(exchange.getReplicas(0).size() + 2 * index + 1));
        }
        exchange.runForMs(2_000);
    }

    /** Pauses each process for {@code minUs} to {@code maxUs}, every {@code meanIntervalMs} on average. */
    void startPauses(int minUs, int maxUs, int meanIntervalMs) {
        for (SimulatedProcess process : processes) {
            RandomGenerator random = rootRandom.split();
            process.startRepeatedPauses(
                    () -> drawDurationNs(random, minUs, maxUs), () -> drawIntervalNs(random, meanIntervalMs));
        }
    }

    /** Holds back each host's packets for {@code minUs} to {@code maxUs}, every {@code meanIntervalMs} on average. */
    void startJitter(int minUs, int maxUs, int meanIntervalMs) {
        EventLoop loop = exchange.getSimulation().startProcess("test").getLoop();
        for (SimulatedProcess process : processes) {
            RandomGenerator random = rootRandom.split();
            MutableLong endNs = new MutableLong(loop.getNowNs());
            MutableLong nextStartNs = new MutableLong(loop.getNowNs() + drawIntervalNs(random, meanIntervalMs));
            loop.createTimer(() -> {
                        if (loop.getNowNs() >= nextStartNs.get()) {
                            endNs.set(loop.getNowNs() + drawDurationNs(random, minUs, maxUs));
                            nextStartNs.set(endNs.get() + drawIntervalNs(random, meanIntervalMs));
                        }
                        setDelayNs(process, linkDelayNs + Math.max(0, endNs.get() - loop.getNowNs()));
                    })
                    .scheduleRepeating(MICROSECONDS.toNanos(500));
        }
    }

    /** Sends at a constant rate, and returns all answers. A load host that was paused sends its backlog at once. */
    List<Answer> sendOrders(int ordersPerMs, int durationMs) {
        List<Timer> timers = loadHosts.stream()
                .map(host -> startSending(host, (double) ordersPerMs / GATEWAY_COUNT))
                .toList();
        exchange.runForMs(durationMs);
        timers.forEach(Timer::cancel);
        return loadHosts.stream()
                .flatMap(host -> host.members().stream())
                .flatMap(member -> member.takeAnswers().stream())
                .toList();
    }

    /** Returns the refusals so far, by the kind of node and the cause. */
    Map<String, Long> countRefusals() {
        Map<String, Long> counts = new TreeMap<>();
        for (NodeConfig node : nodes) {
            RecordedMetrics.collectFrom(exchange.getNode(node)).forEach((series, value) -> {
                if (series.startsWith("refused_orders") && value > 0) {
                    counts.merge(node.kind() + series.substring(series.lastIndexOf(' ')), value.longValue(), Long::sum);
                }
            });
        }
        return counts;
    }

    @Override
    public void close() {
        exchange.close();
    }

    private void addNode(NodeConfig node) {
        SimulatedProcess process = exchange.getProcess(node);
        process.enableWriteDelay();
        process.setReadCostNsPerByte(node.kind() == NodeKind.GATEWAY ? 4 : 1);
        process.setSocketCallCostNs(SOCKET_CALL_COST_NS);
        nodes.add(node);
        processes.add(process);
    }

    private void addLoadHost(int gatewayIndex, SimulatedProcess process) {
        List<TimedMember> members = new ArrayList<>();
        for (int index = 1; index <= sessionsPerGateway; index++) {
            SessionOptions options = new SessionOptions(
                    List.of(exchange.getGatewayEndpoints().get(gatewayIndex)),
                    exchange.getCredentials(gatewayIndex * sessionsPerGateway + index),
                    TestExchange.TRADING_DAY);
            members.add(new TimedMember(exchange, process.getLoop(), options));
        }
        process.enableWriteDelay();
        process.setSocketCallCostNs(SOCKET_CALL_COST_NS);
        loadHosts.add(new LoadHost(process, members));
    }

    private Timer startSending(LoadHost host, double ordersPerMs) {
        EventLoop loop = host.process().getLoop();
        long startNs = loop.getClock().getMonotonicNs();
        RandomGenerator random = rootRandom.split();
        MutableLong sentCount = new MutableLong();
        Timer timer = loop.createTimer(() -> {
            double dueCount = ordersPerMs * (loop.getNowNs() - startNs) / MILLISECONDS.toNanos(1);
            for (; sentCount.get() < dueCount; sentCount.increment()) {
                // About Zipf's law with exponent 1.
                host.members()
                        .get((int) Math.pow(sessionsPerGateway + 1, random.nextDouble()) - 1)
                        .sendOrder();
                host.process().chargeCpuTime(ORDER_COST_NS);
            }
        });
        host.process().execute(() -> timer.scheduleRepeating(SEND_INTERVAL_NS));
        return timer;
    }

    private void setDelayNs(SimulatedProcess source, long delayNs) {
        for (SimulatedProcess target : processes) {
            exchange.getSimulation()
                    .getNetwork()
                    .getLink(source.getHost().getName(), target.getHost().getName())
                    .setFixedDelayNs(delayNs);
        }
    }

    private static long drawDurationNs(RandomGenerator random, int minUs, int maxUs) {
        return MICROSECONDS.toNanos(random.nextLong(minUs, maxUs));
    }

    private static long drawIntervalNs(RandomGenerator random, int meanMs) {
        return (long) (random.nextExponential() * MILLISECONDS.toNanos(meanMs));
    }
}
