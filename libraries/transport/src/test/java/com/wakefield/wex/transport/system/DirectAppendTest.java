package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import com.sun.nio.file.ExtendedOpenOption;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskFile.WriteMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** These tests also hold on a file system without direct I/O. */
class DirectAppendTest {
    private static final String NAME = "log";

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "DIRECT_PADDED"})
    void shouldMakeEachAppendVisibleToAReaderThatHasCachedItsPage(WriteMode mode) {
        byte[] expected = createRandomBytes(4 << 20);
        try (DiskFile writer = openFile();
                DiskFile reader = openFile()) {
            writer.trySetWriteMode(mode);
            for (int offset = 100; offset < expected.length; ) {
                int length = Math.min(expected.length - offset, 1 + random.nextInt(1 << random.nextInt(20)));
                ByteBuffer source = ByteBuffer.wrap(expected, offset, length);
                writer.write(source, offset);
                assertThat(source.hasRemaining()).isFalse();

                int startOffset = Math.max(100, offset - DiskFile.PAGE_LENGTH);
                offset += length;
                assertThat(reader.getSize() - offset)
                        .isBetween(0L, mode == WriteMode.DIRECT ? 0L : DiskFile.PAGE_LENGTH);
                ByteBuffer actual = ByteBuffer.allocate(offset - startOffset);
                reader.read(actual, startOffset);
                assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(expected, startOffset, offset - startOffset));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "DIRECT_PADDED"})
    void shouldKeepBytesThatAnotherHandleWritesBeforeTheFirstAppend(WriteMode mode) throws IOException {
        byte[] expected = createRandomBytes(6_000);
        try (DiskFile writer = openFile();
                DiskFile repairer = openFile()) {
            writer.trySetWriteMode(mode);

            writeRange(writer, expected, 1_000, 2_000);
            writeRange(repairer, expected, 0, 1_000);
            writeRange(writer, expected, 2_000, 5_000);
            writeRange(writer, expected, 5_000, 6_000);
        }

        assertThat(Files.readAllBytes(directory.resolve(NAME))).startsWith(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "DIRECT_PADDED"})
    void shouldNotRestoreBytesThatItHasOverwrittenSince(WriteMode mode) throws IOException {
        byte[] expected = createRandomBytes(3_000);
        try (DiskFile writer = openFile()) {
            writer.trySetWriteMode(mode);
            writeRange(writer, expected, 0, 2_000);
            Arrays.fill(expected, 1_000, 2_000, (byte) 7);

            writeRange(writer, expected, 1_000, 2_000);
            writeRange(writer, expected, 2_000, 3_000);
        }

        assertThat(Files.readAllBytes(directory.resolve(NAME))).startsWith(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "DIRECT_PADDED"})
    void shouldNotWriteToAnotherFileThatHasTakenTheName(WriteMode mode) throws IOException {
        try (DiskFile writer = openFile()) {
            Files.move(directory.resolve(NAME), directory.resolve("moved"));
            Files.createFile(directory.resolve(NAME));

            assertThat(writer.trySetWriteMode(mode)).isFalse();
            writer.write(ByteBuffer.allocate(100), 0);
        }

        assertThat(directory.resolve(NAME)).isEmptyFile();
        assertThat(directory.resolve("moved")).hasSize(100);
    }

    @Test
    void shouldUseDirectIoWhereTheFileSystemHasItWithoutExtendingTheFile() throws IOException {
        Path path = Files.createFile(directory.resolve(NAME));
        assumeThat(DiskFile.PAGE_LENGTH % Files.getFileStore(path).getBlockSize())
                .isZero();
        assumeThatCode(() -> FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)
                        .close())
                .doesNotThrowAnyException();

        try (DiskFile writer = openFile()) {
            assertThat(writer.trySetWriteMode(WriteMode.DIRECT_PADDED)).isTrue();
        }

        assertThat(path).isEmptyFile();
    }

    private DiskFile openFile() {
        return new FileSystemDisk(directory).open(NAME);
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static void writeRange(DiskFile file, byte[] bytes, int startOffset, int endOffset) {
        file.write(ByteBuffer.wrap(bytes, startOffset, endOffset - startOffset), startOffset);
    }
}
