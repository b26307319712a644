package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.MarketCommand;
import com.wakefield.wex.config.StartOfDayFile;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.partition.MarketOperations.AuditRecords;
import com.wakefield.wex.partition.MarketOperations.Command;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Journals a primary's reference data and its operators' commands, and answers the {@link MarketOperations}. */
final class CommandService {
    private static final long COMPLETION_POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long START_OF_DAY_COMMAND_ID = 1;

    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final int tradingDay;
    private final int partition;
    private final List<MarketCommand> startOfDayCommands;
    private final Worker worker;
    private final Timer completionTimer;
    private ReferenceData referenceData;
    private @Nullable PendingCommand pendingCommand;

    private record PendingCommand(long commandId, long epoch, CompletableFuture<Empty> reply) {}

    CommandService(
            EventLoop loop, Replica<PartitionState> replica, Sequencer sequencer, ClusterConfig config, int partition) {
        this.replica = replica;
        this.sequencer = sequencer;
        this.tradingDay = config.tradingDay();
        this.partition = partition;
        this.startOfDayCommands = config.startOfDayCommands();
        this.worker = loop.createWorker("reference-data");
        this.completionTimer = loop.createTimer(this::completePendingCommand);
        this.referenceData = ReferenceData.extract(config, partition);
    }

    void registerOperations(OperationRegistry registry) {
        registry.registerAsync(MarketOperations.EXECUTE, this::executeCommand);
        registry.register(MarketOperations.READ_STATUS, (operator, request) -> readStatus());
        registry.register(
                MarketOperations.READ_AUDIT_TRAIL,
                (operator, request) ->
                        new AuditRecords(getPrimaryState().getAuditTrail().copyRecords()));
    }

    void onConfigChange(ClusterConfig config) {
        worker.submit(() -> ReferenceData.extract(config, partition), extracted -> referenceData = extracted);
    }

    /**
     * Call this after {@link Sequencer#start}. Journals what the day needs before its first order, if it is missing.
     */
    void journalStartOfDay() {
        MatchingEngine engine = replica.getStateMachine().getEngine();
        // Rules that the journal has are kept: an operator's command may be newer than this node's files.
        referenceData.emitInputs(engine, false, sequencer::appendOwnInput);
        if (!startOfDayCommands.isEmpty() && !engine.hasCommand(START_OF_DAY_COMMAND_ID)) {
            startOfDayCommands.forEach(command -> sequencer.appendOwnInput(command.encodeInput()));
            sequencer.appendOwnInput(ControlInputs.encodeAudit(START_OF_DAY_COMMAND_ID, "", StartOfDayFile.NAME));
        }
    }

    private CompletableFuture<Empty> executeCommand(String operator, Command command) {
        MatchingEngine engine = getPrimaryState().getEngine();
        if (engine.hasCommand(command.commandId())) {
            return CompletableFuture.completedFuture(new Empty());
        }
        requireExecutable(command);
        List<DirectBuffer> inputs = encodeInputs(operator, command);
        if (command.configRevision() != 0) {
            referenceData.emitInputs(engine, true, sequencer::appendOwnInput);
        }
        for (DirectBuffer input : inputs) {
            sequencer.appendOwnInput(input);
        }
        pendingCommand = new PendingCommand(command.commandId(), replica.getServingEpoch(), new CompletableFuture<>());
        completionTimer.schedule(COMPLETION_POLL_INTERVAL_NS);
        return pendingCommand.reply;
    }

    private void requireExecutable(Command command) {
        if (command.tradingDay() != tradingDay) {
            throw new OperationException("the trading day is " + tradingDay + ", not " + command.tradingDay());
        }
        if (command.text().length() > MarketOperations.MAX_TEXT_LENGTH) {
            throw new OperationException("the command exceeds " + MarketOperations.MAX_TEXT_LENGTH + " characters");
        }
        if (command.configRevision() > referenceData.revision()) {
            throw new OperationException("the node does not have configuration revision " + command.configRevision());
        }
        // The comparison with the reference data must see the inputs of every earlier command.
        if (pendingCommand != null) {
            throw new OperationException("an earlier command is not saved yet");
        }
    }

    private static List<DirectBuffer> encodeInputs(String operator, Command command) {
        List<DirectBuffer> inputs = new ArrayList<>();
        try {
            for (MarketCommand marketCommand : command.marketCommands()) {
                inputs.add(marketCommand.encodeInput());
            }
        } catch (IllegalArgumentException e) {
            throw new OperationException("invalid command: " + e.getMessage(), e);
        }
        inputs.add(ControlInputs.encodeAudit(command.commandId(), operator, command.text()));
        return inputs;
    }

    private void completePendingCommand() {
        PendingCommand command = requireNonNull(pendingCommand);
        if (!replica.canAppend(command.epoch)) {
            command.reply.completeExceptionally(new OperationException("no longer the primary"));
        } else if (replica.getStateMachine().getEngine().hasCommand(command.commandId)) {
            command.reply.complete(new Empty());
        } else {
            completionTimer.schedule(COMPLETION_POLL_INTERVAL_NS);
            return;
        }
        pendingCommand = null;
    }

    private PartitionStatus readStatus() {
        MatchingEngine engine = getPrimaryState().getEngine();
        List<SymbolStatus> symbols = new ArrayList<>();
        for (OrderBook book : engine.getBooks()) {
            symbols.add(new SymbolStatus(
                    book.getSymbol(),
                    book.isHalted(),
                    Recoveries.getOrdinal(book.getSymbolSequence()),
                    book.getTradeCount(),
                    book.getLastTradePrice()));
        }
        return new PartitionStatus(
                engine.getTradingDay(),
                replica.getAppliedPosition(),
                engine.getMarketStatus(),
                engine.getRestingOrderCount(),
                engine.hasUnfinishedMassCancel(),
                engine.getBlockedMemberIds(),
                symbols);
    }

    private PartitionState getPrimaryState() {
        if (!replica.canAppend(replica.getServingEpoch())) {
            throw new OperationException("not the primary");
        }
        return replica.getStateMachine();
    }
}
