package com.wakefield.wex.replication.backup;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.metadata.FormatVersions;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A promotion's fork, in a file of the data directory until the site has that promotion's generation. So an abandoned
 * promotion leaves nothing in a journal. The file has a CRC-32C of the rest, the format version, the recovery number, a
 * byte that is 1 on the replica from which the set resumes, and the inputs.
 */
public final class PreparedFork {
    private static final Logger LOG = LoggerFactory.getLogger(PreparedFork.class);
    private static final String NAME_PREFIX = "fork-";
    private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "\\d{1,18}");
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_LENGTH = 3 * Integer.BYTES + 1;

    private PreparedFork() {}

    /**
     * Stores {@code fork} for {@code generation}. A replica that is not the source only keeps its set from resuming
     * without the fork, should the source lose its disk.
     */
    public static void writeFork(
            Disk disk, long generation, OperatorFork fork, boolean isSource, ClusterConfig config, NodeConfig node) {
        DirectBuffer inputs = fork.encodeInputs(config, node);
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_LENGTH + inputs.capacity())
                .putInt(0)
                .putInt(FORMAT_VERSION)
                .putInt(fork.recoveryNumber())
                .put((byte) (isSource ? 1 : 0));
        inputs.getBytes(0, bytes, inputs.capacity());
        try (DiskFile file = disk.open(NAME_PREFIX + generation)) {
            file.truncate(0);
            file.write(bytes.putInt(0, computeChecksum(bytes)).clear(), 0);
            file.sync();
        }
        disk.syncDirectory();
    }

    /** Applies the fork of the promotion that has made {@code site} active. Call this before the journal is opened. */
    public static void finishPromotion(Disk disk, LogSizes sizes, SiteFile site, long wallClockNs) {
        for (String name : disk.listFiles()) {
            if (!NAME.matcher(name).matches()) {
                continue;
            }
            long generation = Long.parseLong(name.substring(NAME_PREFIX.length()));
            if (generation == site.generation() && site.wasActive()) {
                applyFork(disk, sizes, name, wallClockNs);
            }
            if (generation <= site.generation()) {
                disk.delete(name);
                disk.syncDirectory();
            }
        }
    }

    private static void applyFork(Disk disk, LogSizes sizes, String name, long wallClockNs) {
        ByteBuffer bytes;
        try (DiskFile file = disk.open(name)) {
            bytes = ByteBuffer.allocate((int) file.getSize());
            file.read(bytes, 0);
        }
        if (bytes.flip().limit() < HEADER_LENGTH || bytes.getInt() != computeChecksum(bytes)) {
            LOG.error("ignoring {} in {}, which is damaged", name, disk);
            return;
        }
        FormatVersions.check(name, bytes.getInt(), FORMAT_VERSION);
        int recoveryNumber = bytes.getInt();
        if (bytes.get() == 0) {
            DataDirectory.requireRecovery(disk, recoveryNumber);
        } else if (recoveryNumber
                > Recoveries.getRecoveryNumber(
                        DataDirectory.readJournalIndex(disk, sizes).getLastEpoch())) {
            DataDirectory.startOperatorHistory(
                    disk,
                    sizes,
                    recoveryNumber,
                    wallClockNs,
                    new UnsafeBuffer(bytes, HEADER_LENGTH, bytes.remaining()));
        }
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate().position(Integer.BYTES));
        return (int) crc.getValue();
    }
}
