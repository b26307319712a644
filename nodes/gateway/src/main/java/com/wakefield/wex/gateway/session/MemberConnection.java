package com.wakefield.wex.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.forwarding.RequestCodecs;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.gateway.reports.MergeBudget;
import com.wakefield.wex.gateway.reports.RequestMeter;
import com.wakefield.wex.gateway.reports.SentReports;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.EnableGatewayQueriesDecoder;
import com.wakefield.wex.protocol.codec.FixPartitionMassCancelDecoder;
import com.wakefield.wex.protocol.codec.FixSymbolRouteDecoder;
import com.wakefield.wex.protocol.codec.GatewayFailureDecoder;
import com.wakefield.wex.protocol.codec.GatewayOfferEncoder;
import com.wakefield.wex.protocol.codec.GatewayQueryDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryDecoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ResumeStreamDecoder;
import com.wakefield.wex.protocol.codec.ReturnRequestDecoder;
import com.wakefield.wex.protocol.codec.SiteTokenDecoder;
import com.wakefield.wex.protocol.codec.StandbyDecoder;
import com.wakefield.wex.protocol.codec.StopSendingDecoder;
import com.wakefield.wex.protocol.codec.StopSendingEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.codec.TimeReplyEncoder;
import com.wakefield.wex.protocol.codec.TimeRequestDecoder;
import com.wakefield.wex.protocol.codec.WriteTimeDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.LinkProber;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the messages of one authenticated member connection, which carries at most one login. */
public final class MemberConnection implements ConnectionHandler {
    public static final ConnectionOptions OPTIONS = new ConnectionOptions(
            64 * 1024, 64 << 20, MILLISECONDS.toNanos(250), SECONDS.toNanos(MemberOutput.IDLE_TIMEOUT_SECONDS), true);

    private static final Logger LOG = LoggerFactory.getLogger(MemberConnection.class);

    /** With the interval of the check, a silent FIX shard is noticed within 3 s, but not before its own election. */
    private static final long FIX_IDLE_TIMEOUT_NS = MILLISECONDS.toNanos(2_500);

    /** The first version with StopSending, MoveSession and SiteToken. */
    static final int MOVE_VERSION = 4;

    /** Above any member's round trip, and far below the time that a stopping process has for its drain. */
    private static final long STOP_SENDING_TIMEOUT_NS = MILLISECONDS.toNanos(250);

    private static final long ANSWER_POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /** The client library asks for the time twice a second, so its idle session then needs no heartbeats. */
    private static final long TIMED_HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(750);

    private final EventLoop loop;
    private final Directory directory;
    private final List<PartitionClient> partitions;
    private final MemberConnections connections;
    private final LoginLimiter loginLimiter;
    private final RequestMeter requestMeter;
    private final Connection connection;
    private final Account account;
    private final Set<Integer> readableSessions;
    private final ResumePositions resumePositions;
    private final OrderRequestDecoder requestDecoder;
    private final TimeRequestDecoder timeRequestDecoder = new TimeRequestDecoder();
    private final TimeReplyEncoder timeReplyEncoder = new TimeReplyEncoder();
    private final WriteTimeDecoder writeTimeDecoder = new WriteTimeDecoder();
    private @Nullable MemberLogin login;
    private @Nullable Timer disconnectTimer;
    private boolean isRefused;
    private boolean isRejected;
    private boolean isVerifyingConfig;
    private boolean isLoginClosed;
    private boolean forwardsQueries;
    private boolean hasSentQuery;
    private boolean isStandby;

    /** From the latest {@code WriteTime}. Later requests have not waited in the socket before it. */
    private long statedArrivalNs = Long.MIN_VALUE;

    /** An offset in the TCP stream that follows the day's last report, or -1. Later heartbeats are no backlog. */
    private long reportsEndOffset = -1;

    public MemberConnection(
            EventLoop loop,
            Directory directory,
            List<PartitionClient> partitions,
            MemberConnections connections,
            LoginLimiter loginLimiter,
            RequestMeter requestMeter,
            Connection connection,
            Account account) {
        this.loop = loop;
        this.directory = directory;
        this.partitions = partitions;
        this.connections = connections;
        this.requestDecoder = connections.getCodecs().request();
        this.loginLimiter = loginLimiter;
        this.requestMeter = requestMeter;
        this.connection = connection;
        this.account = account;
        this.readableSessions = directory.getReadableSessions(account);
        this.resumePositions = new ResumePositions(readableSessions, partitions.size(), account.protocol());
    }

    Connection getConnection() {
        return connection;
    }

    Account getAccount() {
        return account;
    }

    SessionRedirector getRedirector() {
        return connections.getRedirector();
    }

    RequestCodecs getCodecs() {
        return connections.getCodecs();
    }

    MergeBudget getMergeBudget() {
        return connections.getMergeBudget();
    }

    Set<Integer> getReadableSessions() {
        return readableSessions;
    }

    /** Disconnects if the password is no longer valid, or if a drop copy must log in again to cover a new session. */
    void onDirectoryChange() {
        Account current = directory.findAccount(account.credentials().username());
        if (current == null
                || current.session() != account.session()
                || !current.credentials().equals(account.credentials())) {
            connection.disconnect(DisconnectReason.AUTHENTICATION_FAILED, "the password has been revoked");
        } else if (!readableSessions.equals(directory.getReadableSessions(account))) {
            connection.disconnect(DisconnectReason.CLOSED, "the member has a new session");
        }
    }

    ResumePositions getResumePositions() {
        return resumePositions;
    }

    boolean isRejected() {
        return isRejected;
    }

    boolean isVerifyingConfig() {
        return isVerifyingConfig;
    }

    boolean hasLogin() {
        return login != null;
    }

    boolean forwardsQueries() {
        return forwardsQueries;
    }

    /**
     * Returns whether the member is logged in at another gateway, and keeps this connection as a standby or for
     * queries.
     */
    boolean isSecondary() {
        return (hasSentQuery || isStandby) && login == null;
    }

    /** Returns the size of the unsent output and of the held requests. */
    long getBufferedBytes() {
        return connection.getPendingBytes() + (login == null ? 0 : login.getHeldBytes());
    }

    /** Includes the reports in the socket's send queue, which are lost if this process exits. */
    Optional<Backlog> findBacklog(Map<Integer, List<StreamEnd>> endsBySession) {
        return findSentReports().map(sent -> {
            connection.flush();
            if (sent.computeBacklog(endsBySession, true).count() > 0) {
                reportsEndOffset = -1;
            } else if (reportsEndOffset < 0) {
                reportsEndOffset = connection.getOutputEndOffset();
            }
            long endOffset = reportsEndOffset < 0
                    ? connection.getOutputEndOffset() - connection.getPendingBytes()
                    : reportsEndOffset;
            sent.addBufferedBytes(endOffset - connection.readAcknowledgedOffset());
            return sent.computeBacklog(endsBySession, true);
        });
    }

    /** Returns nothing unless a native login is in progress. A FIX shard accounts for its own sessions. */
    private Optional<SentReports> findSentReports() {
        return login == null || isLoginClosed || account.protocol().isFix()
                ? Optional.empty()
                : Optional.of(login.copySentReports());
    }

    void trimBuffers() {
        if (login != null) {
            login.trimBuffers();
        }
    }

    /** A resend never trades, so a member that understands StopSending first gets its orders in flight handled. */
    void disconnectGracefully(String cause) {
        if (login == null
                || !login.forwardsQueries()
                || account.protocol().isFix()
                || connection.getProtocolVersion() < MOVE_VERSION) {
            connection.disconnect(DisconnectReason.CLOSED, cause);
            return;
        }
        connection.append(new StopSendingEncoder());
        long deadlineNs = loop.getNowNs() + STOP_SENDING_TIMEOUT_NS;
        disconnectTimer = loop.createTimer(() -> disconnectIfAnswered(cause, deadlineNs));
        disconnectTimer.schedule(STOP_SENDING_TIMEOUT_NS);
    }

    /** The member's next login would overtake the orders that are still on their way from here. */
    private void disconnectIfAnswered(String cause, long deadlineNs) {
        if (loop.getNowNs() < deadlineNs && requireNonNull(login).awaitsAnswer()) {
            requireNonNull(disconnectTimer).schedule(ANSWER_POLL_INTERVAL_NS);
        } else {
            connection.disconnect(DisconnectReason.CLOSED, cause);
        }
    }

    /** Ends the login and closes the connection. */
    void reject(LoginRejectReason reason, int currentLoginNumber) {
        isRejected = true;
        connection
                .append(new LoginRejectedEncoder())
                .tradingDay(directory.getTradingDay())
                .loginNumber(currentLoginNumber)
                .reason(reason);
        connection.disconnect(DisconnectReason.LOGIN_REJECTED, reason.name());
        closeLogin();
    }

    @Override
    public void onOpen(Connection source) {
        connection.enableReadQuota();
        connection.makeCompressionOptional();
        if (account.protocol().isFix()) {
            connection.setIdleTimeoutNs(FIX_IDLE_TIMEOUT_NS);
        } else {
            connection.enableLingering();
        }
        connections.add(this);
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        if (isRefused) {
            return;
        }
        if (login != null && frame.getType() == OrderRequestDecoder.TEMPLATE_ID) {
            long queueStartNs = Math.max(connection.getQueueStartNs(), statedArrivalNs);
            login.onRequest(frame.decode(requestDecoder), connection.getArrivalNs(), queueStartNs);
        } else if (frame.getType() == WriteTimeDecoder.TEMPLATE_ID) {
            statedArrivalNs = Math.min(frame.decode(writeTimeDecoder).earliestArrivalNs(), loop.getNowNs());
        } else if (frame.getType() == TimeRequestDecoder.TEMPLATE_ID) {
            answerTimeRequest(frame.decode(timeRequestDecoder));
        } else if (frame.getType() == LinkProbeDecoder.TEMPLATE_ID
                && account.protocol().isFix()) {
            LinkProber.answerProbe(loop, connection, new LinkProbeReplyEncoder());
        } else if (frame.getType() == FixSymbolRouteDecoder.TEMPLATE_ID
                && account.protocol().isFix()) {
            confirmRoute(frame);
        } else if (login != null
                && frame.getType() == FixPartitionMassCancelDecoder.TEMPLATE_ID
                && account.protocol().isFix()) {
            login.onPartitionMassCancel(frame.decode(new FixPartitionMassCancelDecoder()), connection.getArrivalNs());
        } else if (login != null && frame.getType() == OpenOrdersQueryDecoder.TEMPLATE_ID) {
            forwardOpenOrdersQuery(frame);
        } else if (frame.getType() == EnableGatewayQueriesDecoder.TEMPLATE_ID) {
            forwardsQueries = true;
        } else if (disconnectTimer != null && frame.getType() == StopSendingDecoder.TEMPLATE_ID) {
            disconnectTimer.schedule(0);
        } else if (frame.getType() == GatewayQueryDecoder.TEMPLATE_ID) {
            answerGatewayQuery(frame.decode(new GatewayQueryDecoder()).partition());
        } else if (login == null && frame.getType() == StandbyDecoder.TEMPLATE_ID) {
            isStandby = true;
            connection.setHeartbeatIntervalNs(Timeouts.DEFAULTS.standbyIntervalNs());
        } else if (login == null && frame.getType() == GatewayFailureDecoder.TEMPLATE_ID) {
            connections.onGatewayFailure(account.session(), frame.getPayloadText(new GatewayFailureDecoder()));
        } else if (frame.getType() == ReturnRequestDecoder.TEMPLATE_ID) {
            connections.onReturnRequest(account.session(), frame.getPayloadText(new ReturnRequestDecoder()));
        } else if (login == null && frame.getType() == SiteTokenDecoder.TEMPLATE_ID) {
            onSiteToken(frame);
        } else if (login == null && frame.getType() == LoginDecoder.TEMPLATE_ID) {
            onLogin(frame);
        } else if (login == null && frame.getType() == StreamSegmentsDecoder.TEMPLATE_ID) {
            resumePositions.addHistory(frame);
        } else if (login != null || frame.getType() != ResumeStreamDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        } else if (!resumePositions.add(frame.decode(new ResumeStreamDecoder()))) {
            rejectByConfig(LoginRejectReason.INVALID_RESUME_POSITION);
        }
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {
        if (reason == DisconnectReason.PROTOCOL_ERROR || reason == DisconnectReason.TIMEOUT) {
            LOG.info("session {} disconnected: {}", account.session(), message);
        }
        if (disconnectTimer != null) {
            disconnectTimer.cancel();
        }
        connections.remove(this);
        closeLogin();
    }

    private void onLogin(Frame frame) {
        if (isStandby) {
            connection.setHeartbeatIntervalNs(OPTIONS.heartbeatIntervalNs());
        }
        LoginDecoder request = frame.decode(new LoginDecoder());
        int requestedMs = CancelOnDisconnect.checkGracePeriodMs(request.cancelOnDisconnectMs());
        // A FIX shard has applied the member's setting at the Logon, and has stated the result to the member.
        int gracePeriodMs = account.protocol().isFix()
                ? requestedMs
                : directory.getPolicy(account.member()).resolveGracePeriodMs(requestedMs);
        if (request.loginNumber() < 1) {
            throw new ProtocolException("loginNumber " + request.loginNumber() + " is not positive");
        }
        if (!LoginFlags.isValid(request.loginFlags())) {
            throw new ProtocolException("login has undefined loginFlags " + request.loginFlags());
        }
        if (request.replayStart() != ReplayStart.START_OF_DAY && request.replayStart() != ReplayStart.LOGIN) {
            throw new ProtocolException("login has undefined replayStart " + request.replayStartRaw());
        }
        if (request.tradingDay() != directory.getTradingDay()) {
            rejectByConfig(LoginRejectReason.WRONG_TRADING_DAY);
        } else if (loginLimiter.admitLogin(connection, account.session(), request.loginNumber())) {
            sendSiteToken();
            if (resumePositions.hasRemovedStreams()) {
                isVerifyingConfig = true;
                verifyConfig(LoginRejectReason.INVALID_RESUME_POSITION, () -> isVerifyingConfig = false);
            }
            login = new MemberLogin(
                    loop,
                    directory,
                    partitions,
                    this,
                    requestMeter.createLoginMeter(account.session()),
                    request,
                    gracePeriodMs);
        }
    }

    /** A rejection would end the session, which must go on to the successor instead. */
    private void onSiteToken(Frame frame) {
        if (connections.getSiteTokens().fenceIfReplaced(frame)) {
            isRefused = true;
            connection.disconnect(DisconnectReason.CLOSED, "another site has replaced this one");
        }
    }

    private void sendSiteToken() {
        if (connection.getProtocolVersion() >= MOVE_VERSION
                && !account.protocol().isFix()) {
            connections.getSiteTokens().appendToken(connection);
        }
    }

    /** A rejection is final, so it must not rest on a configuration that may be out of date. */
    private void rejectByConfig(LoginRejectReason reason) {
        isRefused = true;
        verifyConfig(reason, () -> reject(reason, 0));
    }

    private void verifyConfig(LoginRejectReason reason, Runnable onVerified) {
        connections.getRefusalVerifier().verifyRefusal(isFinal -> {
            if (isFinal) {
                onVerified.run();
            } else {
                connection.disconnect(
                        DisconnectReason.CLOSED,
                        reason + " on trading day " + directory.getTradingDay()
                                + ", but this gateway may have missed a change");
            }
        });
    }

    private void answerTimeRequest(TimeRequestDecoder request) {
        if (login != null && !account.protocol().isFix()) {
            connection.setHeartbeatIntervalNs(TIMED_HEARTBEAT_INTERVAL_NS);
        }
        connection
                .append(timeReplyEncoder)
                .clientTimeNs(request.clientTimeNs())
                .earliestArrivalNs(connection.getArrivalNs())
                .timeNs(loop.getClock().getMonotonicNs())
                .maxDelayNs(directory.getOrderLimits().getMaxDelayNs());
    }

    private void answerGatewayQuery(int partition) {
        hasSentQuery = true;
        if (partition < partitions.size() && partitions.get(partition).hasResponsivePrimary()) {
            connection.append(new GatewayOfferEncoder());
            getRedirector().onOffer(account.session());
        }
    }

    private void forwardOpenOrdersQuery(Frame frame) {
        OpenOrdersQueryDecoder query = frame.decode(new OpenOrdersQueryDecoder());
        if (query.session() != 0) {
            throw new ProtocolException("unexpected message type " + frame.getType() + ": it has session "
                    + query.session() + ", and only a gateway may set that field");
        }
        if (query.partition() >= partitions.size()) {
            throw new ProtocolException(
                    "OpenOrdersQuery has partition " + query.partition() + ", expected less than " + partitions.size());
        }
        if (directory.getPolicy(account.member()).admitQuery(loop.getNowNs())) {
            partitions.get(query.partition()).forwardOpenOrdersQuery(query, account.session(), connection);
        }
    }

    private void confirmRoute(Frame frame) {
        FixSymbolRouteDecoder route = frame.decode(new FixSymbolRouteDecoder());
        if (directory.findPartition(route.symbol()) == route.partition()
                && partitions.get(route.partition()).hasSymbol(route.symbol())) {
            connection.appendFrames(frame.getBuffer(), frame.getOffset(), frame.getLength());
        }
    }

    private void closeLogin() {
        if (login != null) {
            if (login.isAccepted()) {
                findSentReports().ifPresent(sent -> connections.onLoginClosed(account.session(), sent));
            }
            isLoginClosed = true;
            login.close();
        }
    }
}
