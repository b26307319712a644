package com.wakefield.wex.replication.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ValueFileTest {
    private static final String NAME = "epoch";

    @Test
    void shouldNotChangeTheLengthOfAnEarlierReleasesFileWithAnUnsyncedWrite() {
        try (Simulation simulation = new Simulation(1)) {
            SimulatedDisk disk = simulation.getHost("a").getDisk("data");
            ByteBuffer earlier = ByteBuffer.allocate(16).putInt(4, 1).putLong(8, 7);
            CRC32C crc = new CRC32C();
            crc.update(earlier.array(), 4, 12);
            try (DiskFile file = disk.open(NAME)) {
                file.write(earlier.putInt(0, (int) crc.getValue()), 0);
                file.sync();
            }
            disk.syncDirectory();

            try (ValueFile file = new ValueFile(disk, NAME)) {
                file.write(8, 9, 10);
            }

            assertThat(ValueFile.read(disk.createDurableView(), NAME, 3)).containsExactly(7, 0, 0);
            assertThat(ValueFile.read(disk, NAME, 3)).containsExactly(8, 9, 10);
            try (DiskFile durable = disk.createDurableView().open(NAME);
                    DiskFile written = disk.open(NAME)) {
                // In a durable view, getSize includes unsynced writes, but read does not.
                long durableLength = durable.read(ByteBuffer.allocate(4096), 0);
                assertThat(written.getSize()).isEqualTo(durable.getSize()).isEqualTo(durableLength);
            }
        }
    }
}
