package com.wakefield.wex.cli.site;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.NodeCheck;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.admin.site.SiteConfigs;
import com.wakefield.wex.cli.admin.client.ConfigBallot;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.server.StartCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The site that a promotion makes active.
 *
 * @param client has the nodes that have answered, which include every replica
 */
record NewSite(SiteClient client, ConfigVersion version) {
    /** Throws unless every replica answers. */
    static NewSite queryNodes(SiteClient caller, ConfigVersion version, Consumer<String> progress) {
        SiteClient client = caller.withNodes(version.config().nodes());
        NodeReplies<SiteMonitor.SiteState> states = client.queryNodes(progress);
        if (!states.replies().keySet().containsAll(client.listReplicas())) {
            SiteClient.requireAll(states, "a promotion needs every replica and FIX gateway of this site");
        }
        return new NewSite(
                client.withNodes(client.nodes().stream()
                        .filter(states.replies()::containsKey)
                        .toList()),
                version);
    }

    SiteFile getSiteFile() {
        return version.site().orElseThrow();
    }

    /** Returns this site's files in {@code role}, with the changes of {@code oldSite} if that was active last. */
    ConfigFiles deriveFiles(OldSite oldSite, SiteFile.Role role) {
        boolean adoptsFiles =
                oldSite.isActive() || (oldSite.wasActive() && !getSiteFile().wasActive());
        ConfigFiles oldFiles = oldSite.files().orElse(version.files());
        ConfigFiles files = adoptsFiles
                        && oldFiles.toOrdinal().dayCounter()
                                >= version.files().toOrdinal().dayCounter()
                        && (oldSite.hasAllChanges()
                                || oldFiles.toOrdinal().follows(version.files().toOrdinal()))
                ? SiteConfigs.deriveStandbyFiles(oldFiles, version.directory(), 0)
                : version.files();
        return SiteFile.find(files)
                .orElseThrow()
                .withRole(role)
                .withOtherNodes(oldSite.client().nodes())
                .replaceIn(files, Math.max(oldFiles.revision(), version.getRevision()));
    }

    /** Returns why some members or subscribers could not connect once this site is active with {@code files}. */
    Optional<String> findObstacle(ConfigFiles files) {
        List<String> errors = new ArrayList<>();
        client.callNodes(client.nodes(), NodeCheck.QUERY, files)
                .replies()
                .forEach(
                        (node, check) -> check.listenErrors().forEach(error -> errors.add(node.name() + ": " + error)));
        client.callNodes(client.listReplicas(), StartCheck.QUERY, new Empty())
                .replies()
                .forEach((node, check) -> check.errors().forEach(error -> errors.add(node.name() + ": " + error)));
        version.config().nodes().stream()
                .filter(node -> client.nodes().stream()
                        .noneMatch(other -> other.kind() == node.kind()
                                && other.partition() == node.partition()
                                && other.tier() == node.tier()))
                .forEach(node -> errors.add(node.name() + " is down, and no other node does its job"));
        return errors.stream().findFirst();
    }

    /** Publishes {@code files} above their revision, unless this site has been promoted or replaced meanwhile. */
    void publishFiles(ConfigFiles files) {
        ConfigBallot ballot = client.startBallot(files.revision() + 1);
        // An accepted promotion that no replica has stored is dropped, since the other site may have traded since.
        requireUnchanged(ballot, files);
        commitBallot(ballot, files);
    }

    /** Starts the ballot that will make this site active in a new generation. It must still have {@code files}. */
    ConfigBallot reserveActivation(ConfigFiles files) {
        ConfigBallot ballot = client.startBallot(getSiteFile().generation() + 1);
        if (!requireUnchanged(ballot, files).listDifferences(files).isEmpty()) {
            throw new OperationException("another command has changed this site meanwhile");
        }
        return ballot;
    }

    /** The generation is the ballot's time, so if both sites are promoted without contact, the later one wins. */
    void activateNodes(ConfigBallot ballot, ConfigFiles files) {
        commitBallot(
                ballot,
                SiteFile.find(files)
                        .orElseThrow()
                        .withRole(SiteFile.Role.ACTIVE)
                        .withGeneration(ballot.getRevision())
                        .replaceIn(files, ballot.getRevision()));
    }

    /** Returns the stored files. */
    private ConfigFiles requireUnchanged(ConfigBallot ballot, ConfigFiles files) {
        ballot.requireAllPartitions();
        return ballot.readStoredFiles()
                .filter(stored -> SiteFile.find(stored).orElseThrow().generation()
                                == getSiteFile().generation()
                        && stored.toOrdinal().dayCounter() <= files.toOrdinal().dayCounter())
                .orElseThrow(() -> new OperationException("this site has changed meanwhile, or a replica has failed"));
    }

    private static void commitBallot(ConfigBallot ballot, ConfigFiles files) {
        ballot.tryPublish(files)
                .orElseThrow(() -> new OperationException("another promotion has overtaken this one"))
                .requireComplete();
    }
}
