package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.replication.log.SegmentArchiver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveLinkTest {
    @TempDir
    private Path dataDirectory;

    private Path parent;

    @BeforeEach
    void resolveParent() {
        parent = dataDirectory.resolve("mount");
    }

    @Test
    void shouldKeepTheArchiveAcrossRestartsAndGiveAnEmptiedDataDirectoryANewOne() throws IOException {
        Path archive = attachArchive();
        assertThat(archive).hasParent(parent);
        assertThat(attachArchive()).isEqualTo(archive);

        Files.delete(dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME));

        assertThat(attachArchive()).isNotEqualTo(archive);
        assertThat(archive).isDirectory();
    }

    @Test
    void shouldRefuseALinkToAnotherArchiveRootOrToAMissingDirectory() throws IOException {
        Path archive = attachArchive();
        assertThatThrownBy(() -> ArchiveLink.attachArchive(dataDirectory, parent.resolve("other")))
                .hasMessageContaining("which archive_root requires");

        Files.delete(archive);

        assertThatThrownBy(this::attachArchive).hasMessageContaining("mount the archive");
    }

    private Path attachArchive() throws IOException {
        ArchiveLink.attachArchive(dataDirectory, parent);
        return Files.readSymbolicLink(dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME));
    }
}
