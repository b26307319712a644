package com.wakefield.wex.benchmarks.aeron;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.agrona.PropertyAction;
import org.agrona.SystemUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind benchmarks/aeron-cluster. */
@Command(
        name = "aeron-cluster",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures the round trip of 64-byte messages through a three-node Aeron Cluster on loopback.")
public final class AeronClusterBenchmark implements Callable<Integer> {
    @Option(names = "--rates", split = ",", description = "Messages per second; one measurement for each.")
    private List<Long> rates = new ArrayList<>(List.of(1_500_000L));

    @Option(names = "--seconds", description = "Duration of each measurement.")
    private int seconds = 10;

    @Option(names = "--warmup-seconds", description = "Duration of the ramp up to the first rate.")
    private int warmupSeconds = 10;

    @Option(
            names = "--kill-leader",
            description =
                    "Kill the leader one second into the last measurement. Without --fast-failover, use --seconds 20.")
    private boolean killsLeader;

    @Option(names = "--fast-failover", description = "Use a 400 ms heartbeat timeout instead of Aeron's 10 s.")
    private boolean usesFastFailover;

    @Option(
            names = "--histogram-dir",
            description = "Write each rate's percentiles, in microseconds, to aeron-RATE.hgrm here.")
    private @Nullable Path histogramDirectory;

    @Option(names = "--dir", description = "Existing directory for the archives, which are deleted at exit.")
    private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--base-port", description = "First of 16 UDP ports.")
    private int basePort = 10_000;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AeronClusterBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || Collections.min(rates) < 1) {
            System.err.println("--seconds and --rates must be at least 1, but are " + seconds + " and " + rates);
            return CommandLine.ExitCode.USAGE;
        }
        if (usesFastFailover) {
            SystemUtil.loadPropertiesFile(PropertyAction.PRESERVE, "fast-failover.properties");
        }
        SystemUtil.loadPropertiesFile(PropertyAction.PRESERVE, "low-latency.properties");

        LocalCluster cluster = new LocalCluster(directory, basePort);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        cluster.startNodes();
        List<String> rows = new ArrayList<>();
        try (EchoClient client = new EchoClient(cluster)) {
            System.err.println("warming up");
            for (int second = 1; second <= warmupSeconds; second++) {
                client.sendMessages(rates.get(0) * second / warmupSeconds, 1, () -> {});
            }
            for (long rate : rates) {
                rows.add(measureRate(cluster, client, rate, killsLeader && rows.size() == rates.size() - 1));
            }
        }
        rows.forEach(System.out::println);
        return CommandLine.ExitCode.OK;
    }

    private String measureRate(LocalCluster cluster, EchoClient client, long rate, boolean hasFault)
            throws IOException {
        System.err.println("measuring " + rate + " messages/s");
        long startCpuNs = cluster.getCpuTimeNs();
        long startNs = System.nanoTime();
        EchoClient.Result result = client.sendMessages(
                rate, seconds, hasFault ? () -> cluster.killNode(client.getLeaderMemberId()) : () -> {});
        double coreCount = (double) (cluster.getCpuTimeNs() - startCpuNs) / (System.nanoTime() - startNs);
        if (histogramDirectory != null) {
            Path file = Files.createDirectories(histogramDirectory).resolve("aeron-" + rate + ".hgrm");
            try (PrintStream output = new PrintStream(Files.newOutputStream(file))) {
                result.latenciesNs().outputPercentileDistribution(output, 1e3);
            }
        }
        String row = String.format(
                Locale.ROOT,
                "rate=%d p50_us=%.0f p99_us=%.0f p999_us=%.0f max_us=%.0f unanswered=%d max_reply_gap_ms=%.1f",
                rate,
                result.getPercentileUs(50),
                result.getPercentileUs(99),
                result.getPercentileUs(99.9),
                result.getPercentileUs(100),
                result.unansweredCount(),
                result.maxReplyGapNs() / 1e6);
        // A killed process no longer reports its CPU time.
        return hasFault ? row : row + String.format(Locale.ROOT, " cores=%.1f", coreCount);
    }
}
