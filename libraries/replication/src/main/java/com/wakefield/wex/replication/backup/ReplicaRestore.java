package com.wakefield.wex.replication.backup;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.repair.StoredLogs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.StartRecord;
import com.wakefield.wex.transport.disk.Disk;
import java.util.List;

/** Writes the data directories of a restored cluster. No node may start until all of them are complete. */
public record ReplicaRestore(ClusterConfig config, LogSizes sizes, OperatorFork fork, long wallClockNs) {
    /** Returns the replica of each set that gets the data. The other two fetch it when they start. */
    public static List<NodeConfig> listSources(ClusterConfig config) {
        return config.listReplicaSets().stream()
                .map(replicas -> replicas.get(0))
                .toList();
    }

    /**
     * Durably replaces the files on {@code dataDisk}, so it can be repeated after a power loss.
     *
     * @param backupDisk the backup of the set of {@code replica}. Hidden files, which file managers add, are ignored
     * @param recordDisk gets the start record, because the data directory may not reach the replica's host
     */
    public void writeReplica(NodeConfig replica, Disk backupDisk, Disk dataDisk, Disk recordDisk) {
        DataIdentity identity = DataIdentity.forNode(config, replica);
        StartRecord.markAsStarted(recordDisk, identity);
        dataDisk.listFiles().forEach(dataDisk::delete);
        boolean isSource = listSources(config).contains(replica);
        if (isSource) {
            backupDisk.listFiles().stream()
                    .filter(name -> !name.startsWith("."))
                    .forEach(name -> StoredLogs.copyFile(backupDisk, dataDisk, name));
        }
        DataDirectory.assignIdentity(dataDisk, identity, sizes);
        DataDirectory.requireRecovery(dataDisk, fork.recoveryNumber());
        if (isSource) {
            fork.appendToJournal(dataDisk, sizes, config, replica, wallClockNs);
        }
        dataDisk.syncDirectory();
    }
}
