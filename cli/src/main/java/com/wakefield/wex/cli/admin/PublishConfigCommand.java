package com.wakefield.wex.cli.admin;

import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.accounts.Account;
import java.util.List;
import java.util.Set;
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
        ConfigVersion edited = client.getStore().loadVersion();
        ClusterConfig config = client.getConfig();
        Set<Integer> editedSessions =
                edited.config().accounts().stream().map(Account::session).collect(toSet());
        boolean needsAllPartitions = !edited.config().listings().equals(config.listings())
                || !config.accounts().stream().map(Account::session).allMatch(editedSessions::contains);
        boolean addsSessions = editedSessions.size() > config.accounts().size();
        MatcherStatuses matchers = needsAllPartitions
                ? MatcherStatuses.readAll(client)
                : addsSessions
                        ? MatcherStatuses.readBeforeAddingSessions(client)
                        : MatcherStatuses.readAvailable(client);
        finishChange(client, config, client.publishLocalFiles(edited, matchers), List.of());
        String heading =
                matchers.hasDayEnded() ? "these differences end with the next day:" : "these differences have ended:";
        matchers.describeDifferences(client.getConfig()).ifPresent(differences -> printProgress(heading + differences));
    }
}
