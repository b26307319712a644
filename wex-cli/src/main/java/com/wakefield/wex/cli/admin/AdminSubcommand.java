package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.cluster.DirectoryOption;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.InputException;
import com.wakefield.wex.config.OperatorsFile;
import com.wakefield.wex.transport.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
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
