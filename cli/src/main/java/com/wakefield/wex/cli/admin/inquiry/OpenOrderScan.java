package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.fix.inquiry.FixInquiryService;
import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;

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

    private final AdminClient client;
    private final ClusterConfig config;
    private final TradingSessions sessions;
    private final Set<String> shardFailures = new ConcurrentSkipListSet<>();

    OpenOrderScan(AdminClient client, TradingSessions sessions) {
        this.client = client;
        this.config = client.getConfig();
        this.sessions = sessions;
    }

    /** Returns the selected orders, by session and then by first ID. */
    List<Row> readOrders(List<Integer> partitions, List<Integer> selectedSessions, long symbol) {
        Map<Integer, List<Row>> rowsBySession = new TreeMap<>();
        ParallelTasks.mapInParallel(
                        partitions,
                        partition -> PartitionOrderReader.readOrders(
                                config, partition, selectedSessions, symbol, client.getTimeout()))
                .forEach(result -> result.forEach((session, rows) -> rowsBySession
                        .computeIfAbsent(session, unused -> new ArrayList<>())
                        .addAll(rows)));
        List<Row> orders = new ArrayList<>();
        ParallelTasks.mapInParallel(List.copyOf(rowsBySession.values()), this::completeRows)
                .forEach(orders::addAll);
        return orders;
    }

    /** Returns the causes for which ClOrdIDs are missing. */
    Set<String> getShardFailures() {
        return shardFailures;
    }

    private List<Row> completeRows(List<Row> rows) {
        rows.sort((first, second) -> Long.compare(first.firstOrderId, second.firstOrderId));
        sessions.findFixShard(rows.get(0).session).ifPresent(shard -> addClOrdIds(shard, rows));
        return rows;
    }

    /** The orders of a shard that is down are what an operator most needs to see, so the scan continues. */
    private void addClOrdIds(int shard, List<Row> rows) {
        try (PrimaryConnection primary = new PrimaryConnection(
                config.getFixGateways(shard), client.getOperator(), LiveRecords.OPTIONAL_SOURCE_TIMEOUT)) {
            for (int startIndex = 0; startIndex < rows.size(); startIndex += FixInquiryService.MAX_ORDER_COUNT) {
                List<Row> batch =
                        rows.subList(startIndex, Math.min(rows.size(), startIndex + FixInquiryService.MAX_ORDER_COUNT));
                Iterator<String> clOrdIds = primary.callPrimary(
                                FixInquiryService.READ_CL_ORD_IDS,
                                new FixInquiryService.OrderIds(
                                        config.tradingDay(),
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
