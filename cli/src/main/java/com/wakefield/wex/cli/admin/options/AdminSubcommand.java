package com.wakefield.wex.cli.admin.options;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.client.Publication;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.PastDays;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.auth.CredentialLease;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that all {@code wex admin} commands share, and the life cycle of their client. */
public abstract class AdminSubcommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Mixin
    private OperatorOption operatorOption;

    @Option(
            names = "--day",
            paramLabel = "DAY",
            converter = TradingDayConverter.class,
            description =
                    "The trading day that the command is for (default: that of D). On another, it changes nothing, but may read an earlier one.")
    private @Nullable Integer tradingDay;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "How long to wait for each step (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    private boolean isEffective;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        Path dayDirectory = selectDayDirectory();
        if (PastDays.isPastDay(dayDirectory) && runOnPastDay(dayDirectory)) {
            return 0;
        }
        ConfigVersion version = new ConfigStore(directoryOption.getPath()).loadPublishedVersion();
        try (AdminClient client = new AdminClient(
                version,
                operatorOption.selectOperator(version),
                Duration.ofSeconds(timeoutSeconds),
                clusterDay -> acceptsDay(version.config().day(), clusterDay))) {
            // The local copy may not know of a promotion yet.
            if (!acceptsPassiveSite() && version.getSiteRole() != SiteFile.Role.ACTIVE) {
                client.requireActiveSite();
            }
            try {
                runCommand(client);
            } catch (RuntimeException e) {
                if (isEffective) {
                    recordFailure(client);
                }
                throw e;
            }
        }
        return 0;
    }

    /** Does the command's work, or throws an exception whose message names the cause. */
    protected abstract void runCommand(AdminClient client) throws IOException, InterruptedException;

    /** Does the command's work on the read-only directory of an earlier day, or returns false if it has none there. */
    protected boolean runOnPastDay(Path directory) throws IOException {
        return false;
    }

    /**
     * Returns whether the command updates a copy of the directory that is on an earlier or a lost day, and then runs.
     */
    protected boolean acceptsLaterDay() {
        return false;
    }

    /** Returns whether the command also works on a standby or fenced site. */
    protected boolean acceptsPassiveSite() {
        return false;
    }

    /** Returns the cluster directory as it is on this host, for a command that must work while no replica answers. */
    protected final ClusterDirectory openLocalDirectory() {
        return directoryOption.openDirectory();
    }

    protected final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    protected final void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }

    /** Journals {@code commands}, which may be none, with this command line and its operator. */
    protected final void journalCommands(AdminClient client, List<MarketCommand> commands) {
        new Primaries(client).executeCommands(formatCommandLine(), commands);
        printProgress("every partition has journaled: " + formatCommandLine());
    }

    /**
     * Adds this command line to the audit trail. Maintenance must work while a partition is down, so that only warns.
     */
    protected final void recordCommand(AdminClient client) {
        try {
            new Primaries(client).recordChange(formatCommandLine(), 0, List.of());
        } catch (OperationException e) {
            printProgress("warning: the command has succeeded, but the audit trail is incomplete: " + e.getMessage());
        }
    }

    /** Declares that the command has changed something, so that the audit trail shows it even if it then fails. */
    protected final void markAsEffective() {
        isEffective = true;
    }

    /** Publishes the configuration as changed by {@code editor}, then journals it with {@code commands}. */
    protected final void changeConfig(
            AdminClient client, Consumer<ClusterDirectory> editor, MarketCommand... commands) {
        if (MatcherStatuses.readAvailable(client).hasDayEnded()) {
            throw new IllegalStateException("nothing has changed, because trading day "
                    + client.getConfig().tradingDay()
                    + " has ended; repeat the command once 'wex admin next-day' has finished");
        }
        changeConfigUnconditionally(client, editor, commands);
    }

    /** Like {@link #changeConfig}, but also after the end of the day, when a secret must still be revocable. */
    protected final void changeConfigUnconditionally(
            AdminClient client, Consumer<ClusterDirectory> editor, MarketCommand... commands) {
        client.requireActiveSite();
        finishChange(client, client.getConfig(), client.publishConfig(editor), List.of(commands));
    }

    public final void finishChange(
            AdminClient client, ClusterConfig oldConfig, Publication publication, List<MarketCommand> commands) {
        warnOfMissedNodes(publication);
        new Primaries(client).journalChange(formatCommandLine(), publication, commands);
        if (publication.nodes().failures().keySet().stream().anyMatch(node -> node.kind() != NodeKind.REPLICA)
                && !listCredentials(client.getConfig()).containsAll(listCredentials(oldConfig))) {
            waitForCredentialLeases();
        }
        if (!client.getStore().tryUpdateEditableFiles(client.getTimeout())) {
            throw new IllegalStateException(
                    "the change is in force, but the editable files of " + directoryOption.getPath()
                            + " lack it; resume or end any suspended process that holds config.lock, and run 'wex admin status'");
        }
        printProgress("every partition has journaled: " + formatCommandLine());
    }

    protected final void warnOfMissedNodes(Publication publication) {
        if (!publication.nodes().failures().isEmpty()) {
            printProgress("warning: these nodes get the change only once they can read it from the replicas: "
                    + publication.nodes().describeFailures());
        }
    }

    /** Returns the directory of the earlier day that {@code --day} names, or else D. */
    private Path selectDayDirectory() {
        Path path = directoryOption.getPath();
        if (tradingDay == null) {
            return path;
        }
        ClusterDirectory directory = directoryOption.openDirectory();
        Path dayPath = directory.getPastDayDirectory(tradingDay);
        return directory.readDay().tradingDay() != tradingDay && ClusterDirectory.exists(dayPath) ? dayPath : path;
    }

    private static Set<Credentials> listCredentials(ClusterConfig config) {
        return config.accounts().stream().map(Account::credentials).collect(Collectors.toSet());
    }

    private void waitForCredentialLeases() {
        long seconds = CredentialLease.DURATION.toSeconds();
        printProgress("waiting " + seconds + " s, after which those nodes accept no revoked password either");
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, seconds, TimeUnit.SECONDS)
                .join();
    }

    private void recordFailure(AdminClient client) {
        try {
            new Primaries(client)
                    .recordInAvailablePartitions(formatCommandLine() + " (failed)", MarketOperations.ANY_DAY);
        } catch (OperationException e) {
            printProgress("warning: " + e.getMessage());
        }
    }

    protected final String formatCommandLine() {
        return OperatorOption.formatCommandLine(spec);
    }

    private boolean acceptsDay(ClusterDay localDay, ClusterDay clusterDay) {
        if (tradingDay != null) {
            return clusterDay.tradingDay() == tradingDay;
        }
        return clusterDay.equals(localDay) || (acceptsLaterDay() && localDay.clusterId() == clusterDay.clusterId());
    }
}
