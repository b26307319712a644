package com.wakefield.wex.cli.admin;

import java.util.List;
import picocli.CommandLine.Command;

/** {@code wex admin publish-config}. */
@Command(
        name = "publish-config",
        description = {
            "Validates the edited files of D, and sends them to every node.",
            "Reference data and credentials apply at once, and settings when a node restarts."
        })
final class PublishConfigCommand extends AdminSubcommand {
    @Override
    protected void runCommand(AdminClient client) {
        MatcherStatuses matchers = MatcherStatuses.readAvailable(client);
        finishChange(client, client.publishLocalFiles(matchers::addChecks), List.of());
        matchers.describeDifferences(client.getConfig())
                .ifPresent(differences -> printProgress("these differences have ended:" + differences));
    }
}
