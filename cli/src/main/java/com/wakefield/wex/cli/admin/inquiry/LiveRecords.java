package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.export.PartitionTrades;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.protocol.ReportListener;
import java.time.Duration;
import java.util.List;

/** The current day's records, as the running nodes serve them. */
final class LiveRecords implements DayRecords {
    /** For a node that answers from memory, and without which a command still has most of its answer. */
    static final Duration OPTIONAL_SOURCE_TIMEOUT = Duration.ofSeconds(5);

    private final AdminClient client;
    private final ClusterConfig config;
    private final ConfigVersion version;

    LiveRecords(AdminClient client) {
        this.client = client;
        this.config = client.getConfig();
        this.version = client.getVersion();
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public OrderEvents searchPartition(int partition, OrderQuery query) {
        return callPrimary(config.getReplicas(partition), OrderQuery.SEARCH, query);
    }

    @Override
    public OrderEvents searchFixShard(int shard, OrderQuery query) {
        return callPrimary(config.getFixGateways(shard), OrderQuery.SEARCH, query);
    }

    @Override
    public boolean hasAllFixReports(int shard, int session) {
        return true;
    }

    @Override
    public boolean hasWholeFixJournal(int shard) {
        return true;
    }

    @Override
    public void readTrades(int partition, ReportListener listener) {
        List<NodeConfig> replicas = config.getReplicas(partition);
        MarketOperations.PartitionStatus status = callPrimary(replicas, MarketOperations.READ_STATUS, new Empty())
                .requireDay(partition, config.tradingDay());
        PartitionTrades.readReports(
                config, replicas.get(0), status, client.getOperator(), client.getTimeout(), listener);
    }

    @Override
    public List<NodeConfig> listGateways() {
        return config.getNodes(NodeKind.GATEWAY);
    }

    @Override
    public OrderEvents searchGateway(NodeConfig gateway, OrderQuery query) {
        try (AdminClient threadClient = new AdminClient(version, client.getOperator(), OPTIONAL_SOURCE_TIMEOUT)) {
            NodeReplies<OrderEvents> result = threadClient.callNodes(List.of(gateway), OrderQuery.SEARCH, query);
            return result.replies().values().stream()
                    .findAny()
                    .orElseThrow(() -> new OperationException(result.describeFailures()));
        }
    }

    /** Returns the reply of the primary of {@code replicaSet}, and retries through failovers until the timeout. */
    private <Q extends Record, R extends Record> R callPrimary(
            List<NodeConfig> replicaSet, Operation<Q, R> operation, Q request) {
        try (PrimaryConnection connection =
                new PrimaryConnection(replicaSet, client.getOperator(), client.getTimeout())) {
            return connection.callPrimary(operation, request);
        }
    }

    @Override
    public void close() {}
}
