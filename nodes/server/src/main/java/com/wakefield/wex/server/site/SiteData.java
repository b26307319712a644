package com.wakefield.wex.server.site;

import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.transport.disk.Disk;

/** Adapts a node's data directory to its site's role, before the node opens it. */
public final class SiteData {
    private SiteData() {}

    /** A publisher has no journal whose epochs would tell a restored day from the void one. */
    public static void recordRecoveryNumber(Disk disk, ConfigVersion version) {
        int number = Math.max(
                version.config().getFirstRecoveryNumber(),
                LostHistories.parse(version.files())
                        .findMinRecoveryNumber(version.config().day()));
        if (number > 0) {
            FirstRecoveryFile.writeNumber(disk, number);
        }
    }

    public static void prepareDirectory(DataDirectory directory, ConfigVersion version, long wallClockNs) {
        Disk disk = directory.directory();
        int firstRecoveryNumber = version.config().getFirstRecoveryNumber();
        if (version.site().filter(site -> !site.wasActive()).isPresent()) {
            // A successor renumbers a day that this site may have begun too. It never had any of these entries.
            if (FirstRecoveryFile.readNumber(disk).orElse(firstRecoveryNumber) != firstRecoveryNumber) {
                HaltMarker.write(disk, "the active site has begun this trading day anew, after it replaced this one");
            }
            StandbyReplica.moveVoidData(directory);
        }
        if (version.site().isPresent() || firstRecoveryNumber > 0) {
            FirstRecoveryFile.writeNumber(disk, firstRecoveryNumber);
        }
        version.site().ifPresent(site -> PreparedFork.finishPromotion(disk, directory.sizes(), site, wallClockNs));
    }
}
