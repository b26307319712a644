package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.listing.RestingOrder;
import com.wakefield.wex.client.tracking.OrderTracker;
import com.wakefield.wex.client.tracking.TrackedOrder;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client library's {@link OrderTracker}, against a simulated exchange. */
class OrderTrackerTest {
    private static final int CHECKPOINT_WAIT_MS = 5_500;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember seller = exchange.logIn(2);
    private final List<ReportType> reportTypes = new ArrayList<>();
    private int resetCount;
    private SimulatedProcess process;
    private OrderTracker tracker = startTracker(1);

    @Test
    void shouldLearnTheTradingDayFromTheGateway() {
        assertThat(tracker.getSession().getTradingDay()).isEqualTo(TRADING_DAY);
    }

    @Test
    void shouldFollowAnOrderThroughFillsAReplaceAndACancel() {
        TrackedOrder order = tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS);
        assertThat(order.isPending()).isTrue();
        exchange.runForMs(100);
        sellShares(30);
        assertThat(order.getLeavesQuantity()).isEqualTo(70);

        tracker.replace(order, 200, TEN_DOLLARS + 100);
        exchange.runForMs(100);
        assertThat(order.isPending()).isFalse();
        assertThat(List.of(order.getPrice(), order.getLeavesQuantity(), order.getExecutedQuantity()))
                .containsExactly(TEN_DOLLARS + 100, 200, 30);

        tracker.cancel(order);
        exchange.runForMs(100);
        assertThat(tracker.getOrders()).isEmpty();
        assertThat(tracker.getPositions()).isEqualTo(Map.of(ACME, 30L));
    }

    @Test
    void shouldRemoveARefusedOrderButKeepOneWhoseReplaceIsRefused() {
        TrackedOrder refused = tracker.enter(Symbols.encode("UNKNOWN"), Side.BUY, 100, TEN_DOLLARS);
        TrackedOrder kept = tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS);
        tracker.replace(kept, 100, -1);
        exchange.runForMs(100);

        assertThat(tracker.getOrders()).containsExactly(kept);
        assertThat(kept.getPrice()).isEqualTo(TEN_DOLLARS);
        assertThat(refused.getLeavesQuantity()).isZero();
    }

    @Test
    void shouldKeepOneQuoteOnASide() {
        tracker.enter(ACME, Side.BUY, 1, TEN_DOLLARS);
        tracker.enter(ACME, Side.BUY, 2, TEN_DOLLARS);
        assertThat(tracker.setQuote(ACME, Side.BUY, 500, TEN_DOLLARS)).isFalse();
        exchange.runForMs(100);

        assertThat(tracker.setQuote(ACME, Side.BUY, 500, TEN_DOLLARS)).isTrue();
        exchange.runForMs(100);
        assertThat(tracker.getOrders()).map(TrackedOrder::getLeavesQuantity).containsExactly(500);

        tracker.setQuote(ACME, Side.BUY, 0, TEN_DOLLARS);
        exchange.runForMs(100);
        assertThat(tracker.getOrders()).isEmpty();
    }

    @Test
    void shouldRefuseAnOrderUntilItIsReady() {
        process.resetConnections(1);
        exchange.waitUntil(() -> !tracker.isReady());

        assertThatThrownBy(() -> tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS))
                .hasMessageContaining("isReady()");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplayOnlyTheReportsAfterAnIntactCheckpoint(boolean isDamaged) {
        tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.runForMs(100);
        sellShares(30);
        exchange.runForMs(CHECKPOINT_WAIT_MS);
        process.crash();
        sellShares(20);
        if (isDamaged) {
            SimulatedDisk disk = process.getHost().getDisk("checkpoints");
            disk.listFiles().forEach(name -> disk.open(name).truncate(20));
        }
        reportTypes.clear();

        tracker = startTracker(1);

        assertThat(reportTypes).hasSize(isDamaged ? 3 : 1);
        assertThat(tracker).hasToString("1 orders, positions {ACME=50}");
        assertThat(tracker.getOrders().get(0).getExecutedQuantity()).isEqualTo(50);
        assertThat(tracker.enter(ZETA, Side.BUY, 1, TEN_DOLLARS).getFirstOrderId())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldUndoVoidReports(boolean restarts) {
        tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.runForMs(100);
        sellShares(30);
        List<NodeConfig> replicas = exchange.getReplicas(0);
        List<SimulatedDisk.Image> images =
                replicas.stream().map(node -> getDataDisk(node).createImage()).toList();
        sellShares(70);
        exchange.runForMs(CHECKPOINT_WAIT_MS);
        assertThat(tracker).hasToString("0 orders, positions {ACME=100}");
        List<NodeConfig> nodes = Stream.concat(
                        replicas.stream(), exchange.getConfig().getNodes(NodeKind.GATEWAY).stream())
                .toList();
        if (restarts) {
            process.crash();
        }
        nodes.forEach(node -> exchange.getProcess(node).crash());
        replicas.forEach(node -> getDataDisk(node).restoreImage(images.get(replicas.indexOf(node))));
        nodes.forEach(exchange::start);
        if (restarts) {
            tracker = startTracker(1);
        }
        List<RestingOrder> listedOrders = new ArrayList<>();
        tracker.getSession().requestOpenOrders(listedOrders::addAll);
        exchange.runForMs(5_000);

        assertThat(resetCount).isOne();
        assertThat(tracker).hasToString("1 orders, positions {ACME=30}");
        assertThat(tracker.getOrders().get(0).getLeavesQuantity()).isEqualTo(70);
        assertThat(listedOrders).extracting(RestingOrder::leavesQuantity).containsExactly(70);
    }

    @Test
    void shouldAgreeWithTheDropCopyAfterQuotingThroughFailures() {
        Random random = new Random(1);
        for (int step = 0; step < 2_000; step++) {
            long symbol = random.nextBoolean() ? ACME : ZETA;
            tracker.setQuote(symbol, Side.BUY, 100, TEN_DOLLARS + 100 * random.nextInt(3));
            if (step % 7 == 0) {
                seller.getSession()
                        .enterMarket(
                                seller.getSession().getNextOrderId(),
                                symbol,
                                Side.SELL,
                                1 + random.nextInt(150),
                                TimeInForce.IOC);
            }
            if (step % 170 == 169) {
                process.resetConnections(1);
            } else if (step % 900 == 899) {
                process.crash();
                tracker = startTracker(1);
            } else if (step == 1_000) {
                exchange.getProcess(exchange.getPrimary(0)).crash();
            }
            exchange.runForMs(random.nextInt(8));
        }
        exchange.runForMs(3_000);
        OrderTracker quoter = tracker;

        OrderTracker dropCopy = startTracker(DROP_COPY_SESSION);

        long soldShares = seller.getReports().stream()
                .filter(report -> report.type() == ReportType.FILLED)
                .mapToLong(TestMember.Received::quantity)
                .sum();
        assertThat(quoter.getPosition(ACME) + quoter.getPosition(ZETA))
                .isEqualTo(soldShares)
                .isGreaterThan(5_000);
        assertThat(quoter.getOrders())
                .noneMatch(TrackedOrder::isPending)
                .map(TrackedOrder::toString)
                .containsExactlyInAnyOrderElementsOf(dropCopy.getOrders().stream()
                        .map(TrackedOrder::toString)
                        .toList());
    }

    @Test
    void shouldCountTheFillsThatCrossAReplace() {
        TrackedOrder order = tracker.enter(ACME, Side.BUY, 1_000, TEN_DOLLARS);
        exchange.runForMs(100);

        seller.enter(1, ACME, Side.SELL, 600);
        exchange.getSimulation().runFor(Duration.ofNanos(100_000));
        tracker.replace(order, 100, TEN_DOLLARS);
        exchange.runForMs(100);

        assertThat(reportTypes).containsExactly(ReportType.ACCEPTED, ReportType.FILLED, ReportType.REPLACED);
        assertThat(order.getExecutedQuantity()).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAnOrderPendingWhoseResendIsUnavailable(boolean hasArrived) {
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        String gatewayHost = exchange.getGateway(0).host();
        (hasArrived ? network.getLink(gatewayHost, "tracker") : network.getLink("tracker", gatewayHost))
                .setBlocked(true);
        TrackedOrder order = tracker.enter(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.runForMs(10);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.pauseNodes(exchange.getReplicas(0));
        exchange.waitUntil(() -> reportTypes.contains(ReportType.UNAVAILABLE));
        assertThat(order.isPending()).isTrue();

        exchange.resumePartition(0);
        exchange.waitUntil(tracker::isReady);

        assertThat(order.isPending()).isFalse();
        assertThat(order.isAccepted()).isEqualTo(hasArrived);
        assertThat(tracker.getOrders()).isEqualTo(hasArrived ? List.of(order) : List.of());
    }

    @ParameterizedTest
    @EnumSource(names = {"DAY", "ON_CLOSE"})
    void shouldNotTurnAnotherOrderIntoAQuote(TimeInForce timeInForce) {
        tracker.enter(ACME, Side.BUY, 5_000, TEN_DOLLARS - 100, timeInForce, OrderFlags.NONE, Attributes.NONE);
        sellShares(100);

        tracker.setQuote(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.runForMs(100);

        assertThat(reportTypes).containsExactly(ReportType.ACCEPTED, ReportType.CANCELED, ReportType.REJECTED);
    }

    @Test
    void shouldWithdrawAQuoteWhileAnotherPartitionIsDown() {
        tracker.setQuote(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.pausePartition(1);
        process.resetConnections(1);
        exchange.runForMs(3_000);

        assertThat(tracker.setQuote(ACME, Side.BUY, 0, 0)).isFalse();
        exchange.runForMs(100);

        assertThat(tracker.getOrders()).isEmpty();
    }

    @Test
    void shouldWithdrawAQuoteWhoseReplaceIsUndecidedWhileAnotherPartitionIsDown() {
        tracker.setQuote(ACME, Side.BUY, 100, TEN_DOLLARS);
        exchange.runForMs(100);
        exchange.pauseNodes(exchange.getConfig().getNodes(NodeKind.REPLICA));
        tracker.setQuote(ACME, Side.BUY, 200, TEN_DOLLARS);
        process.resetConnections(1);
        exchange.waitUntil(() -> reportTypes.contains(ReportType.UNAVAILABLE));
        exchange.resumePartition(0);
        exchange.runForMs(3_000);

        tracker.setQuote(ACME, Side.BUY, 0, 0);
        exchange.runForMs(100);

        assertThat(tracker.getOrders()).isEmpty();
    }

    /** Fills cross replaces, answers are lost, and resends meet a partition that is down. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shouldShowInEachReturnedOrderWhatItsReportsSay(int seed) {
        Random random = new Random(seed);
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        List<TrackedOrder> orders = new ArrayList<>();
        for (int step = 1; step <= 2_000; step++) {
            List<TrackedOrder> openOrders = tracker.getOrders();
            int quantity = random.nextInt(1, 500);
            if (random.nextInt(3) == 0) {
                seller.getSession()
                        .enter(
                                seller.getSession().getNextOrderId(),
                                ACME,
                                Side.SELL,
                                quantity,
                                TEN_DOLLARS,
                                TimeInForce.IOC);
            } else if (tracker.isReady() && (openOrders.size() < 2 || step % 200 > 190)) {
                orders.add(tracker.enter(ACME, Side.BUY, 2 * quantity, TEN_DOLLARS));
            } else if (tracker.isReady()) {
                tracker.replace(openOrders.get(random.nextInt(openOrders.size())), quantity, TEN_DOLLARS);
            }
            exchange.getSimulation().runFor(Duration.ofNanos(random.nextInt(300_000)));
            if (step % 200 == 0) {
                exchange.pauseNodes(exchange.getReplicas(0));
                process.resetConnections(1);
                exchange.runForMs(random.nextInt(1_500));
                exchange.resumePartition(0);
                exchange.runForMs(1_000);
            }
        }

        assertThat(reportTypes).contains(ReportType.UNAVAILABLE);
        assertThat(orders).containsAll(tracker.getOrders()).noneMatch(TrackedOrder::isPending);
        for (TrackedOrder order : orders) {
            assertFiguresFollowFromReports(order, dropCopy.getReports());
        }
    }

    private static void assertFiguresFollowFromReports(TrackedOrder order, List<TestMember.Received> reports) {
        List<TestMember.Received> events = reports.stream()
                .filter(report -> report.firstOrderId() == order.getFirstOrderId())
                .filter(report -> EnumSet.of(ReportType.ACCEPTED, ReportType.REPLACED, ReportType.FILLED)
                        .contains(report.type()))
                .toList();
        int executedQuantity = events.stream()
                .filter(event -> event.type() == ReportType.FILLED)
                .mapToInt(TestMember.Received::quantity)
                .sum();
        assertThat(List.of(order.isAccepted(), order.getLeavesQuantity(), order.getExecutedQuantity()))
                .as(order.toString())
                .isEqualTo(List.of(
                        !events.isEmpty(),
                        events.isEmpty() ? 0 : events.get(events.size() - 1).leavesQuantity(),
                        executedQuantity));
    }

    private OrderTracker startTracker(int session) {
        process = exchange.getSimulation().startProcess("tracker");
        SessionOptions options = new SessionOptions(exchange.getGatewayEndpoints(), exchange.getCredentials(session));
        OrderTracker started = new OrderTracker(
                process.getLoop(), options, process.getHost().getDisk("checkpoints"), new OrderTracker.Listener() {
                    @Override
                    public void onReport(ReportDecoder report) {
                        reportTypes.add(report.reportType());
                    }

                    @Override
                    public void onReset() {
                        resetCount++;
                    }
                });
        exchange.waitUntil(started::isReady);
        return started;
    }

    private void sellShares(int quantity) {
        seller.enter(seller.getSession().getNextOrderId(), ACME, Side.SELL, quantity);
        exchange.waitForAnswers(seller);
    }

    private SimulatedDisk getDataDisk(NodeConfig node) {
        return exchange.getProcess(node).getHost().getDisk("data");
    }
}
