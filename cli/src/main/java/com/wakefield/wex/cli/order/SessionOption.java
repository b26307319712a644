package com.wakefield.wex.cli.order;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.PastDays;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.launcher.DirectoryOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose a session. */
final class SessionOption {
    private static final String DEFAULT_SESSION = "1";
    private static final int DEFAULT_TIMEOUT_SECONDS = 10;

    /** Outlasts the restart of a partition's replicas. */
    private static final int CANCEL_TIMEOUT_SECONDS = 60;

    @Mixin
    private DirectoryOption directoryOption;

    @Option(
            names = "--session",
            paramLabel = "SESSION",
            description = "A session number or username of D/credentials.csv (default: " + DEFAULT_SESSION
                    + ", except for mass-cancel).")
    private @Nullable String sessionName;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for the exchange (default: " + DEFAULT_TIMEOUT_SECONDS + ", or "
                    + CANCEL_TIMEOUT_SECONDS + " for a cancel).")
    private @Nullable Integer timeoutSeconds;

    boolean isExplicit() {
        return sessionName != null;
    }

    Path getDirectory() {
        return directoryOption.getPath();
    }

    Duration getTimeout() {
        return Duration.ofSeconds(requireNonNullElse(timeoutSeconds, DEFAULT_TIMEOUT_SECONDS));
    }

    Duration getCancelTimeout() {
        return Duration.ofSeconds(requireNonNullElse(timeoutSeconds, CANCEL_TIMEOUT_SECONDS));
    }

    ClusterConfig loadConfig() {
        PastDays.requireCurrentDay(getDirectory());
        return directoryOption.openDirectory().loadConfig();
    }

    /** Returns the chosen account among those whose protocol passes {@code filter}, which {@code kind} describes. */
    Account findAccount(ClusterConfig config, Predicate<AccessProtocol> filter, String kind) {
        String name = requireNonNullElse(sessionName, DEFAULT_SESSION);
        return config.accounts().stream()
                .filter(account -> filter.test(account.protocol()))
                .filter(account -> name.equals(account.credentials().username())
                        || name.equals(Integer.toString(account.session())))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        CredentialsFile.NAME + " has no " + kind + " account for --session " + name));
    }
}
