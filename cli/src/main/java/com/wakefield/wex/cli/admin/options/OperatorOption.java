package com.wakefield.wex.cli.admin.options;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** The {@code --operator} option of the commands that the audit trail records. */
public final class OperatorOption {
    /** These say how to reach the cluster, and not what the command does. */
    private static final Set<String> UNRECORDED_OPTIONS = Set.of("--dir", "--day", "--operator", "--timeout");

    @Option(
            names = "--operator",
            paramLabel = "NAME",
            defaultValue = "${env:WEX_OPERATOR}",
            description = "Who gives the command (default: WEX_OPERATOR, or the only row of D/operators.csv).")
    private @Nullable String name;

    /**
     * Adds {@code text} to the audit trails of the partitions that are up. Throws an {@link OperationException} if none
     * is, or if they are on another day than {@code directory}.
     */
    public void recordCommand(Path directory, String text, Duration timeout) {
        ConfigVersion version = new ConfigStore(directory).loadPublishedVersion();
        try (AdminClient client = new AdminClient(version, selectOperator(version), timeout)) {
            // The local copy may not know of a promotion yet.
            if (version.getSiteRole() != SiteFile.Role.ACTIVE) {
                client.requireActiveSite();
            }
            client.useLocalFiles();
            new Primaries(client)
                    .recordInAvailablePartitions(text, client.getConfig().tradingDay());
        }
    }

    /** Returns the name and arguments of the command {@code spec}, as the audit trail shows them. */
    public static String formatCommandLine(CommandSpec spec) {
        StringJoiner words = new StringJoiner(" ").add(spec.name());
        for (ArgSpec argument :
                new LinkedHashSet<>(spec.commandLine().getParseResult().matchedArgs())) {
            if (!(argument instanceof OptionSpec option)) {
                argument.originalStringValues().forEach(words::add);
            } else if (!UNRECORDED_OPTIONS.contains(option.longestName())) {
                words.add(option.longestName());
                if (option.arity().max() > 0) {
                    words.add(String.join(",", option.originalStringValues()));
                }
            }
        }
        return words.toString();
    }

    /** Returns the operator that this option selects in the cluster directory of {@code version}. */
    Credentials selectOperator(ConfigVersion version) {
        Path directory = version.directory().path();
        return selectOperator(new ConfigStore(directory).readOperators(version), directory);
    }

    /** Returns the one of {@code operators}, which are those of {@code directory}, that this option selects. */
    public Credentials selectOperator(List<Credentials> operators, Path directory) {
        List<Credentials> candidates = operators.stream()
                .filter(operator -> name == null || operator.username().equals(name))
                .toList();
        if (candidates.size() != 1) {
            throw new InputException(
                    directory.resolve(OperatorsFile.NAME),
                    candidates.isEmpty()
                            ? "has no operator '" + name + "'"
                            : "has " + candidates.size() + " operators; select one with --operator");
        }
        return candidates.get(0);
    }
}
