package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Applies faults with random magnitudes and durations. It skips a fault that would leave the fault model, in which at
 * most one replica of a partition has lost or damaged data at a time.
 */
final class FaultInjector {
    private static final long MILLISECOND_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_LATENCY_NS = MILLISECONDS.toNanos(100);
    private static final int BURSTS_PER_FLOOD = 100;
    private static final int FLOOD_REQUEST_COUNT = 25_000;

    private final SimulatedExchange exchange;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final UndoSchedule undoSchedule;
    private final DiskFaults diskFaults;

    FaultInjector(SimulatedExchange exchange) {
        this.exchange = exchange;
        this.cluster = exchange.getCluster();
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.undoSchedule = new UndoSchedule(simulation);
        this.diskFaults = new DiskFaults(random, undoSchedule);
        for (SupervisedProcess process : exchange.getProcesses()) {
            process.setExitListener(() -> undoSchedule.add(() -> restart(process)));
        }
    }

    /** Applies {@code fault} if the fault model allows it. {@code target} must match {@link Fault#getTarget}. */
    void inject(Fault fault, SupervisedProcess target) {
        if (!isApplicable(fault, target)) {
            return;
        }
        RunLog.record(target.getName(), "fault: " + fault);
        switch (fault) {
            case CRASH -> crash(target.getProcess());
            case CRASH_AT_SYSTEM_CALL -> crashAtSystemCall(target.getProcess());
            case PAUSE -> pause(target.getProcess());
            case POWER_LOSS -> cutPower(target);
            case RESET_CONNECTIONS -> target.getProcess().resetConnections(random.nextDouble(0.2, 1.2));
            case BLOCK_LINKS -> degradeLinks(target, link -> link.setBlocked(true));
            case SLOW_LINKS -> degradeLinks(target, link -> link.setLatencyNs(drawLatencyNs()));
            case LOSSY_LINKS -> degradeLinks(target, this::makeLossy);
            case CLOCK_JUMP -> target.getHost().adjustWallClock(drawClockJumpNs());
            case EMPTY_DISK -> diskFaults.wipeDisk((ClusterNode) target);
            case OLD_DISK -> diskFaults.rollBackDisk((ClusterNode) target);
            case FOREIGN_DISK -> diskFaults.installForeignDisk((ClusterNode) target, cluster);
            case BIT_FLIP -> diskFaults.flipBits((ClusterNode) target);
            case FULL_DISK -> diskFaults.fillDisk(((ClusterNode) target).getDisk());
            case SLOW_DISK -> diskFaults.slowDownDisk(((ClusterNode) target).getDisk(), drawLatencyNs() / 4);
            case DELETED_FILES -> diskFaults.deleteFiles((ClusterNode) target);
            case STALLED_SYNCS -> ((ClusterNode) target).getDisk().stallSyncs(30 * drawLatencyNs());
            case BLOCKED_WRITES -> ((ClusterNode) target).getDisk().stallWrites(30 * drawLatencyNs());
            case FAILED_SYNC -> diskFaults.failNextSync((ClusterNode) target);
            case FAILED_ARCHIVE -> diskFaults.failArchive(((ClusterNode) target).getDisk());
            case LOST_ARCHIVE -> diskFaults.loseArchive((ClusterNode) target);
            case LOST_WRITE -> diskFaults.loseWrites((ClusterNode) target);
            case OVERLAID_COPY -> diskFaults.overlayOldCopy((ClusterNode) target);
            case SLOW_WORKERS -> slowDownWorkers(target.getProcess());
            case SLOW_MACHINE -> slowDownMachine(target.getProcess());
            case FAILOVER ->
                getReplicaSet(target).stream()
                        .filter(replica -> replica.hasRole(Node.Role.PRIMARY))
                        .forEach(this::isolatePrimary);
            case HANDOVER -> getReplicaSet(target).forEach(replica -> replica.runOnNode(Node::startHandover));
            case GRACEFUL_STOP -> stopGracefully((ClusterNode) target);
            case REPLICA_SET_CRASH -> getReplicaSet(target).forEach(ClusterNode::crash);
            case REPLICA_SET_POWER_LOSS -> getReplicaSet(target).forEach(this::cutPower);
            case REPLACE_MACHINE -> replaceMachine((ClusterNode) target);
            case STANDBY_LOGIN -> startStandby((Member) target);
            case RETRY_STORM -> exchange.getTraders().forEach(this::retryRecentRequests);
            case RETRY_AND_RECONNECT -> retryAndReconnect((Member) target);
            case CANCEL_AND_RECONNECT -> cancelAndReconnect((Member) target);
            case OVERLOAD -> sendBurst((Member) target);
            case LARGE_MASS_CANCEL -> sendLargeMassCancel((Member) target);
        }
    }

    DiskFaults getDiskFaults() {
        return diskFaults;
    }

    /** Ends every fault. A process that still fails from an earlier one is restarted at once. */
    void undoAll() {
        // Lets the faults that have several steps finish them.
        simulation.runFor(Duration.ofMillis(10));
        undoSchedule.runAll();
        exchange.getProcesses()
                .forEach(process -> process.setExitListener(() -> simulation.schedule(0, process::start)));
    }

    /**
     * Completes the failed syncs. Their error stops a replica, which is one more failure, but only at the end of a
     * stall or at a later sync of the segment.
     */
    void waitForFailedSyncs() {
        long remainingNs = diskFaults.getFailedSyncStallEndNs() - simulation.getNowNs();
        if (remainingNs > 0) {
            simulation.runFor(Duration.ofNanos(remainingNs + MAX_LATENCY_NS));
        }
        for (ClusterNode node : cluster.getNodes()) {
            if (diskFaults.hasPendingStop(node)) {
                RunLog.record(node.getName(), "restarted: a sync of a segment has failed");
                node.crash();
                exchange.waitUntilRecovered();
            }
        }
    }

    /** Restarts the nodes that still run on files with flipped bits. Only a restart verifies all files. */
    void restartCorruptedNodes() {
        cluster.getNodes().stream().filter(ClusterNode::isDamaged).forEach(ClusterNode::crash);
        cluster.getNodes().forEach(ClusterNode::start);
    }

    private boolean isApplicable(Fault fault, SupervisedProcess target) {
        return switch (fault) {
            case CRASH,
                    CRASH_AT_SYSTEM_CALL,
                    PAUSE,
                    RESET_CONNECTIONS,
                    SLOW_WORKERS,
                    SLOW_MACHINE,
                    GRACEFUL_STOP,
                    STANDBY_LOGIN,
                    CANCEL_AND_RECONNECT,
                    RETRY_AND_RECONNECT -> target.isRunning();
            case POWER_LOSS -> isSyncMode() || mayLoseData(target);
            case REPLICA_SET_POWER_LOSS -> isSyncMode();
            case EMPTY_DISK, FOREIGN_DISK, BIT_FLIP, DELETED_FILES, LOST_ARCHIVE, LOST_WRITE -> mayLoseData(target);
            case OLD_DISK, OVERLAID_COPY -> mayLoseData(target) && diskFaults.hasImage((ClusterNode) target);
            case REPLACE_MACHINE -> mayLoseData(target) && target.isRunning();
            default -> true;
        };
    }

    private boolean isSyncMode() {
        return cluster.getParameters().settings().syncBeforeAck();
    }

    private boolean mayLoseData(SupervisedProcess target) {
        return getReplicaSet(target).stream().noneMatch(replica -> replica != target && replica.isDamaged());
    }

    /** Returns an empty list unless {@code target} is a replica. */
    private List<ClusterNode> getReplicaSet(SupervisedProcess target) {
        return target instanceof ClusterNode node && node.getConfig().kind() == NodeKind.REPLICA
                ? cluster.getReplicas(node.getConfig().partition())
                : List.of();
    }

    private void restart(SupervisedProcess target) {
        RunLog.trace(target.getName(), "starting");
        target.start();
        if (target instanceof Member trader && random.nextBoolean()) {
            simulation.schedule(MILLISECOND_NS / 10, () -> retryRecentRequests(trader));
        }
    }

    private void crash(SimulatedProcess process) {
        process.resetConnections(random.nextInt(3) / 2.0);
        process.crash();
    }

    private void crashAtSystemCall(SimulatedProcess process) {
        process.crashAtSystemCall((int) simulation.drawLogUniform(1, 100));
        undoSchedule.add(() -> process.crashAtSystemCall(0));
    }

    /** Like a supervisor, kills the process if it has not stopped within a timeout. */
    private void stopGracefully(ClusterNode node) {
        List<ClusterNode> peers =
                getReplicaSet(node).stream().filter(peer -> peer != node).toList();
        if (!peers.isEmpty() && random.nextInt(3) == 0) {
            stopWithPeerDown(node, Choices.pick(random, peers));
        } else {
            node.stopGracefully();
        }
        undoSchedule.add(node.getProcess()::crash);
    }

    /** The replica then leaves its final state with the other peer. It returns with an old disk, or leaves an image. */
    private void stopWithPeerDown(ClusterNode replica, ClusterNode peer) {
        SimulatedProcess process = replica.getProcess();
        peer.crash();
        simulation.schedule(MILLISECOND_NS, () -> {
            if (process.isAlive() && replica.getProcess() == process) {
                replica.stopGracefully();
            }
        });
        simulation.schedule(8 * MILLISECOND_NS, () -> {
            if (random.nextBoolean()) {
                inject(Fault.OLD_DISK, replica);
            } else {
                diskFaults.saveDiskImage(replica);
            }
        });
    }

    private void pause(SimulatedProcess process) {
        process.pause();
        undoSchedule.add(process::resume);
    }

    private void cutPower(SupervisedProcess target) {
        target.getHost().losePower();
        if (target instanceof ClusterNode node && !isSyncMode()) {
            node.markDamaged();
        }
    }

    /** Degrades one or both directions of the links between {@code target} and all or some other hosts. */
    /** Duplication, reordering and a firewall that passes only TCP affect only datagrams. */
    private void makeLossy(SimulatedLink link) {
        link.setLossProbability(random.nextDouble(0.2));
        link.setDuplicationProbability(random.nextDouble(0.2));
        link.setReorderingProbability(random.nextDouble(0.2));
        link.setDatagramsBlocked(random.nextInt(4) == 0);
    }

    private void degradeLinks(SupervisedProcess target, Consumer<SimulatedLink> degradation) {
        boolean affectsAllHosts = random.nextBoolean();
        boolean affectsOutput = random.nextInt(3) > 0;
        boolean affectsInput = !affectsOutput || random.nextBoolean();
        List<SimulatedLink> links = new ArrayList<>();
        for (SupervisedProcess other : exchange.getProcesses()) {
            boolean affected = affectsAllHosts || random.nextBoolean();
            if (affected && affectsOutput) {
                links.add(cluster.getLink(target, other));
            }
            if (affected && affectsInput) {
                links.add(cluster.getLink(other, target));
            }
        }
        links.forEach(degradation);
        undoSchedule.add(() -> links.forEach(SimulatedLink::reset));
    }

    /** Lets {@code primary} write entries that one or both backups miss, then starts an election without a timeout. */
    private void isolatePrimary(ClusterNode primary) {
        for (ClusterNode backup : getReplicaSet(primary)) {
            if (random.nextInt(3) > 0) {
                blockLink(primary, backup);
            }
        }
        exchange.getTraders().forEach(trader -> trader.sendRandomRequests(random.nextInt(3)));
        SimulatedProcess process = primary.getProcess();
        simulation.schedule(random.nextLong(MILLISECOND_NS), () -> {
            // The image has the entries that the replica is about to truncate.
            diskFaults.saveDiskImage(primary);
            process.resetConnections(1);
        });
    }

    private void blockLink(SupervisedProcess source, SupervisedProcess target) {
        SimulatedLink link = cluster.getLink(source, target);
        link.setBlocked(true);
        undoSchedule.add(link::reset);
    }

    private void slowDownWorkers(SimulatedProcess process) {
        process.setWorkerSlowdown((int) simulation.drawLogUniform(10, 500));
        undoSchedule.add(() -> process.setWorkerSlowdown(1));
    }

    /** It lasts long enough for a primary to hand over, or for a gateway to give its sessions away. */
    private void slowDownMachine(SimulatedProcess process) {
        LongSupplier durationNs = () -> random.nextLong(12 * MILLISECOND_NS, 25 * MILLISECOND_NS);
        undoSchedule.add(process.startRepeatedPauses(durationNs, durationNs), MILLISECONDS.toNanos(600));
    }

    private void replaceMachine(ClusterNode node) {
        SimulatedProcess replaced = node.replaceMachine();
        undoSchedule.add(() -> {
            RunLog.trace(node.getName(), "resuming the replaced machine");
            replaced.resume();
            undoSchedule.add(replaced::crash);
        });
    }

    private void startStandby(Member trader) {
        trader.sendRandomRequests(random.nextInt(20));
        undoSchedule.add(trader.detachProcess()::crash);
        restart(trader);
    }

    private void retryRecentRequests(Member trader) {
        trader.getGenerator().getRecentRequests(random.nextInt(1, 40)).forEach(trader::send);
    }

    /** Loses the connection after a held order's first copy has expired at the gateway, and before its second has. */
    private void retryAndReconnect(Member trader) {
        SimulatedProcess process = trader.getProcess();
        trader.sendRandomRequests(3);
        simulation.schedule(2 * MILLISECOND_NS, () -> retryRecentRequests(trader));
        simulation.schedule(MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US) + MILLISECOND_NS, () -> {
            process.resetConnections(1);
            cluster.getNodes(NodeKind.GATEWAY).forEach(gateway -> blockLink(trader, gateway));
        });
    }

    /** Loses the answers to marketable orders, which expire while the replicas are paused, and to their cancels. */
    private void cancelAndReconnect(Member trader) {
        SimulatedProcess process = trader.getProcess();
        cluster.getNodes(NodeKind.GATEWAY).forEach(gateway -> blockLink(gateway, trader));
        Choices.pick(random, cluster.getMonitors()).getReplicas().stream()
                .filter(SupervisedProcess::isRunning)
                .forEach(replica -> pause(replica.getProcess()));
        trader.getGenerator().drawCanceledOrders().forEach(trader::send);
        undoSchedule.add(() -> process.resetConnections(1));
    }

    /** A few bursts are large enough to fill a gateway's output buffer, and come from a member that is not reading. */
    private void sendBurst(Member trader) {
        if (random.nextInt(BURSTS_PER_FLOOD) > 0) {
            trader.sendRandomRequests(simulation.drawLogUniform(20, 2_000));
            return;
        }
        cluster.getNodes(NodeKind.GATEWAY).forEach(gateway -> blockLink(gateway, trader));
        trader.sendRandomRequests(FLOOD_REQUEST_COUNT);
    }

    /** The orders of one or two traders take several steps to remove, while another trader's orders reach them. */
    private void sendLargeMassCancel(Member trader) {
        for (Member owner : List.of(trader, Choices.pick(random, exchange.getTraders()))) {
            RequestGenerator generator = owner.getGenerator();
            long orderCount = simulation.drawLogUniform(MarketRules.MASS_CANCEL_STEP_SIZE + 20, 1_000);
            for (int count = 0; count < orderCount; count++) {
                owner.send(generator.drawRestingOrder());
            }
            owner.send(generator.createMassCancel(Symbols.ALL));
            owner.sendRandomRequests(5);
            owner.send(generator.drawSweep());
        }
        Member taker = Choices.pick(random, exchange.getTraders());
        for (int count = 0; count < 10; count++) {
            simulation.schedule(
                    simulation.drawLogUniform(MILLISECOND_NS / 10, 10 * MILLISECOND_NS),
                    () -> taker.send(taker.getGenerator().drawSweep()));
        }
    }

    private long drawLatencyNs() {
        return simulation.drawLogUniform(MILLISECONDS.toNanos(1), MAX_LATENCY_NS);
    }

    private long drawClockJumpNs() {
        return (random.nextBoolean() ? 1 : -1) * simulation.drawLogUniform(MILLISECOND_NS, HOURS.toNanos(48));
    }
}
