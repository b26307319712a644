package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.LogCursor;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private static final int SWEPT_ORDER_COUNT = 60_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            SettingsTable.replaceValue(
                    TestExchange.createSettings(0), "max_sweep_orders", Integer.toString(SWEPT_ORDER_COUNT)),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    private final TestMember member = exchange.logIn(1);
    private final TestMember otherMember = exchange.logIn(2);

    @Test
    void shouldRefuseOrdersButHoldCancelsWhileAPartitionIsDown() {
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        stopPartition();

        member.getSession().cancel(1, ACME);
        member.enter(2, ACME, Side.BUY, 100);
        member.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(100);
        exchange.getReplicas(0).forEach(exchange::start);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.BUSY, ReportType.UNAVAILABLE, ReportType.CANCELED);
    }

    @Test
    void shouldAnswerEveryCancelPastTheHoldLimit() {
        int cancelCount = SessionRoute.MAX_PENDING_COUNT + 20_000;
        stopPartition();
        for (int orderId = 1; orderId <= cancelCount; orderId++) {
            member.getSession().cancel(orderId, ACME);
        }
        exchange.runForMs(1_000);
        exchange.getReplicas(0).forEach(exchange::start);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(cancelCount).containsOnly(ReportType.NOT_OPEN);
    }

    @Test
    void shouldStopForwardingWhileAPrimaryThatSendsReportsIsFarBehindABackup() {
        // A draining backup still matches, but sends no reports.
        assertThat(measureLagOfASlowPrimary(Replica::startDrain)).isBetween(2_500L, 8_192L);
    }

    /** The primary may lag by 256 KiB more, which is 18,500 of these orders. */
    @Test
    void shouldStopForwardingWhileAPrimaryIsFurtherBehindABackupThanItMayLag() {
        assertThat(measureLagOfASlowPrimary(backup -> {})).isBetween(8_192L, 8_192L + 18_500);
    }

    /** Returns the most orders that were saved and not applied. */
    private long measureLagOfASlowPrimary(Consumer<Replica<?>> backupAction) {
        // Without its matcher thread, a replica matches only when its event loop needs the engine.
        AtomicBoolean isMatcherRunning = new AtomicBoolean(true);
        NodeConfig slowNode = exchange.getBackups(0).get(0);
        exchange.getProcess(slowNode).crash();
        exchange.start(slowNode, task -> {
            if (isMatcherRunning.get()) {
                task.run();
            }
        });
        exchange.runForMs(1_000);
        Replica<?> oldPrimary = ((ReplicaNode) exchange.getNode(exchange.getPrimary(0))).getReplica();
        oldPrimary.startHandover(exchange.getReplicas(0).indexOf(slowNode));
        exchange.runForMs(100);
        assertThat(exchange.getPrimary(0)).isEqualTo(slowNode);
        Replica<?> primary = ((ReplicaNode) exchange.getNode(slowNode)).getReplica();
        exchange.getBackups(0)
                .forEach(node -> backupAction.accept(((ReplicaNode) exchange.getNode(node)).getReplica()));
        exchange.runForMs(100);

        isMatcherRunning.set(false);
        Set<Lag> lags = new LinkedHashSet<>();
        for (int orderId = 1; orderId <= 50_000; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 500 == 0) {
                exchange.runForMs(1);
                lags.add(new Lag(primary.getAppliedPosition(), primary.getSavedPosition()));
            }
        }
        exchange.waitForAnswers(member);
        return lags.stream().mapToLong(lag -> countOrders(primary, lag)).max().orElseThrow();
    }

    @Test
    void shouldReplayFromDiskToAMemberThatStoppedReading() {
        int orderCount = SWEPT_ORDER_COUNT;
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 2_000 == 0) {
                exchange.waitForAnswers(member);
            }
        }
        member.getProcess().pause();
        otherMember.enter(1, ACME, Side.SELL, orderCount);
        exchange.waitUntil(() -> otherMember.getReports().size() == 1 + orderCount);

        member.getProcess().resume();
        exchange.waitUntil(() -> member.getReports().size() == 2 * orderCount);

        assertThat(member.getReports().stream()
                        .mapToLong(Received::reportSequence)
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(1, 2 * orderCount).toArray());
    }

    private void stopPartition() {
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.runForMs(10);
    }

    private long countOrders(Replica<?> replica, Lag lag) {
        AtomicLong orderCount = new AtomicLong();
        LogRecord entry = new LogRecord();
        LogCursor cursor = replica.createJournalCursor(lag.appliedPosition(), (entries, firstOffset, length) -> {
            for (int offset = firstOffset; offset < firstOffset + length; offset += entry.getLength()) {
                entry.wrap(entries, offset)
                        .forEachInput(
                                new Frame(),
                                (timestampNs, input) ->
                                        orderCount.addAndGet(input.getType() == OrderInputDecoder.TEMPLATE_ID ? 1 : 0));
            }
        });
        exchange.waitUntil(() -> cursor.poll(lag.savedPosition()) == 0 && cursor.getPosition() == lag.savedPosition());
        return orderCount.get();
    }

    private record Lag(long appliedPosition, long savedPosition) {}
}
