package com.wakefield.wex.simulator;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.recovery.RecoveryEvidence;
import com.wakefield.wex.replication.repair.StoredLogs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.LastRecovery;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A run outside the fault model: whole machines are backed up, restored and cloned, and an operator recovers each
 * partition that then halts. Saved entries are lost, but no ID may be used twice, and each member must end with exactly
 * the reports of the surviving journals.
 */
final class RestoreScenario {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final List<ClusterNode> replicas;
    private final List<LedgerMember> members;
    private final List<Map<ClusterNode, ClusterNode.MachineImage>> backups = new ArrayList<>();
    private final LedgerChecker checker = new LedgerChecker();
    private int recoveryNumber;

    private RestoreScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.replicas = cluster.getNodes(NodeKind.REPLICA);
        this.members = Stream.of(AccessProtocol.NATIVE, AccessProtocol.DROP_COPY)
                .flatMap(protocol -> cluster.getConfig().getAccounts(protocol).stream())
                .map(account -> new LedgerMember(
                        simulation,
                        cluster.getConfig(),
                        account,
                        () -> cluster.drawEndpoints(NodeKind.GATEWAY, Service.ORDER),
                        checker::checkIdsAreUnique))
                .toList();
        cluster.getNodes().forEach(ClusterNode::leaveFaultModel);
    }

    /** Runs {@code seed} and records its events in {@code log}, or throws an AssertionError. */
    static void runSeed(long seed, RunLog log) {
        Simulation simulation = new Simulation(seed);
        RunParameters parameters = RunParameters.draw(simulation.getRandom());
        log.capture(simulation, () -> {
            RunLog.trace("simulator", "restores of " + parameters);
            try (simulation) {
                new RestoreScenario(new SimulatedCluster(simulation, parameters)).runSteps();
            }
        });
    }

    private void runSteps() {
        waitUntilReady();
        List<Runnable> steps = List.of(
                this::takeBackup,
                this::restoreBackup,
                this::restoreBackup,
                this::installClone,
                () -> replicas.forEach(ClusterNode::crash),
                () -> Choices.pick(random, replicas).crash());
        for (int index = 0, stepCount = random.nextInt(3, 9); index < stepCount; index++) {
            for (LedgerMember member : members) {
                if (random.nextInt(4) == 0) {
                    member.crash();
                } else {
                    member.start();
                }
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(400)));
            sendRequests();
            (index == 0 ? steps.get(0) : Choices.pick(random, steps)).run();
            waitUntilReady();
        }
        members.forEach(LedgerMember::start);
        simulation.runFor(Duration.ofSeconds(3));
        waitUntilReady();
        simulation.runUntil(() -> members.stream().allMatch(LedgerMember::isCaughtUp), READY_TIMEOUT);
        simulation.runFor(Duration.ofSeconds(1));
        LedgerChecker.compareLedgers(
                members,
                IntStream.range(0, cluster.getMonitors().size())
                        .mapToObj(partition ->
                                cluster.getReplicas(partition).get(0).getDisk())
                        .toList(),
                cluster.getParameters().logSizes());
    }

    private void sendRequests() {
        for (int count = random.nextInt(40); count > 0; count--) {
            Choices.pick(random, members).sendRandomRequest();
            simulation.runFor(Duration.ofNanos(random.nextInt(500_000)));
        }
    }

    /** Half of the backups have entries of a primary that is cut off, which its successor then replaces. */
    private void takeBackup() {
        RunLog.record("simulator", "fault: BACKUP");
        boolean hasUnsavedEntries = random.nextBoolean();
        for (ClusterNode primary : replicas) {
            if (hasUnsavedEntries && primary.hasRole(Node.Role.PRIMARY)) {
                replicas.forEach(peer -> cluster.getLink(primary, peer).setBlocked(true));
            }
        }
        sendRequests();
        backups.add(createImages());
        simulation.runFor(Duration.ofMillis(300));
        replicas.forEach(source ->
                replicas.forEach(target -> cluster.getLink(source, target).reset()));
    }

    /** Gateways and publishers that are left as they are have seen the lost entries, and halt their partitions. */
    private void restoreBackup() {
        RunLog.record("simulator", "fault: RESTORE");
        Map<ClusterNode, ClusterNode.MachineImage> backup = Choices.pick(random, backups);
        boolean restoresAllNodes = random.nextInt(3) > 0;
        for (ClusterNode node : cluster.getNodes()) {
            if (restoresAllNodes || replicas.contains(node) || random.nextBoolean()) {
                node.restoreMachine(requireNonNull(backup.get(node)));
            }
        }
        members.forEach(LedgerMember::onRestore);
    }

    /** One machine of a copy of the cluster, which has started a history of its own, joins the original. */
    private void installClone() {
        RunLog.record("simulator", "fault: CLONE");
        cluster.getNodes().forEach(ClusterNode::crash);
        Map<ClusterNode, ClusterNode.MachineImage> originals = createImages();
        replicas.forEach(ClusterNode::start);
        simulation.runUntil(() -> replicas.stream().allMatch(ClusterNode::isReady), READY_TIMEOUT);
        ClusterNode clone = Choices.pick(random, replicas);
        // Its peers can save the history's first entry before its own disk has it.
        simulation.runUntil(() -> hasEntryOfItsEpoch(clone), READY_TIMEOUT);
        ClusterNode.MachineImage cloneImage = clone.createMachineImage();
        replicas.forEach(replica ->
                replica.restoreMachine(replica == clone ? cloneImage : requireNonNull(originals.get(replica))));
        replicas.forEach(ClusterNode::start);
        simulation.runFor(Duration.ofSeconds(2));
        if (clone.findError().isEmpty()) {
            throw new AssertionError("no election has refused the clone of " + clone);
        }
        clone.restoreMachine(requireNonNull(originals.get(clone)));
    }

    private boolean hasEntryOfItsEpoch(ClusterNode replica) {
        JournalSummary journal =
                JournalSummary.read(replica.getDisk(), cluster.getParameters().logSizes());
        return journal.getLastEpoch() == journal.highestEpoch();
    }

    private Map<ClusterNode, ClusterNode.MachineImage> createImages() {
        Map<ClusterNode, ClusterNode.MachineImage> images = new HashMap<>();
        cluster.getNodes().forEach(node -> images.put(node, node.createMachineImage()));
        return images;
    }

    private void waitUntilReady() {
        long deadlineNs = simulation.getNowNs() + READY_TIMEOUT.toNanos();
        do {
            if (simulation.getNowNs() > deadlineNs) {
                throw new AssertionError("no progress: "
                        + cluster.getNodes().stream()
                                .filter(node -> !node.isReady())
                                .toList() + " not ready");
            }
            replicas.stream()
                    .filter(replica -> replica.getDisk().exists("halted.txt")
                            || replica.findError()
                                    .filter(error -> error.contains("no journal has recovery"))
                                    .isPresent())
                    .findFirst()
                    .ifPresent(halted -> recoverPartition(halted.getConfig().partition()));
            cluster.getNodes().forEach(ClusterNode::start);
            simulation.runFor(POLL_INTERVAL);
        } while (!cluster.getNodes().stream().allMatch(ClusterNode::isReady));
    }

    /** Does what {@code wex admin recover-partition} does, with either choice for the tail. */
    private void recoverPartition(int partition) {
        RunLog.record("simulator", "operator: recover-partition");
        LogSizes sizes = cluster.getParameters().logSizes();
        List<ClusterNode> halted = cluster.getReplicas(partition);
        halted.forEach(ClusterNode::crash);
        List<JournalSummary> journals = halted.stream()
                .map(replica -> JournalSummary.read(replica.getDisk(), sizes))
                .toList();
        RecoveryEvidence evidence = new RecoveryEvidence(journals, List.of(), LastRecovery.NONE);
        JournalSummary best = Collections.max(journals, Comparator.comparing(evidence::findSavedPosition));
        ClusterNode source = halted.get(journals.indexOf(best));
        SimulatedDisk copy = source.getHost().getDisk("recovery-" + ++recoveryNumber);
        DataDirectory.assignIdentity(copy, DataIdentity.forNode(cluster.getConfig(), source.getConfig()), sizes);
        StoredLogs.copyPrefix(
                source.getDisk(),
                copy,
                sizes,
                random.nextBoolean() ? evidence.findSavedPosition(best) : evidence.findTailEndPosition(best));
        DataDirectory.startOperatorHistory(
                copy, sizes, recoveryNumber, best.lastInputNs(), new UnsafeBuffer(new byte[0]));
        for (ClusterNode replica : halted) {
            replica.removeAllData();
            DataDirectory.requireRecovery(replica.getDisk(), recoveryNumber);
        }
        source.getDisk().restoreImage(copy.createImage());
        members.forEach(LedgerMember::onRestore);
    }
}
