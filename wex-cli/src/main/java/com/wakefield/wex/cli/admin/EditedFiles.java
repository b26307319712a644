package com.wakefield.wex.cli.admin;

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
     * from its matchers. The audit trail attributes that to the nodes, since no operator is known.
     */
    public static void publishDifferences(Path directory, Duration timeout, Consumer<String> progress) {
        ConfigVersion version = new ConfigStore(directory).loadVersion();
        version.config().findCaseConflict().ifPresent(conflict -> progress.accept("warning: " + conflict));
        Credentials credentials = ConfigService.createNodeCredentials(version.directory());
        try (AdminClient client = new AdminClient(version, credentials, timeout)) {
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            Optional<String> differences = matchers.describeDifferences(client.getConfig());
            if (differences.isPresent()) {
                Publication publication = client.publishLocalFiles(matchers::addChecks);
                new Primaries(client)
                        .executeCommands("publish-config", client.getConfig().revision(), List.of());
                publication.requireComplete();
                progress.accept("applied the edited files, which differed from the journals:" + differences.get());
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalStateException(
                    "the nodes are running on the journaled reference data, because " + e.getMessage()
                            + "\nCorrect the files or close the market, and run 'wex admin publish-config'",
                    e);
        }
    }
}
