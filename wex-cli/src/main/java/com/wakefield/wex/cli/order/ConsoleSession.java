package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A trading session with blocking methods, which prints every report that it receives. */
final class ConsoleSession implements SessionListener, AutoCloseable {
    /** Fills follow an order's answer with no end marker, so a command waits for this much silence. */
    private static final long LINGER_NS = MILLISECONDS.toNanos(100);

    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(10);

    private static final Set<ReportType> ACKNOWLEDGEMENTS =
            Set.of(ReportType.ACCEPTED, ReportType.REPLACED, ReportType.CANCELED, ReportType.MASS_CANCELED);

    private record StreamId(int session, int partition) {}

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Map<StreamId, Long> pendingReplayCounts = new HashMap<>();
    private final long streamCount;
    private final Duration timeout;
    private final ReportPrinter printer;
    private final TradingSession session;
    private long lastProgressNs = loop.getNowNs();
    private String disconnectDetail = "";
    private String lastAnswer = "";
    private boolean acknowledged;

    ConsoleSession(
            ClusterConfig config, Account account, ReplayStart replayStart, Duration timeout, ReportPrinter printer) {
        this.streamCount = config.getPartitionCount() * countReportedSessions(config, account);
        this.timeout = timeout;
        this.printer = printer;
        List<Endpoint> gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .map(node -> node.getEndpoint(Service.ORDER))
                .toList();
        this.session = new TradingSession(
                loop,
                new SessionOptions(gateways, account.credentials(), config.tradingDay(), replayStart, List.of()),
                this);
    }

    /** Waits until every stream is open and has replayed the reports from before the login. */
    void waitForAllStreams() {
        waitUntil(
                () -> pendingReplayCounts.size() == streamCount
                        && pendingReplayCounts.values().stream().allMatch(count -> count <= 0),
                "no request was sent: not every partition answered the login");
    }

    /** Sends a request and waits for its reports. Throws an IllegalStateException if the exchange refuses it. */
    void sendAndWait(Consumer<TradingSession> request) {
        waitUntil(() -> !pendingReplayCounts.isEmpty(), "no request was sent: no partition answered the login");
        request.accept(session);
        waitUntil(() -> session.getUnansweredCount() == 0, "the request may still take effect, but got no answer");
        runLoopUntil(() -> loop.getNowNs() - lastProgressNs > LINGER_NS);
        if (!acknowledged) {
            throw new IllegalStateException("the exchange answered " + lastAnswer);
        }
    }

    /** Runs until the output is closed, and then throws an IllegalStateException. */
    void followReports() {
        runLoopUntil(() -> false);
    }

    @Override
    public void onStreamOpened(StreamOpenedDecoder stream) {
        long replayCount = stream.lastReportSequence() - stream.nextReportSequence() + 1;
        pendingReplayCounts.put(new StreamId(stream.session(), stream.partition()), replayCount);
    }

    @Override
    public void onReport(ReportDecoder report) {
        printer.printReport(report);
        lastProgressNs = loop.getClock().getMonotonicNs();
        pendingReplayCounts.computeIfPresent(
                new StreamId(report.session(), report.partition()), (id, count) -> count - 1);
        if (report.requestId() == session.getNextRequestId() - 1) {
            acknowledged |= ACKNOWLEDGEMENTS.contains(report.reportType());
            lastAnswer = EnumNames.format(report.reportType())
                    + (report.reason() == Reason.NONE ? "" : ": " + EnumNames.format(report.reason()));
        }
    }

    @Override
    public void onDisconnect(String cause) {
        disconnectDetail = " (" + cause + ")";
    }

    @Override
    public void close() {
        session.close();
        loop.close();
        printer.flush();
    }

    private static long countReportedSessions(ClusterConfig config, Account account) {
        if (account.protocol() != AccessProtocol.DROP_COPY) {
            return 1;
        }
        return config.accounts().stream()
                .filter(other -> other.protocol().isTrading() && other.member().equals(account.member()))
                .count();
    }

    private void runLoopUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            loop.runOnce(MAX_WAIT_NS);
            printer.flush();
        }
    }

    private void waitUntil(BooleanSupplier condition, String failure) {
        runLoopUntil(() -> condition.getAsBoolean() || loop.getNowNs() - lastProgressNs > timeout.toNanos());
        if (!condition.getAsBoolean()) {
            throw new IllegalStateException(failure + " within " + timeout.toSeconds() + " s" + disconnectDetail);
        }
    }
}
