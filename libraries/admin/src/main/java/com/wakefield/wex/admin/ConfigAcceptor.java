package com.wakefield.wex.admin;

import com.wakefield.wex.admin.ConfigOperations.AcceptedFiles;
import com.wakefield.wex.admin.ConfigOperations.Vote;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.SiteFile;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One replica's votes on changes of the configuration. See {@link ConfigOperations}. */
public final class ConfigAcceptor {
    private final ProposalStore proposalStore;
    private ConfigFiles storedFiles;

    /** Newer than {@link #storedFiles}, and saved in {@link #proposalStore}. */
    private @Nullable ConfigFiles proposal;

    /** A restart forgets it, which can only make an attempt fail. */
    private long reservedRevision;

    /** Keeps the accepted files across a restart. */
    public interface ProposalStore {
        Optional<ConfigFiles> readProposal();

        /** Saves {@code files} durably, or throws an {@link OperationException}. */
        void writeProposal(ConfigFiles files);

        void deleteProposal();
    }

    public ConfigAcceptor(ConfigFiles storedFiles, ProposalStore proposalStore) {
        this.proposalStore = proposalStore;
        this.storedFiles = storedFiles;
        proposal = proposalStore.readProposal().orElse(null);
        onFilesStored(storedFiles);
    }

    public void registerOperations(OperationRegistry registry) {
        registry.register(ConfigOperations.RESERVE, (operator, request) -> reserveRevision(request.revision()));
        registry.register(ConfigOperations.READ_ACCEPTED, (operator, request) -> getAcceptedFiles());
        registry.register(ConfigOperations.ACCEPT, (operator, files) -> acceptFiles(files));
    }

    private Vote reserveRevision(long revision) {
        boolean granted = revision > getHighestRevision();
        if (granted) {
            reservedRevision = revision;
        }
        return new Vote(granted, getHighestRevision());
    }

    private AcceptedFiles getAcceptedFiles() {
        return proposal == null ? new AcceptedFiles(storedFiles, true) : new AcceptedFiles(proposal, false);
    }

    private Vote acceptFiles(ConfigFiles files) {
        boolean granted = files.revision() == reservedRevision
                && files.revision() > storedFiles.revision()
                && files.toOrdinal().follows(storedFiles.toOrdinal())
                && !SiteFile.isUndoneBy(storedFiles, files);
        if (granted) {
            proposalStore.writeProposal(files);
            proposal = files;
        }
        return new Vote(granted, getHighestRevision());
    }

    public void onFilesStored(ConfigFiles files) {
        storedFiles = files;
        if (proposal != null
                && (proposal.revision() <= files.revision()
                        || SiteFile.isUndoneBy(files, proposal)
                        || files.toOrdinal().follows(proposal.toOrdinal()))) {
            proposal = null;
            proposalStore.deleteProposal();
        }
    }

    private long getHighestRevision() {
        return Math.max(reservedRevision, getAcceptedFiles().files().revision());
    }
}
