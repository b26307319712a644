package com.wakefield.wex.load;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.load.synthetic.Profile;
import com.wakefield.wex.load.synthetic.SyntheticMarket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The parameters of a load run. Its fields are also the keys of run.json. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class LoadOptions {
    private static final int DEFAULT_RATE = 150_000;
    private static final int DEFAULT_SECONDS = 30;
    private static final int MAX_RATE = 1_000_000_000;
    private static final int MAX_SECONDS = 86_400;

    /** Whether the run may change the CPU affinity of this process, which child processes would inherit. */
    public transient boolean ownsProcess;

    /** The nodes of the second site, which sessions and subscribers try after those of their own. */
    public transient List<NodeConfig> otherSiteNodes = List.of();

    @Option(names = "--output", required = true, paramLabel = "O", description = "A directory that holds no run yet.")
    public Path output;

    @Option(names = "--profile", paramLabel = "steady|surge|overload", description = "Send synthetic orders.")
    @Nullable
    Profile profile;

    @Option(names = "--workload", paramLabel = "W", description = "Send the rows of W/orders.csv.")
    public @Nullable Path workload;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Messages per second at the peak, over all shards (default: " + DEFAULT_RATE
                    + "). A workload's times are rescaled to this mean rate (default: unchanged).")
    @Nullable
    Long rate;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "The length of the run (default: " + DEFAULT_SECONDS + ", or the whole workload).")
    @Nullable
    Double seconds;

    @Option(names = "--seed", paramLabel = "N", description = "The random seed (default: a fresh one).")
    public long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--subscribers", paramLabel = "N", description = "Feed subscribers, over all shards (default: 0).")
    public int subscribers;

    @Option(
            names = "--subscriber-groups",
            paramLabel = "FILE",
            description = "Feed subscribers, as groups in a CSV file.")
    public @Nullable Path subscriberGroups;

    @Option(
            names = "--feed-transport",
            paramLabel = "auto|tcp",
            description = "How subscribers get their books (default: auto, which is UDP where that works).")
    public FeedTransport feedTransport = FeedTransport.AUTO;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "A profile uses the first N native sessions (default: all, or none with --fix-sessions).")
    @Nullable
    Integer sessions;

    @Option(
            names = "--fix-sessions",
            paramLabel = "N",
            description = "A profile uses the first N FIX sessions (default: 0).")
    int fixSessions;

    @Option(
            names = "--sessions-per-rank",
            paramLabel = "N",
            description =
                    "Divide the rate of each Zipf rank among N sessions, as a member with N sessions would (default: 1).")
    int sessionsPerRank = 1;

    @Option(names = "--drop-copies", paramLabel = "N", description = "Record the first N drop copies too (default: 0).")
    int dropCopies;

    @Option(
            names = "--fix-drop-copies",
            paramLabel = "N",
            description = "Record the first N FIX drop copies too (default: 0).")
    int fixDropCopies;

    @Option(names = "--resting-orders", paramLabel = "N", description = "Enter about N orders before the profile.")
    long restingOrders;

    @Option(
            names = "--hot-symbol-rate",
            paramLabel = "N",
            description = "Give N messages per second of the peak rate to the symbol with the lowest weight.")
    long hotSymbolRate;

    @Option(
            names = "--flood-rate",
            paramLabel = "N",
            description = "The last session sends N messages per second on top of the peak rate. The peak's figures "
                    + "leave it out.")
    long floodRate;

    @Option(
            names = "--burst-interval-us",
            paramLabel = "N",
            description = "All sessions send at the same instants, every N microseconds, at the same mean rate.")
    int burstIntervalUs;

    @Option(
            names = "--price-levels",
            paramLabel = "N",
            description = "Resting orders use N levels a side; fewer make deeper queues (default: ${DEFAULT-VALUE}).")
    int priceLevels = SyntheticMarket.MAX_LEVEL_COUNT;

    @Option(
            names = "--ordered",
            description = "Keep a workload's order per symbol exactly: a row waits for the answers to other sessions' "
                    + "earlier rows in its symbol.")
    boolean ordered;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            converter = Shard.Converter.class,
            description = "Run part I of N, from 1.")
    Shard shard = new Shard(1, 1);

    @Option(
            names = "--subscriber-shards",
            paramLabel = "N",
            description = "The last N shards run all subscribers and no sessions (default: every shard runs both).")
    int subscriberShards;

    @Option(names = "--start-at", paramLabel = "TIME", description = "The start time, such as 2027-01-08T14:00:00Z.")
    public @Nullable Instant startAt;

    @Option(
            names = "--max-transit-ms",
            paramLabel = "MS",
            description = "The network delay, above the lowest, that wex check allows a FIX order before its deadline "
                    + "starts (default: " + SenderSettings.DEFAULT_MAX_TRANSIT_MS
                    + " on loopback; elsewhere, FIX orders are not timed).")
    @Nullable
    Integer maxTransitMs;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads (default: by rate and cores).")
    @Nullable
    Integer threads;

    @Option(
            names = "--spin",
            negatable = true,
            description = "Busy-wait between messages (default: if cores are free).")
    @Nullable
    Boolean spin;

    @Option(
            names = "--write-interval-us",
            paramLabel = "N",
            description = "The least time between a thread's batches (default: "
                    + SenderSettings.REMOTE_FIX_WRITE_INTERVAL_US + " with remote FIX sessions, otherwise 0).")
    @Nullable
    Integer writeIntervalUs;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Seconds to wait for a login or an answer (default: ${DEFAULT-VALUE}).")
    public int timeoutSeconds = 30;

    @Option(
            names = "--warm-up",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "First compile the generator's own code, without the cluster (default: yes).")
    public boolean warmUp;

    /** Parses the options of {@code wex load}, other than {@code --dir}. */
    public static LoadOptions parse(String... arguments) {
        LoadOptions options = new LoadOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        return options;
    }

    /** Checks the values and their combination, and fills in a profile's defaults. */
    public void conclude() {
        if ((profile == null) == (workload == null)) {
            throw new IllegalArgumentException("give exactly one of --profile and --workload");
        }
        if (workload != null
                && (sessions != null
                        || fixSessions != 0
                        || sessionsPerRank != 1
                        || restingOrders != 0
                        || hotSymbolRate != 0
                        || burstIntervalUs != 0
                        || priceLevels != SyntheticMarket.MAX_LEVEL_COUNT
                        || floodRate != 0)) {
            throw new IllegalArgumentException(
                    "--sessions, --fix-sessions, --sessions-per-rank, --resting-orders, "
                            + "--hot-symbol-rate, --burst-interval-us, --price-levels and --flood-rate apply only to a --profile");
        }
        if (subscribers != 0 && subscriberGroups != null) {
            throw new IllegalArgumentException("give only one of --subscribers and --subscriber-groups");
        }
        if (subscriberShards != 0 && (profile == null || (subscribers == 0 && subscriberGroups == null))) {
            throw new IllegalArgumentException("--subscriber-shards needs a --profile and subscribers");
        }
        if (ordered && (workload == null || threads != null || shard.count() > 1)) {
            throw new IllegalArgumentException("--ordered needs a --workload, and excludes --threads and --shard");
        }
        requireRange("--rate", rate, 1, MAX_RATE);
        if (profile != null) {
            rate = rate == null ? DEFAULT_RATE : rate;
            seconds = seconds == null ? DEFAULT_SECONDS : seconds;
            requireRange("--hot-symbol-rate", hotSymbolRate, 0, rate);
        }
        requireRange("--seconds", seconds, 0.001, MAX_SECONDS);
        requireRange("--subscribers", subscribers, 0, 1_000_000);
        requireRange("--subscriber-shards", subscriberShards, 0, shard.count() - 1);
        requireRange("--sessions-per-rank", sessionsPerRank, 1, 1_000);
        requireRange("--resting-orders", restingOrders, 0, 1_000_000_000);
        requireRange("--flood-rate", floodRate, 0, MAX_RATE);
        requireRange("--burst-interval-us", burstIntervalUs, 0, 1_000_000);
        requireRange("--price-levels", priceLevels, 1, SyntheticMarket.MAX_LEVEL_COUNT);
        requireRange("--threads", threads, 1, 256);
        requireRange("--write-interval-us", writeIntervalUs, 0, 1_000_000);
        requireRange("--max-transit-ms", maxTransitMs, 0, Integer.MAX_VALUE);
        requireRange("--timeout", timeoutSeconds, 1, MAX_SECONDS);
    }

    /** Returns this process's part of the sessions, if it has one. */
    Optional<Shard> findSessionShard() {
        return shard.findInRange(0, shard.count() - subscriberShards);
    }

    /** Returns this process's part of the subscribers, if it has one. */
    public Optional<Shard> findSubscriberShard() {
        if (subscribers == 0 && subscriberGroups == null) {
            return Optional.empty();
        }
        return subscriberShards == 0
                ? Optional.of(shard)
                : shard.findInRange(shard.count() - subscriberShards, subscriberShards);
    }

    static void requireRange(String option, @Nullable Number value, Number min, Number max) {
        if (value != null && !(value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue())) {
            throw new IllegalArgumentException(option + " is " + value + "; it must be from " + min + " to " + max);
        }
    }
}
