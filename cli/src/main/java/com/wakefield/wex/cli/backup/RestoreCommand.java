package com.wakefield.wex.cli.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.cli.admin.options.OperatorOption;
import com.wakefield.wex.cli.site.MoldChannels;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.launcher.ReadyTimeoutOption;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.replication.backup.ReplicaRestore;
import com.wakefield.wex.transport.system.BlockingProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex cluster restore}. */
@Command(
        name = "restore",
        sortOptions = false,
        description = {
            "Verifies a backup and restores it into D, which holds cluster.secret, credentials.csv and operators.csv, and no data. On one machine it also starts the nodes.",
            "Everything after the backup is void, and members are told so. The market is halted until 'wex admin resume --market'. If the command is interrupted, repeat it."
        })
public final class RestoreCommand implements Callable<Integer> {
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--from", required = true, paramLabel = "B", description = "The --output of 'wex admin backup'.")
    private Path backupPath;

    @Mixin
    private DirectoryOption directoryOption;

    @Mixin
    private OperatorOption operatorOption;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description =
                    "New machines, one a line (default: the addresses in D/cluster.toml, else those in the backup).")
    private @Nullable Path hostsFile;

    @Option(names = "--base-port", paramLabel = "P", description = "Gives the nodes consecutive ports from P.")
    private @Nullable Integer basePort;

    @Option(
            names = "--keep-open-orders",
            description =
                    "Keeps the orders that were open at the backup, although members may have canceled them since.")
    private boolean keepsOpenOrders;

    @Mixin
    private ReadyTimeoutOption readyTimeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RestoreTarget target = new RestoreTarget(directoryOption.getPath());
        target.requireSecrets();
        BackupDirectory backup = new BackupDirectory(backupPath);
        printProgress("verifying " + backupPath);
        BackupInfo info = backup.verifyFiles();
        LockFile lock = LockFile.tryAcquire(target.path().resolve("restore.lock"), Duration.ZERO)
                .orElseThrow(() -> new InputException(target.path(), "another command is restoring this directory"));
        try (lock) {
            restoreUnlessDone(backup, info, target);
        }
        // Another host's editable files can include some of the lost cluster's, so it needs the published copy.
        ConfigStore store = new ConfigStore(target.path());
        store.storeFiles(store.loadPublishedVersion().files());
        info.printJournals(spec.commandLine().getOut());
        startCluster(store.loadPublishedVersion());
        return 0;
    }

    private void restoreUnlessDone(BackupDirectory backup, BackupInfo info, RestoreTarget target) throws IOException {
        ClusterFile stored =
                new BackupConfig(backup.getConfigPath()).readFiles().parseClusterFile(target.path());
        ClusterFile clusterFile = planClusterFile(stored, target);
        Optional<Path> usedDirectory = target.findData(new ClusterDirectory(target.path(), clusterFile));
        if (usedDirectory.isPresent() && target.hasRestored(backup.computeId())) {
            printProgress(
                    "this backup has already been restored, so no option applies; to restore it again, stop the nodes and move their data away");
            return;
        }
        if (usedDirectory.isPresent()) {
            throw new InputException(
                    usedDirectory.get(),
                    "a restore would overwrite this data; stop the nodes and move it away, or choose another --dir");
        }
        requireNoRunningReplica(clusterFile);
        int recoveryNumber = OperatorFork.chooseRecoveryNumber(
                info.journals(),
                target.readRecoveryNumber(),
                findStartNumber(backup, stored, target),
                MILLISECONDS.toNanos(System.currentTimeMillis()));
        String operatorName = operatorOption
                .selectOperator(OperatorsFile.read(target.findOriginalFile(OperatorsFile.NAME)), target.path())
                .username();
        OperatorFork fork = new OperatorFork(
                recoveryNumber,
                keepsOpenOrders,
                false,
                new SecureRandom().nextLong(),
                operatorName,
                OperatorOption.formatCommandLine(spec));
        new Restore(backup, target, clusterFile, this::printProgress).writeCluster(fork);
        // A rehearsal at other addresses must not send to the readers of the original.
        MoldChannels.describeMissingChannels(stored.nodes(), clusterFile.nodes())
                .ifPresent(this::printProgress);
        if (stored.archiveRoot().isPresent()) {
            printProgress(
                    "warning: archive_root belongs to the original, and is now unset; see docs/storage.md to set one up");
        }
    }

    /** Returns the number from which an earlier restore into {@code target} may have begun the backup's day again. */
    private static int findStartNumber(BackupDirectory backup, ClusterFile stored, RestoreTarget target) {
        return LostHistories.read(target.findOriginalFile(LostHistories.FILE_NAME))
                .findNumberUnknownTo(
                        LostHistories.read(backup.getConfigPath().resolve(LostHistories.FILE_NAME)), stored.day());
    }

    private ClusterFile planClusterFile(ClusterFile stored, RestoreTarget target) {
        ClusterFile local = target.readOriginalClusterFile().orElse(stored);
        if (local.day().clusterId() != stored.day().clusterId()) {
            throw new InputException(
                    backupPath,
                    "this is a backup of " + stored.day() + ", but " + target.path() + " belongs to " + local.day());
        }
        List<NodeConfig> nodes = NodeCounts.of(local.nodes()).hasSameReplicaSets(NodeCounts.of(stored.nodes()))
                ? local.nodes()
                : stored.nodes();
        if (hostsFile != null || basePort != null) {
            List<String> hosts = hostsFile == null
                    ? nodes.stream().map(NodeConfig::host).distinct().toList()
                    : HostsFile.read(hostsFile);
            nodes = NodePlanner.planNodes(
                    NodeCounts.of(nodes), hosts, basePort == null ? NodePlanner.findLowestPort(nodes) : basePort);
        }
        long lastRestoreTimeMs = Math.max(stored.restoreTimeMs(), local.restoreTimeMs());
        return stored.withRestoreTimeMs(Math.max(lastRestoreTimeMs + 1, System.currentTimeMillis()))
                .withNodes(nodes)
                .withDataRoot(local.dataRoot())
                .withArchiveRoot(Optional.empty());
    }

    /** It would be a peer of the restored replicas. */
    private static void requireNoRunningReplica(ClusterFile clusterFile) {
        List<NodeConfig> replicas = clusterFile.nodes().stream()
                .filter(node -> node.kind().isReplicated())
                .toList();
        List<NodeConfig> running = replicas.parallelStream()
                .filter(node -> BlockingProbe.isListening(node.getEndpoint(Service.ADMIN), CONNECT_TIMEOUT_MS))
                .toList();
        if (!running.isEmpty()) {
            throw new IllegalStateException("nodes are running at the addresses of " + NodeConfig.formatNames(running)
                    + "; stop them, or choose other addresses with --hosts or --base-port");
        }
    }

    private void startCluster(ConfigVersion version) throws InterruptedException {
        ClusterDirectory directory = version.directory();
        if (directory.getNodes().stream().allMatch(node -> node.host().equals(LoopbackPorts.HOST))) {
            LocalCluster.createDetached(directory).startNodes(readyTimeout.getTimeout(), this::printProgress);
        } else {
            for (NodeConfig source : ReplicaRestore.listSources(version.config())) {
                printProgress(source.host() + " needs " + directory.getDataDirectory(source));
            }
            printProgress("copy " + directory.path() + " to each host and run there: wex node --dir D --host HOST");
        }
        printProgress("restored " + version.config().day() + "; trading begins with 'wex admin resume --market'");
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }
}
