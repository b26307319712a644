package com.wakefield.wex.cli.admin.inquiry;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.output.RowPrinter;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex admin find-order}. */
@Command(
        name = "find-order",
        sortOptions = false,
        description = "Shows each request and outcome of an order, or of a member in a time range, refusals included.")
public final class FindOrderCommand extends InquiryCommand {
    private static final String[] FIELD_NAMES = {
        "time",
        "session",
        "request",
        "report",
        "reason",
        "order_id",
        "first_order_id",
        "cl_ord_id",
        "orig_cl_ord_id",
        "symbol",
        "side",
        "quantity",
        "price",
        "leaves_quantity",
        "exchange_order_id",
        "match_id"
    };

    @Option(names = "--member", paramLabel = "MEMBER", required = true, description = "Whose sessions to search.")
    private String member = "";

    @Option(names = "--order-id", paramLabel = "N", description = "The ID of the order, or of one of its replaces.")
    private @Nullable Long orderId;

    @Option(names = "--cl-ord-id", paramLabel = "X", description = "Any ClOrdID of a FIX order.")
    private @Nullable String clOrdId;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "HH:MM[:SS[.fraction]] on the trading day in the exchange's time zone, or ISO 8601 with an offset.")
    private @Nullable String fromTime;

    @Option(names = "--to", paramLabel = "TIME", description = "The last time to include, like --from.")
    private @Nullable String toTime;

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean json;

    @Override
    void readRecords(DayRecords records) {
        ClusterConfig config = records.getConfig();
        long fromNs = fromTime == null ? 0 : parseTime(fromTime, config);
        long toNs = toTime == null ? Long.MAX_VALUE : parseTime(toTime, config);
        validateOptions(fromNs, toNs);
        TradingSessions sessions = new TradingSessions(config);
        OrderHistory history = new OrderHistory(records, sessions);
        List<OrderEvent> events = EventMerger.mergeSources(ParallelTasks.mapInParallel(
                sessions.listSessions(member),
                session -> history.findEvents(new OrderQuery(
                        config.tradingDay(),
                        session,
                        requireNonNullElse(orderId, 0L),
                        requireNonNullElse(clOrdId, ""),
                        fromNs,
                        toNs,
                        false,
                        0))));
        printEvents(events);
        List<String> warnings = history.listWarnings();
        warnings.forEach(warning -> printProgress("warning: " + warning));
        if (history.isIncomplete()) {
            throw new IllegalStateException("the answer is incomplete; the warnings name what was not searched");
        }
        // Refusals that only a node's memory or its journal's end had are no part of an earlier day's record.
        if (!warnings.isEmpty() && (events.isEmpty() || records instanceof LiveRecords)) {
            throw new PartialAnswerException("the answer has every event that took effect, but may lack refusals");
        }
        if (events.isEmpty()) {
            printProgress(member + " has no such event on trading day " + config.tradingDay());
        }
    }

    /** Returns nanoseconds since 1970. */
    static long parseTime(String text, ClusterConfig config) {
        try {
            Instant time = text.contains("T")
                    ? OffsetDateTime.parse(text).toInstant()
                    : LocalDate.parse(Integer.toString(config.tradingDay()), DateTimeFormatter.BASIC_ISO_DATE)
                            .atTime(LocalTime.parse(text.replaceFirst("^(\\d:)", "0$1")))
                            .atZone(config.settings().timeZone())
                            .toInstant();
            return Duration.between(Instant.EPOCH, time).toNanos();
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "time '" + text + "' must be like 10:02, 10:02:30.5 or 2027-01-08T15:02:00Z", e);
        }
    }

    private void validateOptions(long fromNs, long toNs) {
        boolean hasId = orderId != null || clOrdId != null;
        boolean hasRange = fromTime != null && toTime != null;
        if ((orderId != null && clOrdId != null) || !(hasId || hasRange)) {
            throw new IllegalArgumentException("give either --order-id, --cl-ord-id, or both --from and --to");
        }
        if (orderId != null && orderId <= 0) {
            throw new IllegalArgumentException("--order-id " + orderId + " is not positive");
        }
        if (clOrdId != null && !clOrdId.matches("[\\x01-\\xff]{1," + FixOrderDecoder.clOrdIdLength() + "}")) {
            throw new IllegalArgumentException(
                    "--cl-ord-id must have 1 to " + FixOrderDecoder.clOrdIdLength() + " characters of ISO 8859-1");
        }
        if (fromNs > toNs) {
            throw new IllegalArgumentException("--from " + fromTime + " is after --to " + toTime);
        }
    }

    private void printEvents(List<OrderEvent> events) {
        RowPrinter<OrderEvent> printer = new RowPrinter<>(List.of(FIELD_NAMES), FindOrderCommand::writeCells);
        if (json) {
            printer.printJson("events", events);
        } else {
            printer.printTable(events);
        }
    }

    private static void writeCells(OrderEvent event, RowPrinter.Cells cells) {
        cells.addText(Timestamps.format(event.timeNs()))
                .addNumber(event.session())
                .addText(event.request())
                .addText(event.report())
                .addText(event.reason())
                .addId(event.orderId())
                .addId(event.firstOrderId())
                .addText(event.clOrdId())
                .addText(event.origClOrdId())
                .addText(Symbols.decode(event.symbol()))
                .addText(event.side())
                .addNumber(event.quantity())
                .addText(event.price() == 0 ? "" : Prices.format(event.price()))
                .addNumber(event.leavesQuantity())
                .addId(event.exchangeOrderId())
                .addId(event.matchId());
    }
}
