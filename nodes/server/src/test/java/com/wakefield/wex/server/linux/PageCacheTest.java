package com.wakefield.wex.server.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.system.PageCacheControl;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
    @Test
    void shouldKeepUnsyncedDataAndIgnoreAMissingFile(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("log"), "unsynced");

        PageCacheControl pageCache = PageCache.loadControl();
        pageCache.evictFile(file);
        pageCache.evictFile(directory.resolve("missing"));

        assertThat(file).hasContent("unsynced");
        assertThat(directory.resolve("missing")).doesNotExist();
    }

    @Test
    void shouldWriteBackNativelyAndReportAnError(@TempDir Path directory) throws IOException {
        PageCacheControl pageCache = PageCache.loadControl();
        FileChannel channel = FileChannel.open(Files.writeString(directory.resolve("log"), "dirty"));

        pageCache.disableReadAhead(channel);
        pageCache.writeBack(channel);
        channel.close();

        assertThatThrownBy(() -> pageCache.writeBack(channel)).hasMessage("sync_file_range has failed with errno 9");
    }
}
