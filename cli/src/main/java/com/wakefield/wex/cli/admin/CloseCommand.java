package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.export.TradeExport;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.market.MarketCommand;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code wex admin close}. */
@Command(
        name = "close",
        description = "Closes the market, runs the closing auctions, expires all orders, and exports the day's"
                + " trades.csv and prices.csv to D/days/DAY.")
final class CloseCommand extends AdminSubcommand {
    @Override
    protected void runCommand(AdminClient client) throws IOException {
        journalCommands(client, List.of(MarketCommand.forMarket(MarketCommand.Action.CLOSE)));
        getOutput().println(TradeExport.exportTrades(client, this::printProgress));
    }
}
