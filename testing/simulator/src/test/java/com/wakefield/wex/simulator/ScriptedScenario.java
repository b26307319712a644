package com.wakefield.wex.simulator;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** A cluster with one partition for scripted faults. Every test also ends with the checks of a seeded run. */
abstract class ScriptedScenario {
    /** Enough simulated time for an acknowledgement, and far less than any failure timeout. */
    static final Duration ROUND_TRIP = Duration.ofMillis(4);

    private record Report(Member receiver, ReportType type, long orderId) {}

    final Simulation simulation = new Simulation(1);
    final SimulatedExchange exchange;
    final SimulatedCluster cluster;
    final Member trader;
    final Member counterparty;
    final List<ClusterNode> replicas;
    final List<ClusterNode> gateways;
    final ClusterNode primary;
    final List<ClusterNode> backups;
    final long symbol;
    private final List<Report> reports = new ArrayList<>();

    ScriptedScenario() {
        this(false);
    }

    ScriptedScenario(boolean syncBeforeAck) {
        exchange = new SimulatedExchange(simulation, createParameters(syncBeforeAck));
        exchange.waitUntilRecovered();
        cluster = exchange.getCluster();
        trader = exchange.getTraders().get(0);
        counterparty = exchange.getTraders().get(1);
        replicas = cluster.getReplicas(0);
        gateways = cluster.getNodes(NodeKind.GATEWAY);
        primary = getReplicas(Node.Role.PRIMARY).get(0);
        backups = getReplicas(Node.Role.BACKUP);
        symbol = Symbols.encode(cluster.getListings().get(0).symbol());
        for (Member member : exchange.getTraders()) {
            member.setReportListener(report -> reports.add(new Report(member, report.reportType(), report.orderId())));
        }
    }

    static RunParameters createParameters(boolean syncBeforeAck) {
        NodeCounts counts = new NodeCounts(1, 2, 1, List.of(1));
        ClusterSettings settings = SettingsTable.overrideDefaults(Map.ofEntries(
                entry("sync_before_ack", syncBeforeAck),
                entry("snapshot_interval_bytes", 16_000),
                entry("max_open_orders_per_session", 100_000),
                entry("reserved_orders", 0),
                entry("warm_up", false),
                entry("transit_allowance_ms", 0)));
        LogSizes logSizes = new LogSizes(16_384, RunParameters.MIN_CACHE_LENGTH);
        return new RunParameters(counts, settings, logSizes, 1, 2, 65_536, List.of(), false);
    }

    @AfterEach
    final void verifyInvariants() {
        try (exchange) {
            simulation.getNetwork().heal();
            exchange.getProcesses().stream()
                    .filter(SupervisedProcess::isRunning)
                    .forEach(process -> process.getProcess().resume());
            exchange.verify();
        }
    }

    /** Sends a day order at the mid price, and returns without waiting. */
    final RequestDecoder sendOrder(Member member, Side side) {
        RequestDecoder order =
                member.getGenerator().createLimitOrder(symbol, side, 100, RequestGenerator.MID_PRICE, TimeInForce.DAY);
        member.send(order);
        return order;
    }

    /** Sends a day order at the mid price, and runs for {@link #ROUND_TRIP}. */
    final RequestDecoder enterOrder(Member member, Side side) {
        RequestDecoder order = sendOrder(member, side);
        simulation.runFor(ROUND_TRIP);
        return order;
    }

    /** Enters {@code orderCount} orders of {@link #trader}, and asserts that each is accepted without delay. */
    final void assertOrdersAreAccepted(int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            RequestDecoder order = enterOrder(trader, index % 2 == 0 ? Side.BUY : Side.SELL);
            assertThat(getReportTypes(trader, order)).as("order %d", index).startsWith(ReportType.ACCEPTED);
        }
    }

    final List<ReportType> getReportTypes(Member receiver, RequestDecoder order) {
        return reports.stream()
                .filter(report -> report.receiver() == receiver && report.orderId() == order.orderId())
                .map(Report::type)
                .toList();
    }

    final List<ClusterNode> getReplicas(Node.Role role) {
        return replicas.stream().filter(replica -> replica.hasRole(role)).toList();
    }

    final void blockLinks(List<? extends SupervisedProcess> sources, List<? extends SupervisedProcess> targets) {
        for (SupervisedProcess source : sources) {
            targets.forEach(target -> cluster.getLink(source, target).setBlocked(true));
        }
    }
}
