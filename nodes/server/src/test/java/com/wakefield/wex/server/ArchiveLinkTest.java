package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveLinkTest {
    @TempDir
    private Path dataDirectory;

    private Path parent;

    @BeforeEach
    void initializeRoot() throws IOException {
        parent = Files.createDirectory(dataDirectory.resolve("mount"));
        ArchiveRoot.initializeRoot(parent);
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
    void shouldKeepItsOwnArchiveUnderAnotherArchiveRoot() throws IOException {
        Path archive = attachArchive();
        parent = Files.createDirectory(dataDirectory.resolve("other"));
        Files.createFile(parent.resolve(ArchiveRoot.MARKER_FILE_NAME));

        assertThat(attachArchive()).isEqualTo(archive);
    }

    @Test
    void shouldRefuseALinkToAnotherArchiveRootOrToAMissingDirectory(@TempDir Path copy) throws IOException {
        Path archive = attachArchive();
        Files.createSymbolicLink(copy.resolve(SegmentArchiver.DIRECTORY_NAME), archive);
        assertThatThrownBy(() -> new ArchiveLink(copy, createRoot(parent.resolve("other"))).attachArchive())
                .hasMessageContaining("which archive_root requires");

        IoUtil.delete(archive.toFile(), false);

        assertThatThrownBy(this::attachArchive).hasMessageContaining("mount the archive");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void shouldGiveACopyAnArchiveOfItsOwnWithTheSegmentsThatItHadArchived(
            boolean hasArchiveRoot, boolean hasOwnerFile, @TempDir Path copy) throws IOException {
        Path archive = attachArchive();
        for (int index = 0; index < 4; index++) {
            Files.writeString(archive.resolve("journal-000000000000000" + index + ".log.zst"), "original");
        }
        if (!hasOwnerFile) {
            Files.delete(archive.resolve(ArchiveLocation.OWNER_FILE_NAME));
        }
        Files.createFile(copy.resolve("journal-0000000000000002.log"));
        Path link = Files.createSymbolicLink(copy.resolve(SegmentArchiver.DIRECTORY_NAME), archive);

        new ArchiveLink(copy, hasArchiveRoot ? createRoot(parent) : Optional.empty()).attachArchive();

        assertThat(link.toRealPath()).isNotEqualTo(archive.toRealPath());
        assertThat(link.toFile().list())
                .containsExactlyInAnyOrder(
                        "journal-0000000000000000.log.zst",
                        "journal-0000000000000001.log.zst",
                        ArchiveLocation.OWNER_FILE_NAME);
        assertThat(link.resolve("journal-0000000000000001.log.zst")).hasContent("original");
        assertThat(archive.resolve("journal-0000000000000003.log.zst")).hasContent("original");
    }

    @Test
    void shouldReplaceAnArchiveWhoseOwnerFileIsNoText() throws IOException {
        Path archive = attachArchive();
        Files.write(archive.resolve(ArchiveLocation.OWNER_FILE_NAME), new byte[] {-1});

        assertThat(attachArchive()).isNotEqualTo(archive);
    }

    @Test
    void shouldNotClaimADirectoryOnWhichAVolumeIsYetToBeMounted() throws IOException {
        Path mountPoint = Files.createDirectory(dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME));

        assertThat(new ArchiveLink(dataDirectory, Optional.empty()).prepareArchive())
                .isEmpty();

        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    void shouldWriteNothingUnderABareMountPointAndUseTheVolumeOnceItIsInitialized() throws IOException {
        parent = Files.createDirectory(dataDirectory.resolve("bare"));

        assertThatThrownBy(this::attachArchive).hasMessageContaining("wex admin init-archive");
        assertThat(parent).isEmptyDirectory();
        assertThat(dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME)).doesNotExist();

        ArchiveRoot.initializeRoot(parent);
        assertThat(attachArchive()).hasParent(parent);
    }

    @Test
    void shouldAdoptARootThatAReleaseWithoutMarkersHasUsed() throws IOException {
        Path archive = attachArchive();
        Files.delete(parent.resolve(ArchiveRoot.MARKER_FILE_NAME));

        assertThat(attachArchive()).isEqualTo(archive);

        assertThat(parent.resolve(ArchiveRoot.MARKER_FILE_NAME)).exists();
    }

    @Test
    void shouldNotAdoptANewRootBecauseTheOldOneIsInUse() throws IOException {
        attachArchive();
        parent = Files.createDirectory(dataDirectory.resolve("bare"));

        assertThatThrownBy(this::attachArchive).hasMessageContaining("wex admin init-archive");
    }

    @Test
    void shouldNotStartWhileAMountHidesTheArchive() throws IOException {
        attachArchive();

        Files.move(parent, parent.resolveSibling("hidden"));

        assertThatThrownBy(this::attachArchive).hasMessageContaining("is not a directory; mount the archive");
    }

    private Path attachArchive() throws IOException {
        ArchiveLink link = new ArchiveLink(dataDirectory, createRoot(parent));
        link.attachArchive();
        link.prepareArchive().ifPresent(link::linkArchive);
        return Files.readSymbolicLink(dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME));
    }

    private Optional<ArchiveRoot> createRoot(Path nodeDirectory) {
        return Optional.of(new ArchiveRoot(parent, nodeDirectory));
    }
}
