package com.wakefield.wex.server.site;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node;
import java.util.function.Supplier;

/** Creates the nodes of a site that is not active. They open no port for members or subscribers. */
public final class PassiveNodes {
    private PassiveNodes() {}

    /** {@code versionSupplier} returns the version that the node has applied last. */
    public static ManagedNode createNode(
            EventLoop loop,
            Disk disk,
            Supplier<Disk> recordDisk,
            Supplier<ConfigVersion> versionSupplier,
            NodeConfig node,
            LogSizes sizes) {
        ConfigVersion version = versionSupplier.get();
        boolean isFenced = version.getSiteRole() == SiteFile.Role.FENCED;
        if (!node.kind().isReplicated()) {
            return new IdleNode(isFenced ? Node.Role.FENCED : Node.Role.STANDBY);
        }
        return isFenced
                ? new FencedNode(loop, disk, recordDisk.get(), version, node, sizes)
                : new StandbyNode(loop, disk, recordDisk.get(), versionSupplier, node, sizes);
    }

    /** A gateway, publisher or relay, which waits for a promotion. */
    private record IdleNode(Node.Role role) implements ManagedNode {
        @Override
        public Node.Role getRole() {
            return role;
        }

        @Override
        public boolean isReady() {
            return true;
        }
    }
}
