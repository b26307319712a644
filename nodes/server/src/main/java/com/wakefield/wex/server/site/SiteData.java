package com.wakefield.wex.server.site;

import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;

/** Adapts a node's data directory to its site's role, before the node opens it. */
public final class SiteData {
    private SiteData() {}

    /** A publisher has no journal whose epochs would tell a restored day from the void one. */
    public static void preparePublisherDirectory(
            DataDirectory directory, ConfigVersion version, DataIdentity identity) {
        Disk disk = directory.directory();
        if (IdentityFile.read(disk).filter(identity::equals).isPresent()
                && FirstRecoveryFile.readNumber(disk).orElse(0)
                        < version.config().getFirstRecoveryNumber()) {
            directory.moveVoidData();
        }
        directory.prepareForDerivedData(identity);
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
        // A successor renumbers a day that this replica may have begun too. It never had any of these entries.
        int storedNumber = FirstRecoveryFile.readNumber(disk).orElse(firstRecoveryNumber);
        boolean isStandby = version.site().filter(site -> !site.wasActive()).isPresent();
        if (isStandby ? storedNumber != firstRecoveryNumber : storedNumber < firstRecoveryNumber) {
            directory.moveVoidData();
        } else if (isStandby) {
            StandbyReplica.moveVoidData(directory);
        }
        FirstRecoveryFile.writeNumber(disk, firstRecoveryNumber);
        version.site().ifPresent(site -> PreparedFork.finishPromotion(disk, directory.sizes(), site, wallClockNs));
    }
}
