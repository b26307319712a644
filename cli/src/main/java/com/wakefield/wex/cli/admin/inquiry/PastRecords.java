package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.order.PastDayReports;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.inquiry.StoredFixShard;
import com.wakefield.wex.partition.stored.StoredPartition;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.CloseHelper;

/** An earlier day's records, which no node serves, from the data directories that this host has kept. */
final class PastRecords implements DayRecords {
    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final Map<Integer, StoredPartition> partitions = new ConcurrentHashMap<>();
    private final Map<Integer, StoredFixShard> shards = new ConcurrentHashMap<>();

    PastRecords(Path dayDirectory) {
        directory = ClusterDirectory.open(dayDirectory);
        config = directory.loadConfig();
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public OrderEvents searchPartition(int partition, OrderQuery query) {
        StoredPartition stored = partitions.computeIfAbsent(partition, this::loadPartition);
        synchronized (stored) {
            return stored.searchOrders(query);
        }
    }

    @Override
    public OrderEvents searchFixShard(int shard, OrderQuery query) {
        StoredFixShard stored = shards.computeIfAbsent(shard, this::loadShard);
        synchronized (stored) {
            return stored.searchOrders(query);
        }
    }

    @Override
    public void readTrades(int partition, ReportListener listener) {
        partitions.computeIfAbsent(partition, this::loadPartition).readTrades(listener);
    }

    @Override
    public List<NodeConfig> listGateways() {
        return List.of();
    }

    @Override
    public OrderEvents searchGateway(NodeConfig gateway, OrderQuery query) {
        throw new OperationException(gateway.name() + " keeps no refusals of an earlier day");
    }

    @Override
    public void close() {
        CloseHelper.closeAll(partitions.values());
        CloseHelper.closeAll(shards.values());
    }

    /** A replica that was down at the end of the day can lack saved entries, and have unsaved ones. */
    private StoredPartition loadPartition(int partition) {
        for (Disk disk : PastDayReports.listDirectories(directory, config.getReplicas(partition))) {
            StoredPartition stored = new StoredPartition(disk, LogSizes.DEFAULTS);
            if (stored.hasDayEnded()) {
                return stored;
            }
            stored.close();
        }
        throw createMissingDataError(ClusterConfig.formatPartitionName(partition));
    }

    /** A shard journals no end of the day, so the longest journal counts. */
    private StoredFixShard loadShard(int shard) {
        return PastDayReports.listDirectories(directory, config.getFixGateways(shard)).stream()
                .map(StoredFixShard::new)
                .reduce((first, second) -> {
                    boolean isFirstLonger = first.getEndPosition() >= second.getEndPosition();
                    (isFirstLonger ? second : first).close();
                    return isFirstLonger ? first : second;
                })
                .orElseThrow(() -> createMissingDataError(ClusterConfig.formatFixShardName(shard)));
    }

    private IllegalStateException createMissingDataError(String replicaSetName) {
        return new IllegalStateException(directory.getDataRoot() + " has no complete journal of " + replicaSetName
                + "; copy a data directory of that day from the host of one of its nodes");
    }
}
