package com.wakefield.wex.load.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.load.LoadOptions;
import com.wakefield.wex.load.ProfileTraffic;
import com.wakefield.wex.load.SenderSettings;
import com.wakefield.wex.load.SessionPlan;
import com.wakefield.wex.load.Traffic;
import com.wakefield.wex.load.feed.SubscriberLoad;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.server.cpu.CpuPlan;
import com.wakefield.wex.server.warmup.ClassPreloader;
import com.wakefield.wex.server.warmup.WarmUpRounds;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;

/**
 * Runs the generator against an {@link EchoGateway} until its code is compiled. Otherwise the first requests would be
 * late, and that would count as the cluster's latency. The cluster receives nothing.
 */
final class WarmUp {
    /** Longer than any warm-up, which ends the run. */
    private static final int MAX_SECONDS = 15;

    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private static final long RECONNECTION_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** Before each reconnection, so that the sessions have requests to resend, and their connections are reset. */
    private static final long SILENCE_NS = MILLISECONDS.toNanos(50);

    private WarmUp() {}

    /** Takes a second, or up to 12 where cores are free. Temporary files go under {@code outputDirectory}. */
    static void run(Path outputDirectory, SenderSettings settings) throws IOException, InterruptedException {
        ClassPreloader.initializePackages(
                Histogram.class, Symbols.class, EventLoop.class, TradingSession.class, SubscriberLoad.class);
        Path directory = Files.createTempDirectory(outputDirectory, "warm-up");
        LoadOptions options = LoadOptions.parse(
                "--output=" + directory,
                "--profile=" + (settings.spin() ? "steady" : "surge"),
                "--rate=200000",
                "--seconds=" + (settings.spin() ? MAX_SECONDS : 1));
        try (EchoGateway gateway = new EchoGateway((session, request) -> chooseAnswer(request))) {
            ClusterConfig config = gateway.createConfig();
            Traffic traffic = new ProfileTraffic(config, options);
            List<SessionPlan> sessions = SessionPlan.planShard(config, options, traffic);
            SenderSettings oneThread = new SenderSettings(
                    1,
                    settings.spin(),
                    0,
                    options.timeoutSeconds,
                    settings.maxTransitMs(),
                    settings.timesFixOrders(),
                    CpuPlan.SHARED);
            try (SenderGroup senders = new SenderGroup(config, oneThread)) {
                RunStatistics statistics = new RunStatistics(traffic.getPeak(), 1);
                senders.logIn(sessions, statistics, directory);
                senders.prepareSources(traffic);
                Clock clock = new SystemClock();
                long startNs = clock.getMonotonicNs();
                senders.startSending(startNs);
                Runnable takeSample = () -> {
                    clock.sleepUntil(clock.getMonotonicNs() + SAMPLE_INTERVAL_NS);
                    senders.throwIfFailed();
                    // The cancels of a gateway's failure would otherwise wait for the first run of this code.
                    if (clock.getMonotonicNs() - startNs < RECONNECTION_DURATION_NS) {
                        gateway.stopReading();
                        clock.sleepUntil(clock.getMonotonicNs() + SILENCE_NS);
                        gateway.closeConnections();
                    }
                    statistics.takeSample(clock.getMonotonicNs() - startNs);
                };
                if (settings.spin()) {
                    new WarmUpRounds(clock)
                            .runUntilCompiled(takeSample, () -> clock.getMonotonicNs() - startNs > SECONDS.toNanos(2));
                } else {
                    while (!senders.hasFinishedSending()) {
                        takeSample.run();
                    }
                }
            }
        } finally {
            IoUtil.delete(directory.toFile(), true);
        }
    }

    /** Includes the rare answers, because the JVM discards compiled code when it first takes a branch. */
    private static ReportType chooseAnswer(RequestDecoder request) {
        return switch ((int) (request.requestId() % 200)) {
            case 0 -> ReportType.BUSY;
            case 1 -> ReportType.UNAVAILABLE;
            case 2 -> ReportType.NOT_OPEN;
            case 3 -> ReportType.DUPLICATE;
            case 4 -> ReportType.FILLED;
            default -> EchoGateway.getAcknowledgement(request);
        };
    }
}
