package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.fix.inquiry.FixInquiryService;
import com.wakefield.wex.partition.admin.InquiryService;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.OpenOrderDecoder;
import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the open orders of all partitions, and the ClOrdIDs of those that came through FIX. */
final class OpenOrderScan {
    /** One open order. {@code clOrdId} is empty for a native one. */
    record Row(
            int session,
            long symbol,
            Side side,
            int price,
            int leavesQuantity,
            long exchangeOrderId,
            long orderId,
            long firstOrderId,
            String clOrdId) {
        Row withClOrdId(String newClOrdId) {
            return new Row(
                    session, symbol, side, price, leavesQuantity, exchangeOrderId, orderId, firstOrderId, newClOrdId);
        }
    }

    private final LiveRecords records;
    private final TradingSessions sessions;
    private final Set<String> shardFailures = new ConcurrentSkipListSet<>();

    OpenOrderScan(LiveRecords records, TradingSessions sessions) {
        this.records = records;
        this.sessions = sessions;
    }

    /** Returns one list for each session with selected orders, in the order of the sessions and of their first IDs. */
    List<List<Row>> readOrders(List<Integer> partitions, List<Integer> selectedSessions, long symbol) {
        Map<Integer, List<Row>> rowsBySession = new TreeMap<>();
        ParallelTasks.mapInParallel(partitions, partition -> scanPartition(partition, selectedSessions, symbol))
                .forEach(result -> result.forEach((session, rows) -> rowsBySession
                        .computeIfAbsent(session, unused -> new ArrayList<>())
                        .addAll(rows)));
        return ParallelTasks.mapInParallel(List.copyOf(rowsBySession.values()), rows -> {
            rows.sort(Comparator.comparingLong(Row::firstOrderId));
            sessions.findFixShard(rows.get(0).session).ifPresent(shard -> addClOrdIds(shard, rows));
            return rows;
        });
    }

    /** Returns the causes for which ClOrdIDs are missing. */
    Set<String> getShardFailures() {
        return shardFailures;
    }

    private Map<Integer, List<Row>> scanPartition(int partition, List<Integer> selectedSessions, long symbol) {
        Int2ObjectHashMap<List<Row>> rowsBySession = new Int2ObjectHashMap<>();
        try (PrimaryConnection primary =
                records.connectToPrimary(records.getConfig().getReplicas(partition))) {
            long matcherId = 0;
            for (int index = 0; index >= 0; ) {
                InquiryService.OpenOrderPage page = primary.callPrimary(
                        InquiryService.READ_OPEN_ORDERS,
                        new InquiryService.OpenOrderQuery(selectedSessions, symbol, index));
                if (index > 0 && page.matcherId() != matcherId) {
                    rowsBySession.clear();
                    index = 0;
                } else {
                    decodePage(page, rowsBySession);
                    matcherId = page.matcherId();
                    index = page.nextIndex();
                }
            }
        }
        return rowsBySession;
    }

    private static void decodePage(InquiryService.OpenOrderPage page, Int2ObjectHashMap<List<Row>> rowsBySession) {
        UnsafeBuffer frames = new UnsafeBuffer(Base64.getDecoder().decode(page.base64Frames()));
        Frame frame = new Frame();
        OpenOrderDecoder order = new OpenOrderDecoder();
        for (int offset = 0; offset < frames.capacity(); offset += frame.getLength()) {
            frame.wrap(frames, offset).decode(order);
            rowsBySession
                    .computeIfAbsent(order.session(), unused -> new ArrayList<>())
                    .add(new Row(
                            order.session(),
                            order.symbol(),
                            order.side(),
                            order.price(),
                            order.leavesQuantity(),
                            order.exchangeOrderId(),
                            order.orderId(),
                            order.firstOrderId(),
                            ""));
        }
    }

    /** The orders of a shard that is down are what an operator most needs to see, so that is no failure. */
    private void addClOrdIds(int shard, List<Row> rows) {
        try (PrimaryConnection primary = new PrimaryConnection(
                records.getConfig().getFixGateways(shard),
                records.getOperator(),
                LiveRecords.OPTIONAL_SOURCE_TIMEOUT)) {
            for (int startIndex = 0; startIndex < rows.size(); startIndex += FixInquiryService.MAX_ORDER_COUNT) {
                List<Row> batch =
                        rows.subList(startIndex, Math.min(rows.size(), startIndex + FixInquiryService.MAX_ORDER_COUNT));
                Iterator<String> clOrdIds = primary.callPrimary(
                                FixInquiryService.READ_CL_ORD_IDS,
                                new FixInquiryService.OrderIds(
                                        rows.get(0).session,
                                        batch.stream().map(Row::firstOrderId).toList()))
                        .clOrdIds()
                        .iterator();
                batch.replaceAll(row -> row.withClOrdId(clOrdIds.next()));
            }
        } catch (OperationException e) {
            shardFailures.add(String.valueOf(e.getMessage()));
        }
    }
}
