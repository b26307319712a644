package com.wakefield.wex.cli.admin.export;

import com.wakefield.wex.cli.admin.client.RemoteJournal;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.csv.AttributeColumns;
import com.wakefield.wex.config.csv.CsvWriter;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.trades.TradeLog;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One partition's rows of trades.csv. */
public final class PartitionTrades implements ReportListener {
    private static final String HEADER = "time,match_id,symbol,symbol_sequence,price,quantity,aggressor_side,"
            + "buy_member,buy_session,buy_order_id,buy_exchange_order_id,"
            + "sell_member,sell_session,sell_order_id,sell_exchange_order_id";

    private record Party(int session, long orderId, long exchangeOrderId, Attributes attributes) {}

    private final CsvWriter csv;
    private final ClusterConfig config;
    private final NodeConfig replica;
    private final Int2ObjectHashMap<String> memberCells = new Int2ObjectHashMap<>();
    private final OfficialPrices prices = new OfficialPrices();
    private final LongHashSet brokenMatchIds = new LongHashSet();
    private @Nullable Party firstParty;
    private long lastTimestampNs;
    private String timeCell = "";

    PartitionTrades(Path file, ClusterConfig config, NodeConfig replica) {
        this.csv = new CsvWriter(file, replica.partition() == 0 ? getColumnNames() : List.of());
        this.config = config;
        this.replica = replica;
        config.removedSessions().forEach((session, member) -> memberCells.put(session, CsvWriter.formatText(member)));
        config.accounts()
                .forEach(account -> memberCells.put(account.session(), CsvWriter.formatText(account.member())));
    }

    /** Returns the official prices that follow from the trades. */
    OfficialPrices exportTrades(PartitionStatus status, Credentials operator, Duration timeout) {
        long rowCount;
        brokenMatchIds.addAll(status.brokenMatchIds());
        try (csv) {
            readReports(config, replica, status, operator, timeout, this);
            rowCount = csv.commit();
        }
        if (rowCount != status.countTradeFileRows()) {
            throw new IllegalStateException("the journal of " + replica.name() + " yields " + rowCount
                    + " trades, but its matcher has counted " + status.countTradeFileRows());
        }
        return prices;
    }

    /** Passes {@code listener} at least the fills and breaks of the partition of {@code replica}, in their order. */
    public static void readReports(
            ClusterConfig config,
            NodeConfig replica,
            PartitionStatus status,
            Credentials operator,
            Duration timeout,
            ReportListener listener) {
        if (status.tradeReportCount() != TradeLog.NOT_RECORDED) {
            new RemoteTrades(status, operator, config.clusterSecret(), timeout, listener)
                    .readReports(RemoteJournal.listSources(config, replica));
            return;
        }
        try (MatchingEngine engine = new MatchingEngine(listener)) {
            RemoteJournal.readEntries(
                    config,
                    replica,
                    status.position(),
                    timeout,
                    entry -> engine.onEntry(entry, (timestampNs, input) -> {}));
        }
    }

    /** The two reports of a trade or of a break are consecutive. */
    @Override
    public void onReport(ReportDecoder report) {
        boolean isBreak = report.reportType() == ReportType.BROKEN;
        if (report.reportType() != ReportType.FILLED && !isBreak) {
            return;
        }
        Party party =
                new Party(report.session(), report.orderId(), report.exchangeOrderId(), Attributes.copyFrom(report));
        if (firstParty == null) {
            firstParty = party;
            return;
        }
        boolean isBuy = report.side() == Side.BUY;
        addTime(report.timestampNs());
        csv.addNumber(report.matchId());
        csv.addSymbol(report.symbol());
        csv.addNumber(report.symbolSequence());
        csv.addOptionalPrice(report.price());
        csv.addNumber(isBreak ? -report.quantity() : report.quantity());
        Side aggressorSide = isBuy == (report.liquidity() == Liquidity.REMOVED) ? Side.BUY : Side.SELL;
        csv.addSide(report.liquidity() == Liquidity.AUCTION ? Side.NONE : aggressorSide);
        if (!brokenMatchIds.contains(report.matchId())) {
            prices.addTrade(report.symbol(), report.price(), report.quantity());
        }
        Party buyer = isBuy ? party : firstParty;
        Party seller = isBuy ? firstParty : party;
        addParty(buyer);
        addParty(seller);
        AttributeColumns.addCells(csv, AttributeColumns.PARTY_ATTRIBUTES, buyer.attributes);
        AttributeColumns.addCells(csv, AttributeColumns.PARTY_ATTRIBUTES, seller.attributes);
        csv.endRow();
        firstParty = null;
    }

    private static List<String> getColumnNames() {
        List<String> names = new ArrayList<>(List.of(HEADER.split(",")));
        names.addAll(AttributeColumns.getNames(AttributeColumns.PARTY_ATTRIBUTES, "buy_"));
        names.addAll(AttributeColumns.getNames(AttributeColumns.PARTY_ATTRIBUTES, "sell_"));
        return names;
    }

    private void addTime(long timestampNs) {
        if (timestampNs != lastTimestampNs) {
            lastTimestampNs = timestampNs;
            timeCell = Timestamps.format(timestampNs);
        }
        csv.addCell(timeCell);
    }

    private void addParty(Party party) {
        csv.addCell(memberCells.getOrDefault(party.session, ""));
        csv.addNumber(party.session);
        csv.addNumber(party.orderId);
        csv.addNumber(party.exchangeOrderId);
    }
}
