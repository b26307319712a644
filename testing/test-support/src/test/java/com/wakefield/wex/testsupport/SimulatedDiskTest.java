package com.wakefield.wex.testsupport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedHost host = simulation.getHost("host");
    private final SimulatedDisk disk = host.getDisk("data");

    @Test
    void shouldKeepAnySubsetOfUnsyncedSectorsAtAPowerLoss() {
        String oldSector = "o".repeat(512);
        String newSector = "n".repeat(512);
        Set<String> outcomes = new HashSet<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            writeText("file", 0, oldSector + oldSector).sync();
            disk.syncDirectory();
            writeText("file", 0, newSector + newSector);
            host.losePower();
            outcomes.add(readText("file").replace(oldSector, "O").replace(newSector, "N"));
        }

        assertThat(outcomes).containsExactlyInAnyOrder("OO", "ON", "NO", "NN");
    }

    @Test
    void shouldKeepOrUndoAnUnsyncedRenameAtomically() {
        Set<List<String>> outcomes = new HashSet<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            disk.wipe();
            writeText("source", 0, "text").sync();
            disk.syncDirectory();
            disk.rename("source", "target");
            host.losePower();
            outcomes.add(disk.listFiles());
            assertThat(readText(disk.listFiles().get(0))).isEqualTo("text");
        }

        assertThat(outcomes).containsExactlyInAnyOrder(List.of("source"), List.of("target"));
    }

    @Test
    void shouldKeepExactlyTheWritesBeforeACrash() {
        SimulatedProcess process = simulation.startProcess("host");
        writeText("file", 0, "");
        process.crashAtSystemCall(2);
        process.execute(() -> {
            writeText("file", 0, "first");
            writeText("file", 5, "second");
        });
        simulation.runFor(Duration.ofMillis(1));

        assertThat(process.isAlive()).isFalse();
        assertThat(readText("file")).isEqualTo("first");
    }

    @Test
    void shouldReadZerosInAGapAfterTruncation() {
        writeText("file", 0, "abcdef").truncate(2);
        writeText("file", 4, "x");

        assertThat(readText("file")).isEqualTo("ab\0\0x");
    }

    @Test
    void shouldRestoreAnImageUnaffectedByLaterChanges() {
        writeText("file", 0, "old");
        SimulatedDisk.Image image = disk.createImage();
        writeText("file", 0, "new");
        disk.flipBit("file", 0, 5);
        writeText("other", 0, "text");
        assertThat(readText("file")).isEqualTo("New");

        disk.restoreImage(image);

        assertThat(disk.listFiles()).containsExactly("file");
        assertThat(readText("file")).isEqualTo("old");
    }

    @Test
    void shouldStoreOnlyThePartOfAWriteThatFitsOnAFullDisk() {
        disk.setCapacityBytes(4);

        assertThatThrownBy(() -> writeText("file", 0, "abcdef"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessage(SimulatedDisk.DISK_FULL_MESSAGE);
        writeText("file", 0, "x");

        assertThat(readText("file")).isEqualTo("xbcd");
    }

    private DiskFile writeText(String name, long fileOffset, String text) {
        DiskFile file = disk.open(name);
        file.write(US_ASCII.encode(text), fileOffset);
        return file;
    }

    private String readText(String name) {
        ByteBuffer buffer = ByteBuffer.allocate(4096);
        return new String(buffer.array(), 0, disk.open(name).read(buffer, 0), US_ASCII);
    }
}
