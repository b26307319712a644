package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundThreadsTest {
    @Test
    void shouldSkipOtherThreadsAndThoseThatHaveEnded(@TempDir Path taskDirectory) throws IOException {
        Files.writeString(Files.createDirectory(taskDirectory.resolve("1")).resolve("comm"), "journal-sync\n");
        Files.writeString(Files.createDirectory(taskDirectory.resolve("2")).resolve("comm"), "journal-preallo\n");
        Files.createDirectory(taskDirectory.resolve("3"));

        assertThat(BackgroundThreads.findThreadIds(taskDirectory)).containsExactly("2");
    }
}
