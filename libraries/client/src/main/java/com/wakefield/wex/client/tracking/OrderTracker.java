package com.wakefield.wex.client.tracking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.StreamPositions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.client.tracking.CheckpointStore.Checkpoint;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TradingSession} that keeps its open orders, unanswered requests and the day's positions, and numbers its
 * orders. A drop copy's tracker has those of all its member's sessions. Use it only on the thread of its event loop.
 *
 * <p>All of that is derived from the day's reports. A new process replays them, from its last checkpoint if it has a
 * checkpoint directory. If the exchange declares reports void, the tracker replays the day again.
 */
public final class OrderTracker implements AutoCloseable {
    private static final long CHECKPOINT_INTERVAL_NS = SECONDS.toNanos(5);
    private static final long LISTING_POLL_INTERVAL_NS = MILLISECONDS.toNanos(5);

    /** Gets each report after the tracker has applied it. */
    @FunctionalInterface
    public interface Listener extends SessionListener {
        /** Reports were void, so all orders and positions are discarded. The day's valid reports follow. */
        default void onReset() {}
    }

    private final EventLoop loop;
    private final SessionOptions options;
    private final Listener listener;
    private final @Nullable CheckpointStore checkpoints;
    private final Long2ObjectHashMap<TrackedOrder> ordersByRequestId = new Long2ObjectHashMap<>();

    /** The requests that got UNAVAILABLE while the reports of an earlier copy could still follow. */
    private final LongHashSet undecidedRequestIds = new LongHashSet();

    private final Timer resetTimer;
    private final Timer checkpointTimer;
    private TradingSession session;
    private Portfolio portfolio = new Portfolio();
    private StreamPositions appliedPositions = new StreamPositions();
    private int portfolioDay;
    private int sessionId;
    private boolean hasVoidReports;
    private boolean hasChangedSinceCheckpoint;

    /** Creates a tracker without checkpoints. The {@code replayStart} and positions of {@code options} are ignored. */
    public OrderTracker(EventLoop loop, SessionOptions options, Listener listener) {
        this(loop, options, (Disk) null, listener);
    }

    /** Creates a tracker that writes a checkpoint to {@code checkpointDirectory} every 5 s, in the background. */
    public OrderTracker(EventLoop loop, SessionOptions options, Path checkpointDirectory, Listener listener) {
        this(loop, options, new FileSystemDisk(checkpointDirectory), listener);
    }

    /** Creates a tracker with its checkpoints on {@code disk}, if that is not null. */
    public OrderTracker(EventLoop loop, SessionOptions options, @Nullable Disk disk, Listener listener) {
        this.loop = loop;
        this.options = options;
        this.listener = listener;
        checkpoints = disk == null
                ? null
                : new CheckpointStore(loop, disk, options.credentials().username());
        resetTimer = loop.createTimer(this::resetIfAnswered);
        checkpointTimer = loop.createTimer(this::writeCheckpoint);
        Optional<Checkpoint> checkpoint = Optional.ofNullable(checkpoints).flatMap(CheckpointStore::readCheckpoint);
        List<StreamPosition> positions =
                checkpoint.map(Checkpoint::streamPositions).orElse(List.of());
        if (checkpoint.isPresent()) {
            portfolio = checkpoint.get().portfolio();
            portfolioDay = checkpoint.get().tradingDay();
            positions.forEach(
                    stream -> appliedPositions.set(stream.session(), stream.partition(), stream.lastReportSequence()));
        }
        session = new TradingSession(loop, options.withReplay(ReplayStart.START_OF_DAY, positions), new Events());
        if (checkpoints != null) {
            checkpointTimer.scheduleRepeating(CHECKPOINT_INTERVAL_NS);
        }
    }

    /** Returns whether the session is logged in, and the orders and positions are complete. */
    public boolean isReady() {
        return session.isCaughtUp() && !hasVoidReports;
    }

    /** Returns the session, for other requests, whose effects are tracked too. A reset replaces it. */
    public TradingSession getSession() {
        return session;
    }

    /** Returns the orders that are open or whose enter is unanswered, oldest first. */
    public List<TrackedOrder> getOrders() {
        return portfolio.getOrders();
    }

    public List<TrackedOrder> getOrders(long symbol) {
        return portfolio.getOrders(symbol);
    }

    /** Returns the shares bought less those sold on this trading day, without broken trades. */
    public long getPosition(long symbol) {
        return portfolio.getPosition(symbol);
    }

    /** Returns each {@link #getPosition} that is not 0, by symbol. */
    public Map<Long, Long> getPositions() {
        return portfolio.getPositions();
    }

    /** Enters a limit order for the day. Requires {@link #isReady}. */
    public TrackedOrder enter(long symbol, Side side, int quantity, int price) {
        return enter(symbol, side, quantity, price, TimeInForce.DAY, OrderFlags.NONE, Attributes.NONE);
    }

    /** Enters a limit order. Requires {@link #isReady}. */
    public TrackedOrder enter(
            long symbol,
            Side side,
            int quantity,
            int price,
            TimeInForce timeInForce,
            int flags,
            Attributes attributes) {
        requireReady();
        TrackedOrder order = new TrackedOrder(sessionId, session.getNextOrderId(), symbol, side, price, quantity);
        order.setTerms(timeInForce, flags);
        addRequest(
                session.enter(order.getFirstOrderId(), symbol, side, quantity, price, timeInForce, flags, attributes),
                order);
        portfolio.addOrder(order);
        return order;
    }

    /** Asks for {@code leavesQuantity} open shares, less any that trade meanwhile. Requires {@link #isReady}. */
    public void replace(TrackedOrder order, int leavesQuantity, int price) {
        requireReady();
        int totalQuantity = Math.addExact(order.getExecutedQuantity(), leavesQuantity);
        addRequest(
                session.replace(
                        session.getNextOrderId(), order.getFirstOrderId(), order.getSymbol(), totalQuantity, price),
                order);
    }

    public void cancel(TrackedOrder order) {
        long requestId = session.cancel(order.getFirstOrderId(), order.getSymbol());
        addRequest(requestId, order);
        order.onCancel(requestId);
    }

    /**
     * Sends the requests that leave exactly one post-only order on {@code side}, or none if {@code quantity} is 0. It
     * replaces an order only if this object has entered it as post-only for the day, and cancels all others.
     *
     * @return false if the tracker is not ready or a request on that side is unanswered. It then sends only the cancels
     *     for a {@code quantity} of 0. A request can also be refused, so call it again periodically
     */
    public boolean setQuote(long symbol, Side side, int quantity, int price) {
        List<TrackedOrder> orders = getOrders(symbol).stream()
                .filter(order -> order.getSide() == side)
                .toList();
        if (!isReady() || orders.stream().anyMatch(TrackedOrder::isPending)) {
            // One partition's outage must not leave the quotes in the others.
            if (quantity == 0 && session.isLoggedIn()) {
                orders.stream().filter(order -> !order.hasPendingCancel()).forEach(this::cancel);
            }
            return false;
        }

        Optional<TrackedOrder> quote = orders.stream()
                .filter(order -> quantity != 0 && order.isQuote())
                .findFirst();
        orders.stream().filter(order -> order != quote.orElse(null)).forEach(this::cancel);
        if (quote.isEmpty() && quantity != 0) {
            enter(symbol, side, quantity, price, TimeInForce.DAY, OrderFlags.POST_ONLY, Attributes.NONE);
        }
        quote.filter(order -> order.getPrice() != price || order.getLeavesQuantity() != quantity)
                .ifPresent(order -> replace(order, quantity, price));
        return true;
    }

    /** Logs out, like {@link TradingSession#close}. */
    @Override
    public void close() {
        resetTimer.cancel();
        checkpointTimer.cancel();
        session.close();
    }

    /** Returns the number of orders, and the positions in alphabetical order. */
    @Override
    public String toString() {
        Map<String, Long> positions = new TreeMap<>();
        getPositions().forEach((symbol, shares) -> positions.put(Symbols.decode(symbol), shares));
        return (isReady() ? "" : "not ready, ") + getOrders().size() + " orders, positions " + positions;
    }

    private void requireReady() {
        if (!isReady()) {
            throw new IllegalStateException("the tracker is not logged in or is replaying reports; check isReady()");
        }
    }

    private void addRequest(long requestId, TrackedOrder order) {
        ordersByRequestId.put(requestId, order);
        order.onRequest(requestId);
    }

    private void applyReport(ReportDecoder report) {
        if (report.reportType() == ReportType.NOTICE
                && report.previousOrderId() < appliedPositions.get(report.session(), report.partition())) {
            hasVoidReports = true;
        }
        if (report.reportSequence() != 0) {
            appliedPositions.set(report.session(), report.partition(), report.reportSequence());
            portfolio.applyReport(report);
            hasChangedSinceCheckpoint = true;
        }
        if (mayHaveEarlierCopy(report) && ordersByRequestId.containsKey(report.requestId())) {
            undecidedRequestIds.add(report.requestId());
        } else {
            finishRequest(report.requestId());
        }
        if (hasVoidReports) {
            resetTimer.schedule(0);
        }
    }

    /** Once the session has caught up, it has the reports of all earlier logins. */
    private boolean mayHaveEarlierCopy(ReportDecoder answer) {
        return answer.reportType() == ReportType.UNAVAILABLE
                && !session.isCaughtUp()
                && answer.reason() != Reason.EXPIRED_UNSENT
                && answer.reason() != Reason.CANCELED_UNSENT
                && answer.reason() != Reason.THROTTLED_UNSENT;
    }

    private void finishRequest(long requestId) {
        TrackedOrder order = ordersByRequestId.remove(requestId);
        if (order != null) {
            order.onAnswer(requestId);
            if (order.getLeavesQuantity() == 0) {
                portfolio.removeOrder(order);
            }
        }
    }

    private void finishUndecidedRequests() {
        undecidedRequestIds.forEach(this::finishRequest);
        undecidedRequestIds.clear();
    }

    /** Waits for the answers, because closing the session would discard an unanswered cancel or listing. */
    private void resetIfAnswered() {
        if (session.isListingOpenOrders()) {
            resetTimer.schedule(LISTING_POLL_INTERVAL_NS);
        } else if (session.getUnansweredCount() == 0) {
            SessionOptions replayOptions = options.withTradingDay(session.getTradingDay())
                    .withReplay(ReplayStart.START_OF_DAY, List.of())
                    .withHighestSentOrderId(session.getHighestOrderId());
            session.close();
            finishUndecidedRequests();
            clearPortfolio();
            session = new TradingSession(loop, replayOptions, new Events());
            listener.onReset();
        }
    }

    private void clearPortfolio() {
        portfolio = new Portfolio();
        appliedPositions = new StreamPositions();
        hasVoidReports = false;
        hasChangedSinceCheckpoint = true;
    }

    private void writeCheckpoint() {
        if (checkpoints != null && !checkpoints.isWriting() && hasChangedSinceCheckpoint && isReady()) {
            hasChangedSinceCheckpoint = false;
            checkpoints.writeCheckpoint(new Checkpoint(portfolioDay, session.getStreamPositions(), portfolio));
        }
    }

    private final class Events implements SessionListener {
        @Override
        public void onReport(ReportDecoder report) {
            applyReport(report);
            listener.onReport(report);
        }

        @Override
        public void onStreamOpened(StreamOpenedDecoder stream) {
            if (portfolioDay != session.getTradingDay()) {
                portfolioDay = session.getTradingDay();
                clearPortfolio();
            }
            sessionId = stream.session();
            listener.onStreamOpened(stream);
        }

        @Override
        public void onLogin() {
            listener.onLogin();
        }

        @Override
        public void onCaughtUp() {
            finishUndecidedRequests();
            if (!hasVoidReports) {
                listener.onCaughtUp();
            }
        }

        @Override
        public void onDisconnect(String cause) {
            listener.onDisconnect(cause);
        }

        @Override
        public void onTerminate(String cause) {
            close();
            listener.onTerminate(cause);
        }
    }
}
