package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.export.PartitionTrades;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.BreakCommand;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.trade.TradeBreak;
import com.wakefield.wex.protocol.trade.TradeFinder;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code wex admin break-trade}. */
@Command(name = "break-trade", description = "Breaks one of today's trades, and tells both members. No order reopens.")
final class BreakTradeCommand extends AdminSubcommand {
    /** An attempt has no effect if another break precedes it, or while an auction runs in its symbol. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    @Parameters(paramLabel = "MATCH_ID", description = "As in both fills; in FIX, SecondaryExecID (527).")
    private long matchId;

    @Override
    protected void runCommand(AdminClient client) {
        int partition = MarketRules.getPartition(matchId);
        if (matchId <= 0 || partition >= client.getConfig().getPartitionCount()) {
            throw createUnknownTradeError();
        }
        Primaries primary = new Primaries(client, index -> index == partition);
        for (int attemptCount = 0; ; attemptCount++) {
            Map.Entry<NodeConfig, PartitionStatus> status =
                    primary.waitForAuctions().entrySet().iterator().next();
            if (status.getValue().brokenMatchIds().contains(matchId)) {
                printProgress("trade " + matchId + " is broken");
                return;
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IllegalStateException("trade " + matchId + " is not broken yet; repeat the command");
            }
            journalBreak(client, primary, findTrade(client, status.getKey(), status.getValue()));
        }
    }

    private TradeBreak findTrade(AdminClient client, NodeConfig primary, PartitionStatus status) {
        TradeFinder finder = new TradeFinder(matchId, status.brokenMatchIds());
        PartitionTrades.readReports(
                client.getConfig(), primary, status, client.getOperator(), client.getTimeout(), finder);
        TradeBreak tradeBreak = finder.findBreak().orElseThrow(this::createUnknownTradeError);
        long symbol = tradeBreak.decodeFills().get(0).symbol();
        // A rename has copied the last price to another book, which the break would not reach.
        if (status.symbols().stream().anyMatch(book -> book.symbol() == symbol && book.delisted())) {
            throw new IllegalStateException("symbol " + Symbols.decode(symbol)
                    + " is delisted or renamed; undo that, break the trade, and then run set-reference-price");
        }
        return tradeBreak;
    }

    /** The other partitions get only the audit record, if they are up. */
    private void journalBreak(AdminClient client, Primaries primary, TradeBreak tradeBreak) {
        ReportDecoder fill = tradeBreak.decodeFills().get(0);
        printProgress("breaking " + fill.quantity() + " " + Symbols.decode(fill.symbol()) + " at "
                + Prices.format(fill.price()));
        MarketOperations.Command command = primary.createCommand(formatCommandLine(), 0, List.of());
        Primaries.requireAll(
                primary.callPrimaries(MarketOperations.BREAK_TRADE, new BreakCommand(command, tradeBreak)));
        new Primaries(client).callAvailablePrimaries(MarketOperations.EXECUTE, command);
    }

    private IllegalArgumentException createUnknownTradeError() {
        return new IllegalArgumentException("no trade of the current trading day has match ID " + matchId);
    }
}
