package com.wakefield.wex.fix.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.GatewayFinder;
import com.wakefield.wex.client.failover.GatewayWatchdog;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FixFirstRestartDecoder;
import com.wakefield.wex.protocol.codec.FixPartitionMassCancelEncoder;
import com.wakefield.wex.protocol.codec.FixSymbolRouteDecoder;
import com.wakefield.wex.protocol.codec.GatewayOfferDecoder;
import com.wakefield.wex.protocol.codec.GatewayQueryDecoder;
import com.wakefield.wex.protocol.codec.GatewayQueryEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyDecoder;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedDecoder;
import com.wakefield.wex.protocol.codec.MoveSessionDecoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.codec.TimeReplyDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.LinkProber;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One FIX session's login at an order gateway. It journals every report, and stays open while the member is away.
 *
 * <p>It differs from the client library's session in two ways. Each login number comes from the journal, so a deposed
 * primary can never log in again. And only cancels are resent: an order that an earlier login left unanswered gets busy
 * once the replay shows that it had no effect, instead of trading late.
 */
final class NativeLink implements ConnectionHandler, GatewayWatchdog.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLink.class);

    /**
     * The partitions cancel on disconnect if the shard is down. They cannot tell that from a link that is moving to
     * another order gateway or FIX node, which takes less than this.
     */
    private static final int MIN_NATIVE_GRACE_PERIOD_MS = 5_000;
    /** A drop copy may replay a whole day, behind which orders must not queue. */
    private static final int MAX_DROP_COPY_BACKLOG_BYTES = 64 * 1024;

    /**
     * One save applies all unsaved reports, while other sessions' orders wait. So a session may have only this many,
     * and {@link #REPORTS_PER_REQUEST} for each unanswered request. The rest of a mass cancel stays in its socket.
     */
    private static final int MAX_UNSAVED_REPORT_COUNT = 128;

    private static final int REPORTS_PER_REQUEST = 3;

    /** A login sends all unanswered cancels at once. */
    private static final ConnectionOptions OPTIONS =
            new ConnectionOptions(32 * 1024, 512 << 20, MILLISECONDS.toNanos(500), SECONDS.toNanos(2));

    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(1);

    private final SessionServer server;
    private final Account account;
    private final Runnable reportListener;
    private final Timer retryTimer;
    private final Timer reconnectTimer;
    private final Timer readTimer;
    private final GatewayWatchdog watchdog;
    private final ExponentialBackoff backoff = ExponentialBackoff.createForRetries();
    private final GatewayFinder gatewayFinder;
    private final UnansweredOrders unansweredOrders;
    private final int maxBacklogBytes;
    private final OrderRequestEncoder requestEncoder = new OrderRequestEncoder();

    private final ReportDecoder report = new ReportDecoder();
    private final long[] replayEndsByPartition;
    private final BitSet replayingPartitions = new BitSet();
    private final BitSet queriedPartitions = new BitSet();
    private final FirstReplay firstReplay;
    private @Nullable Connection connection;
    private @Nullable LinkProber prober;

    private long gatewayIndex;
    private long firstRequestId;
    private long lastCancelRequestId;
    private long connectNs;
    private int usedLoginNumber;
    private int unsavedReportCount;
    private boolean followsOffer;
    private boolean hasSentLogin;
    private boolean loggedIn;
    private boolean isLastReportReplayed;

    /** {@code reportListener} runs after each report is journaled, and may close the link. */
    NativeLink(SessionServer server, Account account, Runnable reportListener) {
        this.reportListener = reportListener;
        this.server = server;
        this.account = account;
        this.retryTimer = server.getLoop().createTimer(this::logIn);
        this.reconnectTimer = server.getLoop().createTimer(this::connect);
        this.readTimer = server.getLoop().createTimer(this::updateReading);
        this.watchdog = new GatewayWatchdog(server.getLoop(), this);
        this.gatewayFinder = new GatewayFinder(
                server.getLoop(),
                server.getDirectory().getNativeCredentials(account),
                target -> server.getQueryGroups().moveLinks(getGateway(), target));
        this.unansweredOrders = new UnansweredOrders(server.getInputs(), account.session());
        this.firstReplay = new FirstReplay(server.getLoop(), server.getInputs(), account.session());
        this.maxBacklogBytes =
                account.protocol().isTrading() ? InputWriter.MAX_BACKLOG_BYTES : MAX_DROP_COPY_BACKLOG_BYTES;
        this.replayEndsByPartition = new long[server.getDirectory().getPartitionCount()];
        // A member's sessions share a gateway, because each gateway counts its rate limit separately.
        this.gatewayIndex = server.getDirectory()
                .getFirstGatewayIndex(server.getDirectory().getRules(account).getMemberId());
    }

    boolean isLoggedIn() {
        return loggedIn;
    }

    /** Returns whether it is logged in, and knows the earlier requests of each partition that has responded. */
    boolean isReady() {
        return loggedIn && (hasReplayedDay() || firstReplay.isComplete());
    }

    /**
     * Returns whether the journal has the ClOrdIDs of all earlier requests for {@code symbol}. Until its partition has
     * been replayed once, a new day looks the same as a lost journal.
     */
    boolean knowsEarlierRequests(long symbol) {
        if (hasReplayedDay()) {
            return true;
        }
        int partition = server.getDirectory().findPartition(symbol);
        return partition == FixDirectory.NO_PARTITION
                ? symbol != Symbols.ALL && isReady()
                : firstReplay.isJournaled(partition);
    }

    /** Ends any current login and requests the number for the next one. */
    void logIn() {
        close();
        server.getInputs().appendLink(account.session(), usedLoginNumber);
    }

    /** Like {@link #logIn} for a connected link, but may be called while an entry is being applied. */
    void scheduleLogin() {
        if (connection != null) {
            retryTimer.schedule(0);
        }
    }

    /** Call this when the login number is applied. */
    void connect() {
        close();
        FixDirectory directory = server.getDirectory();
        hasSentLogin = false;
        connectNs = server.getLoop().getNowNs();
        connection = server.getLoop().connect(getGateway(), OPTIONS, directory.getNativeCredentials(account), this);
    }

    /**
     * An order has waited {@code queuedUs} in this shard, and has {@code deadlineNs} on its clock. A cancel has
     * neither.
     */
    void send(RequestDecoder request, Attributes attributes, int firstLoginNumber, int queuedUs, long deadlineNs) {
        long gatewayDeadlineNs = OrderLimits.NO_DEADLINE;
        if (Requests.isCancel(request.action())) {
            lastCancelRequestId = request.requestId();
            watchdog.onRequestSent();
            SessionState state = server.getState(account);
            if (state.awaitsReplay(request)) {
                state.getReplayedPartitions()
                        .forEach(partition -> sendToPartition(request, firstLoginNumber, partition));
                return;
            }
        } else if (loggedIn) {
            // The reply to the first probe precedes the acceptance of the login.
            gatewayDeadlineNs = requireNonNull(prober).getPeerClock().toPeerTimeNs(deadlineNs);
        }
        if (loggedIn) {
            requireNonNull(connection)
                    .append(requestEncoder, attributes.getLength())
                    .firstLoginNumber(firstLoginNumber)
                    .queuedUs(queuedUs)
                    .deadlineNs(gatewayDeadlineNs);
            Requests.copy(request, requestEncoder.request());
            attributes.copyTo(requestEncoder.buffer(), requestEncoder.limit());
        }
    }

    /** Sends a mass cancel that has waited for the replay of {@code partition}. */
    void sendToPartition(RequestDecoder massCancel, int loginNumber, int partition) {
        if (loggedIn) {
            FixPartitionMassCancelEncoder encoder = requireNonNull(connection)
                    .append(new FixPartitionMassCancelEncoder())
                    .firstLoginNumber(loginNumber)
                    .partition(partition);
            Requests.copy(massCancel, encoder.request());
        }
    }

    /** Also runs for the busy reports that the shard creates itself. May be called while an entry is being applied. */
    void onReportSaved() {
        if (unsavedReportCount > 0 && --unsavedReportCount == 0 && readTimer.isScheduled()) {
            readTimer.schedule(0);
        }
    }

    void close() {
        loggedIn = false;
        firstReplay.stopTimer();
        retryTimer.cancel();
        reconnectTimer.cancel();
        stopQueries();
        server.getQueryGroups().removeLink(this);
        unansweredOrders.clear();
        if (prober != null) {
            prober.stop();
            prober = null;
        }
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    @Override
    public void onOpen(Connection opened) {
        if (account.protocol().isTrading()) {
            // An order must not wait behind the writes to members, where the queue limit does not count it.
            opened.prioritize();
            opened.enableReadQuota();
            prober = new LinkProber(server.getLoop(), opened, () -> {});
            prober.start();
        }
        if (server.getDirectory().getGatewayCount() > 1) {
            watchdog.watchConnection(opened);
            watchdog.recordRoundTrip(server.getLoop().getNowNs() - connectNs);
        }
        SessionState state = server.getState(account);
        FixDirectory directory = server.getDirectory();
        repeatQueries(opened);
        gatewayFinder.enableQueries(opened, getGateway(), directory.getGateways());
        state.getStreamPositions().appendResumeMessages(opened);
        int gracePeriodMs = state.getCancelOnDisconnectMs() == CancelOnDisconnect.OFF
                ? CancelOnDisconnect.OFF
                : Math.max(state.getCancelOnDisconnectMs(), MIN_NATIVE_GRACE_PERIOD_MS);
        hasSentLogin = true;
        opened.append(new LoginEncoder())
                .tradingDay(server.getDirectory().getTradingDay())
                .loginNumber(state.getLoginNumber())
                .replayStart(ReplayStart.START_OF_DAY)
                .highestSentOrderId(account.protocol().isTrading() ? state.getNextRequestId() - 1 : 0)
                .cancelOnDisconnectMs(gracePeriodMs);
        replayingPartitions.set(
                0, replayEndsByPartition.length, account.protocol().isTrading());
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        switch (frame.getType()) {
            case ReportDecoder.TEMPLATE_ID -> onReport(frame);
            case StreamOpenedDecoder.TEMPLATE_ID -> {
                StreamOpenedDecoder stream = frame.decode(new StreamOpenedDecoder());
                replayEndsByPartition[stream.partition()] = stream.lastReportSequence();
                advanceReplay(stream.partition(), stream.nextReportSequence() - 1);
            }
            case StreamSegmentsDecoder.TEMPLATE_ID, FixFirstRestartDecoder.TEMPLATE_ID ->
                server.getInputs().appendSegments(account.session(), frame);
            case LinkProbeReplyDecoder.TEMPLATE_ID -> {
                LinkProbeReplyDecoder reply = frame.decode(new LinkProbeReplyDecoder());
                requireNonNull(prober).onReply(reply.timeNs(), reply.maxQueuedNs(), source.getArrivalNs());
            }
            case FixSymbolRouteDecoder.TEMPLATE_ID ->
                unansweredOrders.onRouteConfirmed(
                        frame.decode(new FixSymbolRouteDecoder()).symbol());
            case TimeReplyDecoder.TEMPLATE_ID -> watchdog.onTimeReply(frame.decode(new TimeReplyDecoder()));
            case MoveSessionDecoder.TEMPLATE_ID -> onMoveRequest(frame.getPayloadText(new MoveSessionDecoder()));
            case GatewayQueryDecoder.TEMPLATE_ID -> onGatewayQuery(frame);
            case GatewayOfferDecoder.TEMPLATE_ID -> {}
            case LoginAcceptedDecoder.TEMPLATE_ID -> onLoginAccepted();
            case LoginRejectedDecoder.TEMPLATE_ID -> {
                LoginRejectedDecoder rejection = frame.decode(new LoginRejectedDecoder());
                // That reason can name this login itself, which is no evidence of a lost journal.
                if (rejection.reason() != LoginRejectReason.INVALID_RESUME_POSITION) {
                    usedLoginNumber = rejection.loginNumber();
                }
            }
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection closed, DisconnectReason reason, String message) {
        if (closed != connection) {
            return;
        }
        close();
        long retryDelayNs = backoff.getDelayNs();
        backoff.increaseDelay();
        if (backoff.isAtMaximum() && retryDelayNs < backoff.getDelayNs()) {
            LOG.warn(
                    "{} cannot log in at an order gateway: {}",
                    account.credentials(),
                    LinkErrors.describeError(reason, message));
        }
        gatewayIndex++;
        // After a loss of the journal, skipped numbers could pass the partitions' login, whose rejection reveals it.
        boolean keepsLoginNumber = !hasSentLogin && account.protocol().isTrading() && !hasReplayedDay();
        (keepsLoginNumber ? reconnectTimer : retryTimer).schedule(retryDelayNs);
    }

    @Override
    public boolean awaitsAnswer() {
        return hasCapacity() && server.getState(account).isPending(lastCancelRequestId);
    }

    @Override
    public boolean tryLeaveGateway() {
        requireNonNull(connection).disconnect(DisconnectReason.TIMEOUT, "no answer to a cancel or to a probe");
        return true;
    }

    private boolean hasReplayedDay() {
        SessionState state = server.getReplica().getStateMachine().findSession(account.session());
        return state != null && state.hasReplayedDay();
    }

    private void onMoveRequest(String target) {
        server.getDirectory().getGateways().stream()
                .filter(gateway -> gateway.toString().equals(target))
                .findAny()
                .ifPresent(this::moveToGateway);
    }

    private Endpoint getGateway() {
        return server.getDirectory().getGateway(gatewayIndex);
    }

    void stopQueries() {
        gatewayFinder.stopQueries();
    }

    void followOffer(Endpoint gateway) {
        followsOffer = true;
        moveToGateway(gateway);
    }

    private void onGatewayQuery(Frame query) {
        queriedPartitions.set(query.decode(new GatewayQueryDecoder()).partition());
        if (server.getQueryGroups().addQuery(getGateway(), this)) {
            gatewayFinder.forwardQuery(query);
        }
    }

    /** A gateway that lacks another partition accepts a login only if it has made that session an offer. */
    private void repeatQueries(Connection opened) {
        if (followsOffer) {
            queriedPartitions.stream()
                    .forEach(partition ->
                            opened.append(new GatewayQueryEncoder()).partition(partition));
        }
        followsOffer = false;
        queriedPartitions.clear();
    }

    private void moveToGateway(Endpoint gateway) {
        gatewayIndex = server.getDirectory().getGateways().indexOf(gateway);
        scheduleLogin();
    }

    private void onReport(Frame frame) {
        frame.decode(report);
        server.getInputs().appendReport(account.session(), frame);
        unsavedReportCount++;
        isLastReportReplayed = report.reportSequence() != 0 && replayingPartitions.get(report.partition());
        if (isLastReportReplayed) {
            server.getInputs().onReplayedReport(frame.getLength());
            advanceReplay(report.partition(), report.reportSequence());
        }
        reportListener.run();
        updateReading();
    }

    private void onLoginAccepted() {
        loggedIn = true;
        backoff.resetDelay();
        SessionState state = server.getState(account);
        firstRequestId = state.getNextRequestId();
        state.forEachPendingRequest((request, firstLoginNumber) -> {
            if (Requests.isCancel(request.action())) {
                send(request, Attributes.NONE, firstLoginNumber, 0, OrderLimits.NO_DEADLINE);
            } else {
                unansweredOrders.add(request);
            }
        });
        answerUnansweredOrders(IntStream.range(0, replayEndsByPartition.length)
                .filter(partition -> !replayingPartitions.get(partition)));
        server.onMessage(state);
    }

    private void advanceReplay(int partition, long reportSequence) {
        if (!replayingPartitions.get(partition)) {
            return;
        }
        boolean isReplayed = reportSequence >= replayEndsByPartition[partition];
        firstReplay.onProgress(partition, isReplayed);
        if (isReplayed) {
            replayingPartitions.clear(partition);
            answerUnansweredOrders(IntStream.of(partition));
        }
    }

    private void answerUnansweredOrders(IntStream partitions) {
        if (loggedIn && replayingPartitions.isEmpty()) {
            server.getInputs().appendCaughtUp(account.session(), firstRequestId);
            unansweredOrders.clear();
            firstReplay.onCaughtUp();
        } else if (loggedIn) {
            if (!hasReplayedDay()) {
                firstReplay.journalWhenComplete();
            }
            partitions.forEach(
                    partition -> unansweredOrders.onPartitionReplayed(requireNonNull(connection), partition));
        }
    }

    private boolean exceedsUnsavedReportLimit() {
        return unsavedReportCount > MAX_UNSAVED_REPORT_COUNT
                && account.protocol().isTrading()
                && !isLastReportReplayed
                && unsavedReportCount - MAX_UNSAVED_REPORT_COUNT
                        > REPORTS_PER_REQUEST * server.getState(account).getPendingRequestCount();
    }

    private boolean hasCapacity() {
        return server.getInputs().getBacklogBytes() <= maxBacklogBytes
                && !exceedsUnsavedReportLimit()
                && !(isLastReportReplayed && server.getInputs().isReplayPaused())
                && !server.getInputs().isJournalFull(server.getLoop().getNowNs());
    }

    private void updateReading() {
        boolean hasCapacity = hasCapacity();
        if (connection != null) {
            connection.setReadEnabled(hasCapacity);
            if (!hasCapacity) {
                readTimer.schedule(READ_PAUSE_NS);
            }
        }
    }
}
