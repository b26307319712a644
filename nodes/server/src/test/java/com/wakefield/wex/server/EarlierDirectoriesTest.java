package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierDirectoriesTest {
    @Test
    void shouldListASessionThatWasRebuiltOnAnEarlierDay(@TempDir Path dataRoot) throws IOException {
        Files.createFile(Files.createDirectories(dataRoot.resolve("20270108/publisher-0-0/previous-day"))
                .resolve("itch-end"));
        EarlierDirectories directories =
                new EarlierDirectories(new FileSystemDisk(dataRoot), "publisher-0-0", new LostHistories(List.of()));

        assertThat(directories.listSessionDirectories()).anyMatch(directory -> directory.exists("itch-end"));
    }
}
