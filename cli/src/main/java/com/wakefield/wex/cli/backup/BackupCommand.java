package com.wakefield.wex.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.replication.backup.ClusterBackup;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.ReplicaSetBackup;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.server.log.ProcessLog;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex admin backup}. */
@Command(
        name = "backup",
        description = {
            "Copies the current trading day, open or closed, from the running replicas. It works from any host.",
            "The backup has everything that was acknowledged when the command began, and no passwords or keys."
        })
public final class BackupCommand extends AdminSubcommand {
    private static final long PROGRESS_INTERVAL_NS = SECONDS.toNanos(10);

    @Option(
            names = "--output",
            required = true,
            paramLabel = "B",
            description = "A new or empty directory, or that of an interrupted backup.")
    private Path outputPath;

    @Override
    protected void runCommand(AdminClient client) throws IOException {
        ClusterConfig config = client.getConfig();
        ClusterDay day = config.day();
        BackupDirectory backup = new BackupDirectory(outputPath);
        LockFile lock = backup.beginWriting();
        try (lock) {
            List<JournalCut> cuts = copyReplicaSets(config, client.getTimeout());
            // Read after the cut, the configuration has every session and symbol of the journals.
            ConfigFiles files = readNewestConfig(client);
            ClusterConfig newestConfig = new ConfigStore(client.getDirectory().path()).parseFiles(files);
            if (!newestConfig.day().equals(day)) {
                throw new IllegalStateException(
                        "the cluster has left trading day " + day.tradingDay() + " during the backup");
            }
            new BackupConfig(backup.getConfigPath()).writeFiles(files, newestConfig.accounts());
            BackupInfo info = new BackupInfo(day, cuts);
            backup.finishWriting(info);
            info.printJournals(getOutput());
        }
        printProgress("backed up " + day + " to " + outputPath);
        recordCommand(client);
    }

    private List<JournalCut> copyReplicaSets(ClusterConfig config, Duration stallTimeout) {
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            List<ReplicaSetBackup> partitions = IntStream.range(0, config.getPartitionCount())
                    .mapToObj(partition -> startCopy(loop, config, config.getReplicas(partition)))
                    .toList();
            List<ReplicaSetBackup> fixShards = IntStream.range(0, config.getFixShardCount())
                    .mapToObj(shard -> startCopy(loop, config, config.getFixGateways(shard)))
                    .toList();
            ClusterBackup backup = new ClusterBackup(partitions, fixShards, stallTimeout);
            loop.addAgent(backup);
            loop.createTimer(() -> printProgress("copied " + (backup.getReceivedBytes() >> 20) + " MiB"))
                    .scheduleRepeating(PROGRESS_INTERVAL_NS);
            ProcessLog.runMuted(() -> {
                loop.runUntil(backup::isComplete, 0);
                return 0;
            });
            return Stream.concat(partitions.stream(), fixShards.stream())
                    .map(ReplicaSetBackup::getCut)
                    .toList();
        }
    }

    private ReplicaSetBackup startCopy(EventLoop loop, ClusterConfig config, List<NodeConfig> replicas) {
        DataIdentity identity = DataIdentity.forNode(config, replicas.get(0));
        // The output may share a disk with a replica, whose syncs must not wait behind it.
        Disk disk = loop.getIoScheduler()
                .createPacedDisk(new FileSystemDisk(outputPath).openSubdirectory(identity.owner()));
        return new ReplicaSetBackup(
                loop,
                FollowerOptions.forRemoteCopy("backup of " + identity.owner(), config, replicas, 0),
                identity,
                disk,
                LogSizes.DEFAULTS);
    }

    /** Any two replicas of one partition know every complete change. */
    private static ConfigFiles readNewestConfig(AdminClient client) {
        NodeReplies<ConfigFiles> reads = client.callNodesUntil(
                client.getConfig().getReplicas(0),
                ConfigOperations.READ,
                ConfigOrdinal.NONE,
                replies -> replies.size() >= ConfigOperations.QUORUM);
        if (reads.replies().size() < ConfigOperations.QUORUM) {
            throw new IllegalStateException("cannot read the configuration: " + reads.describeFailures());
        }
        return Collections.max(reads.replies().values(), Comparator.comparing(ConfigFiles::toOrdinal));
    }
}
