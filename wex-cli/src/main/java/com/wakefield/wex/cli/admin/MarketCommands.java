package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.Accounts;
import com.wakefield.wex.config.MarketCommand;
import com.wakefield.wex.config.MarketCommand.Action;
import java.util.List;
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
            MatcherStatuses matchers = MatcherStatuses.readUntilTimeout(client);
            matchers.requireNoDifferences(client.getConfig());
            matchers.requireNoDifferences(client.getStore().loadVersion().config());
            // A partition that has not been compared stays closed.
            journalCommands(
                    new Primaries(client, matchers::includesPartition), List.of(MarketCommand.forMarket(Action.OPEN)));
            matchers.requireAllPartitions();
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
