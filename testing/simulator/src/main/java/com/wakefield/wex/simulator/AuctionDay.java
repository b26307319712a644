package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.simulator.auction.PartitionOperator;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Takes a simulated market through random phases and halts, and its traders' orders through the auctions. */
final class AuctionDay {
    /** The time that {@link #collectLargeAuction} takes, with the replies. */
    static final long COLLECTION_NS = MILLISECONDS.toNanos(30);

    private static final int LARGE_BID_QUANTITY = 10_000;
    private static final int LARGE_AUCTION_ORDER_COUNT = 60;
    private static final long ORDER_INTERVAL_NS = COLLECTION_NS / LARGE_AUCTION_ORDER_COUNT / 2;

    /** Enough for a collar to double until it reaches the traders' prices from any reference price. */
    private static final Duration REOPENING_TIMEOUT = Duration.ofSeconds(40);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final SimulatedExchange exchange;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private long lastCommandId = Integer.MAX_VALUE;

    AuctionDay(SimulatedExchange exchange) {
        this.exchange = exchange;
        this.cluster = exchange.getCluster();
        this.random = cluster.getSimulation().getRandom();
        exchange.getTraders().forEach(trader -> trader.getGenerator().enableAuctionOrders());
    }

    /** Gives every second symbol price bands. */
    static List<Listing> addBands(List<Listing> listings) {
        List<Listing> edited = new ArrayList<>(listings);
        for (int index = 1; index < listings.size(); index += 2) {
            edited.set(index, listings.get(index).withLuldTier(1).withReferencePrice(RequestGenerator.MID_PRICE));
        }
        return edited;
    }

    void sendRandomCommand() {
        if (random.nextInt(4) == 0) {
            breakRandomTrade();
            return;
        }
        String target = random.nextInt(4) == 0
                ? ""
                : Choices.pick(random, cluster.getListings()).symbol();
        MarketCommand halt = MarketCommand.forHalt(target, HaltReason.fromCode(random.nextInt(3)));
        MarketCommand resumption = MarketCommand.forResumption(target, random.nextInt(300));
        sendCommands(
                switch (random.nextInt(12)) {
                    case 0, 1, 2 -> List.of(MarketCommand.forMarket(MarketCommand.Action.PRE_OPEN));
                    case 3, 4, 5, 6 -> List.of(MarketCommand.forMarket(MarketCommand.Action.OPEN));
                    case 7 -> List.of(MarketCommand.forMarket(MarketCommand.Action.CLOSE));
                    case 8 -> List.of(halt);
                    case 9 -> List.of(resumption);
                    default -> List.of(halt, resumption);
                });
    }

    /** Bids at or just below the upper band of the second symbol, which then pauses or moves its bands. */
    void bidAtUpperBand() {
        Listing listing =
                cluster.getListings().get(Math.min(1, cluster.getListings().size() - 1));
        long symbol = Symbols.encode(listing.symbol());
        int band = cluster.getMonitor(listing.partition()).getExpectedResults().getUpperBand(symbol);
        if (band != 0) {
            Member trader = Choices.pick(random, exchange.getTraders());
            int price = band - (random.nextInt(4) == 0 ? Prices.UNITS_PER_CENT : 0);
            trader.send(trader.getGenerator()
                    .createLimitOrder(symbol, Side.BUY, LARGE_BID_QUANTITY, price, TimeInForce.DAY));
        }
    }

    void breakRandomTrade() {
        int partition = random.nextInt(cluster.getMonitors().size());
        cluster.getMonitor(partition)
                .getExpectedResults()
                .getTrades()
                .drawBreak(random)
                .ifPresent(tradeBreak -> {
                    MarketOperations.BreakCommand request =
                            new MarketOperations.BreakCommand(createCommand(List.of()), tradeBreak);
                    for (ClusterNode replica : cluster.getNodes(NodeKind.REPLICA, partition)) {
                        replica.runOnNode(node -> PartitionOperator.tryExecute(
                                (ManagedNode) node, MarketOperations.BREAK_TRADE, request));
                    }
                });
    }

    private MarketOperations.Command createCommand(List<MarketCommand> commands) {
        return new MarketOperations.Command(++lastCommandId, cluster.getDay().tradingDay(), "auction", 0, commands);
    }

    /** Collects enough crossing orders for an auction of many steps, which an open then starts. */
    void collectLargeAuction() {
        sendCommands(List.of(MarketCommand.forMarket(MarketCommand.Action.PRE_OPEN)));
        for (Member trader : exchange.getTraders()) {
            for (int index = 0; index < LARGE_AUCTION_ORDER_COUNT; index++) {
                cluster.getSimulation()
                        .schedule(
                                ORDER_INTERVAL_NS * index,
                                () -> trader.send(trader.getGenerator().drawCrossingOrder()));
            }
        }
    }

    /** Sends {@code commands} to every replica, without waiting. */
    void sendCommands(List<MarketCommand> commands) {
        MarketOperations.Command command = createCommand(commands);
        RunLog.trace("simulator", command);
        for (ClusterNode replica : cluster.getNodes(NodeKind.REPLICA)) {
            replica.runOnNode(
                    node -> PartitionOperator.tryExecute((ManagedNode) node, MarketOperations.EXECUTE, command));
        }
    }

    /** Ends every halt and collection, and waits until all symbols trade. */
    void openMarket() {
        List<MarketCommand> commands = new ArrayList<>(
                List.of(MarketCommand.forMarket(MarketCommand.Action.OPEN), MarketCommand.forResumption("", 0)));
        cluster.getListings().forEach(listing -> commands.add(MarketCommand.forResumption(listing.symbol(), 0)));
        long deadlineNs = cluster.getSimulation().getNowNs() + REOPENING_TIMEOUT.toNanos();
        do {
            if (cluster.getSimulation().getNowNs() > deadlineNs) {
                throw new AssertionError("no progress: the auctions never ended");
            }
            sendCommands(commands);
            exchange.runFor(RETRY_INTERVAL);
        } while (!cluster.getMonitors().stream()
                .allMatch(monitor -> monitor.getExpectedResults().areAllSymbolsTrading()));
    }
}
