package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The program that {@link WarmUpCoverageTest} traces. On a simulated cluster, it runs a surge in the mix of {@code wex
 * load}, or with {@link #WARM_UP_OPTION} the warm-up's traffic.
 */
final class SimulatedSurge {
    static final String WARM_UP_OPTION = "--warm-up";

    private static final int SURGE_REQUEST_COUNT = 100_000;
    private static final int RESTING_ORDER_COUNT = 30_000;
    private static final int REQUESTS_PER_BURST = 20;
    private static final int LEVEL_COUNT = 64;
    private static final long BURST_INTERVAL_NS = MICROSECONDS.toNanos(100);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final SplittableRandom random = new SplittableRandom(2);
    private final List<TradingSession> sessions = new ArrayList<>();
    private final List<SentOrder> openOrders = new ArrayList<>();
    private final List<Listing> listings;
    private long orderId;
    private int requestCount;

    private record SentOrder(TradingSession session, long firstOrderId, long symbol, int price) {}

    private SimulatedSurge(EventLoop loop, ClusterConfig config) {
        listings = config.listings();
        List<Endpoint> gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
        for (Account account : config.getAccounts(AccessProtocol.NATIVE)) {
            List<Endpoint> endpoints = new ArrayList<>(gateways);
            Collections.rotate(endpoints, account.session());
            sessions.add(new TradingSession(
                    loop, new SessionOptions(endpoints, account.credentials(), config.tradingDay()), report -> {}));
        }
    }

    public static void main(String[] arguments) {
        ClusterConfig config = WarmUpCluster.createConfig(
                new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, List.of(), List.of(), List.of(), "secret"),
                new NodeCounts(1, 2, 0, List.of()));
        try (Simulation simulation = new Simulation(1)) {
            EventLoop loop = startCluster(simulation, config);
            if (List.of(arguments).contains(WARM_UP_OPTION)) {
                WarmUpTraffic traffic = new WarmUpTraffic(loop, config);
                loop.createTimer(traffic::sendBurst).scheduleRepeating(BURST_INTERVAL_NS);
                simulation.runUntil(() -> traffic.getReportCount() >= OrderPathWarmUp.MIN_REPORT_COUNT, TIMEOUT);
            } else {
                SimulatedSurge surge = new SimulatedSurge(loop, config);
                loop.createTimer(surge::sendBurst).scheduleRepeating(BURST_INTERVAL_NS);
                simulation.runUntil(surge::isFinished, TIMEOUT);
            }
        }
    }

    /** Returns the loop for the clients. */
    private static EventLoop startCluster(Simulation simulation, ClusterConfig config) {
        for (NodeConfig node : config.nodes()) {
            SimulatedProcess process = simulation.startProcess(node.host());
            if (node.kind() == NodeKind.GATEWAY) {
                new GatewayNode(process.getLoop(), config, node);
            } else {
                new ReplicaNode(
                        process.getLoop(),
                        process.getHost().getDisk(node.name()),
                        config,
                        node,
                        new LogSizes(1 << 20, 1 << 20),
                        null);
            }
        }
        return simulation.startProcess("clients").getLoop();
    }

    private boolean isFinished() {
        return requestCount >= SURGE_REQUEST_COUNT
                && sessions.stream().allMatch(session -> session.getUnansweredCount() == 0);
    }

    private void sendBurst() {
        if (sessions.stream().allMatch(TradingSession::isCaughtUp)) {
            for (int index = 0; index < REQUESTS_PER_BURST && requestCount < SURGE_REQUEST_COUNT; index++) {
                requestCount++;
                sendRequest();
            }
        }
    }

    private void sendRequest() {
        int percent = random.nextInt(100);
        if (percent < 46 || openOrders.size() < RESTING_ORDER_COUNT) {
            openOrders.add(enterOrder(1 + random.nextInt(LEVEL_COUNT), TimeInForce.DAY));
        } else if (percent < 49) {
            enterOrder(-random.nextInt(LEVEL_COUNT), TimeInForce.IOC);
        } else if (percent < 57) {
            SentOrder order = openOrders.get(random.nextInt(openOrders.size()));
            int price = order.price() + random.nextInt(-1, 2) * Prices.getTickSize(order.price());
            order.session().replace(++orderId, order.firstOrderId(), order.symbol(), drawQuantity(), price);
        } else {
            SentOrder order = openOrders.remove(random.nextInt(openOrders.size()));
            order.session().cancel(order.firstOrderId(), order.symbol());
        }
    }

    private SentOrder enterOrder(int level, TimeInForce timeInForce) {
        TradingSession session = sessions.get(random.nextInt(sessions.size()));
        Listing listing = listings.get(random.nextInt(1 + random.nextInt(listings.size())));
        long symbol = Symbols.encode(listing.symbol());
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int price = listing.getReferenceTickPrice()
                + (side == Side.BUY ? -level : level) * Prices.getTickSize(listing.referencePrice());
        session.enter(++orderId, symbol, side, drawQuantity(), price, timeInForce);
        return new SentOrder(session, orderId, symbol, price);
    }

    private int drawQuantity() {
        return random.nextInt(1, 1_000);
    }
}
