package com.wakefield.wex.server;

import com.wakefield.wex.config.InputException;
import com.wakefield.wex.replication.log.SegmentArchiver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Links a replica's data directory to its archive, so that every reader of the directory finds archived segments. */
final class ArchiveLink {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveLink.class);

    private ArchiveLink() {}

    /**
     * Links {@code dataDirectory} to a new subdirectory of {@code parent}, unless it has an archive already. A new
     * subdirectory keeps an empty data directory from adopting, or overwriting, the segments of another journal.
     */
    static void attachArchive(Path dataDirectory, Path parent) {
        Path link = dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME);
        try {
            if (!Files.exists(link, LinkOption.NOFOLLOW_LINKS)) {
                Path archive = parent.toAbsolutePath().resolve(UUID.randomUUID().toString());
                Files.createSymbolicLink(link, Files.createDirectories(archive));
            } else if (!Files.isDirectory(link)) {
                throw new InputException(
                        link,
                        "is not a directory; mount the archive, or remove the link to copy its segments from the peers");
            } else if (!Files.isDirectory(parent) || !link.toRealPath().startsWith(parent.toRealPath())) {
                throw new InputException(
                        link,
                        "is not under " + parent
                                + ", which archive_root requires; move the archive there and update the link");
            }
            LOG.info("the archive directory is {}", link.toRealPath());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot link " + link + " to a directory under " + parent + ": " + e, e);
        }
    }
}
