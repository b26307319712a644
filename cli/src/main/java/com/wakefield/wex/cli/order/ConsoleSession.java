package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.Reports;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A trading session with blocking methods, which prints the reports that follow its login. */
final class ConsoleSession implements SessionListener, AutoCloseable {
    /** Fills follow an order's answer with no end marker, so a command waits this long for each next one. */
    private static final long LINGER_NS = MILLISECONDS.toNanos(100);

    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(10);

    /** A resent request has several answers. Of two refusals, the later one in this list says more. */
    private static final List<ReportType> REFUSALS = List.of(
            ReportType.UNAVAILABLE, ReportType.DUPLICATE, ReportType.NOT_OPEN, ReportType.BUSY, ReportType.REJECTED);

    private final EventLoop loop;
    private final Consumer<EventLoop> loopRunner;
    private final Set<Integer> unconfirmedPartitions = new TreeSet<>();
    private final int partitionCount;

    /** By partition, the last report that preceded this command. */
    private final long[] lastEarlierSequences;

    /** By partition, the last report that preceded the latest login. */
    private final long[] replayEndSequences;

    private final Duration timeout;
    private final ReportPrinter printer;
    private final TradingSession session;
    private long lastProgressNs;
    private String disconnectDetail = "";
    private int gracePeriodMs;
    private long requestId;
    private boolean mayBeResent;
    private boolean hasEffect;
    private long answerTimestampNs;
    private @Nullable ReportDecoder refusal;
    private @Nullable String terminationCause;

    ConsoleSession(
            ClusterConfig config,
            Account account,
            UnaryOperator<SessionOptions> loginOptions,
            Duration timeout,
            ReportPrinter printer) {
        this(
                new EventLoop(new SystemPlatform()),
                loop -> loop.runOnce(MAX_WAIT_NS),
                config,
                account,
                loginOptions,
                timeout,
                printer);
    }

    /** {@code loopRunner} runs {@code loop} for a moment. This session closes the loop. */
    ConsoleSession(
            EventLoop loop,
            Consumer<EventLoop> loopRunner,
            ClusterConfig config,
            Account account,
            UnaryOperator<SessionOptions> loginOptions,
            Duration timeout,
            ReportPrinter printer) {
        this.loop = loop;
        this.loopRunner = loopRunner;
        this.lastProgressNs = loop.getNowNs();
        this.partitionCount = config.getPartitionCount();
        IntStream.range(0, partitionCount).forEach(unconfirmedPartitions::add);
        this.lastEarlierSequences = new long[partitionCount];
        this.replayEndSequences = new long[partitionCount];
        this.timeout = timeout;
        this.printer = printer;
        List<Endpoint> gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .map(node -> node.getEndpoint(Service.ORDER))
                .toList();
        this.session = new TradingSession(
                loop,
                loginOptions.apply(new SessionOptions(
                        gateways, account.credentials(), config.tradingDay(), ReplayStart.LOGIN, List.of())),
                this);
    }

    /** Waits until every partition has answered the login with the session's highest order ID. */
    void waitForAllPartitions() {
        waitUntil(unconfirmedPartitions::isEmpty, "no request was sent: not every partition answered the login");
    }

    /** Returns the longest grace period of cancel on disconnect that a partition has confirmed, or 0. */
    int getGracePeriodMs() {
        return gracePeriodMs;
    }

    /** Sends a request and waits for its reports. Throws an IllegalStateException if the exchange refuses it. */
    void sendAndWait(Consumer<TradingSession> request) {
        sendAndFindRefusal(request).ifPresent(this::throwRefusal);
    }

    /** Like {@link #sendAndWait}, but returns false on a BUSY, which it does not print. */
    boolean trySendAndWait(Consumer<TradingSession> request) {
        Optional<ReportDecoder> answer = sendAndFindRefusal(request);
        answer.filter(report -> report.reportType() != ReportType.BUSY).ifPresent(this::throwRefusal);
        return answer.isEmpty();
    }

    @Override
    public void onStreamOpened(StreamOpenedDecoder stream) {
        replayEndSequences[stream.partition()] = stream.lastReportSequence();
        gracePeriodMs = Math.max(gracePeriodMs, stream.cancelOnDisconnectMs());
        if (unconfirmedPartitions.remove(stream.partition())) {
            lastEarlierSequences[stream.partition()] = stream.lastReportSequence();
        }
    }

    @Override
    public void onReport(ReportDecoder report) {
        boolean isAnswer = requestId != 0 && report.requestId() == requestId;
        if (isAnswer) {
            answerTimestampNs = report.timestampNs();
        }
        if (isProgress(report)) {
            lastProgressNs = loop.getClock().getMonotonicNs();
        }
        int rank = REFUSALS.indexOf(report.reportType());
        if (isAnswer && rank >= 0) {
            if (refusal == null || rank > REFUSALS.indexOf(refusal.reportType())) {
                refusal = Reports.decodeFrame(Reports.copyFrame(report));
            }
        } else if (isAnswer || report.reportSequence() > lastEarlierSequences[report.partition()]) {
            hasEffect |= isAnswer;
            printer.printReport(report);
        }
    }

    @Override
    public void onDisconnect(String cause) {
        disconnectDetail = " (" + cause + ")";
        mayBeResent = requestId != 0;
    }

    @Override
    public void onTerminate(String cause) {
        terminationCause = cause.endsWith(TradingSession.SESSION_IN_USE_CAUSE)
                ? "the session is in use by another program; choose another --session, cancel with 'wex admin cancel-order', or disconnect that program with --take-over"
                : cause;
    }

    @Override
    public void close() {
        session.close();
        loop.close();
        printer.flush();
    }

    private Optional<ReportDecoder> sendAndFindRefusal(Consumer<TradingSession> request) {
        waitUntil(
                () -> unconfirmedPartitions.size() < partitionCount,
                "no request was sent: no partition answered the login");
        checkNotTerminated();
        requestId = session.getNextRequestId();
        mayBeResent = false;
        refusal = null;
        request.accept(session);
        waitUntil(this::isOutcomeKnown, "the request may still take effect, but got no answer");
        runLoopUntil(() -> loop.getNowNs() - lastProgressNs > LINGER_NS);
        return hasEffect ? Optional.empty() : Optional.ofNullable(refusal);
    }

    /** UNAVAILABLE for a resent copy can precede the replay, which has the outcome of the first copy. */
    private boolean isOutcomeKnown() {
        boolean needsReplay =
                mayBeResent && !hasEffect && refusal != null && refusal.reportType() == ReportType.UNAVAILABLE;
        return session.getUnansweredCount() == 0 && (!needsReplay || session.isCaughtUp());
    }

    /** The fills of resting orders may never end, so they must not extend a timeout. */
    private boolean isProgress(ReportDecoder report) {
        return report.timestampNs() == answerTimestampNs
                || report.reason() == Reason.MASS_CANCEL
                || report.reportSequence() <= replayEndSequences[report.partition()];
    }

    private void checkNotTerminated() {
        if (terminationCause != null) {
            throw new IllegalStateException(
                    terminationCause + (isOutcomeKnown() ? "" : "; the request may have taken effect"));
        }
    }

    private void throwRefusal(ReportDecoder report) {
        printer.printReport(report);
        throw new IllegalStateException("the exchange answered " + EnumNames.format(report.reportType())
                + (report.reason() == Reason.NONE ? "" : ": " + EnumNames.format(report.reason())));
    }

    private void runLoopUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && terminationCause == null) {
            loopRunner.accept(loop);
            printer.flush();
        }
    }

    private void waitUntil(BooleanSupplier condition, String failure) {
        runLoopUntil(() -> condition.getAsBoolean() || loop.getNowNs() - lastProgressNs > timeout.toNanos());
        if (!condition.getAsBoolean()) {
            checkNotTerminated();
            throw new IllegalStateException(failure + " within " + timeout.toSeconds() + " s" + disconnectDetail
                    + (unconfirmedPartitions.isEmpty()
                            ? ""
                            : "; partitions " + unconfirmedPartitions + " have not answered the login"));
        }
    }
}
