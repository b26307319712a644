package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.transport.node.Node.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin recover-partition}. */
@Command(
        name = "recover-partition",
        description = {
            "Shows what the journals of a halted partition hold, and with --confirm resumes from one of them.",
            "Acknowledged orders and reported fills after its last entry that is known to be saved are lost. Members get a notice, and"
                    + " all their open orders in the partition are canceled. Run it on each host of the partition's"
                    + " replicas, with the same --confirm."
        })
public final class RecoverPartitionCommand extends AdminSubcommand {
    @Option(names = "--partition", required = true, paramLabel = "P", description = "The halted partition.")
    private int partition;

    @Option(
            names = "--confirm",
            paramLabel = "NUMBER:NODE:POSITION",
            description = "Resumes from the journal of NODE. Without this option the command changes nothing.")
    private @Nullable String confirmation;

    @ArgGroup
    private @Nullable TailChoice tailChoice;

    @Option(names = "--data-root", paramLabel = "DIR", description = "As given to 'wex node'.")
    private @Nullable Path dataRoot;

    @Mixin
    private StartTimeoutOption startTimeout;

    private static final class TailChoice {
        @Option(
                names = "--keep-tail",
                required = true,
                description =
                        "Keeps the entries after POSITION that the command has listed as a tail, with their fills."
                                + " Open orders then stay, if every gateway is running and no node has seen a later entry.")
        private boolean keepsTail;

        @Option(names = "--void-tail", required = true, description = "Voids that tail.")
        private boolean voidsTail;
    }

    @Override
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {
        List<NodeConfig> replicas = findPartitionNodes(NodeKind.REPLICA);
        if (replicas.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no partition " + partition);
        }
        client.requireLocalDay();
        List<NodeConfig> primaries = new NodeControl(client).findNodes(replicas, state -> state.role() == Role.PRIMARY);
        ReplicaDirectories directories = ReplicaDirectories.findLocal(
                openLocalDirectory(), dataRoot, replicas, ClusterConfig.formatPartitionName(partition));
        RecoveryPlan plan = confirmation == null
                ? null
                : RecoveryPlan.parse(confirmation, directories.identity().day().tradingDay());
        if (plan != null && directories.hasApplied(plan)) {
            directories.finishReplacements(plan);
            printProgress("recovery " + plan.recoveryNumber() + " has already been applied on this host");
            startPartition(client, replicas, directories, plan);
        } else if (!primaries.isEmpty()) {
            throw new IllegalStateException(
                    "partition " + partition + " is not halted: its primary is " + NodeConfig.formatNames(primaries));
        } else if (plan == null) {
            printReport(client, directories);
        } else if (replicas.stream().noneMatch(replica -> replica.name().equals(plan.sourceName()))) {
            throw new IllegalArgumentException(plan.sourceName() + " is not a replica of partition " + partition);
        } else {
            applyPlan(client, directories, plan);
            startPartition(client, replicas, directories, plan);
        }
    }

    private List<NodeConfig> findPartitionNodes(NodeKind kind) {
        return openLocalDirectory().getNodes().stream()
                .filter(node -> node.kind() == kind && (!kind.hasPartition() || node.partition() == partition))
                .toList();
    }

    private RecoveryReport createReport(AdminClient client, ReplicaDirectories directories) {
        List<NodeConfig> consumers = Stream.of(NodeKind.GATEWAY, NodeKind.PUBLISHER)
                .flatMap(kind -> findPartitionNodes(kind).stream())
                .toList();
        return new RecoveryReport(
                directories.readJournals(),
                client.callNodes(consumers, ObservedEntry.QUERY, new ObservedEntry.Query(partition)),
                directories.readRecordedEntries(openLocalDirectory()),
                directories.readLastRecovery(openLocalDirectory()));
    }

    private void printReport(AdminClient client, ReplicaDirectories directories) {
        Optional<RecoveryPlan> interruptedPlan = directories.findInterruptedPlan();
        if (interruptedPlan.isPresent()) {
            getOutput()
                    .println("A recovery was interrupted. To finish it, repeat the command with --confirm "
                            + interruptedPlan.get());
            return;
        }
        RecoveryReport report = createReport(client, directories);
        RecoveryPlan plan = report.proposePlan(directories.findUsedRecoveryNumber(openLocalDirectory()));
        // Another host may be on another day.
        String daySuffix = directories.replicas().equals(findPartitionNodes(NodeKind.REPLICA))
                ? ""
                : ":" + directories.identity().day().tradingDay();
        report.print(getOutput());
        RecoveryReport.TailRange range = report.findTail(plan).orElseThrow();
        JournalTail tail = directories.readTail(plan, range);
        if (tail.hasInputs()) {
            getOutput()
                    .println(
                            "The tail from position " + range.startPosition() + " to " + range.endPosition()
                                    + (range.fork().isPresent()
                                            ? " was saved after that loss."
                                            : " may have been saved and reported. If the lost replicas elected a later primary, it was not."));
            tail.printFills(getOutput());
        }
        if (report.isLossless(plan, range.endPosition())) {
            getOutput().println("No node has seen a later entry, so with --keep-tail the open orders stay.");
        }
        getOutput()
                .println("Nothing was changed. To accept that loss and cancel every open order of partition "
                        + partition + ", repeat the command with "
                        + (tail.hasInputs() ? "--keep-tail or --void-tail, and " : "") + "--confirm " + plan
                        + daySuffix);
    }

    private void applyPlan(AdminClient client, ReplicaDirectories directories, RecoveryPlan plan) throws IOException {
        try (Closeable locks = directories.stopReplicas(openLocalDirectory())) {
            long keptPosition = plan.position();
            boolean keepsOpenOrders = false;
            if (!directories.findInterruptedPlan().equals(Optional.of(plan))) {
                RecoveryReport report = createReport(client, directories);
                report.requireMatch(plan, directories.findUsedRecoveryNumber(openLocalDirectory()));
                keptPosition = report.findTail(plan)
                        .map(range -> selectKeptPosition(directories, plan, range))
                        .orElse(keptPosition);
                keepsOpenOrders = tailChoice != null && tailChoice.keepsTail && report.isLossless(plan, keptPosition);
            }
            String commandText = "recover-partition --partition " + partition + " --confirm " + plan
                    + (keptPosition > plan.position() || keepsOpenOrders ? " --keep-tail" : "");
            OperatorFork fork = new OperatorFork(
                    plan.recoveryNumber(),
                    keepsOpenOrders,
                    false,
                    new SecureRandom().nextLong(),
                    client.getOperatorName(),
                    commandText);
            directories.applyPlan(
                    plan,
                    keptPosition,
                    fork.encodeRecoveryInputs(openLocalDirectory()::loadConfig),
                    openLocalDirectory().clusterFile().archiveRoot().isPresent());
            if (keepsOpenOrders) {
                printProgress("kept the open orders, since no node has seen a later entry");
            }
        }
        for (NodeConfig replica : directories.replicas()) {
            printProgress("kept the old data in " + directories.getKeptDirectory(replica, plan.recoveryNumber()));
        }
    }

    /** Confirming the end of the tail keeps it too. */
    private long selectKeptPosition(ReplicaDirectories directories, RecoveryPlan plan, RecoveryReport.TailRange range) {
        if (tailChoice != null) {
            return tailChoice.keepsTail && !tailChoice.voidsTail ? range.endPosition() : range.startPosition();
        }
        if (plan.position() < range.endPosition()
                && directories.readTail(plan, range).hasInputs()) {
            throw new IllegalStateException("the journal of " + plan.sourceName() + " has a tail from position "
                    + range.startPosition() + " to " + range.endPosition()
                    + "; add --keep-tail or --void-tail. Without --confirm, the command lists its fills");
        }
        return plan.position();
    }

    private void startPartition(
            AdminClient client, List<NodeConfig> replicas, ReplicaDirectories directories, RecoveryPlan plan)
            throws InterruptedException {
        boolean isLocalCluster = dataRoot == null
                && directories.replicas().equals(replicas)
                && replicas.stream().allMatch(NodeConfig::isOnLoopback);
        if (!isLocalCluster) {
            printProgress("once each of their hosts has the same --confirm, start " + NodeConfig.formatNames(replicas));
            return;
        }
        // The other two trade while they fetch the old segments, but are not ready until one has them.
        new DetachedNodes(openLocalDirectory(), replicas)
                .startNodes(
                        startTimeout.getTimeout(), replica -> !replica.name().equals(plan.sourceName()));
        startLocalNodes(NodeKind.PUBLISHER);
        printProgress("partition " + partition + " has resumed");
        // A gateway is ready only when every partition has a primary.
        List<NodeConfig> allReplicas = openLocalDirectory().getNodes().stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .toList();
        List<NodeConfig> primaries =
                new NodeControl(client).findNodes(allReplicas, state -> state.role() == Role.PRIMARY);
        if (primaries.size() * replicas.size() >= allReplicas.size()) {
            startLocalNodes(NodeKind.GATEWAY);
        } else {
            printProgress("other partitions have no primary; recover those that need it, then run 'wex cluster start'");
        }
    }

    private void startLocalNodes(NodeKind kind) throws InterruptedException {
        new DetachedNodes(openLocalDirectory(), findPartitionNodes(kind)).startNodes(startTimeout.getTimeout());
    }
}
