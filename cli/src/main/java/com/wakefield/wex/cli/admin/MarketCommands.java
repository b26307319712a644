package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.Accounts;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.MarketCommand;
import com.wakefield.wex.config.MarketCommand.Action;
import com.wakefield.wex.partition.MarketOperations;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change only the state of the matchers. */
final class MarketCommands {
    private MarketCommands() {}

    @Command(name = "open", description = "Opens the market. Halts and kill switches stay in force.")
    static final class Open extends AdminSubcommand {
        @Override
        protected void runCommand(AdminClient client) {
            client.finishInterruptedChange();
            ClusterConfig config = client.getConfig();
            ClusterConfig edited = client.getStore().loadVersion().config();
            if (!edited.listings().equals(config.listings())) {
                MatcherStatuses.readUntilTimeout(client).requireNoDifferences(edited, "nothing has changed");
            }
            MarketOperations.Command command =
                    new Primaries(client).createCommand("open", 0, List.of(MarketCommand.forMarket(Action.OPEN)));
            // Each partition opens once it has been compared, so one that is down does not delay the others.
            Set<Integer> openPartitions = new HashSet<>();
            while (openPartitions.size() < config.getPartitionCount()) {
                MatcherStatuses matchers =
                        MatcherStatuses.readAvailable(client, partition -> !openPartitions.contains(partition));
                if (matchers.getStatuses().isEmpty()) {
                    matchers.requireAllPartitions();
                }
                String outcome = openPartitions.isEmpty()
                        ? "nothing has changed"
                        : "only partitions " + openPartitions + " are open";
                matchers.requireNoDifferences(config, outcome);
                matchers.requireNoDifferences(edited, outcome);
                Primaries.requireAll(new Primaries(client, matchers::includesPartition)
                        .callPrimaries(MarketOperations.EXECUTE, command));
                matchers.getStatuses().keySet().forEach(primary -> openPartitions.add(primary.partition()));
                if (openPartitions.size() < config.getPartitionCount()) {
                    printProgress("partitions " + openPartitions + " are open; waiting for the others");
                }
            }
            printProgress("every partition has journaled: open");
        }
    }

    @Command(name = "halt", description = "Halts symbols or the market. Orders keep resting, and cancels still work.")
    static final class Halt extends AdminSubcommand {
        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Override
        protected void runCommand(AdminClient client) {
            journalCommands(client, scope.createCommands(Action.HALT, client));
            scope.requireHalted(client);
        }
    }

    @Command(name = "resume", description = "Ends the halt of symbols, or that of the market. Neither ends the other.")
    static final class Resume extends AdminSubcommand {
        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Override
        protected void runCommand(AdminClient client) {
            journalCommands(client, scope.createCommands(Action.RESUME, client));
        }
    }

    @Command(
            name = "kill-switch",
            description = "Cancels all orders of a member and rejects its new ones. Its sessions stay connected.")
    static final class KillSwitch extends AdminSubcommand {
        @Parameters(paramLabel = "MEMBER")
        private String member;

        @Option(names = "--release", description = "Lets the member trade again.")
        private boolean release;

        @Override
        protected void runCommand(AdminClient client) {
            Accounts.requireMember(client.getConfig().accounts(), member);
            journalCommands(client, List.of(new MarketCommand(release ? Action.UNBLOCK : Action.BLOCK, member)));
        }
    }
}
