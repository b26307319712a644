package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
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
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A trading session with blocking methods, which prints every report that it receives. */
final class ConsoleSession implements SessionListener, AutoCloseable {
    /** Fills follow an order's answer with no end marker, so a command waits for this much silence. */
    private static final long LINGER_NS = MILLISECONDS.toNanos(100);

    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(10);

    private static final Set<ReportType> REFUSALS = Set.of(
            ReportType.REJECTED, ReportType.BUSY, ReportType.UNAVAILABLE, ReportType.DUPLICATE, ReportType.NOT_OPEN);

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Set<Integer> unconfirmedPartitions = new TreeSet<>();
    private final int partitionCount;
    private final Duration timeout;
    private final ReportPrinter printer;
    private final TradingSession session;
    private long lastProgressNs = loop.getNowNs();
    private String disconnectDetail = "";
    private @Nullable String refusal;
    private boolean defersBusy;
    private boolean isBusy;

    ConsoleSession(ClusterConfig config, Account account, Duration timeout, ReportPrinter printer) {
        this.partitionCount = config.getPartitionCount();
        IntStream.range(0, partitionCount).forEach(unconfirmedPartitions::add);
        this.timeout = timeout;
        this.printer = printer;
        List<Endpoint> gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .map(node -> node.getEndpoint(Service.ORDER))
                .toList();
        this.session = new TradingSession(
                loop,
                new SessionOptions(gateways, account.credentials(), config.tradingDay(), ReplayStart.LOGIN, List.of()),
                this);
    }

    /** Waits until every partition has answered the login with the session's highest order ID. */
    void waitForAllPartitions() {
        waitUntil(unconfirmedPartitions::isEmpty, "no request was sent: not every partition answered the login");
    }

    /** Sends a request and waits for its reports. Throws an IllegalStateException if the exchange refuses it. */
    void sendAndWait(Consumer<TradingSession> request) {
        waitUntil(
                () -> unconfirmedPartitions.size() < partitionCount,
                "no request was sent: no partition answered the login");
        request.accept(session);
        waitUntil(() -> session.getUnansweredCount() == 0, "the request may still take effect, but got no answer");
        runLoopUntil(() -> loop.getNowNs() - lastProgressNs > LINGER_NS);
        if (refusal != null) {
            throw new IllegalStateException("the exchange answered " + refusal);
        }
    }

    /** Like {@link #sendAndWait}, but returns false on a BUSY, which it does not print. */
    boolean trySendAndWait(Consumer<TradingSession> request) {
        defersBusy = true;
        sendAndWait(request);
        return !isBusy;
    }

    @Override
    public void onStreamOpened(StreamOpenedDecoder stream) {
        unconfirmedPartitions.remove(stream.partition());
    }

    @Override
    public void onReport(ReportDecoder report) {
        if (defersBusy && report.reportType() == ReportType.BUSY) {
            isBusy = true;
            return;
        }
        printer.printReport(report);
        lastProgressNs = loop.getClock().getMonotonicNs();
        if (report.requestId() == session.getNextRequestId() - 1 && REFUSALS.contains(report.reportType())) {
            refusal = EnumNames.format(report.reportType())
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

    private void runLoopUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            loop.runOnce(MAX_WAIT_NS);
            printer.flush();
        }
    }

    private void waitUntil(BooleanSupplier condition, String failure) {
        runLoopUntil(() -> condition.getAsBoolean() || loop.getNowNs() - lastProgressNs > timeout.toNanos());
        if (!condition.getAsBoolean()) {
            throw new IllegalStateException(failure + " within " + timeout.toSeconds() + " s" + disconnectDetail
                    + (unconfirmedPartitions.isEmpty()
                            ? ""
                            : "; partitions " + unconfirmedPartitions + " have not answered the login"));
        }
    }
}
