package com.wakefield.wex.fix.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredFixShardTest {
    @ParameterizedTest
    @ValueSource(strings = {"format-2", "format-3", "format-4", "format-5"})
    void shouldReplayTheJournalInsteadOfAReleasedSnapshot(String format, @TempDir Path directory) throws IOException {
        Disk disk = new FileSystemDisk(directory);
        Files.write(directory.resolve("journal-0000000000000000.log"), readFixture(format, "journal"));
        List<OrderEvent> expectedEvents = searchEvents(disk);

        ChecksummedFiles.write(disk, SnapshotStore.getFileName(0), output -> {
            // A header of version 1 without epochs: the end position, last checksum and output position are 0.
            output.writeInt(1);
            output.write(new byte[2 * Integer.BYTES + 2 * Long.BYTES]);
            output.write(readFixture(format, "snapshot"));
        });

        assertThat(SnapshotStore.readHeaders(disk)).hasSize(1);
        assertThat(searchEvents(disk)).isNotEmpty().isEqualTo(expectedEvents);
    }

    private static List<OrderEvent> searchEvents(Disk disk) {
        try (StoredFixShard shard = new StoredFixShard(disk)) {
            return shard.searchOrders(new OrderQuery(2027_01_08, 3, 0, "", 0, Long.MAX_VALUE, false, 0))
                    .events();
        }
    }

    private static byte[] readFixture(String format, String name) throws IOException {
        try (InputStream input =
                new GZIPInputStream(StoredFixShardTest.class.getResourceAsStream("/" + format + "/" + name + ".gz"))) {
            return input.readAllBytes();
        }
    }
}
