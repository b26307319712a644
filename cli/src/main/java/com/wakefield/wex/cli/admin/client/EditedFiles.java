package com.wakefield.wex.cli.admin.client;

import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Brings files that were edited while the cluster was stopped into effect. */
public final class EditedFiles {
    private EditedFiles() {}

    /**
     * Does what {@code wex admin publish-config} does, if the files of the running cluster in {@code directory} differ
     * from the published ones or from its matchers. The audit trail attributes that to the nodes, since no operator is
     * known.
     *
     * @param hadPublishedCopy false if the nodes started on the editable files, whose edits are then unknown
     */
    public static void publishDifferences(
            Path directory, boolean hadPublishedCopy, Duration timeout, Consumer<String> progress) {
        ConfigStore store = new ConfigStore(directory);
        ConfigVersion version = store.loadVersion();
        version.config().findCaseConflict().ifPresent(conflict -> progress.accept("warning: " + conflict));
        Credentials credentials = ConfigService.createNodeCredentials(version.directory());
        try (AdminClient client = new AdminClient(store.loadPublishedVersion(), credentials, timeout)) {
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            Optional<String> differences = matchers.describeDifferences(version.config());
            List<String> editedNames = client.getVersion().files().listDifferences(version.files());
            if (differences.isPresent() || !editedNames.isEmpty()) {
                store.takeReplacedEdits()
                        .forEach(file ->
                                progress.accept("warning: another change has replaced the earlier edits in " + file));
                Publication publication = client.publishLocalFiles(version, matchers);
                new Primaries(client).journalChange("publish-config", publication, List.of());
                progress.accept("applied the edited files"
                        + differences
                                .map(text -> ", which differed from the journals:" + text)
                                .orElse(": " + String.join(", ", editedNames)));
            } else if (!hadPublishedCopy) {
                // With a new revision, any edit reaches the other copies of the directory.
                client.publishConfig(draft -> {}).requireComplete();
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalStateException(
                    "the nodes are running on the published files, because " + e.getMessage()
                            + "\nCorrect the files or close the market, and run 'wex admin publish-config'",
                    e);
        }
    }
}
