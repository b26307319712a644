package com.wakefield.wex.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.load.measurement.TimeRange;
import com.wakefield.wex.load.synthetic.RateSchedule;
import com.wakefield.wex.load.workload.OrdersReader;
import com.wakefield.wex.protocol.MarketRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * The rows of a workload's orders.csv. A first pass over the start of the file finds its errors, sessions and rate
 * before anything is sent. During the run, one thread parses ahead and distributes the rows to the senders.
 */
public final class WorkloadTraffic implements Traffic {
    private static final int MAX_SCANNED_ROW_COUNT = 5_000_000;
    private static final long FULL_QUEUE_PARK_NS = MICROSECONDS.toNanos(500);
    private static final double NANOS_PER_MICRO = 1_000;

    /** Leaves room to add a monotonic time without overflow. */
    private static final long MAX_TIME_NS = Long.MAX_VALUE / 2;

    private final ClusterConfig config;
    private final boolean ordered;
    private final Path file;
    private final Set<Integer> validSessions;
    private final double nanosPerFileMicro;
    private final long endNs;
    private final Map<Account, Double> sessionRates = new LinkedHashMap<>();
    private final WorkloadSource[] sourcesBySession = new WorkloadSource[MarketRules.MAX_SESSION + 1];
    private final List<WorkloadSource> sources = new ArrayList<>();
    private final List<BackgroundTask> tasks = new ArrayList<>();
    private final CountDownLatch readAhead = new CountDownLatch(1);
    private long firstTimeUs;
    private volatile boolean closed;

    public WorkloadTraffic(ClusterConfig config, LoadOptions options) {
        this.config = config;
        this.ordered = options.ordered;
        this.file = requireNonNull(options.workload).resolve(OrdersReader.FILE_NAME);
        this.endNs =
                options.seconds == null ? MAX_TIME_NS : Math.round(options.seconds * RateSchedule.NANOS_PER_SECOND);
        List<Account> accounts = config.getAccounts(AccessProtocol.NATIVE);
        this.validSessions = accounts.stream().map(Account::session).collect(toSet());

        int[] rowCounts = new int[MarketRules.MAX_SESSION + 1];
        int rowCount = 0;
        long spanUs = 0;
        try (OrdersReader reader = new OrdersReader(file, validSessions)) {
            for (; rowCount < MAX_SCANNED_ROW_COUNT && reader.readRow(); rowCount++) {
                firstTimeUs = rowCount == 0 ? reader.getTimeUs() : firstTimeUs;
                spanUs = Math.max(1, reader.getTimeUs() - firstTimeUs);
                rowCounts[reader.getSession()]++;
            }
        }
        if (rowCount == 0) {
            throw new InputException(file, "there are no rows below the header");
        }
        double fileRate = rowCount * RateSchedule.NANOS_PER_SECOND / (spanUs * NANOS_PER_MICRO);
        double rate = options.rate == null ? fileRate : options.rate.doubleValue();
        this.nanosPerFileMicro = NANOS_PER_MICRO * fileRate / rate;
        for (Account account : accounts) {
            // The rest of a longer file may use any session.
            if (rowCounts[account.session()] > 0 || rowCount == MAX_SCANNED_ROW_COUNT) {
                sessionRates.put(account, rate * rowCounts[account.session()] / rowCount);
            }
        }
    }

    @Override
    public Map<Account, Double> getSessionRates() {
        return sessionRates;
    }

    @Override
    public TimeRange getPeak() {
        return TimeRange.WHOLE_RUN;
    }

    @Override
    public RequestSource createSource(List<LoadSession> sessions) {
        WorkloadSource source = new WorkloadSource(sessions, config.listings(), ordered);
        sources.add(source);
        sessions.forEach(session -> sourcesBySession[session.getAccount().session()] = source);
        return source;
    }

    @Override
    public void prepareSources() throws InterruptedException {
        tasks.add(BackgroundTask.start("workload-reader", this::distributeRows));
        readAhead.await();
    }

    /** Throws the error of a malformed row past the scanned ones. The rows before it have been sent. */
    @Override
    public void close() {
        closed = true;
        BackgroundTask.awaitAll(tasks);
    }

    private void distributeRows() {
        try (OrdersReader reader = new OrdersReader(file, validSessions)) {
            while (!closed && reader.readRow()) {
                long timeNs = Math.round((reader.getTimeUs() - firstTimeUs) * nanosPerFileMicro);
                if (timeNs >= endNs) {
                    break;
                }
                WorkloadSource source = sourcesBySession[reader.getSession()];
                while (source != null
                        && !closed
                        && !source.offerRow(timeNs, reader.getSession(), reader.getRequest(), reader.getAttributes())) {
                    readAhead.countDown();
                    LockSupport.parkNanos(FULL_QUEUE_PARK_NS);
                }
            }
        } finally {
            sources.forEach(WorkloadSource::markEndOfRows);
            readAhead.countDown();
        }
    }
}
