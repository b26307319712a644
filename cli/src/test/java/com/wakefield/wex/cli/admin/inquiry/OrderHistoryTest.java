package com.wakefield.wex.cli.admin.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.ReportListener;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderHistoryTest implements DayRecords {
    private static final int TRADING_DAY = 2027_01_08;

    /** ID 2 is a replace of order 1, and is then used again for a replace of order 3. */
    private static final List<OrderEvent> EVENTS = List.of(
            createEvent(200, "accepted", 1, 1),
            createEvent(300, "replaced", 2, 1),
            createEvent(400, "accepted", 3, 3),
            createEvent(500, "duplicate", 2, 3),
            createEvent(600, "canceled", 3, 3));

    private ClusterConfig config;
    private long firstLoginNs = 100;
    private long gatewayStartNs;
    private boolean isPastDay;

    @BeforeEach
    void createConfig(@TempDir Path root) {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), List.of("127.0.0.1"), 7000);
        ClusterFile file = new ClusterFile(TRADING_DAY, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(root.resolve("D"), file, Listings.generate(1), 1, 0);
        config = ClusterDirectory.open(root.resolve("D")).loadConfig();
    }

    @ParameterizedTest
    @CsvSource({"50, 9, 0, false", "150, 9, 0, true", "150, 9, 160, false", "150, 1, 0, false", "250, 1, 0, true"})
    void shouldLackRefusalsOnlyIfAGatewayHasStartedAfterTheFirstPossibleOne(
            long startNs, long orderId, long fromNs, boolean expectsMissingRefusals) {
        gatewayStartNs = startNs;

        assertThat(lacksRefusals(orderId, fromNs)).isEqualTo(expectsMissingRefusals);
    }

    @Test
    void shouldLackTheRefusalsOfAPastDayAlsoForAnOrderThatItFinds() {
        isPastDay = true;

        assertThat(lacksRefusals(1, 0)).isTrue();
    }

    @Test
    void shouldLackNoRefusalsOfASessionWithoutALogin() {
        isPastDay = true;
        firstLoginNs = OrderEvents.NO_LOGIN;

        assertThat(lacksRefusals(9, 0)).isFalse();
    }

    @Test
    void shouldCompleteEachOrderThatADuplicateIdNames() {
        assertThat(new OrderHistory(this, new TradingSessions(config)).findEvents(createQuery(2, 0)))
                .isEqualTo(EVENTS);
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public OrderEvents searchPartition(int partition, OrderQuery query) {
        List<OrderEvent> events = EVENTS.stream()
                .filter(event -> query.matchesIds(event.orderId(), event.firstOrderId()))
                .toList();
        return OrderEvents.createPage(events, 0, true).withFirstLoginNs(firstLoginNs);
    }

    @Override
    public OrderEvents searchFixShard(int shard, OrderQuery query) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasAllFixReports(int shard, int session) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasWholeFixJournal(int shard) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void readTrades(int partition, ReportListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<NodeConfig> listGateways() {
        return isPastDay ? List.of() : config.getNodes(NodeKind.GATEWAY);
    }

    @Override
    public OrderEvents searchGateway(NodeConfig gateway, OrderQuery query) {
        return new OrderEvents(List.of(), 0, true, gatewayStartNs, 0, 0);
    }

    @Override
    public void close() {}

    private boolean lacksRefusals(long orderId, long fromNs) {
        OrderHistory history = new OrderHistory(this, new TradingSessions(config));
        history.findEvents(createQuery(orderId, fromNs));
        assertThat(history.isIncomplete()).isFalse();
        return !history.listWarnings().isEmpty();
    }

    private static OrderQuery createQuery(long orderId, long fromNs) {
        return new OrderQuery(TRADING_DAY, 1, orderId, "", fromNs, Long.MAX_VALUE, false, 0);
    }

    private static OrderEvent createEvent(long timeNs, String report, long orderId, long firstOrderId) {
        return new OrderEvent(timeNs, 1, "", report, "", orderId, firstOrderId, "", "", 0, "", 0, 0, 0, 0, 0);
    }
}
