package com.wakefield.wex.config.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFileTest {
    @TempDir
    private Path directory;

    @Test
    void shouldLeaveOnlyTheOldFileWithoutACommit() throws IOException {
        Path file = Files.writeString(directory.resolve("trades.csv"), "old");

        try (AtomicFile target = new AtomicFile(file)) {
            target.getOutput().write('n');
        }

        assertThat(directory.toFile().list()).containsExactly("trades.csv");
        assertThat(file).hasContent("old");
    }

    @Test
    void shouldCommitItsOwnContentWhileAnotherWriterIsUnfinished() throws IOException {
        Path file = directory.resolve("trades.csv");
        try (AtomicFile first = new AtomicFile(file);
                AtomicFile second = new AtomicFile(file)) {
            first.getOutput().write('a');
            second.getOutput().write('b');
            first.commit();
        }

        assertThat(file).hasContent("a");
    }

    @Test
    void shouldKeepEachOldFileWithOtherContent() throws IOException {
        for (char content : "abbc".toCharArray()) {
            try (AtomicFile target = new AtomicFile(directory.resolve("trades.csv"))) {
                target.getOutput().write(content);
                target.commitAndKeepOldFile();
            }
        }

        assertThat(directory.toFile().list()).hasSize(3);
        assertThat(directory.resolve("trades.csv.1")).hasContent("a");
        assertThat(directory.resolve("trades.csv.2")).hasContent("b");
        assertThat(directory.resolve("trades.csv")).hasContent("c");
    }
}
