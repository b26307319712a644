package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.cli.admin.AdminSubcommand;
import com.wakefield.wex.cli.admin.SymbolScope;
import com.wakefield.wex.cli.output.BufferedOutput;
import com.wakefield.wex.cli.output.JsonList;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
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

    /** The table is streamed, so a longer value moves the rest of its row. */
    private static final int[] COLUMN_WIDTHS = {12, 7, 8, 4, 9, 15, 17, 16, 16, 0};

    @Option(names = "--member", paramLabel = "MEMBER", description = "Only this member's.")
    private @Nullable String member;

    @Option(names = "--symbol", paramLabel = "SYMBOL", description = "Only those in this symbol.")
    private @Nullable String symbol;

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean json;

    private final Long2ObjectHashMap<String> symbolTexts = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<String> priceTexts = new Int2ObjectHashMap<>();

    @Override
    protected void runCommand(AdminClient client) {
        ClusterConfig config = client.getConfig();
        TradingSessions sessions = new TradingSessions(config);
        List<Integer> partitions = symbol == null
                ? IntStream.range(0, config.getPartitionCount()).boxed().toList()
                : List.of(SymbolScope.findListing(config, symbol).partition());
        List<Integer> selectedSessions = member == null ? List.of() : sessions.listSessions(member);
        OpenOrderScan scan = new OpenOrderScan(new LiveRecords(client), sessions);
        List<List<OpenOrderScan.Row>> orders = member != null && selectedSessions.isEmpty()
                ? List.of()
                : scan.readOrders(partitions, selectedSessions, symbol == null ? Symbols.ALL : Symbols.encode(symbol));
        if (json) {
            JsonList list = new JsonList(getOutput(), "orders", FIELD_NAMES);
            forEachRow(orders, sessions, list::addObject);
            list.finishList();
        } else {
            BufferedOutput output = new BufferedOutput(getOutput());
            printRow(
                    output,
                    Arrays.stream(FIELD_NAMES)
                            .map(name -> name.toUpperCase(Locale.ROOT))
                            .toArray());
            forEachRow(orders, sessions, values -> printRow(output, values));
            output.flush();
        }
        scan.getShardFailures().forEach(failure -> printProgress("warning: ClOrdIDs are missing, because " + failure));
    }

    private void forEachRow(
            List<List<OpenOrderScan.Row>> orders, TradingSessions sessions, Consumer<Object[]> consumer) {
        for (List<OpenOrderScan.Row> rows : orders) {
            String sessionMember = sessions.getMember(rows.get(0).session());
            for (OpenOrderScan.Row row : rows) {
                consumer.accept(new Object[] {
                    sessionMember,
                    row.session(),
                    symbolTexts.computeIfAbsent(row.symbol(), (long key) -> Symbols.decode(key)),
                    row.side() == Side.BUY ? "buy" : "sell",
                    row.price() == 0 ? "" : priceTexts.computeIfAbsent(row.price(), (int key) -> Prices.format(key)),
                    row.leavesQuantity(),
                    row.exchangeOrderId(),
                    row.orderId(),
                    row.firstOrderId(),
                    row.clOrdId()
                });
            }
        }
    }

    private static void printRow(BufferedOutput output, Object[] values) {
        StringBuilder line = output.getBuilder();
        for (int column = 0; column < values.length; column++) {
            int endIndex = line.length() + COLUMN_WIDTHS[column];
            if (values[column] instanceof Number number) {
                line.append(number.longValue());
            } else {
                String text = (String) values[column];
                line.append(
                        text.isEmpty()
                                ? "-"
                                : column == values.length - 1 ? TextTable.replaceControlCharacters(text) : text);
            }
            if (column < values.length - 1) {
                line.append(" ".repeat(Math.max(0, endIndex - line.length()) + 2));
            }
        }
        output.endLine();
    }
}
