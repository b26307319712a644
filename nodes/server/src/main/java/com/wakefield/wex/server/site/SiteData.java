package com.wakefield.wex.server.site;

import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.transport.disk.Disk;
import java.util.Arrays;

/** Adapts a node's data directory to its site's role, before the node opens it. */
public final class SiteData {
    /** Holds 1, which an absent or damaged file does not, and the recovery number from which the day starts. */
    private static final String FIRST_RECOVERY_FILE_NAME = "first-recovery-number";

    private SiteData() {}

    /** Has no effect in an exchange with one site. */
    public static void prepareDirectory(DataDirectory directory, ConfigVersion version, long wallClockNs) {
        SiteFile site = version.site().orElse(null);
        if (site == null) {
            return;
        }
        Disk disk = directory.directory();
        long[] expected = {1, version.config().getFirstRecoveryNumber()};
        long[] stored = ValueFile.read(disk, FIRST_RECOVERY_FILE_NAME, expected.length);
        if (!site.wasActive()) {
            // A successor renumbers a day that this site may have begun too. It never had any of these entries.
            if (stored[0] != 0 && !Arrays.equals(stored, expected)) {
                HaltMarker.write(disk, "the active site has begun this trading day anew, after it replaced this one");
            }
            StandbyReplica.moveVoidData(directory);
        }
        if (!Arrays.equals(ValueFile.read(disk, FIRST_RECOVERY_FILE_NAME, expected.length), expected)) {
            try (ValueFile file = new ValueFile(disk, FIRST_RECOVERY_FILE_NAME)) {
                file.write(expected);
                file.sync();
            }
        }
        PreparedFork.finishPromotion(disk, directory.sizes(), site, wallClockNs);
    }
}
