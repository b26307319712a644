package com.wakefield.wex.server.site;

import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.storage.DataDirectory;

/** Adapts a node's data directory to its site's role, before the node opens it. */
public final class SiteData {
    private SiteData() {}

    public static void prepareDirectory(DataDirectory directory, SiteFile site, long wallClockNs) {
        if (!site.wasActive()) {
            StandbyReplica.moveVoidData(directory);
        }
        PreparedFork.finishPromotion(directory.directory(), directory.sizes(), site, wallClockNs);
    }
}
