package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.PartitionMonitor;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The short days that precede a seed's main day. Each ends with the next day, for which one replica of a partition may
 * stay down, or with a new cluster on the same hosts. They leave the disks for {@link Fault#FOREIGN_DISK}.
 */
final class EarlierDays {
    private static final long MAX_ENTRY_DELAY_NS = MILLISECONDS.toNanos(300);

    /** A journal that must be found among the earlier days of {@code replica}, up to {@code position}. */
    private record PastJournal(ClusterNode replica, int tradingDay, long position) {}

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<ClusterNode> absentReplicas = new ArrayList<>();
    private final List<PastJournal> pastJournals = new ArrayList<>();

    EarlierDays(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
    }

    /** Runs {@code dayCount} days, and returns while the replicas are still entering the following one. */
    SimulatedExchange runDays(int dayCount) {
        for (int remaining = dayCount; remaining > 0; remaining--) {
            runDay(createExchange());
            if (random.nextInt(4) == 0) {
                startNewCluster();
            } else {
                startNextDay(remaining == 1);
            }
        }
        for (ClusterNode replica : absentReplicas) {
            simulation.schedule(random.nextLong(MAX_ENTRY_DELAY_NS), () -> {
                replica.setKeptDown(false);
                replica.start();
            });
        }
        return createExchange();
    }

    /** Requires that no rollover has lost anything. Call this once every replica is on the main day. */
    void verifyPastJournals() {
        for (PastJournal journal : pastJournals) {
            ClusterNode replica = journal.replica();
            long keptPosition = Stream.of(
                            replica.getDataRoot(), replica.getDisk().mountSubdirectory("past-days"))
                    .map(root -> root.mountSubdirectory(Integer.toString(journal.tradingDay()))
                            .mountSubdirectory(replica.getName()))
                    .mapToLong(this::readIntactPosition)
                    .max()
                    .orElseThrow();
            if (!replica.wasEverDamaged() && keptPosition < journal.position()) {
                throw new AssertionError("the rollover kept only " + keptPosition + " bytes of " + journal);
            }
        }
    }

    private SimulatedExchange createExchange() {
        return new SimulatedExchange(cluster, cluster.getParameters().sessionCount());
    }

    private void runDay(SimulatedExchange exchange) {
        exchange.waitForAll(
                cluster.getNodes().stream()
                        .filter(node -> !absentReplicas.contains(node))
                        .toList(),
                ClusterNode::isReady,
                SimulatedExchange.RECOVERY_TIMEOUT,
                "ready on " + cluster.getDay());
        // Handovers raise the epochs, so that this day's disks would win a later day's cold election.
        for (int count = random.nextInt(4); count > 0; count--) {
            exchange.getTraders().forEach(trader -> trader.sendRandomRequests(simulation.drawLogUniform(1, 100)));
            cluster.getNodes(NodeKind.REPLICA).forEach(replica -> replica.runOnNode(Node::startHandover));
            simulation.runFor(Duration.ofMillis(200));
        }
        exchange.verifyAvailability();
        exchange.getProcesses().stream()
                .filter(process -> !(process instanceof ClusterNode))
                .forEach(SupervisedProcess::crash);
    }

    private void startNewCluster() {
        RunLog.record("simulator", "day: a new cluster");
        cluster.getNodes().forEach(ClusterNode::crash);
        cluster.setDay(new ClusterDay(cluster.getDay().clusterId() + 1, 1, SimulatedCluster.TRADING_DAY));
        for (ClusterNode node : cluster.getNodes()) {
            node.setKeptDown(false);
            node.removeAllData();
            node.getDataRoot().listEntries().forEach(node.getDataRoot()::deleteTree);
        }
        absentReplicas.clear();
        pastJournals.clear();
    }

    private void startNextDay(boolean withCrashes) {
        cluster.getMonitors().forEach(this::prepareReplicas);
        RunLog.record(
                "simulator", absentReplicas.isEmpty() ? "day: the next day" : "day: the next day, with a replica down");
        cluster.setDay(cluster.getDay().createNextDay(cluster.getDay().tradingDay() + 1));
        for (ClusterNode node : cluster.getNodes()) {
            if (node.getConfig().kind() == NodeKind.REPLICA) {
                boolean crashes = withCrashes && random.nextInt(4) == 0;
                simulation.schedule(
                        simulation.drawLogUniform(1_000, MAX_ENTRY_DELAY_NS),
                        () -> node.enterCurrentDay(crashes ? this::interruptRollover : process -> {}));
            } else {
                // The new day's clients would be refused by a node of the old day.
                node.crash();
            }
        }
    }

    private void prepareReplicas(PartitionMonitor monitor) {
        for (ClusterNode replica : monitor.getReplicas()) {
            if (!absentReplicas.contains(replica)) {
                long position = Math.min(
                        monitor.getSavedPosition(),
                        readIntactPosition(replica.getDisk().createDurableView()));
                pastJournals.add(new PastJournal(replica, cluster.getDay().tradingDay(), position));
            }
            if (random.nextInt(3) == 0) {
                replica.getDisk().disableLinks();
            }
        }
        if (Collections.disjoint(absentReplicas, monitor.getReplicas()) && random.nextBoolean()) {
            ClusterNode replica = Choices.pick(random, monitor.getReplicas());
            replica.setKeptDown(true);
            replica.crash();
            absentReplicas.add(replica);
        }
    }

    private void interruptRollover(SimulatedProcess process) {
        process.crashAtSystemCall((int) simulation.drawLogUniform(1, 100));
        if (cluster.getParameters().settings().syncBeforeAck()) {
            process.addExitHook(() -> simulation.schedule(0, process.getHost()::losePower));
        }
    }

    private long readIntactPosition(Disk disk) {
        return LogVerifier.verifyJournal(disk, cluster.getParameters().logSizes(), Long.MAX_VALUE, entry -> {})
                .intactPosition();
    }
}
