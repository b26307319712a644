package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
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

    private static final Session UNKNOWN_SESSION = new Session(0);

    private final MarketState state = new MarketState();
    private final List<OrderBook> books = Collections.unmodifiableList(state.books);
    private final Frame entryInput = new Frame();
    private final ReportWriter reports;
    private final Matcher matcher;
    private final MarketControl control;
    private final RequestQueue requests;
    private boolean isClosed;

    public MatchingEngine(ReportListener listener) {
        reports = new ReportWriter(listener);
        matcher = new Matcher(state, reports);
        MassCanceler massCanceler = new MassCanceler(state, matcher, reports);
        control = new MarketControl(state, massCanceler, reports);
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
        entryInput.setVersion(entry.getFormatVersion());
        int endOffset = entry.getPayloadOffset() + entry.getPayloadLength();
        int offset = requests.addConsecutive(buffer, entry.getPayloadOffset(), endOffset);
        while (offset < endOffset) {
            queueOrApplyInput(entryInput.wrap(buffer, offset));
            if (entryInput.getType() != OrderInputDecoder.TEMPLATE_ID) {
                controlInputListener.onInput(entry.getTimestampNs(), entryInput);
            }
            offset = requests.addConsecutive(buffer, offset + entryInput.getLength(), endOffset);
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
        return getSessionOrDefault(session).loginNumber;
    }

    /** Returns the token of the current login of {@code session}, or 0. */
    public long getLoginToken(int session) {
        return getSessionOrDefault(session).loginToken;
    }

    /** Returns the mark of {@code session}, or 0. */
    public long getHighestOrderId(int session) {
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
        return state.getRecoveryNumber();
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
        control.setBookListener(listener);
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
            control.applyInput(input);
            reports.flush();
        }
    }

    private Session getSessionOrDefault(int session) {
        return Objects.requireNonNullElse(state.findSession(session), UNKNOWN_SESSION);
    }

    private void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("the matching engine is closed");
        }
    }
}
