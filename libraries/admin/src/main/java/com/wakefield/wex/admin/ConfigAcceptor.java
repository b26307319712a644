package com.wakefield.wex.admin;

import com.wakefield.wex.admin.ConfigOperations.AcceptedFiles;
import com.wakefield.wex.admin.ConfigOperations.Vote;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's votes on changes of the configuration. See {@link ConfigOperations}. */
final class ConfigAcceptor {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigAcceptor.class);

    private final Path file;
    private ConfigFiles storedFiles;

    /** Newer than {@link #storedFiles}, and saved in {@link #file}. */
    private @Nullable ConfigFiles proposal;

    /** A restart forgets it, which can only make an attempt fail. */
    private long reservedRevision;

    ConfigAcceptor(ConfigVersion storedVersion, NodeConfig node) {
        file = storedVersion.directory().path().resolve("config.accepted-by-" + node.name());
        storedFiles = storedVersion.files();
        try {
            proposal = Files.exists(file) ? JsonRecords.parse(ConfigFiles.class, TextFiles.read(file)) : null;
        } catch (InputException | OperationException e) {
            // The cause may quote a password.
            LOG.warn("ignoring {}, which is damaged", file);
        }
        onFilesStored(storedFiles);
    }

    Vote reserveRevision(long revision) {
        boolean granted = revision > getHighestRevision();
        if (granted) {
            reservedRevision = revision;
        }
        return new Vote(granted, getHighestRevision());
    }

    AcceptedFiles getAcceptedFiles() {
        return proposal == null ? new AcceptedFiles(storedFiles, true) : new AcceptedFiles(proposal, false);
    }

    Vote acceptFiles(ConfigFiles files) {
        boolean granted = files.revision() == reservedRevision
                && files.revision() > storedFiles.revision()
                && files.toOrdinal().follows(storedFiles.toOrdinal());
        if (granted) {
            try {
                TextFiles.writeSecret(file, JsonRecords.format(files));
            } catch (UncheckedIOException e) {
                throw new OperationException("cannot accept configuration " + files + ": " + e.getMessage(), e);
            }
            proposal = files;
        }
        return new Vote(granted, getHighestRevision());
    }

    void onFilesStored(ConfigFiles files) {
        storedFiles = files;
        if (proposal != null
                && (proposal.revision() <= files.revision() || files.toOrdinal().follows(proposal.toOrdinal()))) {
            proposal = null;
            IoUtil.delete(file.toFile(), true);
        }
    }

    private long getHighestRevision() {
        return Math.max(reservedRevision, getAcceptedFiles().files().revision());
    }
}
