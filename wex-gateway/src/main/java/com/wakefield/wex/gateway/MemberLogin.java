package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.gateway.RequestMeter.LoginMeter;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginAcceptedEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One login of a session, from its Login message until its connection closes. The login is journaled in every
 * partition, where it fences the session's older connections. It is accepted once the partitions that are up have
 * confirmed it.
 */
final class MemberLogin {
    private static final long ACCEPT_POLL_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** A partition that seems to be up but has not confirmed by now does not delay trading on the others any longer. */
    private static final long CONFIRMATION_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final MemberConnection member;
    private final Account account;
    private final List<PartitionClient> partitions;
    private final int loginNumber;
    private final long loginToken;
    private final boolean startsAtLogin;
    private final LoginMeter meter;
    private final MemberOutput output;
    private final SessionRoute[] routes;
    private final RequestRouter requestRouter;
    private final List<RoutedStream> streams = new ArrayList<>();
    private final Timer acceptTimer;
    private final long acceptDeadlineNs;

    private record RoutedStream(ReportRouter router, ReportStream stream) {}

    MemberLogin(
            EventLoop loop,
            Directory directory,
            List<PartitionClient> partitions,
            MemberConnection member,
            LoginMeter meter,
            LoginDecoder login,
            int gracePeriodMs) {
        this.loop = loop;
        this.member = member;
        this.meter = meter;
        this.account = member.getAccount();
        this.partitions = partitions;
        this.loginNumber = login.loginNumber();
        this.loginToken = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        this.startsAtLogin = login.replayStart() == ReplayStart.LOGIN;
        this.output = new MemberOutput(loop, member.getConnection(), account.session(), meter, this::resumeStreams);
        this.routes = new SessionRoute[partitions.size()];
        this.requestRouter = new RequestRouter(loop, directory, account, loginNumber, output, routes);
        this.acceptDeadlineNs = loop.getNowNs() + CONFIRMATION_TIMEOUT_NS;
        this.acceptTimer = loop.createTimer(this::acceptIfConfirmed);
        acceptTimer.scheduleRepeating(ACCEPT_POLL_INTERVAL_NS);

        LoginInputEncoder encoder = new LoginInputEncoder();
        UnsafeBuffer loginInput = Frame.allocate(encoder);
        encoder.session(account.session())
                .loginNumber(loginNumber)
                .loginToken(loginToken)
                .cancelOnDisconnectMs(gracePeriodMs);
        for (PartitionClient partition : partitions) {
            if (gracePeriodMs != CancelOnDisconnect.OFF) {
                partition.setLoginConnected(loginToken, true);
            }
            routes[partition.getIndex()] = new SessionRoute(loop, partition, output, account.session(), loginInput);
            addStream(partition, account.session(), (stream, status) -> onOwnStatus(partition, stream, status));
        }
    }

    /** Handles a request, which may have waited in the member's socket since {@code arrivalNs}. */
    void onRequest(OrderRequestDecoder message, long arrivalNs) {
        meter.onRequest(message.request().requestId(), arrivalNs);
        requestRouter.route(message, arrivalNs);
    }

    long getHeldBytes() {
        long heldBytes = 0;
        for (SessionRoute route : routes) {
            heldBytes += route.getPendingBytes();
        }
        return heldBytes;
    }

    void trimBuffers() {
        for (SessionRoute route : routes) {
            route.trimBuffers();
        }
    }

    void close() {
        acceptTimer.cancel();
        Arrays.stream(routes).forEach(SessionRoute::close);
        partitions.forEach(partition -> partition.setLoginConnected(loginToken, false));
        streams.forEach(routed -> routed.router().removeStream(routed.stream()));
        streams.clear();
    }

    private void addStream(
            PartitionClient partition, int session, BiConsumer<ReportStream, SessionStatusDecoder> statusHandler) {
        ReportStream stream = new ReportStream(output, session, statusHandler);
        streams.add(new RoutedStream(partition.getReportRouter(), stream));
        partition.getReportRouter().addStream(stream);
    }

    private void resumeStreams() {
        streams.forEach(routed -> routed.router().resumeStream(routed.stream()));
    }

    // A status with a lower login number comes from a replica that has not applied this login yet.
    private void onOwnStatus(PartitionClient partition, ReportStream stream, SessionStatusDecoder status) {
        SessionRoute route = routes[partition.getIndex()];
        if (status.loginToken() != loginToken && status.loginNumber() >= loginNumber) {
            member.reject(
                    route.isConfirmed() ? LoginRejectReason.SUPERSEDED : LoginRejectReason.STALE_LOGIN_NUMBER,
                    status.loginNumber());
        } else if (status.loginToken() == loginToken && !route.isConfirmed()) {
            if (!account.protocol().isTrading()) {
                addDropCopyStreams(partition, status.appliedPosition());
            } else {
                meter.onLoginConfirmed(partition.getIndex(), status.lastReportSequence());
                openStream(partition, stream, status);
            }
            requestRouter.resolveCancels(partition.getIndex());
            route.confirm(status.highestOrderId());
            acceptIfConfirmed();
        }
    }

    /** A resume position can be judged only by a replica that has applied all that preceded {@code loginPosition}. */
    private void addDropCopyStreams(PartitionClient partition, long loginPosition) {
        for (int session : member.getReadableSessions()) {
            addStream(partition, session, (stream, status) -> {
                if (!stream.isOpen() && status.appliedPosition() >= loginPosition) {
                    openStream(partition, stream, status);
                } else if (!stream.isOpen()) {
                    stream.requestNewerStatus();
                }
            });
        }
    }

    private void openStream(PartitionClient partition, ReportStream stream, SessionStatusDecoder status) {
        long lastSeenSequence = member.getResumePositions()
                .getLastSequence(
                        stream.getSession(), partition.getIndex(), startsAtLogin ? status.lastReportSequence() : 0);
        if (lastSeenSequence > status.lastReportSequence()) {
            member.reject(LoginRejectReason.INVALID_RESUME_POSITION, loginNumber);
            return;
        }
        long lastReportSequence = status.lastReportSequence();
        long highestOrderId = status.highestOrderId();
        stream.open(
                lastSeenSequence + 1,
                nextSequence -> member.getConnection()
                        .append(new StreamOpenedEncoder())
                        .session(stream.getSession())
                        .partition(partition.getIndex())
                        .lastReportSequence(lastReportSequence)
                        .nextReportSequence(nextSequence)
                        .highestOrderId(highestOrderId));
    }

    private void acceptIfConfirmed() {
        boolean confirmed = partitions.stream()
                .allMatch(partition -> routes[partition.getIndex()].isConfirmed() || !partition.hasPrimary());
        if (acceptTimer.isScheduled() && (confirmed || loop.getNowNs() >= acceptDeadlineNs)) {
            acceptTimer.cancel();
            member.getConnection()
                    .append(new LoginAcceptedEncoder())
                    .session(account.session())
                    .partitionCount(partitions.size())
                    .streamCount(
                            partitions.size() * member.getReadableSessions().size());
        }
    }
}
