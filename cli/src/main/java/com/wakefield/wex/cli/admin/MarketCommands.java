package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.admin.options.SymbolScope;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change only the state of the matchers. */
final class MarketCommands {
    /** No collection outlasts its trading day. */
    private static final int MAX_AUCTION_DELAY_SECONDS = 86_400;

    private MarketCommands() {}

    @Command(
            name = "pre-open",
            description = "Lets orders rest without trading, until 'open' runs the opening auctions.")
    static final class PreOpen extends OpeningCommand {
        @Override
        protected void runCommand(AdminClient client) {
            openPartitions(client, Action.PRE_OPEN);
        }
    }

    @Command(
            name = "open",
            description = "Opens the market, by auction after a pre-open. Halts and kill switches stay in force.")
    static final class Open extends OpeningCommand {
        @Override
        protected void runCommand(AdminClient client) {
            if (openPartitions(client, Action.OPEN)) {
                List<String> symbols = new Primaries(client)
                        .waitForAuctions().values().stream()
                                .flatMap(status -> status.listCollectingSymbols().stream())
                                .toList();
                printProgress("the opening auctions have run"
                        + (symbols.isEmpty()
                                ? ""
                                : "; these symbols still collect orders: " + String.join(",", symbols)));
            }
        }
    }

    /** A command after which the market accepts orders, so the matchers must agree with the files first. */
    abstract static class OpeningCommand extends AdminSubcommand {
        /** Returns whether a partition was in its pre-open. */
        final boolean openPartitions(AdminClient client, Action action) {
            String name = EnumNames.format(action);
            boolean wasPreOpen = false;
            client.finishInterruptedChange();
            ClusterConfig config = client.getConfig();
            ClusterConfig edited = client.getStore().loadVersion().config();
            if (!edited.listings().equals(config.listings())) {
                MatcherStatuses.readUntilTimeout(client).requireNoDifferences(edited, "nothing has changed");
            }
            client.requireNoLocalEdits();
            MarketOperations.Command command =
                    new Primaries(client).createCommand(name, 0, List.of(MarketCommand.forMarket(action)));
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
                wasPreOpen |= matchers.hasMarketStatus(MarketStatus.PRE_OPEN);
                Primaries.requireAll(new Primaries(client, matchers::includesPartition)
                        .callPrimaries(MarketOperations.EXECUTE, command));
                matchers.getStatuses().keySet().forEach(primary -> openPartitions.add(primary.partition()));
                if (openPartitions.size() < config.getPartitionCount()) {
                    printProgress("partitions " + openPartitions + " are open; waiting for the others");
                }
            }
            printProgress("every partition has journaled: " + name);
            return wasPreOpen;
        }
    }

    @Command(name = "halt", description = "Halts symbols or the market. Orders keep resting, and cancels still work.")
    static final class Halt extends AdminSubcommand {
        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Option(
                names = "--reason",
                paramLabel = "REASON",
                defaultValue = "none",
                description =
                        "Shown in every feed: news-pending, news-released, volatility, regulatory, operational, new-issue,"
                                + " or circuit-breaker-1 to circuit-breaker-3.")
        private String reasonText;

        @Override
        protected void runCommand(AdminClient client) {
            HaltReason reason = EnumNames.parse(reasonText, HaltReason.values());
            journalCommands(client, scope.createCommands(target -> MarketCommand.forHalt(target, reason), client));
            scope.requireHalted(client);
        }
    }

    @Command(name = "resume", description = "Ends the halt of symbols, or that of the market. Neither ends the other.")
    static final class Resume extends AdminSubcommand {
        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Option(
                names = "--auction-in",
                paramLabel = "SECONDS",
                description = "Collects orders for this long, and then reopens by auction.")
        private @Nullable Double auctionDelaySeconds;

        @Override
        protected void runCommand(AdminClient client) {
            int delayMs = auctionDelaySeconds == null ? 0 : toDelayMs(auctionDelaySeconds);
            List<MarketCommand> commands =
                    scope.createCommands(target -> MarketCommand.forResumption(target, delayMs), client);
            if (delayMs > 0) {
                MatcherStatuses matchers = MatcherStatuses.readAll(client);
                if (matchers.hasMarketStatus(MarketStatus.CLOSED)) {
                    throw new IllegalStateException(
                            "nothing has changed, because --auction-in needs a market that is not closed");
                }
                scope.listUnhalted(matchers.getStatuses().values())
                        .forEach(name -> printProgress(
                                "warning: " + name + " is not halted, so this schedules no auction for it"));
            }
            journalCommands(client, commands);
        }

        private static int toDelayMs(double seconds) {
            if (!(seconds > 0 && seconds <= MAX_AUCTION_DELAY_SECONDS)) {
                throw new IllegalArgumentException(
                        "--auction-in " + seconds + " must be above 0 and at most " + MAX_AUCTION_DELAY_SECONDS);
            }
            return (int) Math.ceil(seconds * 1_000);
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
