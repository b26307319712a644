package com.wakefield.wex.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    /** More than the writer's pool of 16 MiB holds, so that it reuses buffers. */
    private static final int RECORD_COUNT = 500_000;

    private final List<Long> recordedDigests =
            new Random(1).longs(RECORD_COUNT).boxed().toList();
    private HistoryFile history;

    @BeforeEach
    void recordSeveralBlocks(@TempDir Path outputDirectory) throws IOException {
        try (HistoryWriter writer = HistoryFile.createWriter(outputDirectory, "feed", System::nanoTime)) {
            recordedDigests.forEach(digest -> writer.recordBook(1, 2, 3, 10, digest, System.nanoTime()));
        }
        history = HistoryFile.findAll(outputDirectory).get(0);
    }

    @Test
    void shouldFindNoHistoryInAnEmptyDirectory(@TempDir Path emptyDirectory) throws IOException {
        assertThat(HistoryFile.findAll(emptyDirectory)).isEmpty();
    }

    @Test
    void shouldReadWhatWasRecorded() {
        assertThat(readDigests()).isEqualTo(recordedDigests);
    }

    @Test
    void shouldNotOverwriteAHistory() {
        assertThatThrownBy(() -> HistoryFile.createWriter(history.path().getParent(), "feed", System::nanoTime))
                .isInstanceOf(IOException.class);
        assertThat(readDigests()).hasSize(RECORD_COUNT);
    }

    @Test
    void shouldNameATruncatedFile() throws IOException {
        try (FileChannel channel = FileChannel.open(history.path(), StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() - 1);
        }

        assertThatThrownBy(this::readDigests).hasMessageContaining("feed.history is truncated");
    }

    @Test
    void shouldDetectAFlippedBit() throws IOException {
        flipBit(1_000);

        assertThatThrownBy(this::readDigests).hasMessageContaining("block 0 has a wrong checksum");
    }

    @Test
    void shouldReadFormatVersion2() throws IOException {
        byte[] bytes = Files.readAllBytes(history.path());
        bytes[HistoryFormat.VERSION_OFFSET] = 2;
        Files.write(history.path(), bytes);

        assertThat(readDigests()).isEqualTo(recordedDigests);
    }

    @Test
    void shouldRefuseAnotherFormatVersion() throws IOException {
        flipBit(HistoryFormat.VERSION_OFFSET + 1);

        assertThatThrownBy(this::readDigests).hasMessageContaining("has format version");
    }

    private void flipBit(int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(history.path());
        bytes[offset] ^= 1;
        Files.write(history.path(), bytes);
    }

    private List<Long> readDigests() {
        List<Long> digests = new ArrayList<>();
        HistoryMerger.mergeByTime(List.of(history), unused -> new HistoryListener() {
            @Override
            public void onBook(int subscriber, long symbol, long symbolSequence, int depth, long digest, long timeNs) {
                digests.add(digest);
            }
        });
        return digests;
    }
}
