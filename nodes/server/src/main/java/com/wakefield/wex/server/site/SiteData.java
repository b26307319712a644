package com.wakefield.wex.server.site;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.StartRecord;
import com.wakefield.wex.transport.disk.Disk;
import java.util.function.Supplier;

/** Adapts a node's files to the day, to restores and promotions, and to its site's role, before the node opens them. */
public final class SiteData {
    private SiteData() {}

    /** {@code recordDisk} returns the directory of the host's start records. */
    public static void prepareFiles(
            DataDirectory directory,
            Supplier<Disk> recordDisk,
            ConfigVersion version,
            NodeConfig node,
            long wallClockNs) {
        ClusterConfig config = version.config();
        DataIdentity identity = DataIdentity.forNode(config, node);
        if (!node.kind().isReplicated() && node.kind() != NodeKind.PUBLISHER) {
            directory.prepareForDerivedData(identity);
            return;
        }
        LostHistories lostHistories = LostHistories.parse(version.files());
        directory.moveLostDay(identity.day(), lostHistories);
        if (node.kind() == NodeKind.PUBLISHER) {
            preparePublisherDirectory(directory, identity, config, lostHistories);
            return;
        }
        StartRecord.discardLostDay(
                recordDisk.get(), ReplicaOptions.forNode(config, node, directory.sizes(), 0), lostHistories);
        directory.prepareForReplica(
                identity,
                node.kind() == NodeKind.REPLICA ? ReplicaNode::findJournalOrigin : FixGatewayNode::findJournalOrigin);
        if (version.site().filter(site -> !site.wasActive()).isPresent()) {
            StandbyReplica.moveVoidData(directory);
        }
        Disk disk = directory.directory();
        writeOrigin(disk, config.getFirstRecoveryNumber(), lostHistories);
        version.site().ifPresent(site -> PreparedFork.finishPromotion(disk, directory.sizes(), site, wallClockNs));
    }

    /** A publisher has no journal whose epochs would tell a restored day from the void one. */
    private static void preparePublisherDirectory(
            DataDirectory directory, DataIdentity identity, ClusterConfig config, LostHistories lostHistories) {
        directory.prepareForDerivedData(identity);
        int number = Math.max(config.getFirstRecoveryNumber(), lostHistories.findMinRecoveryNumber(config.day()));
        writeOrigin(directory.directory(), number, lostHistories);
    }

    private static void writeOrigin(Disk disk, int firstRecoveryNumber, LostHistories lostHistories) {
        new ForkTimeFile(disk).writeTime(lostHistories);
        if (firstRecoveryNumber > 0) {
            FirstRecoveryFile.writeNumber(disk, firstRecoveryNumber);
        }
    }
}
