package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.PastDays;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex order reports}. */
@Command(
        name = "reports",
        description =
                "Prints the day's reports of a trading session or a drop copy. It does not log in, so it disconnects nobody. With --dir D/days/DAY, it reads that day's journals on this host.")
final class ReportsCommand implements Runnable {
    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(10);

    @Spec
    private CommandSpec spec;

    @Mixin
    private SessionOption sessionOption;

    @Option(
            names = "--follow",
            description =
                    "Keeps printing new reports until interrupted. Fails once a partition has been unavailable for --timeout, or has begun another trading day.")
    private boolean follow;

    private long lastProgressNs;

    @Override
    public void run() {
        ClusterDirectory directory = ClusterDirectory.open(sessionOption.getDirectory());
        ClusterConfig config = follow ? sessionOption.loadConfig() : directory.loadConfig();
        Account account = sessionOption.findAccount(
                config,
                protocol -> protocol != AccessProtocol.ITCH && protocol != AccessProtocol.FEED,
                "trading or drop-copy");
        SessionWatcher sessions = new SessionWatcher(sessionOption.getDirectory(), config, account);
        ReportPrinter printer = new ReportPrinter(spec.commandLine().getOut());
        if (PastDays.isPastDay(directory.path())) {
            try {
                PastDayReports.readReports(
                        directory, config.getPartitionCount(), sessions.pollSessions(), printer::printReport);
            } finally {
                printer.flush();
            }
        } else {
            printCurrentReports(config, sessions, printer);
        }
    }

    private void printCurrentReports(ClusterConfig config, SessionWatcher sessions, ReportPrinter printer) {
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            lastProgressNs = loop.getNowNs();
            ReportListener listener = report -> {
                printer.printReport(report);
                lastProgressNs = loop.getClock().getMonotonicNs();
            };
            List<ReportReader> readers = IntStream.range(0, config.getPartitionCount())
                    .mapToObj(partition -> new ReportReader(loop, config, partition, sessions, listener))
                    .toList();
            while (!readers.stream().allMatch(ReportReader::hasReplayed) || follow) {
                loop.runOnce(MAX_WAIT_NS);
                printer.flush();
                requireProgress(readers, loop.getNowNs());
            }
            CloseHelper.closeAll(readers);
        }
    }

    private void requireProgress(List<ReportReader> readers, long nowNs) {
        Duration timeout = sessionOption.getTimeout();
        for (int partition = 0; partition < readers.size(); partition++) {
            ReportReader reader = readers.get(partition);
            if (reader.isRefused()) {
                throw new IllegalStateException(
                        "partition " + partition + " has another trading day or cluster secret");
            }
            if (reader.getOutageDurationNs() > timeout.toNanos()
                    || (nowNs - lastProgressNs > timeout.toNanos() && !reader.hasReplayed())) {
                throw new IllegalStateException("cannot read all reports of partition " + partition + " within "
                        + timeout.toSeconds() + " s: " + reader.getLastFailure());
            }
        }
    }
}
