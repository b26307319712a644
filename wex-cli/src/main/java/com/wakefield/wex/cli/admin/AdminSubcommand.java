package com.wakefield.wex.cli.admin;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.cluster.DirectoryOption;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.InputException;
import com.wakefield.wex.config.MarketCommand;
import com.wakefield.wex.config.OperatorsFile;
import com.wakefield.wex.transport.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that all {@code wex admin} commands share, and the life cycle of their client. */
public abstract class AdminSubcommand implements Callable<Integer> {
    private static final Set<String> SHARED_OPTIONS = Set.of("--dir", "--operator", "--timeout");

    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Option(
            names = "--operator",
            paramLabel = "NAME",
            defaultValue = "${env:WEX_OPERATOR}",
            description = "Who gives the command (default: WEX_OPERATOR, or the only row of D/operators.csv).")
    private @Nullable String operatorName;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "How long to wait for each step (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        ConfigVersion version = new ConfigStore(directoryOption.getPath()).loadVersion();
        try (AdminClient client =
                new AdminClient(version, selectOperator(version), Duration.ofSeconds(timeoutSeconds))) {
            runCommand(client);
        }
        return 0;
    }

    /** Does the command's work, or throws an exception whose message names the cause. */
    protected abstract void runCommand(AdminClient client) throws IOException, InterruptedException;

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
        new Primaries(client).executeCommands(formatCommandLine(), 0, commands);
        printProgress("every partition has journaled: " + formatCommandLine());
    }

    /**
     * Adds this command line to the audit trail. Maintenance must work while a partition is down, so that only warns.
     */
    protected final void recordCommand(AdminClient client) {
        try {
            new Primaries(client).executeCommands(formatCommandLine(), 0, List.of());
        } catch (OperationException e) {
            printProgress("warning: the command has succeeded, but the audit trail is incomplete: " + e.getMessage());
        }
    }

    /** Publishes the configuration as changed by {@code editor}, then journals it with {@code commands}. */
    protected final void changeConfig(
            AdminClient client, Consumer<ClusterDirectory> editor, MarketCommand... commands) {
        finishChange(client, client.publishConfig(editor), List.of(commands));
    }

    final void finishChange(AdminClient client, Publication publication, List<MarketCommand> commands) {
        warnOfMissedNodes(publication);
        new Primaries(client)
                .executeCommands(formatCommandLine(), client.getConfig().revision(), commands);
        publication.requireComplete();
        printProgress("every partition has journaled: " + formatCommandLine());
    }

    protected final void warnOfMissedNodes(Publication publication) {
        if (!publication.nodes().failures().isEmpty()) {
            printProgress("warning: these nodes get the change only once they can read it from the replicas: "
                    + publication.nodes().describeFailures());
        }
    }

    /** Leaves out the options that all commands share. */
    private String formatCommandLine() {
        StringJoiner words = new StringJoiner(" ").add(spec.name());
        for (ArgSpec argument :
                new LinkedHashSet<>(spec.commandLine().getParseResult().matchedArgs())) {
            if (!(argument instanceof OptionSpec option)) {
                argument.originalStringValues().forEach(words::add);
            } else if (!SHARED_OPTIONS.contains(option.longestName())) {
                words.add(option.longestName());
                if (option.arity().max() > 0) {
                    words.add(String.join(",", option.originalStringValues()));
                }
            }
        }
        return words.toString();
    }

    private Credentials selectOperator(ConfigVersion version) {
        List<Credentials> candidates = version.operators().stream()
                .filter(operator -> operatorName == null || operator.username().equals(operatorName))
                .toList();
        if (candidates.size() != 1) {
            throw new InputException(
                    version.directory().path().resolve(OperatorsFile.NAME),
                    candidates.isEmpty()
                            ? "has no operator '" + operatorName + "'"
                            : "has " + candidates.size() + " operators; select one with --operator");
        }
        return candidates.get(0);
    }
}
