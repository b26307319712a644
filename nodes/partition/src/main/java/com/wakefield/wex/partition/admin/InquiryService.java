package com.wakefield.wex.partition.admin;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.search.OutputSearcher;
import com.wakefield.wex.transport.EventLoop;
import java.lang.ref.WeakReference;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.IntHashSet;

/** Answers operators' questions about orders. Only a primary does, so that the answer is current. */
public final class InquiryService {
    public static final Operation<OpenOrderQuery, OpenOrderPage> READ_OPEN_ORDERS =
            new Operation<>("read-open-orders", OpenOrderQuery.class, OpenOrderPage.class);

    /** Half a megabyte of the matcher's memory. */
    private static final int RECORDS_PER_PAGE = 8_192;

    /**
     * Selects the open orders of some sessions.
     *
     * @param sessions empty for all
     * @param symbol may be {@link Symbols#ALL}
     * @param startIndex 0, or {@link OpenOrderPage#nextIndex} of the previous page
     */
    public record OpenOrderQuery(List<Integer> sessions, long symbol, int startIndex) {}

    /**
     * A part of the answer.
     *
     * @param matcherId another than that of the previous page means other indexes, so the scan must start again
     * @param nextIndex -1 after the last page
     */
    public record OpenOrderPage(long matcherId, int nextIndex, String base64Frames) {}

    private final EventLoop loop;
    private final Supplier<PartitionState> primaryState;
    private final OutputSearcher searcher;
    private WeakReference<MatchingEngine> scannedEngine = new WeakReference<>(null);
    private long matcherId;

    /** {@code primaryState} returns the drained state, or throws an {@link OperationException} on a backup. */
    public InquiryService(EventLoop loop, OutputLog outputLog, Supplier<PartitionState> primaryState) {
        this.loop = loop;
        this.primaryState = primaryState;
        this.searcher = new OutputSearcher(loop, outputLog);
    }

    public void registerOperations(OperationRegistry registry) {
        registry.register(READ_OPEN_ORDERS, (operator, query) -> readOpenOrders(query));
        registry.registerAsync(OrderQuery.SEARCH, (operator, query) -> {
            PartitionState state = primaryState.get();
            query.requireValid(state.getEngine().getTradingDay());
            return searcher.submit(new ReportSearch(state, query)::readPage);
        });
    }

    private OpenOrderPage readOpenOrders(OpenOrderQuery query) {
        if (query.startIndex() < 0) {
            throw new OperationException("startIndex " + query.startIndex() + " is negative");
        }
        MatchingEngine engine = primaryState.get().getEngine();
        if (!scannedEngine.refersTo(engine)) {
            scannedEngine = new WeakReference<>(engine);
            matcherId = loop.getRandom().nextLong();
        }
        IntHashSet sessions = new IntHashSet();
        sessions.addAll(query.sessions());
        OpenOrderRecords orders = new OpenOrderRecords();
        int nextIndex = engine.createOrderReader()
                .scanOrders(
                        query.startIndex(),
                        RECORDS_PER_PAGE,
                        session -> sessions.isEmpty() || sessions.contains(session),
                        query.symbol(),
                        orders);
        return new OpenOrderPage(matcherId, nextIndex, Base64.getEncoder().encodeToString(orders.toByteArray()));
    }
}
