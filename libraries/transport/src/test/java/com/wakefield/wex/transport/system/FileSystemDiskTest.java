package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
    @TempDir
    private Path directory;

    @Test
    void shouldReadZerosInAGapAndStopAtTheEndOfTheFile() {
        ByteBuffer content = ByteBuffer.allocate(10);
        try (DiskFile file = new FileSystemDisk(directory).open("file")) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 2);
            file.truncate(4);

            assertThat(file.read(content, 0)).isEqualTo(4);
        }
        assertThat(content.array()).startsWith(0, 0, 1, 2, 0);
    }

    @Test
    void shouldKeepAHandleValidWhenItsFileReplacesAnother() {
        Disk disk = new FileSystemDisk(directory);
        disk.open("target").close();
        try (DiskFile file = disk.open("source")) {
            disk.rename("source", "target");
            file.write(ByteBuffer.wrap(new byte[] {7}), 0);
            file.sync();
            disk.syncDirectory();
        }

        assertThat(disk.listFiles()).containsExactly("target");
        assertThat(directory.resolve("target")).hasBinaryContent(new byte[] {7});
    }

    @Test
    void shouldKeepAFilesIdUntilItsDirectoryIsMovedOrItIsReplacedByACopy() throws IOException {
        Path original = directory.resolve("original");
        new FileSystemDisk(original).open("file").close();
        long fileId = new FileSystemDisk(original).readFileId("file");
        new FileSystemDisk(original).open("other").close();
        Path moved = Files.move(original, directory.resolve("moved"));

        assertThat(new FileSystemDisk(moved).readFileId("file")).isNotEqualTo(fileId);
        Disk disk = new FileSystemDisk(Files.move(moved, original));
        assertThat(disk.readFileId("file")).isEqualTo(fileId);
        Files.copy(original.resolve("file"), original.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
        disk.rename("copy", "file");
        assertThat(disk.readFileId("file")).isNotEqualTo(fileId);
    }

    @Test
    void shouldSyncTheParentOfEachDirectoryThatItCreates() throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new FileSystemDisk(directory.resolve("data/replica")).open("file").close();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(directory.toString(), directory.resolve("data").toString());
    }

    @Test
    void shouldNotTakeAnErrorForAMissingFile() throws IOException {
        Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

        assertThatThrownBy(() -> new FileSystemDisk(directory).exists("loop")).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void shouldNameTheFileOfAFailedOperation() {
        assertThatThrownBy(() -> new FileSystemDisk(directory).rename("missing", "target"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot rename " + directory.resolve("missing"));
    }
}
