package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.admin.options.SymbolScope;
import com.wakefield.wex.cli.output.RowPrinter;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex admin orders}. */
@Command(
        name = "orders",
        description = "Lists open orders, native and FIX. One that opens or closes meanwhile may be missing.")
public final class OrdersCommand extends AdminSubcommand {
    private static final String[] FIELD_NAMES = {
        "member",
        "session",
        "symbol",
        "side",
        "price",
        "leaves_quantity",
        "exchange_order_id",
        "order_id",
        "first_order_id",
        "cl_ord_id"
    };

    @Option(names = "--member", paramLabel = "MEMBER", description = "Only this member's.")
    private @Nullable String member;

    @Option(names = "--symbol", paramLabel = "SYMBOL", description = "Only those in this symbol.")
    private @Nullable String symbol;

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean json;

    @Override
    protected void runCommand(AdminClient client) {
        ClusterConfig config = client.getConfig();
        TradingSessions sessions = new TradingSessions(config);
        List<Integer> partitions = symbol == null
                ? IntStream.range(0, config.getPartitionCount()).boxed().toList()
                : List.of(SymbolScope.findListing(config, symbol).partition());
        List<Integer> selectedSessions = member == null ? List.of() : sessions.listSessions(member);
        OpenOrderScan scan = new OpenOrderScan(client, sessions);
        List<OpenOrderScan.Row> orders = member != null && selectedSessions.isEmpty()
                ? List.of()
                : scan.readOrders(partitions, selectedSessions, symbol == null ? Symbols.ALL : Symbols.encode(symbol));
        RowPrinter<OpenOrderScan.Row> printer =
                new RowPrinter<>(List.of(FIELD_NAMES), (row, cells) -> writeCells(row, sessions, cells));
        if (json) {
            printer.printJson("orders", orders);
        } else {
            printer.printTable(orders);
        }
        if (!scan.getShardFailures().isEmpty()) {
            throw new PartialAnswerException("the list has every order, but lacks ClOrdIDs, because "
                    + String.join("; ", scan.getShardFailures()));
        }
    }

    private static void writeCells(OpenOrderScan.Row row, TradingSessions sessions, RowPrinter.Cells cells) {
        cells.addText(sessions.getMember(row.session()))
                .addNumber(row.session())
                .addText(Symbols.decode(row.symbol()))
                .addText(row.side() == Side.BUY ? "buy" : "sell")
                .addText(row.price() == 0 ? "" : Prices.format(row.price()))
                .addNumber(row.leavesQuantity())
                .addNumber(row.exchangeOrderId())
                .addNumber(row.orderId())
                .addNumber(row.firstOrderId())
                .addText(row.clOrdId());
    }
}
