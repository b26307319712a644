package com.wakefield.wex.server.warmup;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Requests in about the real mix, plus every rare kind: the JVM discards compiled code that meets an untaken branch.
 */
final class WarmUpTraffic implements WarmUpClients {
    private static final int ATTRIBUTES_INTERVAL = 16;
    private static final Attributes ATTRIBUTES =
            Attributes.NONE.withCapacity(Capacity.AGENCY).withAccount("warm-up");
    private static final int RECENT_ORDER_COUNT = 1 << 16;
    private static final int LEVEL_COUNT = 32;
    private static final int SWEEP_QUANTITY = 10_000;
    private static final int OVERLOAD_BURST_SIZE = 10_000;
    private static final int MAX_UNANSWERED_PER_SESSION = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<TradingSession> sessions = new ArrayList<>();
    private final List<SessionOptions> sessionOptions = new ArrayList<>();
    private final EventLoop loop;
    private final List<Listing> listings;
    private final @Nullable SentOrder[] recentOrders = new SentOrder[RECENT_ORDER_COUNT];
    private long orderId;
    private long reportCount;

    private record SentOrder(int sessionIndex, long firstOrderId, long symbol, int price) {}

    WarmUpTraffic(EventLoop loop, ClusterConfig config) {
        this.loop = loop;
        listings = config.listings();
        List<NodeConfig> gateways = config.getNodes(NodeKind.GATEWAY);
        for (Account account : config.getAccounts(AccessProtocol.NATIVE)) {
            Endpoint gateway = gateways.get(account.session() % gateways.size()).getEndpoint(Service.ORDER);
            Endpoint standby =
                    gateways.get((account.session() + 1) % gateways.size()).getEndpoint(Service.ORDER);
            // The sessions without a standby connection keep both gateways busy after a restart of either.
            List<Endpoint> endpoints = account.session() % 4 < 2 ? List.of(gateway) : List.of(gateway, standby);
            SessionOptions options = new SessionOptions(endpoints, account.credentials(), config.tradingDay());
            sessionOptions.add(options);
            sessions.add(createSession(options));
        }
    }

    @Override
    public long getReportCount() {
        return reportCount;
    }

    /** Sends a few requests, and now and then more than the gateway has credit for. Returns how many. */
    @Override
    public int sendBurst() {
        if (sessions.get(0).getUnansweredCount() > MAX_UNANSWERED_PER_SESSION) {
            return 0;
        }
        int count = random.nextInt(1_000) == 0 ? OVERLOAD_BURST_SIZE : random.nextInt(1 << random.nextInt(8));
        for (int index = 0; index < count; index++) {
            sendRequest(random.nextInt(RECENT_ORDER_COUNT));
        }
        return count;
    }

    @Override
    public void restartAnyClient() {
        int index = random.nextInt(sessions.size());
        TradingSession previous = sessions.get(index);
        if (previous.isCaughtUp()) {
            SessionOptions options = sessionOptions.get(index);
            previous.close();
            sessions.set(
                    index,
                    createSession(new SessionOptions(
                            options.gateways(),
                            options.credentials(),
                            options.tradingDay(),
                            options.replayStart(),
                            previous.getStreamPositions())));
        }
    }

    private TradingSession createSession(SessionOptions options) {
        return new TradingSession(loop, options, report -> reportCount += report.symbolSequence() == 0 ? 0 : 1);
    }

    private void sendRequest(int orderIndex) {
        SentOrder order = recentOrders[orderIndex];
        int permille = random.nextInt(1_000);
        if (order == null) {
            recentOrders[orderIndex] = enterOrder();
        } else if (permille < 10) {
            sendRareRequest(order, permille);
        } else if (permille < 170) {
            int price = order.price() + random.nextInt(-2, 3) * Prices.getTickSize(order.price());
            sessions.get(order.sessionIndex())
                    .replace(++orderId, order.firstOrderId(), order.symbol(), drawQuantity(), price);
        } else {
            sessions.get(order.sessionIndex()).cancel(order.firstOrderId(), order.symbol());
            recentOrders[orderIndex] = enterOrder();
        }
    }

    private SentOrder enterOrder() {
        int sessionIndex = random.nextInt(sessions.size());
        TradingSession session = sessions.get(sessionIndex);
        Listing listing = listings.get(random.nextInt(listings.size()));
        long symbol = Symbols.encode(listing.symbol());
        Side side = drawSide();
        int level = random.nextInt(-4, LEVEL_COUNT);
        int price = listing.getReferenceTickPrice()
                + (side == Side.BUY ? -level : level) * Prices.getTickSize(listing.referencePrice());
        TimeInForce timeInForce = level < -1 ? TimeInForce.IOC : TimeInForce.DAY;
        Attributes attributes = orderId % ATTRIBUTES_INTERVAL == 0 ? ATTRIBUTES : Attributes.NONE;
        session.enter(++orderId, symbol, side, drawQuantity(), price, timeInForce, OrderFlags.NONE, attributes);
        return new SentOrder(sessionIndex, orderId, symbol, price);
    }

    private void sendRareRequest(SentOrder order, int kind) {
        TradingSession session = sessions.get(order.sessionIndex());
        switch (kind) {
            case 0 -> session.massCancel(++orderId, order.symbol());
            case 1 -> session.reduce(order.firstOrderId(), order.symbol(), drawQuantity());
            case 2 ->
                session.enter(++orderId, order.symbol(), drawSide(), drawQuantity(), order.price(), TimeInForce.FOK);
            case 3 -> session.enter(order.firstOrderId(), order.symbol(), Side.BUY, 1, order.price(), TimeInForce.DAY);
            case 4 -> session.enter(++orderId, order.symbol(), Side.BUY, 0, order.price(), TimeInForce.DAY);
            case 5 -> session.enterMarket(++orderId, order.symbol(), drawSide(), SWEEP_QUANTITY, TimeInForce.IOC);
            default -> session.enterMarket(++orderId, order.symbol(), drawSide(), drawQuantity(), TimeInForce.IOC);
        }
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private int drawQuantity() {
        return 100 * random.nextInt(1, 9);
    }
}
