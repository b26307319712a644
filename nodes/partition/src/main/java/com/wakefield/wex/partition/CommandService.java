package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnds;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.admin.inquiry.TradingDays;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.partition.MarketOperations.AuditRecords;
import com.wakefield.wex.partition.MarketOperations.Command;
import com.wakefield.wex.partition.MarketOperations.Outcome;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.partition.admin.OrderFinder;
import com.wakefield.wex.partition.admin.OrderIdIndex;
import com.wakefield.wex.partition.admin.OrderIdIndexer;
import com.wakefield.wex.partition.admin.ReportSearch;
import com.wakefield.wex.partition.trades.TradeService;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.search.OutputSearcher;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Journals a primary's reference data and its operators' commands, and answers the {@link MarketOperations}. */
final class CommandService {
    private static final Logger LOG = LoggerFactory.getLogger(CommandService.class);

    /** Bounds how long a change of the reference data delays orders. */
    private static final int INPUTS_PER_STEP = 32;

    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /**
     * Keeps the comparison out of a failover, and gives the command that has changed the files time to journal them.
     */
    private static final long COMPARISON_DELAY_NS = SECONDS.toNanos(2);

    /**
     * These cause no report or feed event in a closed market, so they may follow the end of the day. The next day takes
     * the reference data and the halts of renamed symbols from the files.
     */
    private static final Set<MarketCommand.Action> ACTIONS_WITHOUT_OUTPUT =
            Set.of(MarketCommand.Action.BLOCK, MarketCommand.Action.UNBLOCK, MarketCommand.Action.SET_REFERENCE_PRICE);

    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final int tradingDay;
    private final int partition;
    private final List<MarketCommand> startOfDayCommands;
    private final OrderFinder orderFinder;
    private final OutputSearcher outputSearcher;
    private final OrderIdIndexer orderIdIndexer;
    private final Worker worker;
    private final Timer stepTimer;
    private final Timer comparisonTimer;
    private ReferenceData referenceData;
    private int differenceCount;
    private @Nullable PendingCommand pendingCommand;

    /** {@code referenceInputs} and then {@code commandInputs} remain to be journaled. */
    private record PendingCommand(
            long commandId,
            long epoch,
            Queue<List<DirectBuffer>> referenceInputs,
            Queue<DirectBuffer> commandInputs,
            Outcome outcome,
            CompletableFuture<Outcome> reply) {}

    CommandService(
            EventLoop loop,
            Disk disk,
            Replica<PartitionState> replica,
            Sequencer sequencer,
            ClusterConfig config,
            int partition) {
        this.replica = replica;
        this.sequencer = sequencer;
        this.tradingDay = config.tradingDay();
        this.partition = partition;
        this.startOfDayCommands = config.startOfDayCommands();
        this.orderFinder =
                new OrderFinder(loop, tradingDay, () -> getPrimaryState().getEngine());
        this.outputSearcher = new OutputSearcher(loop, replica.getOutputLog());
        this.orderIdIndexer = new OrderIdIndexer(
                loop,
                replica.getOutputLog(),
                replica::getEndPosition,
                OrderIdIndex.createEmpty(loop.getIoScheduler().createPacedDisk(disk)));
        this.worker = loop.createWorker("reference-data");
        this.stepTimer = loop.createTimer(this::continuePendingCommand);
        this.comparisonTimer = loop.createTimer(this::reportDifferences);
        this.referenceData = ReferenceData.extract(config, partition);
        // Loads the encoders' classes, which would otherwise pause the matcher at the first command.
        for (MarketCommand.Action action : MarketCommand.Action.values()) {
            new MarketCommand(action, "1", 1).encodeInput();
        }
        ControlInputs.encodeAudit(0, "", "");
    }

    void registerOperations(OperationRegistry registry) {
        registry.registerAsync(
                MarketOperations.EXECUTE, (operator, command) -> executeCommand(operator, command, List.of()));
        registry.registerAsync(
                MarketOperations.CANCEL_ORDERS,
                (operator, request) -> executeCommand(
                        operator, request.command(), List.of(request.cancel().encodeInput())));
        registry.registerAsync(
                MarketOperations.BREAK_TRADE,
                (operator, request) -> executeCommand(
                        operator,
                        request.command(),
                        List.of(request.tradeBreak().encodeInput())));
        orderFinder.registerOperations(registry);
        registry.registerAsync(OrderQuery.SEARCH, (operator, query) -> {
            query.requireValid(tradingDay);
            return outputSearcher.submit(
                    new ReportSearch(getPrimaryState(), orderIdIndexer.getIndex(), query)::readPage);
        });
        new TradeService(
                        replica,
                        tradingDay,
                        () -> replica.getDrainedStateMachine().getTradeLog())
                .registerOperations(registry);
        registry.register(
                DeliveryOperations.READ_STREAM_ENDS, (operator, request) -> readStreamEnds(request.sessions()));
        registry.register(MarketOperations.READ_STATUS, (operator, request) -> readStatus());
        registry.register(MarketOperations.READ_AUDIT_TRAIL, (operator, query) -> {
            TradingDays.requireSameDay(tradingDay, query.tradingDay());
            return new AuditRecords(getPrimaryState().getAuditTrail().copyRecords());
        });
    }

    void collectMetrics(MetricSink sink) {
        sink.addGauge(
                "reference_data_differences",
                "On a primary, the listings and sessions in which the published files differ from its matcher.",
                isPrimary() ? differenceCount : 0);
    }

    void onConfigChange(ClusterConfig config) {
        worker.submit(() -> ReferenceData.extract(config, partition), extracted -> {
            referenceData = extracted;
            comparisonTimer.schedule(COMPARISON_DELAY_NS);
        });
    }

    /**
     * Call this after {@link Sequencer#start}. Journals what the day needs before its first order, if it is missing.
     */
    void journalStartOfDay() {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        boolean opensMarket =
                startOfDayCommands.isEmpty() && engine.getMarketStatus() != MarketStatus.CLOSED && !engine.isPreOpen();
        boolean lacksCommands = !startOfDayCommands.isEmpty() && !engine.hasCommand(ReservedCommandIds.START_OF_DAY);
        MarketCommand close = MarketCommand.forMarket(MarketCommand.Action.CLOSE);
        if (lacksCommands && startOfDayCommands.contains(close)) {
            // Otherwise feeds could show each symbol as trading between its listing and the commands.
            sequencer.appendOwnInput(close.encodeInput());
        }
        referenceData.listMissingInputs(engine).forEach(sequencer::appendOwnInput);
        if (opensMarket) {
            // A new cluster's matcher is open already, but ITCH announces market hours only at this input.
            sequencer.appendOwnInput(ControlInputs.encodeMarketHours(true));
        } else if (lacksCommands) {
            startOfDayCommands.forEach(command -> sequencer.appendOwnInput(command.encodeInput()));
            sequencer.appendOwnInput(
                    ControlInputs.encodeAudit(ReservedCommandIds.START_OF_DAY, "", StartOfDayFile.NAME));
        }
        differenceCount = 0;
        comparisonTimer.schedule(COMPARISON_DELAY_NS);
    }

    private void reportDifferences() {
        if (pendingCommand != null) {
            comparisonTimer.schedule(COMPARISON_DELAY_NS);
        } else if (isPrimary()) {
            compareReferenceData((status, differences) -> {
                differenceCount = differences.size();
                if (differenceCount > 0) {
                    LOG.error(
                            "the matcher differs from the published files, and keeps the journaled values (1 of {}): {};"
                                    + " run 'wex admin publish-config'",
                            differenceCount,
                            differences.get(0).description());
                }
            });
        }
    }

    private void compareReferenceData(BiConsumer<PartitionStatus, List<ReferenceData.Difference>> onComplete) {
        PartitionStatus status = readStatus();
        ReferenceData files = referenceData;
        worker.submit(() -> files.listDifferences(status), differences -> onComplete.accept(status, differences));
    }

    private CompletableFuture<Outcome> executeCommand(String operator, Command command, List<DirectBuffer> cancels) {
        MatchingEngine engine = getPrimaryState().getEngine();
        if (command.tradingDay() != tradingDay && command.tradingDay() != MarketOperations.ANY_DAY) {
            throw new OperationException("the trading day is " + tradingDay + ", not " + command.tradingDay());
        }
        boolean hasEnded = engine.hasCommand(ReservedCommandIds.END_OF_DAY);
        if (engine.hasCommand(command.commandId())) {
            return CompletableFuture.completedFuture(new Outcome(List.of(), tradingDay, hasEnded));
        }
        if (hasEnded && command.tradingDay() != MarketOperations.ANY_DAY) {
            throw new OperationException(MarketOperations.DAY_ENDED_MESSAGE);
        }
        requireExecutable(command, engine);
        PendingCommand pending = new PendingCommand(
                command.commandId(),
                replica.getServingEpoch(),
                new ArrayDeque<>(),
                encodeInputs(operator, command, cancels, hasEnded),
                new Outcome(new ArrayList<>(), tradingDay, hasEnded),
                new CompletableFuture<>());
        pendingCommand = pending;
        if (command.configRevision() == 0 || hasEnded) {
            stepTimer.schedule(0);
        } else {
            compareReferenceData((status, differences) -> {
                addDifferences(pending, status.marketStatus(), differences);
                stepTimer.schedule(0);
            });
        }
        return pending.reply;
    }

    private void requireExecutable(Command command, MatchingEngine engine) {
        if (command.text().length() > MarketOperations.MAX_TEXT_LENGTH) {
            throw new OperationException("the command exceeds " + MarketOperations.MAX_TEXT_LENGTH + " characters");
        }
        if (command.configRevision() > referenceData.config().revision()) {
            throw new OperationException("the node does not have configuration revision " + command.configRevision());
        }
        // The market's status and the comparison with the files must reflect the inputs of every earlier command.
        if (pendingCommand != null) {
            throw new OperationException("an earlier command is not saved yet");
        }
        // The matcher would ignore an open, and the closing auctions must precede the end of the day.
        if (engine.getMarketStatus() == MarketStatus.CLOSED && engine.needsAuctionStep()) {
            throw new OperationException("the closing auctions have not finished");
        }
        boolean needsClosedMarket = command.commandId() == ReservedCommandIds.END_OF_DAY
                || command.marketCommands().stream()
                        .anyMatch(marketCommand -> setsPriceOfUnhaltedSymbol(marketCommand, engine));
        if (needsClosedMarket && engine.getMarketStatus() != MarketStatus.CLOSED) {
            throw new OperationException("the market is not closed");
        }
    }

    private static boolean setsPriceOfUnhaltedSymbol(MarketCommand command, MatchingEngine engine) {
        if (command.action() != MarketCommand.Action.SET_REFERENCE_PRICE) {
            return false;
        }
        return engine.getBooks().stream()
                .anyMatch(book -> book.getStatus() != MarketStatus.HALTED
                        && Symbols.decode(book.getSymbol()).equals(command.target()));
    }

    private static Queue<DirectBuffer> encodeInputs(
            String operator, Command command, List<DirectBuffer> cancels, boolean hasEnded) {
        Queue<DirectBuffer> inputs = new ArrayDeque<>(cancels);
        try {
            for (MarketCommand marketCommand : command.marketCommands()) {
                if (marketCommand.action() == MarketCommand.Action.RENUMBER) {
                    throw new IllegalArgumentException("only the start of a day can renumber");
                }
                if (!hasEnded || ACTIONS_WITHOUT_OUTPUT.contains(marketCommand.action())) {
                    inputs.add(marketCommand.encodeInput());
                }
            }
        } catch (IllegalArgumentException e) {
            throw new OperationException("invalid command: " + e.getMessage(), e);
        }
        inputs.addAll(AuditTrail.encodeRecords(command.commandId(), operator, command.text()));
        return inputs;
    }

    private static void addDifferences(
            PendingCommand command, MarketStatus marketStatus, List<ReferenceData.Difference> differences) {
        for (ReferenceData.Difference difference : differences) {
            if (difference.isApplicable(marketStatus)) {
                command.referenceInputs.add(difference.inputs());
            } else {
                command.outcome.remainingDifferences().add(difference.describeRefusal());
            }
        }
    }

    private void continuePendingCommand() {
        PendingCommand command = requireNonNull(pendingCommand);
        if (!replica.canAppend(command.epoch)) {
            command.reply.completeExceptionally(new OperationException("no longer the primary"));
        } else if (replica.getDrainedStateMachine().getEngine().hasCommand(command.commandId)) {
            command.reply.complete(command.outcome);
        } else {
            journalNextInputs(command);
            stepTimer.schedule(STEP_INTERVAL_NS);
            return;
        }
        pendingCommand = null;
    }

    private void journalNextInputs(PendingCommand command) {
        for (int count = 0; count < INPUTS_PER_STEP && !command.referenceInputs.isEmpty(); ) {
            // No order may come between the inputs of one difference.
            List<DirectBuffer> inputs = command.referenceInputs.remove();
            inputs.forEach(sequencer::appendOwnInput);
            count += inputs.size();
            comparisonTimer.schedule(COMPARISON_DELAY_NS);
        }
        while (command.referenceInputs.isEmpty() && !command.commandInputs.isEmpty()) {
            sequencer.appendOwnInput(command.commandInputs.remove());
        }
    }

    private PartitionStatus readStatus() {
        MatchingEngine engine = getPrimaryState().getEngine();
        List<SymbolStatus> symbols = new ArrayList<>();
        for (OrderBook book : engine.getBooks()) {
            symbols.add(new SymbolStatus(
                    book.getSymbol(),
                    book.getStatus(),
                    book.isHalted(),
                    book.getOwnHaltReason(),
                    book.isDelisted(),
                    Recoveries.getOrdinal(book.getSymbolSequence()),
                    book.getTradeCount(),
                    book.getReferencePrice(),
                    book.getLastOrReferencePrice(),
                    book.referencePriceAtClose,
                    book.getCollarBasisPoints(),
                    book.getLuldTier(),
                    book.shortSales.isInEffect(),
                    book.shortSales.isTriggeredToday()));
        }
        List<MarketOperations.SessionStatus> sessions = new ArrayList<>();
        for (int session : engine.getSessionsWithRules()) {
            sessions.add(new MarketOperations.SessionStatus(session, requireNonNull(engine.findSessionRules(session))));
        }
        return new PartitionStatus(
                tradingDay,
                replica.getAppliedPosition(),
                Recoveries.getRecoveryNumber(replica.getAppliedEpoch()),
                engine.getMarketStatus(),
                engine.getRestingOrderCount(),
                getPrimaryState().getTradeLog().getReportCount(),
                engine.hasUnfinishedMassCancel(),
                engine.needsAuctionStep(),
                engine.hasCommand(ReservedCommandIds.END_OF_DAY),
                engine.getBlockedMemberIds(),
                engine.getBrokenMatchIds(),
                symbols,
                sessions);
    }

    private StreamEnds readStreamEnds(List<Integer> sessions) {
        MatchingEngine engine = getPrimaryState().getEngine();
        return new StreamEnds(sessions.stream()
                .filter(session -> session > 0 && engine.getLastReportSequence(session) > 0)
                .map(session -> new StreamEnd(session, partition, engine.getLastReportSequence(session)))
                .toList());
    }

    private boolean isPrimary() {
        return replica.canAppend(replica.getServingEpoch());
    }

    private PartitionState getPrimaryState() {
        if (!isPrimary()) {
            throw new OperationException("not the primary");
        }
        return replica.getDrainedStateMachine();
    }
}
