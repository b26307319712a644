package com.wakefield.wex.load.chaos;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.launcher.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code wex demo} and {@code wex chaos} share. */
final class FaultTestOptions {
    static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    private static final int RATE_PER_CORE = 5_000;
    private static final int SUBSCRIBERS_PER_CORE = 15;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Order messages per second at the peak (default: " + RATE_PER_CORE + " per core).")
    long rate = (long) RATE_PER_CORE * CORE_COUNT;

    @Option(names = "--seconds", paramLabel = "S", description = "The length of a run (default: ${DEFAULT-VALUE}).")
    int seconds = 20;

    @Option(names = "--subscribers", paramLabel = "N", description = "Feed subscribers (default: by the core count).")
    private @Nullable Integer subscribers;

    @Option(names = "--seed", paramLabel = "N", description = "The random seed (default: a fresh one).")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            description = "Where the temporary files go (default: ${DEFAULT-VALUE}).")
    private Path workDirectory = Path.of(requireNonNullElse(System.getenv("TMPDIR"), "/tmp"));

    @Mixin
    private ClusterOptions clusterOptions;

    /** Returns {@code --subscribers}, or {@code defaultMultiplier} times the usual count. */
    int getSubscriberCount(int defaultMultiplier) {
        return requireNonNullElse(subscribers, defaultMultiplier * SUBSCRIBERS_PER_CORE * CORE_COUNT);
    }

    FaultTestRun createTestRun(String namePrefix, ClusterSettings defaultSettings) throws IOException {
        return new FaultTestRun(
                workDirectory, namePrefix, path -> clusterOptions.createLocalCluster(path, defaultSettings));
    }
}
