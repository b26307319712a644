package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a slow return path nor an idle period hides an order's wait. */
class OrderAgeTest {
    @AutoClose
    private TestExchange exchange = TestExchange.createWithAllowanceMs(0);

    private PlainMember member = new PlainMember(exchange, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseAnOrderThatWaitedForLessThanTheReturnPathTakes(boolean isNewLink) {
        if (isNewLink) {
            // A new link knows the primary's clock only to within the shortest return path.
            exchange.close();
            exchange = TestExchange.createWithAllowanceMs(20);
            member = new PlainMember(exchange, 1);
        }
        NodeConfig gateway = exchange.getGateway(0);
        exchange.getReplicas(0)
                .forEach(replica -> exchange.getLink(replica, gateway).setLatencyNs(MILLISECONDS.toNanos(40)));
        if (isNewLink) {
            exchange.getReplicas(0)
                    .forEach(replica -> exchange.getLink(gateway, replica).setRefusing(true));
            exchange.runForMs(300);
            exchange.getReplicas(0)
                    .forEach(replica -> exchange.getLink(gateway, replica).setRefusing(false));
        }
        exchange.runForMs(5_000);
        member.enterOrder(ACME);

        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.pause();
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(15);
        primary.resume();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNoticeStalledBackupsAsSoonAfterAnIdlePeriod(boolean hasNewPrimary) {
        member.enterOrder(ACME);
        if (hasNewPrimary) {
            ((ReplicaNode) exchange.getNode(exchange.getPrimary(0)))
                    .getReplica()
                    .startHandover(1);
        }
        exchange.runForMs(3_000);

        exchange.pauseNodes(exchange.getBackups(0));
        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
            member.sendOrder(ACME);
            exchange.runForMs(1);
        }
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        assertThat(member.getReports().stream()
                        .skip(1)
                        .filter(report -> report.reportType() == ACCEPTED)
                        .count())
                .isLessThanOrEqualTo(12);
    }

    /** A probe that waits for the primary to be scheduled must not count as distance, which is excused in orders. */
    @Test
    void shouldBoundTheUnnoticedPausesOfAPrimaryWhileMembersAreLoggedIn() {
        EventLoop loop = exchange.getProcess(exchange.getPrimary(0)).getLoop();
        assertThat(loop.getMaxSleepNs()).isEqualTo(MILLISECONDS.toNanos(1));

        member.getConnection().close();
        exchange.runForMs(10);
        assertThat(loop.getMaxSleepNs()).isGreaterThan(MILLISECONDS.toNanos(1));
    }

    @Test
    void shouldRefuseAnOrderThatWaitedJustAfterItsLinkBecameFast() {
        SimulatedLink link = exchange.getLink(exchange.getGateway(0), exchange.getPrimary(0));
        link.setLatencyNs(MILLISECONDS.toNanos(15));
        exchange.runForMs(5_000);
        expectBusyOnTheSlowLink();
        exchange.runForMs(100);
        link.setLatencyNs(0);

        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.pause();
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(15);
        primary.resume();

        ReportDecoder answer = member.waitForAnswer(orderId);
        assertThat(answer.reportType())
                .as("an order that waited for 15 ms, with queuedUs %d", answer.queuedUs())
                .isEqualTo(BUSY);
    }

    @Test
    void shouldRefuseAnOrderThatWaitedInAForwarderJustAfterItsLinkBecameFast() {
        NodeConfig gateway = exchange.getGateway(0);
        NodeConfig forwarder = exchange.getBackups(0).get(0);
        for (NodeConfig replica :
                List.of(exchange.getPrimary(0), exchange.getBackups(0).get(1))) {
            exchange.getLink(gateway, replica).setBlocked(true);
            exchange.getLink(replica, gateway).setBlocked(true);
        }
        exchange.getLink(gateway, forwarder).setLatencyNs(MILLISECONDS.toNanos(15));
        exchange.runForMs(5_000);
        expectBusyOnTheSlowLink();
        exchange.runForMs(100);
        exchange.getLink(gateway, forwarder).setLatencyNs(0);

        exchange.getProcess(forwarder).pause();
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(15);
        exchange.getProcess(forwarder).resume();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldAcceptAnOrderThatWasSentAtTheEndOfAPauseOfThePrimary() {
        member.enterOrder(ACME);
        exchange.runForMs(100);

        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.pause();
        exchange.runForMs(14);
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(1);
        primary.resume();

        assertThat(member.waitForAnswer(orderId).reportType()).isEqualTo(ACCEPTED);
    }

    @Test
    void shouldRefuseAnOrderWhoseGatewayPausedBeforeItsWriteJustAfterItsLinkBecameFast() {
        SimulatedLink link = exchange.getLink(exchange.getGateway(0), exchange.getPrimary(0));
        link.setLatencyNs(MILLISECONDS.toNanos(15));
        exchange.runForMs(5_000);
        expectBusyOnTheSlowLink();
        exchange.runForMs(100);
        link.setLatencyNs(0);

        // Agents run between an iteration's reads and its writes.
        SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
        gateway.pause();
        long orderId = member.sendOrder(ACME);
        exchange.runForMs(1);
        gateway.enableWriteDelay();
        AtomicBoolean hasPaused = new AtomicBoolean();
        gateway.getLoop().addAgent(nowNs -> {
            if (!hasPaused.getAndSet(true)) {
                gateway.preemptThread(MILLISECONDS.toNanos(15));
            }
            return 0;
        });
        gateway.resume();

        assertThat(member.waitForAnswer(orderId).reportType())
                .as("an order that waited for 15 ms")
                .isEqualTo(BUSY);
    }

    private void expectBusyOnTheSlowLink() {
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
    }
}
