package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.ReportListener;
import java.util.List;

/** What a trading day has recorded about orders. Several threads may call these methods, which block. */
interface DayRecords extends AutoCloseable {
    ClusterConfig getConfig();

    OrderEvents searchPartition(int partition, OrderQuery query);

    OrderEvents searchFixShard(int shard, OrderQuery query);

    /** Returns whether {@link #searchFixShard} knows every report that the partitions have for {@code session}. */
    boolean hasAllFixReports(int shard, int session);

    /** Returns whether {@link #searchFixShard} is known to cover what only {@code shard} records, as its refusals. */
    boolean hasWholeFixJournal(int shard);

    /** Passes on at least the fills and breaks of {@code partition}, in their order. */
    void readTrades(int partition, ReportListener listener);

    /** Returns the order gateways, or none if their refusals are no longer known. */
    List<NodeConfig> listGateways();

    OrderEvents searchGateway(NodeConfig gateway, OrderQuery query);

    @Override
    void close();
}
