package com.wakefield.wex.cli.backup;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.LostHistory;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.replication.backup.ReplicaRestore;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes a verified backup to a cluster directory. It is safe to repeat after a crash at any step. */
record Restore(BackupDirectory backup, RestoreTarget target, ClusterFile clusterFile, Consumer<String> progress) {
    void writeCluster(OperatorFork fork) throws IOException {
        BackupConfig backupConfig = new BackupConfig(backup.getConfigPath());
        List<String> newUsernames = new ArrayList<>();
        List<Account> accounts = backupConfig.readAccounts(
                CredentialsFile.read(target.findOriginalFile(CredentialsFile.NAME)),
                account -> newUsernames.add(account.credentials().username()));
        List<Credentials> operators = OperatorsFile.read(target.findOriginalFile(OperatorsFile.NAME));
        ClusterDirectory cluster = new ClusterDirectory(target.path(), clusterFile);
        cluster.readSecret();

        target.beginRestore();
        writeReferenceData(backupConfig.readFiles());
        CredentialsFile.write(target.path().resolve(CredentialsFile.NAME), accounts);
        OperatorsFile.write(target.path().resolve(OperatorsFile.NAME), operators);
        ClusterConfig config = cluster.loadConfig();
        Instant now = Instant.now();
        LostHistories.appendRow(ConfigFiles.read(target.path()), LostHistory.create(config, fork.recoveryNumber(), now))
                .write(target.path());
        writeReplicas(cluster, config, fork, now);
        progress.accept("the replaced files are in "
                + target.finishRestore(clusterFile, backup.computeId(), fork.recoveryNumber()));
        if (!newUsernames.isEmpty()) {
            progress.accept("warning: " + CredentialsFile.NAME
                    + " lacked these accounts, which have new passwords there: " + String.join(", ", newUsernames));
        }
    }

    private void writeReferenceData(ConfigFiles files) {
        Map<String, String> texts = new HashMap<>(files.textsByName());
        // A rehearsal must not follow or replace the real second site.
        texts.keySet().removeAll(List.of(ClusterFile.NAME, SiteFile.NAME));
        new ConfigFiles(Math.max(files.revision() + 1, System.currentTimeMillis()), texts).write(target.path());
    }

    private void writeReplicas(ClusterDirectory cluster, ClusterConfig config, OperatorFork fork, Instant now) {
        ReplicaRestore restore =
                new ReplicaRestore(config, LogSizes.DEFAULTS, fork, Instant.EPOCH.until(now, ChronoUnit.NANOS));
        LostHistories lostHistories = LostHistories.read(target.path().resolve(LostHistories.FILE_NAME));
        for (List<NodeConfig> replicas : config.listReplicaSets()) {
            for (NodeConfig replica : replicas) {
                Disk dataDisk = new FileSystemDisk(cluster.getDataRoot()).openSubdirectory(replica.name());
                restore.writeReplica(
                        replica,
                        new FileSystemDisk(backup.path().resolve(config.getReplicaSetName(replica))),
                        dataDisk,
                        new FileSystemDisk(cluster.path())
                                .openSubdirectory(ClusterDirectory.START_RECORD_DIRECTORY_NAME));
                new ForkTimeFile(dataDisk).writeTime(lostHistories);
            }
        }
    }
}
