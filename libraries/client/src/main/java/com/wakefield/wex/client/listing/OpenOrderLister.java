package com.wakefield.wex.client.listing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a session's open orders. The pages are of different times, so it applies the events since the start to them.
 * Each event has the order's absolute state, so applying one that a page already shows is harmless.
 */
public final class OpenOrderLister {
    /** Keeps one session within its member's rate of queries. */
    private static final long QUERY_INTERVAL_NS = MILLISECONDS.toNanos(5);

    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(200);

    /** The login whose orders are listed. */
    public interface Login {
        /** Returns null unless the session is logged in and every partition's replay has ended. */
        @Nullable
        Connection findConnection();

        int getPartitionCount();

        long getLastReportSequence(int partition);
    }

    /** {@code setsPrice} is false for a fill or a partial cancel. */
    private record Event(RestingOrder order, boolean setsPrice) {}

    private final Login login;
    private final Timer timer;
    private final List<Consumer<List<RestingOrder>>> callbacks = new ArrayList<>();
    private final Map<Long, RestingOrder> ordersByFirstId = new TreeMap<>();
    private final List<Event> events = new ArrayList<>();

    /** By partition: at first its position at the start, and then that of its latest page. Empty before the start. */
    private long[] sequences = {};

    private int partition;
    private int cursorIndex;
    private long cursorOrderId;
    private long queryId;

    public OpenOrderLister(EventLoop loop, Login login) {
        this.login = login;
        this.timer = loop.createTimer(this::continueListing);
    }

    public void addRequest(Consumer<List<RestingOrder>> callback) {
        callbacks.add(callback);
        if (!timer.isScheduled()) {
            timer.schedule(0);
        }
    }

    public boolean hasRequests() {
        return !callbacks.isEmpty();
    }

    /** Discards the progress. Call this at each new connection, whose reports may continue another history. */
    public void restartListing() {
        ordersByFirstId.clear();
        events.clear();
        sequences = new long[0];
        partition = 0;
        cursorIndex = 0;
        cursorOrderId = 0;
        queryId++;
    }

    public void close() {
        timer.cancel();
    }

    public void onReport(ReportDecoder report) {
        if (sequences.length == 0) {
            return;
        }
        switch (report.reportType()) {
            case ACCEPTED, REPLACED -> events.add(new Event(copyOrder(report), true));
            case FILLED, CANCELED -> events.add(new Event(copyOrder(report), false));
            case NOTICE -> restartListing();
            default -> {}
        }
    }

    public void onPage(Frame frame) {
        OpenOrdersPageDecoder page = frame.decode(new OpenOrdersPageDecoder());
        // A primary can be behind the backup that sends the reports.
        if (page.queryId() != queryId
                || partition >= sequences.length
                || page.lastReportSequence() < sequences[partition]) {
            return;
        }
        OpenOrderRecords.decodePage(
                frame,
                order -> ordersByFirstId.put(
                        order.firstOrderId(),
                        new RestingOrder(
                                order.firstOrderId(),
                                order.orderId(),
                                order.exchangeOrderId(),
                                order.symbol(),
                                order.side(),
                                order.price(),
                                order.leavesQuantity())));
        sequences[partition] = page.lastReportSequence();
        cursorIndex = page.cursorIndex();
        cursorOrderId = page.cursorOrderId();
        partition += cursorOrderId == 0 ? 1 : 0;
        queryId++;
        timer.schedule(QUERY_INTERVAL_NS);
    }

    private void continueListing() {
        timer.schedule(QUERY_INTERVAL_NS);
        Connection connection = login.findConnection();
        if (connection == null) {
            return;
        }
        if (sequences.length == 0) {
            sequences = IntStream.range(0, login.getPartitionCount())
                    .mapToLong(login::getLastReportSequence)
                    .toArray();
        }
        if (partition < sequences.length) {
            connection
                    .append(new OpenOrdersQueryEncoder())
                    .queryId(queryId)
                    .cursorOrderId(cursorOrderId)
                    .cursorIndex(cursorIndex)
                    .session(0)
                    .partition(partition);
            timer.schedule(RETRY_DELAY_NS);
        } else if (IntStream.range(0, sequences.length)
                .allMatch(index -> login.getLastReportSequence(index) >= sequences[index])) {
            finishListing();
        }
    }

    private void finishListing() {
        events.forEach(this::applyEvent);
        List<RestingOrder> orders = List.copyOf(ordersByFirstId.values());
        List<Consumer<List<RestingOrder>>> dueCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        restartListing();
        timer.cancel();
        dueCallbacks.forEach(callback -> callback.accept(orders));
    }

    private void applyEvent(Event event) {
        RestingOrder order = event.order;
        if (order.leavesQuantity() == 0) {
            ordersByFirstId.remove(order.firstOrderId());
        } else if (event.setsPrice) {
            ordersByFirstId.put(order.firstOrderId(), order);
        } else {
            ordersByFirstId.computeIfPresent(
                    order.firstOrderId(),
                    (id, listed) -> new RestingOrder(
                            id,
                            order.orderId(),
                            order.exchangeOrderId(),
                            order.symbol(),
                            order.side(),
                            listed.price(),
                            order.leavesQuantity()));
        }
    }

    private static RestingOrder copyOrder(ReportDecoder report) {
        return new RestingOrder(
                report.firstOrderId(),
                report.orderId(),
                report.exchangeOrderId(),
                report.symbol(),
                report.side(),
                report.price(),
                report.leavesQuantity());
    }
}
