package com.wakefield.wex.system.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A native member on its own thread, which trades with itself in two symbols and keeps every sequenced report. */
final class RecordingMember implements AutoCloseable {
    private static final List<String> SYMBOLS = List.of("BETA", "GAMA");
    private static final int MAX_UNANSWERED_COUNT = 20;

    private final List<Received> reports = Collections.synchronizedList(new ArrayList<>());
    private final Thread thread;
    private volatile boolean trading;
    private volatile boolean caughtUp;
    private volatile boolean closed;
    private volatile RuntimeException failure;

    /** What a report says. {@code previousOrderId} of a notice is the last surviving report. */
    record Received(
            int partition,
            long sequence,
            ReportType type,
            long orderId,
            long previousOrderId,
            long exchangeOrderId,
            long matchId,
            int leavesQuantity,
            long timestampNs) {}

    RecordingMember(SessionOptions options) {
        thread = new Thread(() -> runSession(options), "member");
        thread.start();
    }

    void setTrading(boolean isTrading) {
        trading = isTrading;
    }

    List<Received> listReports() {
        assertThat(failure).doesNotThrowAnyException();
        return List.copyOf(reports);
    }

    List<Received> listReports(ReportType type) {
        return listReports().stream().filter(report -> report.type() == type).toList();
    }

    void waitUntilCaughtUp() {
        WexProcess.waitUntil("the end of the replay", () -> caughtUp);
    }

    /** Waits until each of two partitions has reported further fills. */
    void waitForFills() {
        int startCount = listReports(ReportType.FILLED).size();
        WexProcess.waitUntil(
                "fills in both partitions",
                () -> listReports(ReportType.FILLED).stream()
                                .skip(startCount + 200L)
                                .map(Received::partition)
                                .distinct()
                                .count()
                        == 2);
    }

    /** Returns the reports that no later notice has voided, for each partition in their order. */
    List<Received> listSurvivingReports() {
        List<Received> surviving = new ArrayList<>();
        for (Received report : listReports()) {
            if (report.type() == ReportType.NOTICE) {
                surviving.removeIf(earlier ->
                        earlier.partition() == report.partition() && earlier.sequence() > report.previousOrderId());
            }
            surviving.add(report);
        }
        surviving.sort(Comparator.comparingInt(Received::partition));
        return surviving;
    }

    @Override
    public void close() {
        closed = true;
        WexProcess.waitUntil("the member's exit", () -> !thread.isAlive());
    }

    private void runSession(SessionOptions options) {
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, options, this::recordReport)) {
            for (long count = 0; !closed; ) {
                loop.runOnce(MILLISECONDS.toNanos(1));
                caughtUp = session.isCaughtUp();
                if (trading && caughtUp && session.getUnansweredCount() < MAX_UNANSWERED_COUNT) {
                    // Of every three orders in a symbol, two trade with each other and one rests.
                    long step = count / 2 % 3;
                    session.enter(
                            session.getHighestOrderId() + 1,
                            Symbols.encode(SYMBOLS.get((int) (count++ % 2))),
                            step == 1 ? Side.SELL : Side.BUY,
                            100,
                            Prices.parse(step == 2 ? "9.00" : "10.00"),
                            TimeInForce.DAY);
                    LockSupport.parkNanos(MILLISECONDS.toNanos(1));
                }
            }
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private void recordReport(ReportDecoder report) {
        if (report.reportSequence() != 0) {
            reports.add(new Received(
                    report.partition(),
                    report.reportSequence(),
                    report.reportType(),
                    report.orderId(),
                    report.previousOrderId(),
                    report.exchangeOrderId(),
                    report.matchId(),
                    report.leavesQuantity(),
                    report.timestampNs()));
        }
    }
}
