package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's journal into reports, as docs/matching.md defines.
 *
 * <p>An engine belongs to one thread at a time, and its listeners must not pass it inputs. Orders and levels are in
 * native memory, which only {@link #close()} frees. If a listener throws, the input is half applied and the engine must
 * be discarded.
 */
public final class MatchingEngine implements InputHandler, AutoCloseable {
    static {
        // Request and ReportWriter access little-endian wire fields in native byte order.
        if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
            throw new UnsupportedOperationException("the matching engine requires a little-endian processor");
        }
    }

    private final MarketState state = new MarketState();
    private final List<OrderBook> books = Collections.unmodifiableList(state.books);
    private final StartDayInputDecoder startDayInput = new StartDayInputDecoder();
    private final ListSymbolInputDecoder listSymbolInput = new ListSymbolInputDecoder();
    private final LoginInputDecoder loginInput = new LoginInputDecoder();
    private final Frame entryInput = new Frame();
    private final ReportWriter reports;
    private final Matcher matcher;
    private final MassCanceler massCanceler;
    private final RequestQueue requests;
    private boolean isClosed;

    public MatchingEngine(ReportListener listener) {
        reports = new ReportWriter(listener);
        matcher = new Matcher(state, reports);
        massCanceler = new MassCanceler(state, matcher, reports);
        requests = new RequestQueue(state, matcher, massCanceler, reports);
    }

    /**
     * Applies one input and passes its reports to the listener.
     *
     * @throws ProtocolException if {@code input} is truncated or has an unknown type
     * @throws IllegalStateException if the journal was written under another version of the rules
     */
    @Override
    public void onInput(long timestampNs, Frame input) {
        checkOpen();
        reports.setTimestampNs(timestampNs);
        queueOrApplyInput(input);
        requests.flush();
    }

    /**
     * Applies each input of a journal entry. The reports are those of {@link #onInput}, but large books are faster this
     * way.
     *
     * @param controlInputListener gets each input other than an {@code OrderInput}, once it and all earlier inputs have
     *     been applied. Only a {@code LinkProgressInput} may be passed ahead of the orders before it.
     */
    public void onEntry(LogRecord entry, InputHandler controlInputListener) {
        checkOpen();
        reports.setTimestampNs(entry.getTimestampNs());
        // LogRecord.forEachInput has many callers, so the JIT compiler would not inline its handler.
        DirectBuffer buffer = entry.getBuffer();
        int endOffset = entry.getPayloadOffset() + entry.getPayloadLength();
        for (int offset = entry.getPayloadOffset(); offset < endOffset; offset += entryInput.getLength()) {
            queueOrApplyInput(entryInput.wrap(buffer, offset));
            if (entryInput.getType() != OrderInputDecoder.TEMPLATE_ID) {
                controlInputListener.onInput(entry.getTimestampNs(), entryInput);
            }
        }
        requests.flush();
    }

    /** Returns whether the primary has to journal a {@code ContinueInput}. */
    public boolean hasUnfinishedMassCancel() {
        return !state.unfinishedMassCancels.isEmpty();
    }

    /** Returns the trading day as YYYYMMDD, or 0 before the {@code StartDayInput}. */
    public int getTradingDay() {
        return state.tradingDay;
    }

    public int getPartition() {
        return state.partition;
    }

    /** Returns the current login number of {@code session}, or 0 if it has never logged in. */
    public int getLoginNumber(int session) {
        Session found = state.findSession(session);
        return found == null ? 0 : found.loginNumber;
    }

    /** Returns the token of the current login of {@code session}, or 0. */
    public long getLoginToken(int session) {
        Session found = state.findSession(session);
        return found == null ? 0 : found.loginToken;
    }

    /** Returns the mark of {@code session}, or 0. */
    public long getHighestOrderId(int session) {
        Session found = state.findSession(session);
        return found == null ? 0 : found.highestOrderId;
    }

    /** Returns the sequence number of the latest report to {@code session}, or 0. */
    public long getLastReportSequence(int session) {
        Session found = state.findSession(session);
        return found == null ? 0 : found.lastReportSequence;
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

    /** Returns the size of the engine's native memory, which follows the peak number of resting orders. */
    public long getNativeMemoryBytes() {
        return state.memory.getAllocatedBytes();
    }

    public void setBookListener(@Nullable BookListener listener) {
        matcher.setBookListener(listener);
    }

    /** Allocates and touches memory for {@code orderCount} resting orders, so that they cause no page faults later. */
    public void reserveCapacity(int orderCount) {
        checkOpen();
        state.reserveCapacity(orderCount);
    }

    /** Writes the whole state. Engines that have applied the same inputs write the same bytes. */
    public void writeSnapshot(DataOutput output) throws IOException {
        checkOpen();
        new SnapshotCodec(state).write(output);
    }

    /**
     * Restores a snapshot into an engine that has had no input, without calling its listeners.
     *
     * @throws IOException if the snapshot is truncated, inconsistent or of another version; discard the engine then
     */
    public void readSnapshot(DataInput input) throws IOException {
        checkOpen();
        if (state.tradingDay != 0 || !books.isEmpty() || !state.getSessions().isEmpty()) {
            throw new IllegalStateException("readSnapshot requires an engine that has had no input");
        }
        new SnapshotCodec(state).read(input);
        reports.setPartition(state.partition);
    }

    /** Frees the native memory. The books then read as empty. Closing again has no effect. */
    @Override
    public void close() {
        isClosed = true;
        state.close();
    }

    private void queueOrApplyInput(Frame input) {
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            requests.add(input);
        } else if (input.getType() != LinkProgressInputDecoder.TEMPLATE_ID) {
            requests.flush();
            onControlInput(input);
            reports.flush();
        }
    }

    private void onControlInput(Frame input) {
        switch (input.getType()) {
            case ContinueInputDecoder.TEMPLATE_ID -> massCanceler.continueOldestMassCancel();
            case LoginInputDecoder.TEMPLATE_ID -> onLogin(input.decode(loginInput));
            case ListSymbolInputDecoder.TEMPLATE_ID -> onListSymbol(input.decode(listSymbolInput));
            case StartDayInputDecoder.TEMPLATE_ID -> onStartDay(input.decode(startDayInput));
            default -> throw input.createUnexpectedTypeException();
        }
    }

    private void onLogin(LoginInputDecoder input) {
        if (input.loginNumber() > getLoginNumber(input.session())) {
            Session session = state.findOrAddSession(input.session());
            session.loginNumber = input.loginNumber();
            session.loginToken = input.loginToken();
        }
    }

    private void onListSymbol(ListSymbolInputDecoder input) {
        state.findOrAddBook(input.symbol(), input.referencePrice());
    }

    private void onStartDay(StartDayInputDecoder input) {
        if (input.rulesVersion() != MarketRules.VERSION) {
            throw new IllegalStateException(
                    "journal has rulesVersion " + input.rulesVersion() + ", expected " + MarketRules.VERSION);
        }
        if (state.tradingDay == 0) {
            state.tradingDay = input.tradingDay();
            state.partition = input.partition();
            state.maxOpenOrdersPerSession = input.maxOpenOrdersPerSession();
            reports.setPartition(state.partition);
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("the matching engine is closed");
        }
    }
}
