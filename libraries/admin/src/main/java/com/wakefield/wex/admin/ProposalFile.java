package com.wakefield.wex.admin;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in the cluster directory that holds what one replica has accepted and not yet stored. */
record ProposalFile(Path file) implements ConfigAcceptor.ProposalStore {
    private static final Logger LOG = LoggerFactory.getLogger(ProposalFile.class);

    ProposalFile(ClusterDirectory directory, NodeConfig node) {
        this(directory.path().resolve("config.accepted-by-" + node.name()));
    }

    @Override
    public Optional<ConfigFiles> readProposal() {
        try {
            return Files.exists(file)
                    ? Optional.of(JsonRecords.parse(ConfigFiles.class, TextFiles.read(file)))
                    : Optional.empty();
        } catch (InputException | OperationException e) {
            // The cause may quote a password.
            LOG.warn("ignoring {}, which is damaged", file);
            return Optional.empty();
        }
    }

    @Override
    public void writeProposal(ConfigFiles files) {
        try (AtomicFile target = new AtomicFile(file, TextFiles.SECRET_MODE)) {
            JsonRecords.write(files, target.getOutput());
            target.commit();
        } catch (IOException | UncheckedIOException e) {
            throw new OperationException("cannot accept configuration " + files + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void deleteProposal() {
        IoUtil.delete(file.toFile(), true);
    }
}
