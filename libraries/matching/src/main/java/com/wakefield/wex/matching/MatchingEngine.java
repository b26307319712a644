package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionPricer;
import com.wakefield.wex.matching.auction.AuctionRunner;
import com.wakefield.wex.matching.book.LatestIdIndex;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderIndex;
import com.wakefield.wex.matching.book.PriceTrie;
import com.wakefield.wex.matching.book.SparseOrderLists;
import com.wakefield.wex.matching.inquiry.OpenOrderReader;
import com.wakefield.wex.matching.snapshot.SnapshotCodec;
import com.wakefield.wex.matching.sweep.SweepMeter;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.PackedOrdersInputDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.SessionRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's journal into reports, as docs/matching.md defines.
 *
 * <p>An engine belongs to one thread at a time, and its listeners must not pass it inputs. Orders and levels are in
 * native memory, which only {@link #close()} frees. After an exception, an input is half applied, so the engine refuses
 * further inputs and snapshots.
 */
public final class MatchingEngine implements InputHandler, AutoCloseable {
    static {
        // Request and ReportWriter access little-endian wire fields in native byte order.
        if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
            throw new UnsupportedOperationException("the matching engine requires a little-endian processor");
        }
    }

    /**
     * The native memory of a replaced order with attributes in the sparsest book, where each has its own level and trie
     * node.
     */
    public static final int MAX_BYTES_PER_ORDER = Order.BYTES
            + OrderExtensions.BYTES
            + OrderIndex.BYTES_PER_ORDER
            + Level.BYTES
            + PriceTrie.NODE_BYTES
            + LatestIdIndex.MAX_BYTES_PER_ORDER
            + SparseOrderLists.MAX_BYTES_PER_ORDER;

    /** The native memory for sessions' arrays with a list per symbol. Further sessions get slower, sparse lists. */
    public static final long MAX_DENSE_LIST_BYTES = 64 << 20;

    private final MarketState state = new MarketState();
    private final Session unknownSession = state.createSession(0);
    private final List<OrderBook> books = Collections.unmodifiableList(state.books);
    private final Frame entryInput = new Frame();
    private final AuctionPricer auctionPricer = new AuctionPricer(state);
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents = new BookEventPublisher();
    private final MarketControl control;
    private final RequestQueue requests;
    private boolean isClosed;

    /** Set while inputs are applied, and so for good after an exception. */
    private boolean isApplying;

    public MatchingEngine(ReportListener listener) {
        this(new ReportWriter(listener::onBatch));
    }

    private MatchingEngine(ReportWriter reports) {
        this.reports = reports;
        SweepMeter sweepMeter = new SweepMeter(state, reports);
        Matcher matcher = new Matcher(state, reports, bookEvents, sweepMeter);
        StatusControl statuses = new StatusControl(state, reports, bookEvents);
        AuctionRunner auctions = new AuctionRunner(state, matcher, statuses, bookEvents);
        MassCanceler massCanceler = new MassCanceler(state, matcher, auctions, reports);
        control = new MarketControl(state, matcher, massCanceler, statuses, auctions, reports, bookEvents);
        requests = new RequestQueue(state, matcher, massCanceler, auctions, sweepMeter, reports);
    }

    /** Creates an engine that passes its reports on in batches, each of which is valid during the call. */
    public static MatchingEngine createWithBatchListener(Consumer<ReportBatch> listener) {
        return new MatchingEngine(new ReportWriter(listener));
    }

    /** Creates an engine that only numbers its reports. Its state and book events are those of any other. */
    public static MatchingEngine createWithoutReports() {
        return new MatchingEngine(new ReportWriter(null));
    }

    /**
     * Applies one input and passes its reports to the listener.
     *
     * @throws ProtocolException if {@code input} is truncated or has an unknown type
     * @throws IllegalStateException if the journal was written under an unknown version of the rules
     */
    @Override
    public void onInput(long timestampNs, Frame input) {
        beginInputs(timestampNs);
        queueOrApplyInput(input);
        endInputs();
    }

    /**
     * Applies each input of a journal entry. The reports are those of {@link #onInput}, but large books are faster this
     * way.
     *
     * @param controlInputListener gets each input other than an order, once it and all earlier inputs have been
     *     applied. Only a {@code LinkProgressInput} may be passed ahead of the orders before it.
     */
    public void onEntry(LogRecord entry, InputHandler controlInputListener) {
        beginInputs(entry.getTimestampNs());
        // LogRecord.forEachInput has many callers, so the JIT compiler would not inline its handler.
        DirectBuffer buffer = entry.getBuffer();
        entryInput.setVersion(entry.getFormatVersion());
        int endOffset = entry.getPayloadOffset() + entry.getPayloadLength();
        for (int offset = entry.getPayloadOffset(); offset < endOffset; offset += entryInput.getLength()) {
            int type = entryInput.wrap(buffer, offset).getType();
            queueOrApplyInput(entryInput);
            if (type != PackedOrdersInputDecoder.TEMPLATE_ID && type != OrderInputDecoder.TEMPLATE_ID) {
                controlInputListener.onInput(entry.getTimestampNs(), entryInput);
            }
        }
        endInputs();
    }

    /** Returns whether the primary has to journal a {@code ContinueInput}. */
    public boolean hasUnfinishedMassCancel() {
        return !state.cancelingSessions.isEmpty();
    }

    /** Returns the inputs that the primary has to journal by itself, as bits of {@link PendingWork}. */
    public int getPendingWork() {
        return (hasUnfinishedMassCancel() ? PendingWork.MASS_CANCEL_STEP : 0)
                | (state.auctions.needsStep() || state.bandedBooks.needsStep() ? PendingWork.AUCTION_STEP : 0)
                | (state.auctions.needsTimer() || state.bandedBooks.needsTimer() ? PendingWork.TIMER : 0);
    }

    /** Returns whether an auction is due or running, or the close has yet to start expiring the orders. */
    public boolean needsAuctionStep() {
        return state.auctions.needsStep();
    }

    /** Returns the journaled monotonic time, which is 0 before the first {@code TimerInput}. */
    public long getMonotonicTimeNs() {
        return state.auctions.timeNs;
    }

    public VolatilityRules getVolatilityRules() {
        return state.bandedBooks.rules;
    }

    public AuctionRules getAuctionRules() {
        return state.auctions.rules;
    }

    /** Returns what the next auction of {@code book} would do now. The result is valid until the next call. */
    public Imbalance computeImbalance(OrderBook book) {
        checkUsable();
        return auctionPricer.computeImbalance(book);
    }

    /** Returns the trading day as YYYYMMDD, or 0 before the {@code StartDayInput}. */
    public int getTradingDay() {
        return state.tradingDay;
    }

    /** Returns the journaled version of the rules, and the limits. */
    public PartitionRules getRules() {
        return state.rules;
    }

    public int getPartition() {
        return state.partition;
    }

    /** Returns the current login number of {@code session}, or 0 if it has never logged in. */
    public int getLoginNumber(int session) {
        return getSessionOrDefault(session).loginNumber;
    }

    /** Returns the token of the current login of {@code session}, or 0. */
    public long getLoginToken(int session) {
        return getSessionOrDefault(session).loginToken;
    }

    /** Returns the highest order ID that {@code session} has used or has named in a login, or 0. */
    public long getHighestOrderId(int session) {
        Session found = getSessionOrDefault(session);
        return Math.max(found.highestOrderId, found.highestRefusedOrderId);
    }

    /** Returns the mark of {@code session}: no order above it has taken effect. */
    public long getHighestSequencedOrderId(int session) {
        return getSessionOrDefault(session).highestOrderId;
    }

    /** Returns the sequence number of the latest report to {@code session}, or 0. */
    public long getLastReportSequence(int session) {
        return getSessionOrDefault(session).lastReportSequence;
    }

    public int getOpenOrderCount(int session) {
        return getSessionOrDefault(session).openOrderCount;
    }

    /** Returns the journaled rules of {@code session}, or null. */
    public @Nullable SessionRules findSessionRules(int session) {
        return getSessionOrDefault(session).rules;
    }

    /** Returns whether the journal has the name of the member of {@code session}, which fills then carry. */
    public boolean hasMemberName(int session) {
        return !getSessionOrDefault(session).getMemberName().isEmpty();
    }

    /** Returns the sessions that have journaled rules, in ascending order. */
    public List<Integer> getSessionsWithRules() {
        return state.getSessions().stream()
                .filter(session -> session.rules != null)
                .map(session -> session.id)
                .toList();
    }

    /** Returns the grace period of cancel on disconnect for the current login of {@code session}, or 0. */
    public int getGracePeriodMs(int session) {
        return getSessionOrDefault(session).gracePeriodMs;
    }

    /** Returns the lowest session above {@code previousSession} that has cancel on disconnect, or -1. */
    public int findNextCancelOnDisconnectSession(int previousSession) {
        return state.cancelOnDisconnectSessions.nextSetBit(previousSession + 1);
    }

    /** Returns the status of the market as a whole. A symbol may be halted while it is open. */
    public MarketStatus getMarketStatus() {
        return state.getMarketStatus();
    }

    /** Returns whether the market is in its pre-open, halted or not. */
    public boolean isPreOpen() {
        return state.auctions.isPreOpen;
    }

    /** Returns the lowest listing index from {@code startIndex} on whose symbol awaits an auction, or -1. */
    public int findNextCollectingBook(int startIndex) {
        return state.auctions.collectingBooks.nextSetBit(startIndex);
    }

    public List<Long> getBrokenMatchIds() {
        return List.copyOf(state.brokenMatchIds);
    }

    public List<Long> getBlockedMemberIds() {
        return List.copyOf(state.blockedMemberIds);
    }

    /** Returns whether the {@code AuditInput} of {@code commandId}, and thus the whole command, has been applied. */
    public boolean hasCommand(long commandId) {
        return state.commandIds.contains(commandId);
    }

    /** Returns {@code reportSequence}, or if a recovery has skipped that number, the number of its notice. */
    public long skipUnusedSequences(int session, long reportSequence) {
        Session found = state.findSession(session);
        return found == null ? reportSequence : found.skipUnusedSequences(reportSequence);
    }

    /** Returns the number of the last {@code RecoveryInput}, or 0. */
    public int getRecoveryNumber() {
        return state.recoveryNumber;
    }

    /** Returns the book of {@code symbol}, or null if it is not listed. */
    public @Nullable OrderBook findBook(long symbol) {
        if (isClosed) {
            // The symbol table reads native memory.
            return books.stream()
                    .filter(book -> book.getSymbol() == symbol)
                    .findFirst()
                    .orElse(null);
        }
        return state.findBook(symbol);
    }

    /** Returns a live view of the books, in listing order. */
    public List<OrderBook> getBooks() {
        return books;
    }

    public int getRestingOrderCount() {
        return state.orderIndex.getOrderCount();
    }

    /**
     * Returns whether an order has been accepted, or a recovery has skipped the IDs of orders that it may have lost.
     */
    public boolean hasUsedOrderIds() {
        return state.exchangeOrderCount > 0;
    }

    /**
     * Visits the displayed orders among {@code maxCount} order records from {@code startIndex}, which is 0 at first. An
     * order keeps its index while it rests, so inputs may be applied between the calls of one scan.
     *
     * @return the next {@code startIndex}, or -1 after the last record
     */
    public int scanOrders(int startIndex, int maxCount, OrderScanVisitor visitor) {
        return scanRecords(startIndex, maxCount, order -> {
            if (Order.isDisplayed(order)) {
                visitor.onOrder(
                        Order.getListingIndex(order),
                        Order.getExchangeOrderId(order),
                        Side.get(Order.getSide(order)),
                        Order.getPrice(order),
                        Order.getOpenQuantity(order));
            }
        });
    }

    /** Returns a reader that is valid until the next input. */
    public OpenOrderReader createOrderReader() {
        checkUsable();
        return new OpenOrderReader(state);
    }

    /** Like {@link #scanOrders}, but passes on only the order that has {@code exchangeOrderId}, displayed or not. */
    public int findOrder(long exchangeOrderId, int startIndex, int maxCount, Consumer<OpenOrder> consumer) {
        return scanRecords(startIndex, maxCount, order -> {
            if (Order.getExchangeOrderId(order) == exchangeOrderId) {
                long symbol = books.get(Order.getListingIndex(order)).getSymbol();
                consumer.accept(new OpenOrder(Order.getSession(order), Order.getFirstOrderId(order), symbol));
            }
        });
    }

    /**
     * Checks that the books, the sessions' lists and the order index agree. This reads every order, so it is for tests.
     *
     * @throws IllegalStateException with the first inconsistency
     */
    public void validateInvariants() {
        checkUsable();
        new InvariantValidator(state).validateState();
    }

    /** Returns the size of the engine's native memory, which follows the peak number of resting orders. */
    public long getNativeMemoryBytes() {
        return state.memory.getAllocatedBytes();
    }

    public void setBookListener(@Nullable BookListener listener) {
        bookEvents.setListener(listener);
    }

    /** Allocates and touches memory for {@code orderCount} resting orders, so that they cause no page faults later. */
    public void reserveCapacity(int orderCount) {
        checkUsable();
        state.reserveCapacity(orderCount);
    }

    /** Writes the whole state. Engines that have applied the same inputs write the same bytes. */
    public void writeSnapshot(DataOutput output) throws IOException {
        checkUsable();
        new SnapshotCodec(state).write(output);
    }

    /**
     * Restores a snapshot into an engine that has had no input, without calling its listeners.
     *
     * @throws IOException if the snapshot is truncated, inconsistent or of another version; discard the engine then
     */
    public void readSnapshot(DataInput input) throws IOException {
        checkUsable();
        if (state.tradingDay != 0 || !books.isEmpty() || !state.getSessions().isEmpty()) {
            throw new IllegalStateException("readSnapshot requires an engine that has had no input");
        }
        new SnapshotCodec(state).read(input);
        state.rebuildLatestIdIndexes();
        reports.setPartition(state.partition);
    }

    /** Frees the native memory. The books then read as empty. Closing again has no effect. */
    @Override
    public void close() {
        isClosed = true;
        state.close();
    }

    private int scanRecords(int startIndex, int maxCount, LongConsumer orderVisitor) {
        checkUsable();
        return state.scanRecords(startIndex, maxCount, orderVisitor);
    }

    private void beginInputs(long timestampNs) {
        checkUsable();
        isApplying = true;
        reports.setTimestampNs(timestampNs);
    }

    private void endInputs() {
        requests.flush();
        isApplying = false;
    }

    private void queueOrApplyInput(Frame input) {
        if (input.getType() == PackedOrdersInputDecoder.TEMPLATE_ID) {
            requests.addPacked(input);
        } else if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            requests.add(input);
        } else if (input.getType() != LinkProgressInputDecoder.TEMPLATE_ID) {
            requests.flush();
            control.applyInput(input);
            reports.flush();
        }
    }

    private Session getSessionOrDefault(int session) {
        return Objects.requireNonNullElse(state.findSession(session), unknownSession);
    }

    private void checkUsable() {
        if (isClosed) {
            throw new IllegalStateException("the matching engine is closed");
        }
        if (isApplying) {
            throw new IllegalStateException("the matching engine has a half-applied input");
        }
    }
}
