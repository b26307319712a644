package com.wakefield.wex.partition;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.OperatorCancel;
import com.wakefield.wex.protocol.control.SessionRules;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.util.List;

/** What operators ask of a partition. Only its primary answers. */
public final class MarketOperations {
    /** Journals a command unless the journal has its ID, and replies once it is saved and applied. */
    public static final Operation<Command, Outcome> EXECUTE =
            new Operation<>("execute-command", Command.class, Outcome.class);

    /** Like {@link #EXECUTE}, for a command that cancels orders. */
    public static final Operation<CancelCommand, Outcome> CANCEL_ORDERS =
            new Operation<>("cancel-orders", CancelCommand.class, Outcome.class);

    /** Like {@link #EXECUTE}. Only {@link PartitionStatus#brokenMatchIds} tells whether it had an effect. */
    public static final Operation<BreakCommand, Outcome> BREAK_TRADE =
            new Operation<>("break-trade", BreakCommand.class, Outcome.class);

    /** Answers on any day, so the client must check {@link PartitionStatus#tradingDay}. */
    public static final Operation<Empty, PartitionStatus> READ_STATUS =
            new Operation<>("read-market-status", Empty.class, PartitionStatus.class);

    public static final Operation<AuditQuery, AuditRecords> READ_AUDIT_TRAIL =
            new Operation<>("read-audit-trail", AuditQuery.class, AuditRecords.class);

    /** The most characters that a command's text may have. */
    public static final int MAX_TEXT_LENGTH = 1_000_000;

    /**
     * The {@code tradingDay} of a command that records a change which outlasts the day and is already in force. The
     * current journal takes it, also after the end of its day.
     */
    public static final int ANY_DAY = 0;

    /** The refusal of {@link #EXECUTE} after the end of the command's day. No retry can succeed. */
    public static final String DAY_ENDED_MESSAGE = "the trading day has ended; run 'wex admin next-day'";

    /**
     * One invocation of {@code wex admin}.
     *
     * @param tradingDay as YYYYMMDD, or {@link #ANY_DAY}
     * @param text what the audit trail shows
     * @param configRevision if not 0, the primary first journals the {@link ReferenceData} of this revision or a later
     *     one
     */
    public record Command(
            long commandId, int tradingDay, String text, long configRevision, List<MarketCommand> marketCommands) {
        public Command withTradingDay(int newTradingDay) {
            return new Command(commandId, newTradingDay, text, configRevision, marketCommands);
        }
    }

    /** {@code cancel} is journaled before the audit record of {@code command}. */
    public record CancelCommand(Command command, OperatorCancel cancel) {}

    /** Like {@link CancelCommand}. */
    public record BreakCommand(Command command, TradeBreak tradeBreak) {}

    /**
     * The result of a journaled command.
     *
     * @param remainingDifferences those from the files that the matcher could not adopt
     * @param tradingDay that of the journal
     * @param ended whether the command may follow the end of the day in the journal
     */
    public record Outcome(List<String> remainingDifferences, int tradingDay, boolean ended) {}

    /**
     * A partition's state after the journal up to {@code position}.
     *
     * @param tradeReportCount that of its {@code TradeLog}
     * @param canceling whether a mass cancel, a kill switch or the close is still canceling orders
     * @param auctionDue whether an auction is due or running
     * @param ended whether the journal has the end of the day, after which it takes only commands for {@link #ANY_DAY}
     */
    public record PartitionStatus(
            int tradingDay,
            long position,
            int recoveryNumber,
            MarketStatus marketStatus,
            int restingOrderCount,
            long tradeReportCount,
            boolean canceling,
            boolean auctionDue,
            boolean ended,
            List<Long> blockedMemberIds,
            List<Long> brokenMatchIds,
            List<SymbolStatus> symbols,
            List<SessionStatus> sessions) {
        /** Returns this status of {@code partition}, or throws an IllegalStateException if it is of another day. */
        public PartitionStatus requireDay(int partition, int commandDay) {
            if (tradingDay != commandDay) {
                throw new IllegalStateException("partition " + partition + " is on trading day " + tradingDay
                        + ", but the command is for " + commandDay + "; 'wex admin next-day' ran at the same time");
            }
            return this;
        }

        public long countTrades() {
            return symbols.stream().mapToLong(SymbolStatus::tradeCount).sum();
        }

        /** A broken trade and its break have a row each. */
        public long countTradeFileRows() {
            return countTrades() + 2L * brokenMatchIds.size();
        }

        public long countListedSymbols() {
            return symbols.stream().filter(status -> !status.delisted()).count();
        }

        public List<String> listHaltedSymbols() {
            return symbols.stream()
                    .filter(status -> status.halted() && !status.delisted())
                    .map(status -> Symbols.decode(status.symbol()))
                    .toList();
        }

        /** Returns the symbols that collect orders for an auction of their own. */
        public List<String> listCollectingSymbols() {
            return symbols.stream()
                    .filter(book -> book.status().isCollecting() && book.status() != marketStatus)
                    .map(book -> Symbols.decode(book.symbol()))
                    .toList();
        }

        public List<String> listBlockedMembers(ClusterConfig config) {
            return config.getMemberRules().values().stream()
                    .filter(rules -> blockedMemberIds.contains(rules.getMemberId()))
                    .map(MemberRules::member)
                    .toList();
        }
    }

    /**
     * One symbol's day so far.
     *
     * @param halted its own halt, whatever the state of the market
     * @param lastOrReferencePrice that of its last trade, unless the reference price was set later
     * @param referencePriceAtClose 0 if the symbol was delisted at the last close, and -1 if no close is recorded for
     *     it
     */
    public record SymbolStatus(
            long symbol,
            MarketStatus status,
            boolean halted,
            HaltReason haltReason,
            boolean delisted,
            long eventCount,
            long tradeCount,
            int referencePrice,
            int lastOrReferencePrice,
            int referencePriceAtClose,
            int collarBasisPoints,
            int luldTier,
            boolean restrictsShortSales,
            boolean restrictsNextDaysShortSales) {}

    /** The journaled rules of a trading session. */
    public record SessionStatus(int session, SessionRules rules) {}

    /** A journaled command. {@code timestampNs} is that of its journal entry. */
    public record AuditRecord(long commandId, long timestampNs, String operator, String text) {}

    /** Asks for the commands of {@code tradingDay}. */
    public record AuditQuery(int tradingDay) {}

    /** The day's commands, in journal order. */
    public record AuditRecords(List<AuditRecord> records) {}

    private MarketOperations() {}
}
