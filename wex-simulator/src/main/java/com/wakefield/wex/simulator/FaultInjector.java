package com.wakefield.wex.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.DiskFile;
import com.wakefield.wex.transport.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Applies faults with random magnitudes and durations. It skips a fault that would leave the fault model, in which at
 * most one replica of a partition has lost or damaged data at a time.
 */
final class FaultInjector {
    private static final long MIN_DURATION_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_DURATION_NS = MILLISECONDS.toNanos(4_000);
    private static final int BURSTS_PER_FLOOD = 100;
    private static final int FLOOD_REQUEST_COUNT = 25_000;

    private final SimulatedExchange exchange;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final long maxDurationNs;
    private final List<Runnable> pendingUndoActions = new ArrayList<>();
    private final Map<String, SimulatedDisk.Image> diskImagesByNode = new HashMap<>();

    FaultInjector(SimulatedExchange exchange) {
        this.exchange = exchange;
        this.cluster = exchange.getCluster();
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.maxDurationNs = simulation.drawLogUniform(50 * MIN_DURATION_NS, MAX_DURATION_NS);
        for (SupervisedProcess process : exchange.getProcesses()) {
            process.setExitListener(() -> scheduleUndo(() -> restart(process)));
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
            case LOSSY_LINKS -> degradeLinks(target, link -> link.setLossProbability(random.nextDouble(0.2)));
            case CLOCK_JUMP -> target.getHost().adjustWallClock(drawClockJumpNs());
            case EMPTY_DISK -> replaceDiskContent((ClusterNode) target, SimulatedDisk::wipe);
            case OLD_DISK -> rollBackDisk((ClusterNode) target);
            case BIT_FLIP -> flipBits((ClusterNode) target);
            case FULL_DISK -> fillDisk(((ClusterNode) target).getDisk());
            case SLOW_DISK -> slowDownDisk(((ClusterNode) target).getDisk());
            case SLOW_WORKERS -> slowDownWorkers(target.getProcess());
            case FAILOVER ->
                getReplicaSet(target).stream()
                        .filter(replica -> replica.hasRole(Node.Role.PRIMARY))
                        .forEach(this::isolatePrimary);
            case REPLICA_SET_CRASH -> getReplicaSet(target).forEach(ClusterNode::crash);
            case REPLICA_SET_POWER_LOSS -> getReplicaSet(target).forEach(this::cutPower);
            case REPLACE_MACHINE -> replaceMachine((ClusterNode) target);
            case STANDBY_LOGIN -> startStandby((Member) target);
            case RETRY_STORM -> exchange.getTraders().forEach(this::retryRecentRequests);
            case OVERLOAD -> sendBurst((Member) target);
            case LARGE_MASS_CANCEL -> sendLargeMassCancel((Member) target);
        }
    }

    /** Takes the image to which a later {@link Fault#OLD_DISK} rolls back the disk of {@code node}. */
    void saveDiskImage(ClusterNode node) {
        diskImagesByNode.put(node.getName(), node.getDisk().createImage());
    }

    /** Ends every fault. A process that still fails from an earlier one is restarted at once. */
    void undoAll() {
        while (!pendingUndoActions.isEmpty()) {
            pendingUndoActions.remove(0).run();
        }
        exchange.getProcesses()
                .forEach(process -> process.setExitListener(() -> simulation.schedule(0, process::start)));
    }

    /** Restarts the nodes that still run on files with flipped bits. Only a restart verifies all files. */
    void restartCorruptedNodes() {
        cluster.getNodes().stream().filter(ClusterNode::isDamaged).forEach(ClusterNode::crash);
        cluster.getNodes().forEach(ClusterNode::start);
    }

    private boolean isApplicable(Fault fault, SupervisedProcess target) {
        return switch (fault) {
            case CRASH, CRASH_AT_SYSTEM_CALL, PAUSE, RESET_CONNECTIONS, SLOW_WORKERS, STANDBY_LOGIN ->
                target.isRunning();
            case POWER_LOSS -> isSyncMode() || mayLoseData(target);
            case REPLICA_SET_POWER_LOSS -> isSyncMode();
            case EMPTY_DISK, BIT_FLIP -> mayLoseData(target);
            case OLD_DISK -> mayLoseData(target) && diskImagesByNode.containsKey(target.getName());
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
            simulation.schedule(MIN_DURATION_NS / 10, () -> retryRecentRequests(trader));
        }
    }

    private void crash(SimulatedProcess process) {
        process.resetConnections(random.nextInt(3) / 2.0);
        process.crash();
    }

    private void crashAtSystemCall(SimulatedProcess process) {
        process.crashAtSystemCall((int) simulation.drawLogUniform(1, 100));
        scheduleUndo(() -> process.crashAtSystemCall(0));
    }

    private void pause(SimulatedProcess process) {
        process.pause();
        scheduleUndo(process::resume);
    }

    private void cutPower(SupervisedProcess target) {
        target.getHost().losePower();
        if (target instanceof ClusterNode node && !isSyncMode()) {
            node.markDamaged();
        }
    }

    /** Degrades one or both directions of the links between {@code target} and all or some other hosts. */
    private void degradeLinks(SupervisedProcess target, Consumer<SimulatedLink> degradation) {
        boolean affectsAllHosts = random.nextBoolean();
        boolean affectsOutput = random.nextInt(3) > 0;
        boolean affectsInput = !affectsOutput || random.nextBoolean();
        List<SimulatedLink> links = new ArrayList<>();
        for (SupervisedProcess other : exchange.getProcesses()) {
            boolean affected = affectsAllHosts || random.nextBoolean();
            if (affected && affectsOutput) {
                links.add(simulation.getNetwork().getLink(target.getName(), other.getName()));
            }
            if (affected && affectsInput) {
                links.add(simulation.getNetwork().getLink(other.getName(), target.getName()));
            }
        }
        links.forEach(degradation);
        scheduleUndo(() -> links.forEach(SimulatedLink::reset));
    }

    /** Lets {@code primary} write entries that one or both backups miss, then starts an election without a timeout. */
    private void isolatePrimary(ClusterNode primary) {
        for (ClusterNode backup : getReplicaSet(primary)) {
            if (random.nextInt(3) > 0) {
                blockLink(primary, backup);
            }
        }
        exchange.getTraders().forEach(trader -> sendRequests(trader, random.nextInt(3)));
        SimulatedProcess process = primary.getProcess();
        simulation.schedule(random.nextLong(MIN_DURATION_NS), () -> process.resetConnections(1));
    }

    private void blockLink(SupervisedProcess source, SupervisedProcess target) {
        SimulatedLink link = simulation.getNetwork().getLink(source.getName(), target.getName());
        link.setBlocked(true);
        scheduleUndo(link::reset);
    }

    private void replaceDiskContent(ClusterNode node, Consumer<SimulatedDisk> replacement) {
        node.crash();
        node.markDamaged();
        replacement.accept(node.getDisk());
    }

    private void rollBackDisk(ClusterNode node) {
        SimulatedDisk.Image image = requireNonNull(diskImagesByNode.get(node.getName()));
        replaceDiskContent(node, disk -> disk.restoreImage(image));
    }

    /** The node keeps running on the damaged files, in half of the cases until {@link #restartCorruptedNodes}. */
    private void flipBits(ClusterNode node) {
        SimulatedDisk disk = node.getDisk();
        node.markDamaged();
        for (int count = random.nextInt(1, 6); count > 0 && !disk.listFiles().isEmpty(); count--) {
            String name = Choices.pick(random, disk.listFiles());
            try (DiskFile file = disk.open(name)) {
                if (file.getSize() > 0) {
                    long fileOffset = random.nextLong(file.getSize());
                    RunLog.trace(node.getName(), "flipping a bit of " + name + " at offset " + fileOffset);
                    disk.flipBit(name, fileOffset, random.nextInt(Byte.SIZE));
                }
            }
            if (name.equals("itch.log")) {
                // A publisher reports damage to this file, and leaves it to the operator to empty the directory.
                scheduleUndo(() -> replaceDiskContent(node, SimulatedDisk::wipe));
            }
        }
        if (random.nextBoolean()) {
            scheduleUndo(node::crash);
        }
    }

    private void fillDisk(SimulatedDisk disk) {
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(2_000));
        scheduleUndo(() -> disk.setCapacityBytes(Long.MAX_VALUE));
    }

    private void slowDownDisk(SimulatedDisk disk) {
        disk.setLatencyNs(drawLatencyNs() / 4);
        scheduleUndo(() -> disk.setLatencyNs(0));
    }

    private void slowDownWorkers(SimulatedProcess process) {
        process.setWorkerSlowdown((int) simulation.drawLogUniform(10, 500));
        scheduleUndo(() -> process.setWorkerSlowdown(1));
    }

    private void replaceMachine(ClusterNode node) {
        SimulatedProcess replaced = node.replaceMachine();
        scheduleUndo(() -> {
            RunLog.trace(node.getName(), "resuming the replaced machine");
            replaced.resume();
            scheduleUndo(replaced::crash);
        });
    }

    private void startStandby(Member trader) {
        sendRequests(trader, random.nextInt(20));
        scheduleUndo(trader.detachProcess()::crash);
        restart(trader);
    }

    private void retryRecentRequests(Member trader) {
        trader.getGenerator().getRecentRequests(random.nextInt(1, 40)).forEach(trader::send);
    }

    /** A few bursts are large enough to fill a gateway's output buffer, and come from a member that is not reading. */
    private void sendBurst(Member trader) {
        if (random.nextInt(BURSTS_PER_FLOOD) > 0) {
            sendRequests(trader, simulation.drawLogUniform(20, 2_000));
            return;
        }
        cluster.getNodes(NodeKind.GATEWAY).forEach(gateway -> blockLink(gateway, trader));
        sendRequests(trader, FLOOD_REQUEST_COUNT);
    }

    private void sendRequests(Member trader, long requestCount) {
        for (long count = 0; count < requestCount; count++) {
            trader.send(trader.getGenerator().drawRequest());
        }
    }

    private void sendLargeMassCancel(Member trader) {
        for (int count = 0; count < MarketRules.MASS_CANCEL_STEP_SIZE + 20; count++) {
            trader.send(trader.getGenerator().drawRestingOrder());
        }
        trader.send(trader.getGenerator().createMassCancel(Symbols.ALL));
    }

    private long drawLatencyNs() {
        return simulation.drawLogUniform(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(100));
    }

    private long drawClockJumpNs() {
        return (random.nextBoolean() ? 1 : -1) * simulation.drawLogUniform(MIN_DURATION_NS, HOURS.toNanos(48));
    }

    private void scheduleUndo(Runnable action) {
        pendingUndoActions.add(action);
        simulation.schedule(simulation.drawLogUniform(MIN_DURATION_NS, maxDurationNs), () -> {
            if (pendingUndoActions.remove(action)) {
                action.run();
            }
        });
    }
}
