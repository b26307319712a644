package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.stored.StoredPartition;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import java.io.PrintWriter;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/** The entries of a journal that a recovery keeps or voids as the operator decides. */
final class JournalTail {
    private final TextTable fills =
            new TextTable("TIME", "MATCH_ID", "SESSION", "ORDER_ID", "SYMBOL", "SIDE", "QUANTITY", "PRICE");
    private int fillCount;
    private boolean hasInputs;

    private JournalTail() {}

    /** Matches the journal on {@code disk} from a snapshot up to {@code endPosition}, unless the tail is empty. */
    static JournalTail read(Disk disk, long startPosition, long endPosition) {
        JournalTail tail = new JournalTail();
        if (startPosition >= endPosition) {
            return tail;
        }
        try (MatchingEngine engine = new MatchingEngine(tail::onReport);
                JournalReader reader = StoredPartition.restoreMatcher(disk, LogSizes.DEFAULTS, startPosition, engine)) {
            while (reader.getPosition() < endPosition) {
                LogRecord entry = Objects.requireNonNull(reader.readEntry(), "the journal has changed");
                tail.hasInputs |= entry.getPosition() >= startPosition
                        && entry.getPayloadLength() > 0
                        && History.find(entry).isEmpty()
                        && !isRepeatedOpen(entry);
                engine.onEntry(entry, (timestampNs, input) -> {});
            }
        }
        return tail;
    }

    /** Returns whether it matters if the entries are kept. */
    boolean hasInputs() {
        return hasInputs;
    }

    void printFills(PrintWriter output) {
        output.println("Fills in that tail: " + fillCount);
        if (fillCount > 0) {
            fills.print(output);
        }
    }

    /** Each primary of a cluster's first day journals this while the market is open. An operator's is audited. */
    private static boolean isRepeatedOpen(LogRecord entry) {
        return ControlInputs.encodeMarketHours(true)
                        .compareTo(
                                new UnsafeBuffer(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength()))
                == 0;
    }

    private void onReport(ReportDecoder report) {
        if (hasInputs && report.reportType() == ReportType.FILLED) {
            fillCount++;
            fills.addRow(
                    Timestamps.format(report.timestampNs()),
                    report.matchId(),
                    report.session(),
                    report.orderId(),
                    Symbols.decode(report.symbol()),
                    EnumNames.format(report.side()),
                    report.quantity(),
                    Prices.format(report.price()));
        }
    }
}
