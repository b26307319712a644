package com.wakefield.wex.cli.maintenance;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --start-timeout} option. A start takes longer than other steps, because a replica reads its logs. */
final class StartTimeoutOption {
    @Option(
            names = "--start-timeout",
            paramLabel = "SECONDS",
            defaultValue = "600",
            description = "How long to wait until a started node is ready (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
