package com.wakefield.wex.partition;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Shows a partition's market to monitoring: its status and halts as metrics, and operators' commands as events. */
final class MarketMonitor {
    /** By command, the number of leading arguments that subscribers learn anyway. */
    private static final Map<String, Integer> PUBLIC_ARGUMENT_COUNTS = Map.of(
            "halt",
            Integer.MAX_VALUE,
            "resume",
            Integer.MAX_VALUE,
            "next-day",
            1,
            "list-symbol",
            1,
            "rename-symbol",
            2,
            "delist-symbol",
            1);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final List<String> haltedSymbols = new ArrayList<>();
    private final long startEndPosition;
    private int recordedCommandCount;
    /** Only commands halt symbols, so the pass over all books is repeated only after a command. */
    private boolean haltedSymbolsOutdated;

    MarketMonitor(EventLoop loop, Replica<PartitionState> replica) {
        this.loop = loop;
        this.replica = replica;
        this.startEndPosition = replica.getEndPosition();
    }

    /** Records the commands that were applied since the previous call, each with the time of its journal entry. */
    void recordNewCommands() {
        AuditTrail auditTrail = replica.getStateMachine().getAuditTrail();
        while (recordedCommandCount < auditTrail.getRecordCount()) {
            recordCommand(auditTrail.getRecord(recordedCommandCount++));
            haltedSymbolsOutdated = true;
        }
    }

    /** Reports nothing until the matcher has applied the journal that the replica started with, which may halt it. */
    void collectMetrics(MetricSink sink) {
        if (replica.getRole() == ReplicaRole.RECOVERING
                || replica.getAppliedPosition() < Math.min(startEndPosition, replica.getEndPosition())) {
            return;
        }
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        String status = EnumNames.format(engine.getMarketStatus());
        sink.addGauge("market_status", "1 for the partition's market status.", 1, "status", status);
        recordNewCommands();
        if (haltedSymbolsOutdated) {
            haltedSymbolsOutdated = false;
            haltedSymbols.clear();
            for (OrderBook book : engine.getBooks()) {
                if (book.isHalted()) {
                    haltedSymbols.add(Symbols.decode(book.getSymbol()));
                }
            }
        }
        for (String symbol : haltedSymbols) {
            sink.addGauge("symbol_halted", "1 for each symbol that has a halt of its own.", 1, "symbol", symbol);
        }
        if (!engine.isPreOpen()) {
            collectAwaitedAuctions(sink, engine);
        }
    }

    private static void collectAwaitedAuctions(MetricSink sink, MatchingEngine engine) {
        for (int index = engine.findNextCollectingBook(0);
                index >= 0;
                index = engine.findNextCollectingBook(index + 1)) {
            sink.addGauge(
                    "symbol_awaiting_auction",
                    "1 for each symbol that does not trade until an auction, although the market is open.",
                    1,
                    "symbol",
                    Symbols.decode(engine.getBooks().get(index).getSymbol()));
        }
    }

    /** The console needs no login, so it must not show a member's name, orders or limits. */
    static String redactArguments(String commandText) {
        List<String> words = List.of(commandText.split(" ", -1));
        return words.stream()
                .limit(1L + PUBLIC_ARGUMENT_COUNTS.getOrDefault(words.get(0), 0))
                .takeWhile(word -> !word.startsWith("-") || word.equals("--market"))
                .collect(Collectors.joining(" "));
    }

    /** The commands that a primary journals by itself at the start of a day have no operator. */
    private void recordCommand(AuditRecord command) {
        if (!command.operator().isEmpty()) {
            loop.getEventRecorder()
                    .recordSharedEvent(
                            Kind.COMMAND,
                            Long.toString(command.commandId()),
                            command.timestampNs(),
                            String.join(", by ", redactArguments(command.text()), command.operator()));
        }
    }
}
