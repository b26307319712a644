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
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Journals a primary's reference data and its operators' commands, and answers the {@link MarketOperations}. */
final class CommandService {
    private static final Logger LOG = LoggerFactory.getLogger(CommandService.class);

    /** Bounds how long the comparison with the reference data delays orders. */
    private static final int ITEMS_PER_STEP = 32;

    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long START_OF_DAY_COMMAND_ID = 1;

    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final int tradingDay;
    private final int partition;
    private final List<MarketCommand> startOfDayCommands;
    private final Worker worker;
    private final Timer stepTimer;
    private ReferenceData referenceData;
    private @Nullable PendingCommand pendingCommand;

    /** {@code items} and then {@code inputs} remain to be journaled. */
    private record PendingCommand(
            long commandId,
            long epoch,
            Iterator<ReferenceData.Item> items,
            Iterator<DirectBuffer> inputs,
            CompletableFuture<Empty> reply) {}

    CommandService(
            EventLoop loop, Replica<PartitionState> replica, Sequencer sequencer, ClusterConfig config, int partition) {
        this.replica = replica;
        this.sequencer = sequencer;
        this.tradingDay = config.tradingDay();
        this.partition = partition;
        this.startOfDayCommands = config.startOfDayCommands();
        this.worker = loop.createWorker("reference-data");
        this.stepTimer = loop.createTimer(this::continuePendingCommand);
        this.referenceData = ReferenceData.extract(config, partition);
        // Loads the encoders' classes, which would otherwise pause the matcher at the first command.
        for (MarketCommand.Action action : MarketCommand.Action.values()) {
            MarketCommand.forMarket(action).encodeInput();
        }
        ControlInputs.encodeAudit(0, "", "");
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
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        // Rules that the journal has are kept: an operator's command may be newer than this node's files.
        int differenceCount = 0;
        for (ReferenceData.Item item : referenceData.items()) {
            if (item.isEqualIn(engine)) {
                continue;
            }
            if (item.isMissingIn(engine)) {
                sequencer.appendOwnInput(item.input());
            } else {
                differenceCount++;
            }
        }
        if (differenceCount > 0) {
            LOG.warn(
                    "{} journaled collars or limits differ from the files; 'wex admin publish-config' applies the files",
                    differenceCount);
        }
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
        pendingCommand = new PendingCommand(
                command.commandId(),
                replica.getServingEpoch(),
                command.configRevision() == 0
                        ? Collections.emptyIterator()
                        : referenceData.items().iterator(),
                encodeInputs(operator, command).iterator(),
                new CompletableFuture<>());
        stepTimer.schedule(0);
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

    private void continuePendingCommand() {
        PendingCommand command = requireNonNull(pendingCommand);
        if (!replica.canAppend(command.epoch)) {
            command.reply.completeExceptionally(new OperationException("no longer the primary"));
            pendingCommand = null;
        } else if (replica.getDrainedStateMachine().getEngine().hasCommand(command.commandId)) {
            command.reply.complete(new Empty());
            pendingCommand = null;
        } else {
            journalNextInputs(command);
            stepTimer.schedule(STEP_INTERVAL_NS);
        }
    }

    private void journalNextInputs(PendingCommand command) {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        for (int count = 0; count < ITEMS_PER_STEP && command.items.hasNext(); count++) {
            ReferenceData.Item item = command.items.next();
            if (!item.isEqualIn(engine)) {
                sequencer.appendOwnInput(item.input());
            }
        }
        while (!command.items.hasNext() && command.inputs.hasNext()) {
            sequencer.appendOwnInput(command.inputs.next());
        }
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
        return replica.getDrainedStateMachine();
    }
}
