package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
    @Test
    void shouldKeepUnsyncedDataAndIgnoreAMissingFile(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("log"), "unsynced");

        PageCache.evictFile(file);
        PageCache.evictFile(directory.resolve("missing"));

        assertThat(file).hasContent("unsynced");
        assertThat(directory.resolve("missing")).doesNotExist();
    }
}
