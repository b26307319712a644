package com.wakefield.wex.load.history;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** reports.csv: the reports that trading sessions received. Drop copies would only repeat them. */
final class ReportsExport extends CsvExport {
    private static final String HEADER = "session,report,order_id,orig_order_id,symbol,symbol_sequence,side,"
            + "quantity,price,leaves_quantity,match_id,reason";

    /** The symbols with an accepted limit order, each with the first such price as its reference price. */
    private final Long2ObjectHashMap<Listing> listings = new Long2ObjectHashMap<>();

    private final AttributeDecoder attributes = new AttributeDecoder();

    ReportsExport(Path outputDirectory, boolean hasAttributes) {
        super(
                outputDirectory.resolve("reports.csv"),
                List.of(HEADER.split(",")),
                hasAttributes
                        ? Stream.of(Attribute.values()).map(Attribute::getKey).toList()
                        : List.of(),
                Predicate.not(HistoryReader::isRequest));
    }

    @Override
    long writeFile(List<? extends History> histories) {
        long rowCount = super.writeFile(histories);
        Path symbolsFile = getFile().resolveSibling(SymbolsFile.NAME);
        if (!Files.exists(symbolsFile)) {
            SymbolsFile.write(
                    symbolsFile,
                    listings.values().stream()
                            .sorted(Comparator.comparing(Listing::symbol))
                            .toList());
        }
        return rowCount;
    }

    @Override
    public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
        if (receivingSession != report.session()) {
            return;
        }
        if (report.reportType() == ReportType.ACCEPTED
                && report.price() != 0
                && !listings.containsKey(report.symbol())) {
            listings.put(
                    report.symbol(),
                    new Listing(Symbols.decode(report.symbol()), report.price(), 1, NodeConfig.NO_PARTITION));
        }
        boolean isEvent = report.symbolSequence() != 0;
        csv.addNumber(report.session());
        csv.addOptionalEnum(report.reportType());
        csv.addOptionalNumber(report.orderId());
        csv.addOptionalNumber(isEvent ? getReplacedOrderId(report) : report.firstOrderId());
        csv.addSymbol(report.symbol());
        csv.addOptionalNumber(report.symbolSequence());
        csv.addSide(report.side());
        csv.addNumber(report.quantity());
        csv.addOptionalPrice(report.price());
        csv.addNumber(report.leavesQuantity());
        csv.addOptionalNumber(report.matchId());
        csv.addOptionalEnum(report.reason() == Reason.NONE ? null : report.reason());
        if (hasAttributes) {
            attributes.wrap(report);
            for (Attribute attribute : Attribute.values()) {
                csv.addOptionalText(attributes.formatValue(attribute));
            }
        }
        csv.endRow();
    }

    private static long getReplacedOrderId(ReportDecoder event) {
        return event.reportType() == ReportType.REPLACED ? event.previousOrderId() : 0;
    }
}
