package com.wakefield.wex.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.failover.GatewayConnector;
import com.wakefield.wex.client.listing.OpenOrderLister;
import com.wakefield.wex.client.listing.RestingOrder;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.PartitionLists;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Refusal;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.GatewayQueryDecoder;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.OrderCreditDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SiteTokenDecoder;
import com.wakefield.wex.protocol.codec.SiteTokenEncoder;
import com.wakefield.wex.protocol.codec.StopSendingDecoder;
import com.wakefield.wex.protocol.codec.StopSendingEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.codec.TimeReplyDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a session logged in at some gateway: numbers its logins, resumes its streams and resends its requests. */
final class SessionConnection implements GatewayConnector.Handler {
    private static final ConnectionOptions CONNECTION_OPTIONS =
            new ConnectionOptions(256 * 1024, 512 << 20, SECONDS.toNanos(1) / 2, SECONDS.toNanos(2), true);

    /** How soon the listener hears of an order that became stale while the session was not logged in. */
    private static final long STALE_ORDER_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** One read can hold thousands of reports for a slow listener. Reading the clock for each would cost too much. */
    private static final int REPORTS_PER_HEARTBEAT_CHECK = 32;

    private static final String DROP_COPY_LISTING_ERROR =
            "requestOpenOrders needs a trading session, but this is a drop copy; use OrderTracker.getOrders";

    private final EventLoop loop;
    private final SessionOptions options;
    private final SessionListener listener;
    private final RetryQueue retryQueue;
    private final StreamPositions positions = new StreamPositions();
    private final Int2IntHashMap openingLoginNumbersByPartition = new Int2IntHashMap(0);
    private final BitSet unconfirmedPartitions = new BitSet();
    private final ReplayProgress replayProgress = new ReplayProgress();
    private final Refusal refusal = new Refusal();
    private final Timer staleOrderTimer;
    private final OrderThrottle throttle = new OrderThrottle();
    private final LongArrayQueue throttledRequestIds = new LongArrayQueue();
    private final Timer throttleTimer;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private final DeadlineClock deadlineClock;
    private final TimeReplyDecoder timeReplyDecoder = new TimeReplyDecoder();
    private final GatewayConnector connector;
    private final GatewayFinder gatewayFinder;
    private final long clientId;
    private @Nullable OpenOrderLister orderLister;
    private ReplayStart replayStart;
    private int tradingDay = SessionOptions.CURRENT_DAY;
    private int loginNumber;
    private int partitionCount = MarketRules.MAX_PARTITION_COUNT;
    private int session;
    private long highestMark;
    private long firstHeldRequestId;
    private long reportCount;
    private boolean loggedIn;
    private boolean caughtUp;
    private boolean isDropCopy;
    private boolean isCorrectingLogin;
    private boolean closed;
    private boolean authenticated;

    /** The cause of a gateway's refusal of the password since the last authentication, and the attempts from it on. */
    private @Nullable String authenticationFailure;

    private int failedAttemptCount;

    /** The payload of the last {@code SiteToken}. A site that its issuer has replaced stops when it gets it. */
    private @Nullable DirectBuffer siteToken;

    SessionConnection(
            EventLoop loop,
            SessionOptions options,
            SessionListener listener,
            RetryQueue retryQueue,
            DeadlineClock deadlineClock) {
        this.deadlineClock = deadlineClock;
        this.options = options;
        this.listener = listener;
        this.retryQueue = retryQueue;
        this.loop = loop;
        this.staleOrderTimer = loop.createTimer(this::withdrawStaleOrders);
        this.throttleTimer = loop.createTimer(this::withdrawThrottledOrders);
        this.clientId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        this.replayStart = options.replayStart();
        if (options.tradingDay() != SessionOptions.CURRENT_DAY) {
            setTradingDay(options.tradingDay());
        }
        this.connector =
                new GatewayConnector(loop, options.gateways(), CONNECTION_OPTIONS, options.credentials(), this);
        this.gatewayFinder = new GatewayFinder(
                loop,
                options.credentials(),
                gateway -> connector.moveTo(gateway, "it cannot reach a partition that " + gateway + " reaches"));
    }

    void disableStandby() {
        connector.disableStandby();
    }

    boolean isLoggedIn() {
        return loggedIn;
    }

    boolean isCaughtUp() {
        return loggedIn && caughtUp;
    }

    boolean isClosed() {
        return closed;
    }

    long getHighestMark() {
        return highestMark;
    }

    List<Integer> getUnconfirmedPartitions() {
        return unconfirmedPartitions.stream().boxed().toList();
    }

    int getTradingDay() {
        return tradingDay;
    }

    List<StreamPosition> getStreamPositions() {
        if (tradingDay == SessionOptions.CURRENT_DAY) {
            return options.resumePositions();
        }
        List<StreamPosition> result = positions.toList(tradingDay);
        // A drop copy never has all of its streams, because its member can get another session.
        boolean hasAllStreams =
                IntStream.range(0, partitionCount).allMatch(partition -> positions.get(session, partition) >= 0);
        if (replayStart != options.replayStart() && !hasAllStreams) {
            result.add(new StreamPosition(StreamPosition.OTHER_SESSIONS, 0, 0, tradingDay));
        }
        return result;
    }

    void requestOpenOrders(Consumer<List<RestingOrder>> callback) {
        if (closed) {
            throw new IllegalStateException("the session is closed");
        }
        if (isDropCopy) {
            throw new IllegalStateException(DROP_COPY_LISTING_ERROR);
        }
        if (orderLister == null) {
            orderLister = new OpenOrderLister(loop, new ListedLogin());
        }
        orderLister.addRequest(callback);
    }

    boolean isListingOpenOrders() {
        return orderLister != null && orderLister.hasRequests();
    }

    /** Sends {@code request} if the session is logged in. Otherwise the next login sends it from the retry queue. */
    void send(StoredRequest request) {
        if (loggedIn
                && !throttle.tryAcquire(Requests.isCancel(request.getRequest().action()), loop.getNowNs())) {
            // The caller must have the request ID before the listener gets the answer.
            throttledRequestIds.addLong(request.getRequest().requestId());
            if (!throttleTimer.isScheduled()) {
                throttleTimer.schedule(1);
            }
        } else if (loggedIn) {
            retryQueue.send(request, connector.getConnection(), loginNumber);
        } else if (!staleOrderTimer.isScheduled()) {
            staleOrderTimer.schedule(STALE_ORDER_POLL_INTERVAL_NS);
        }
        connector.onRequest();
    }

    void close() {
        closed = true;
        loggedIn = false;
        if (orderLister != null) {
            orderLister.close();
        }
        staleOrderTimer.cancel();
        throttleTimer.cancel();
        deadlineClock.stop();
        connector.close();
    }

    @Override
    public boolean awaitsAnswer() {
        return retryQueue.size() > (loggedIn ? 0 : retryQueue.getNextRequestId() - firstHeldRequestId);
    }

    @Override
    public boolean hasUnansweredRequest() {
        return retryQueue.size() > 0;
    }

    @Override
    public long stopSending() {
        if (loggedIn) {
            loggedIn = false;
            firstHeldRequestId = retryQueue.getNextRequestId();
        }
        return deadlineClock.getMaxOrderDelayNs();
    }

    @Override
    public void onOpen(Connection connection) {
        authenticated = true;
        firstHeldRequestId = 0;
        authenticationFailure = null;
        failedAttemptCount = 0;
        caughtUp = false;
        replayProgress.reset();
        if (orderLister != null) {
            orderLister.restartListing();
        }
        throttle.setCredit(0, loop.getNowNs());
        gatewayFinder.enableQueries(connection, connector.getEndpoint(), options.gateways());
        if (siteToken != null) {
            connection.append(new SiteTokenEncoder(), siteToken, 0, siteToken.capacity());
        }
        positions.appendResumeMessages(connection, openingLoginNumbersByPartition::get);
        deadlineClock.start(connection);
        connection
                .append(new LoginEncoder())
                .tradingDay(tradingDay)
                .loginNumber(++loginNumber)
                .replayStart(replayStart)
                .clientId(clientId)
                .highestSentOrderId(retryQueue.getHighestSentOrderId())
                .loginFlags((short) options.loginFlags())
                .cancelOnDisconnectMs(options.cancelOnDisconnectMs());
        // After a gateway's failure, this iteration may still have the logins of many other sessions to encode.
        connection.flush();
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        switch (frame.getType()) {
            case ReportDecoder.TEMPLATE_ID -> onReport(frame.decode(reportDecoder));
            case StreamOpenedDecoder.TEMPLATE_ID -> onStreamOpened(frame.decode(new StreamOpenedDecoder()));
            case StreamSegmentsDecoder.TEMPLATE_ID -> positions.setHistory(frame);
            case SiteTokenDecoder.TEMPLATE_ID -> storeSiteToken(frame);
            case LoginAcceptedDecoder.TEMPLATE_ID -> onLoginAccepted(connection, frame);
            case LoginRejectedDecoder.TEMPLATE_ID -> onLoginRejected(frame.decode(new LoginRejectedDecoder()));
            case TimeReplyDecoder.TEMPLATE_ID -> deadlineClock.onReply(frame.decode(timeReplyDecoder));
            case OrderCreditDecoder.TEMPLATE_ID ->
                throttle.setCredit(frame.decode(new OrderCreditDecoder()).requestsPerSecond(), loop.getNowNs());
            case OpenOrdersPageDecoder.TEMPLATE_ID -> {
                if (orderLister != null) {
                    orderLister.onPage(frame);
                }
            }
            case GatewayQueryDecoder.TEMPLATE_ID -> gatewayFinder.forwardQuery(frame);
            case StopSendingDecoder.TEMPLATE_ID -> {
                stopSending();
                connection.append(new StopSendingEncoder());
            }
            default -> throw frame.createUnexpectedTypeException();
        }
        if (!caughtUp && loggedIn && replayProgress.isComplete()) {
            caughtUp = true;
            isDropCopy = positions.get(session, 0) < 0;
            if (isDropCopy && isListingOpenOrders()) {
                terminate(DROP_COPY_LISTING_ERROR);
            } else {
                listener.onCaughtUp();
            }
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        loggedIn = false;
        gatewayFinder.stopQueries();
        deadlineClock.stop();
        if (closed) {
            return;
        }
        String cause = "gateway " + connector.getEndpoint() + ": " + message;
        if (reason == DisconnectReason.AUTHENTICATION_FAILED) {
            authenticationFailure = cause;
        }
        // A revocation is final. A refusal may come from the only gateway that has not got the new password yet.
        if (authenticationFailure != null
                && (authenticated || ++failedAttemptCount >= options.gateways().size())) {
            terminate(authenticationFailure);
        } else if (reason == DisconnectReason.UNSUPPORTED_VERSION) {
            terminate(cause);
        } else if (!isCorrectingLogin) {
            listener.onDisconnect(cause);
        }
        isCorrectingLogin = false;
        authenticated = false;
    }

    private void onReport(ReportDecoder report) {
        if (report.reportSequence() != 0) {
            positions.advance(report);
            if (!caughtUp) {
                replayProgress.onReport(report);
            }
        } else if (report.reportType() == ReportType.NOTICE && report.reason() == Reason.PARTITION_RECOVERED) {
            positions.recordVoidNotice(report);
        }
        if (report.requestId() != 0) {
            retryQueue.onAnswer(report, partitionCount);
        }
        if (orderLister != null) {
            orderLister.onReport(report);
        }
        listener.onReport(report);
        if (++reportCount % REPORTS_PER_HEARTBEAT_CHECK == 0
                && connector.getConnection().isOpen()) {
            connector.getConnection().sendHeartbeatIfLoopIsLate();
        }
    }

    private void storeSiteToken(Frame frame) {
        SiteTokenDecoder decoder = frame.decode(new SiteTokenDecoder());
        byte[] token = new byte[frame.getPayloadLength(decoder)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(decoder), token);
        siteToken = new UnsafeBuffer(token);
    }

    private void onStreamOpened(StreamOpenedDecoder stream) {
        if (stream.nextReportSequence() < 1) {
            throw new ProtocolException("nextReportSequence " + stream.nextReportSequence() + " is not positive");
        }
        positions.openStream(stream.session(), stream.partition(), stream.nextReportSequence() - 1);
        replayProgress.onStreamOpened(stream);
        if (loggedIn) {
            unconfirmedPartitions.clear(stream.partition());
        }
        openingLoginNumbersByPartition.put(stream.partition(), loginNumber);
        highestMark = Math.max(highestMark, stream.highestOrderId());
        listener.onStreamOpened(stream);
    }

    private void onLoginAccepted(Connection connection, Frame frame) {
        LoginAcceptedDecoder accepted = frame.decode(new LoginAcceptedDecoder());
        unconfirmedPartitions.clear();
        Arrays.stream(PartitionLists.decode(frame, accepted)).forEach(unconfirmedPartitions::set);
        session = accepted.session();
        partitionCount = accepted.partitionCount();
        withdrawThrottledOrders();
        loggedIn = true;
        // From now on, a stream whose start was never received may hold reports of this object's requests.
        replayStart = ReplayStart.START_OF_DAY;
        replayProgress.setStreamCount(accepted.streamCount());
        List<RetryQueue.Withdrawal> withdrawals = retryQueue.resend(connection, loginNumber, getMinCreationNs());
        connection.flush();
        withdrawals.forEach(this::answerUnavailable);
        connector.onLoginAccepted();
        listener.onLogin();
    }

    private void onLoginRejected(LoginRejectedDecoder rejected) {
        loggedIn = false;
        // Once every partition has accepted a login of this object, a higher number can only be another host's.
        boolean hasOwnedSession = openingLoginNumbersByPartition.size() == partitionCount;
        if (rejected.reason() == LoginRejectReason.STALE_LOGIN_NUMBER && !hasOwnedSession) {
            loginNumber = rejected.loginNumber();
            isCorrectingLogin = true;
            return;
        }
        if (rejected.reason() == LoginRejectReason.WRONG_TRADING_DAY && tradingDay == SessionOptions.CURRENT_DAY) {
            setTradingDay(rejected.tradingDay());
            isCorrectingLogin = true;
            return;
        }
        terminate(
                switch (rejected.reason()) {
                    case STALE_LOGIN_NUMBER, SUPERSEDED ->
                        "another login took over with number " + rejected.loginNumber();
                    case WRONG_TRADING_DAY -> "tradingDay is " + tradingDay + ", expected " + rejected.tradingDay();
                    case INVALID_RESUME_POSITION -> "a resume position names a stream or report that does not exist";
                    case SESSION_IN_USE -> TradingSession.SESSION_IN_USE_CAUSE;
                    default -> "login rejected with reason " + rejected.reasonRaw();
                });
    }

    private void setTradingDay(int day) {
        tradingDay = day;
        for (StreamPosition position : options.resumePositions()) {
            if (position.session() != StreamPosition.OTHER_SESSIONS && position.appliesTo(day)) {
                positions.set(position);
            } else {
                // The application has processed none of this day's reports in the streams that it has no position of.
                replayStart = ReplayStart.START_OF_DAY;
            }
        }
    }

    /** A listener that sends another order for each answer gets that one's answer in a later iteration. */
    private void withdrawThrottledOrders() {
        for (int remaining = throttledRequestIds.size(); remaining > 0 && !closed; remaining--) {
            answerUnavailable(retryQueue.withdraw(throttledRequestIds.removeLong(), Reason.THROTTLED_UNSENT));
        }
    }

    private void withdrawStaleOrders() {
        withdrawThrottledOrders();
        retryQueue.findUnsentStaleOrders(getMinCreationNs()).forEach(this::answerUnavailable);
        if (!closed && retryQueue.mayHaveUnsentOrders()) {
            staleOrderTimer.schedule(STALE_ORDER_POLL_INTERVAL_NS);
        }
    }

    private long getMinCreationNs() {
        return loop.getNowNs() - MILLISECONDS.toNanos(options.maxOrderAgeMs());
    }

    private void answerUnavailable(RetryQueue.Withdrawal withdrawal) {
        onReport(refusal.encode(
                        withdrawal.request(),
                        withdrawal.attributes(),
                        session,
                        0,
                        ReportType.UNAVAILABLE,
                        withdrawal.reason())
                .decode(reportDecoder));
    }

    private void terminate(String cause) {
        close();
        listener.onTerminate("session " + options.credentials().username() + " ended: " + cause);
    }

    private final class ListedLogin implements OpenOrderLister.Login {
        @Override
        public @Nullable Connection findConnection() {
            return isCaughtUp() ? connector.getConnection() : null;
        }

        @Override
        public int getPartitionCount() {
            return partitionCount;
        }

        @Override
        public long getLastReportSequence(int partition) {
            return positions.get(session, partition);
        }
    }
}
