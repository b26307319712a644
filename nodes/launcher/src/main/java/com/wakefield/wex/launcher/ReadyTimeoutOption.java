package com.wakefield.wex.launcher;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} option of the commands that start a whole cluster. */
public final class ReadyTimeoutOption {
    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "300",
            description = "How long to wait until the nodes are ready (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    public Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
