package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.RemoteJournal;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.transport.node.Node.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin recover-fix-shard}. */
@Command(
        name = "recover-fix-shard",
        description = {
            "Shows the journals of a halted FIX shard, and with --confirm starts the shard again without them.",
            "No order or fill is lost, but its sessions must log on with ResetSeqNumFlag. Run it on each remaining host of the shard, with the same --confirm."
        })
public final class RecoverFixShardCommand extends AdminSubcommand {
    @Option(
            names = "--shard",
            paramLabel = "N",
            defaultValue = "0",
            description = "The halted shard (default: ${DEFAULT-VALUE}).")
    private int shard;

    @Option(
            names = "--confirm",
            paramLabel = "NUMBER:NODE:0",
            description = "Starts a new journal at NODE. Without this option the command changes nothing.")
    private @Nullable String confirmation;

    @Option(names = "--data-root", paramLabel = "DIR", description = "As given to 'wex node'.")
    private @Nullable Path dataRoot;

    @Mixin
    private StartTimeoutOption startTimeout;

    @Override
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {
        ClusterConfig config = client.getConfig();
        if (shard < 0 || shard >= config.getFixShardCount()) {
            throw new IllegalArgumentException("the cluster has no FIX shard " + shard);
        }
        List<NodeConfig> nodes = config.getFixGateways(shard);
        ReplicaDirectories directories = ReplicaDirectories.findLocal(
                client.getDirectory(), dataRoot, nodes, ClusterConfig.formatFixShardName(shard));
        RecoveryPlan plan = confirmation == null ? null : RecoveryPlan.parse(confirmation, config.tradingDay());
        List<NodeConfig> primaries = new NodeControl(client).findNodes(nodes, state -> state.role() == Role.PRIMARY);
        if (plan != null && directories.hasApplied(plan)) {
            directories.finishReplacements(plan);
            printProgress("recovery " + plan.recoveryNumber() + " has already been applied on this host");
        } else if (!primaries.isEmpty()) {
            throw new IllegalStateException(
                    "FIX shard " + shard + " is not halted: its primary is " + NodeConfig.formatNames(primaries));
        } else if (plan == null) {
            printReport(client, directories);
            return;
        } else if (plan.position() != 0
                || nodes.stream().noneMatch(node -> node.name().equals(plan.sourceName()))) {
            throw new IllegalArgumentException(
                    "--confirm " + plan + " is no plan for FIX shard " + shard + "; run the command without --confirm");
        } else {
            applyPlan(client, directories, plan);
        }
        if (dataRoot == null
                && directories.replicas().equals(nodes)
                && nodes.stream().allMatch(NodeConfig::isOnLoopback)) {
            new DetachedNodes(client.getDirectory(), nodes).startNodes(startTimeout.getTimeout());
            printProgress("FIX shard " + shard + " has resumed");
        } else {
            printProgress("once each remaining host has the same --confirm, start its node, and replace any lost one");
        }
    }

    private void printReport(AdminClient client, ReplicaDirectories directories) {
        Map<NodeConfig, JournalSummary> journals = directories.readJournals();
        TextTable table = new TextTable("NODE", "INTACT_TO", "ONCE_REACHED", "HALTED_BY");
        journals.forEach((node, journal) -> table.addRow(
                node.name(),
                journal.getIntactPosition(),
                journal.reachedPosition(),
                journal.haltCause().orElse("")));
        table.print(getOutput());
        RecoveryPlan plan = directories
                .findInterruptedPlan()
                .orElseGet(() -> new RecoveryPlan(
                        findUsedNumber(client, directories) + 1,
                        directories.replicas().get(0).name(),
                        0));
        getOutput()
                .println("Nothing was changed. To give up the sequence numbers and stored messages of FIX shard "
                        + shard + ", repeat the command with --confirm " + plan + ":"
                        + client.getConfig().tradingDay());
    }

    private static int findUsedNumber(AdminClient client, ReplicaDirectories directories) {
        return directories.readJournals().values().stream()
                .mapToInt(journal -> Recoveries.getRecoveryNumber(journal.highestEpoch()))
                .reduce(directories.findUsedRecoveryNumber(client.getDirectory()), Math::max);
    }

    private void applyPlan(AdminClient client, ReplicaDirectories directories, RecoveryPlan plan) throws IOException {
        if (!directories.findInterruptedPlan().equals(Optional.of(plan))
                && plan.recoveryNumber() <= findUsedNumber(client, directories)) {
            throw new IllegalStateException("--confirm " + plan
                    + " has the number of an earlier recovery of this day; run the command without --confirm");
        }
        long dayStartNs = RemoteJournal.readDayStartNs(client.getConfig(), client.getTimeout());
        try (Closeable locks = directories.stopReplicas(client.getDirectory())) {
            markAsEffective();
            directories.applyPlan(
                    plan,
                    0,
                    FixGatewayNode.encodeRecoveryInput(
                            client.getConfig(), shard, new SecureRandom().nextLong(), dayStartNs),
                    client.getDirectory().clusterFile().archiveRoot().isPresent());
        }
        for (NodeConfig node : directories.replicas()) {
            printProgress("kept the old data in " + directories.getKeptDirectory(node, plan.recoveryNumber()));
        }
        recordCommand(client);
    }
}
