package com.wakefield.wex.cli.admin;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import picocli.CommandLine.Command;

/** {@code wex admin status}. */
@Command(name = "status", description = "Shows the state of the market in each partition.")
final class MarketStatusCommand extends AdminSubcommand {
    @Override
    protected boolean acceptsLaterDay() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) {
        NodeReplies<PartitionStatus> statuses =
                new Primaries(client).callPrimaries(MarketOperations.READ_STATUS, new Empty());
        TextTable table = new TextTable(
                "PARTITION",
                "DAY",
                "MARKET",
                "SYMBOLS",
                "OPEN_ORDERS",
                "TRADES",
                "HALTED_SYMBOLS",
                "BLOCKED_MEMBERS",
                "AUCTION_SYMBOLS");
        statuses.replies()
                .forEach((primary, status) -> table.addRow(
                        primary.partition(),
                        status.tradingDay(),
                        EnumNames.format(status.marketStatus()),
                        status.countListedSymbols(),
                        status.restingOrderCount(),
                        status.countTrades(),
                        String.join(",", status.listHaltedSymbols()),
                        String.join(",", status.listBlockedMembers(client.getConfig())),
                        String.join(",", status.listCollectingSymbols())));
        table.print(getOutput());
        MatcherStatuses matchers = new MatcherStatuses(statuses);
        matchers.describeDifferences(client.getStore().loadVersion().config())
                .or(() -> matchers.describeDifferences(client.getConfig()))
                .ifPresent(differences ->
                        printProgress("warning: the matchers differ from the files, until 'wex admin publish-config':"
                                + differences));
        client.getStore()
                .listEditedFiles(client.getVersion().files())
                .forEach(file -> printProgress("warning: " + file + " has unpublished edits"));
        Primaries.requireAll(statuses);
    }
}
