package com.wakefield.wex.gateway.session;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.gateway.forwarding.LoginId;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.forwarding.RequestRouter;
import com.wakefield.wex.gateway.forwarding.SessionRoute;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.reports.RequestMeter.LoginMeter;
import com.wakefield.wex.gateway.reports.SentReports;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.PartitionLists;
import com.wakefield.wex.protocol.codec.FixPartitionMassCancelDecoder;
import com.wakefield.wex.protocol.codec.GatewayQueryEncoder;
import com.wakefield.wex.protocol.codec.LoginAcceptedEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.MoveSessionEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One login of a session, from its Login message until its connection closes. Once its resume positions have proved
 * valid, the login is journaled in every partition, where it fences the session's older connections and sets its grace
 * period. It is accepted once the partitions that are up have confirmed it. The others follow, unless its connection
 * closes first.
 */
public final class MemberLogin {

    private enum Phase {
        CHECKING_POSITIONS,
        AWAITING_CONFIRMATIONS,
        ACCEPTED
    }

    private final EventLoop loop;
    private final MemberConnection member;
    private final boolean isTrading;
    private final List<PartitionClient> partitions;
    private final LoginId id;
    private final int gracePeriodMs;
    private final long highestSentOrderId;
    private final boolean predatesConfirmations;
    private final boolean predatesClientIds;
    private final short flags;
    private final ReplayStart replayStart;
    private final long startNs;
    private final LoginMeter meter;
    private final LoginStreams streams;
    private final MemberOutput output;
    private final SessionRoute[] routes;
    private final ResumeCheck[] resumeChecks;

    /** By partition. They precede a login that must not displace another, so that a refusal has no effect anywhere. */
    private final LoginProbe[] inUseProbes;

    /** By partition. They follow a login that is not confirmed in time, and show whether it never will be. */
    private final LoginProbe[] effectProbes;

    /** By partition, the applied position of the status that confirmed this login. */
    private final long[] loginPositions;

    private final RequestRouter requestRouter;
    private final Timer pollTimer;
    private Phase phase = Phase.CHECKING_POSITIONS;
    private long phaseDeadlineNs;
    private long requestCount;
    private int higherLoginNumber;

    MemberLogin(
            EventLoop loop,
            Directory directory,
            List<PartitionClient> partitions,
            MemberConnection member,
            LoginMeter meter,
            LoginDecoder login,
            int gracePeriodMs) {
        Account account = member.getAccount();
        this.loop = loop;
        this.member = member;
        this.meter = meter;
        this.isTrading = account.protocol().isTrading();
        this.partitions = partitions;
        this.id = new LoginId(
                account.session(), login.loginNumber(), loop.getRandom().nextLong(1, Long.MAX_VALUE), login.clientId());
        this.gracePeriodMs = gracePeriodMs;
        this.highestSentOrderId = login.highestSentOrderId();
        this.predatesConfirmations = login.actingVersion() < LoginDecoder.highestSentOrderIdSinceVersion();
        this.predatesClientIds = login.actingVersion() < LoginDecoder.clientIdSinceVersion();
        this.flags = login.loginFlags();
        this.replayStart = login.replayStart();
        this.startNs = loop.getNowNs();
        this.streams = new LoginStreams(loop, member, login.replayStart(), partitions.size());
        this.output = new MemberOutput(loop, member.getConnection(), id.session(), meter, streams::resumeStreams);
        this.routes = new SessionRoute[partitions.size()];
        this.resumeChecks = new ResumeCheck[partitions.size()];
        this.inUseProbes = new LoginProbe[partitions.size()];
        this.effectProbes = new LoginProbe[partitions.size()];
        this.loginPositions = new long[partitions.size()];
        this.phaseDeadlineNs = startNs + Timeouts.DEFAULTS.settlingTimeNs();
        this.requestRouter =
                new RequestRouter(loop, directory, account, id.number(), output, routes, member.getCodecs());
        this.pollTimer = loop.createTimer(this::poll);
        pollTimer.scheduleRepeating(Timeouts.DEFAULTS.heartbeatIntervalNs());
        int memberSessionCount = directory.countTradingSessions(account.member());
        partitions.forEach(partition -> addPartition(partition, memberSessionCount));
        member.getRedirector().addLogin(this);
        advancePhase();
    }

    LoginId getId() {
        return id;
    }

    long getRequestCount() {
        return requestCount;
    }

    long getStartNs() {
        return startNs;
    }

    /** Handles a request, which may have waited in the member's socket since {@code arrivalNs}. */
    void onRequest(OrderRequestDecoder message, long arrivalNs, long queueStartNs) {
        requestCount++;
        meter.onRequest(message.request(), arrivalNs);
        requestRouter.route(message, arrivalNs, queueStartNs);
    }

    void onPartitionMassCancel(FixPartitionMassCancelDecoder message, long arrivalNs) {
        requestRouter.routePartitionMassCancel(message, arrivalNs);
    }

    long getHeldBytes() {
        long heldBytes = streams.getHeldBytes();
        for (SessionRoute route : routes) {
            heldBytes += route.getPendingBytes();
        }
        return heldBytes;
    }

    boolean isAccepted() {
        return phase == Phase.ACCEPTED;
    }

    SentReports copySentReports() {
        return streams.copySentReports();
    }

    void trimBuffers() {
        for (SessionRoute route : routes) {
            route.trimBuffers();
        }
    }

    public boolean hasWaitingInput(int partition) {
        return routes[partition].hasWaitingInput();
    }

    boolean awaitsAnswer() {
        return Arrays.stream(routes).anyMatch(SessionRoute::awaitsAnswer);
    }

    /** Returns whether the member can look for a better gateway while it trades through this one. */
    public boolean forwardsQueries() {
        return phase == Phase.ACCEPTED && member.forwardsQueries();
    }

    boolean canMove() {
        return phase == Phase.ACCEPTED && member.getConnection().getProtocolVersion() >= MemberConnection.MOVE_VERSION;
    }

    void sendMoveRequest(Endpoint target) {
        byte[] text = target.toString().getBytes(StandardCharsets.UTF_8);
        member.getConnection().append(new MoveSessionEncoder(), new UnsafeBuffer(text), 0, text.length);
    }

    void sendGatewayQuery(int missingPartition) {
        member.getConnection().append(new GatewayQueryEncoder()).partition(missingPartition);
    }

    void disconnect(String cause) {
        output.disconnect(cause);
    }

    void close() {
        pollTimer.cancel();
        member.getRedirector().removeLogin(this);
        Arrays.stream(routes).forEach(SessionRoute::close);
        for (PartitionClient partition : partitions) {
            boolean isConfirmed = routes[partition.getIndex()].isConfirmed();
            partition.getLogins().closeLogin(id, isConfirmed);
            if (!isConfirmed && isTrading && predatesConfirmations && isAccepted() && !member.isRejected()) {
                partition.getLogins().submitClosedLogin(encodeInput(partition, 0));
            }
        }
        streams.close();
    }

    private void addPartition(PartitionClient partition, int memberSessionCount) {
        int index = partition.getIndex();
        routes[index] = new SessionRoute(loop, partition, output, id, !predatesConfirmations, memberSessionCount);
        partition.getLogins().addConnectedLogin(id, refusal -> onSessionInUse(partition, refusal));
        inUseProbes[index] = new LoginProbe(partition, id, LoginFlags.REJECT_IF_IN_USE);
        effectProbes[index] = new LoginProbe(partition, id, LoginFlags.NONE);
        ReportStream ownStream = streams.addStream(
                partition, output, id.session(), (stream, status) -> onOwnStatus(index, stream, status));
        resumeChecks[index] = new ResumeCheck(partition, ownStream, member.getResumePositions(), id, predatesClientIds);
        if (!isTrading) {
            List<Integer> sessions = new ArrayList<>(member.getReadableSessions());
            sessions.addAll(member.getResumePositions().listRemovedSessions(index));
            for (int session : sessions) {
                resumeChecks[index].addStream(streams.addStream(
                        partition, output, session, (stream, status) -> onCopiedStatus(index, stream, status)));
            }
        }
    }

    // A status with a lower login number comes from a replica that has not applied this login yet.
    private void onOwnStatus(int partition, ReportStream stream, SessionStatusDecoder status) {
        boolean isConfirmed = routes[partition].isConfirmed();
        boolean isStale = status.loginToken() != id.token() && status.loginNumber() >= id.number();
        // Once it knows the current number, such a client passes for the previous login's. So its positions come first.
        boolean defersStaleNumber = isStale && predatesClientIds && phase == Phase.CHECKING_POSITIONS;
        if (defersStaleNumber) {
            higherLoginNumber = Math.max(higherLoginNumber, status.loginNumber());
        }
        if (!isConfirmed && resumeChecks[partition].showsTakeover(status, id.clientId())) {
            member.reject(LoginRejectReason.SUPERSEDED, status.loginNumber());
        } else if (isStale && !defersStaleNumber) {
            member.reject(
                    isConfirmed ? LoginRejectReason.SUPERSEDED : LoginRejectReason.STALE_LOGIN_NUMBER,
                    status.loginNumber());
        } else if (!resumeChecks[partition].checkOwnStatus(status)) {
            rejectPosition(partition, stream, status.loginNumber());
        } else if (status.loginToken() == id.token() && !isConfirmed) {
            confirmPartition(partition, stream, status);
        } else if (status.loginToken() == id.token()) {
            routes[partition].onStatus(status);
        } else if (!isConfirmed && effectProbes[partition].precedes(status)) {
            disconnect("the login has had no effect in partition " + partition + "; log in again");
        }
        advancePhase();
    }

    private void onSessionInUse(PartitionClient partition, SessionInUseDecoder refusal) {
        if (refusal.currentLoginNumber() > 0) {
            partition.getLogins().submitInput(id, encodeInput(partition, refusal.currentLoginNumber()));
        } else if (Booleans.decode(refusal.isCertain())) {
            member.reject(LoginRejectReason.SESSION_IN_USE, 0);
        } else {
            disconnect("a primary does not know yet whether the session is in use");
        }
    }

    private void confirmPartition(int partition, ReportStream stream, SessionStatusDecoder status) {
        loginPositions[partition] = status.appliedPosition();
        if (isTrading) {
            meter.onLoginConfirmed(partition, status.lastReportSequence());
            openStream(partition, stream, status);
        } else {
            streams.requestStatuses(partitions.get(partition));
        }
        requestRouter.resolveCancels(partition);
        routes[partition].confirm(status);
    }

    /** A drop copy's resume position can be judged only by a replica that has applied all that preceded its login. */
    private void onCopiedStatus(int partition, ReportStream stream, SessionStatusDecoder status) {
        if (!resumeChecks[partition].checkCopiedStatus(stream, status)) {
            rejectPosition(partition, stream, id.number());
            return;
        }
        if (stream.isOpen() || !routes[partition].isConfirmed()) {
            return;
        }
        if (status.appliedPosition() >= loginPositions[partition]) {
            openStream(partition, stream, status);
        } else {
            stream.requestNewerStatus();
        }
    }

    private void openStream(int partition, ReportStream stream, SessionStatusDecoder status) {
        if (!streams.tryOpenStream(partition, stream, status)) {
            rejectPosition(partition, stream, id.number());
        }
    }

    /** A member's position may be wrong, but that of a FIX shard shows that the partition has lost saved entries. */
    private void rejectPosition(int partition, ReportStream stream, int loginNumber) {
        if (member.getAccount().protocol().isFix()) {
            int session = stream.getSession();
            partitions
                    .get(partition)
                    .sendSeenReport(
                            session,
                            member.getResumePositions().getLastSequence(session, partition, 0),
                            member.getResumePositions().getLastForkHistoryId());
        }
        member.reject(LoginRejectReason.INVALID_RESUME_POSITION, loginNumber);
    }

    private void poll() {
        if (phase == Phase.CHECKING_POSITIONS) {
            Arrays.stream(resumeChecks).forEach(ResumeCheck::poll);
        } else if (phase == Phase.ACCEPTED) {
            probeUnconfirmedPartitions();
        }
        advancePhase();
    }

    /** A primary's refusal can be lost with its link. */
    private void probeUnconfirmedPartitions() {
        for (PartitionClient partition : partitions) {
            if (!routes[partition.getIndex()].isConfirmed()) {
                pollTimer.schedule(Timeouts.DEFAULTS.settlingTimeNs());
                if (effectProbes[partition.getIndex()].poll()) {
                    streams.requestStatuses(partition);
                }
            }
        }
    }

    private boolean isChecked(int partition) {
        boolean isFree = !LoginFlags.rejectsIfInUse(flags) || inUseProbes[partition].pollPrimary();
        return isFree && resumeChecks[partition].isValid();
    }

    private void advancePhase() {
        if (!member.getConnection().isOpen() || member.isVerifyingConfig()) {
            return;
        }
        if (phase == Phase.CHECKING_POSITIONS && isPhaseComplete(this::isChecked)) {
            if (higherLoginNumber > 0) {
                member.reject(LoginRejectReason.STALE_LOGIN_NUMBER, higherLoginNumber);
                return;
            }
            phase = Phase.AWAITING_CONFIRMATIONS;
            phaseDeadlineNs = loop.getNowNs() + Timeouts.DEFAULTS.settlingTimeNs();
            partitions.forEach(partition -> partition.getLogins().submitInput(id, encodeInput(partition, 0)));
        }
        if (phase == Phase.AWAITING_CONFIRMATIONS && isPhaseComplete(index -> routes[index].isConfirmed())) {
            acceptLogin();
        }
    }

    private UnsafeBuffer encodeInput(PartitionClient partition, int displacedLoginNumber) {
        int index = partition.getIndex();
        ResumePositions positions = member.getResumePositions();
        int inputFlags = flags | resumeChecks[index].computeLoginFlags(replayStart);
        return id.encodeInput(input -> input.cancelOnDisconnectMs(gracePeriodMs)
                .openingLoginNumber(resumeChecks[index].getOpeningLoginNumber())
                .openingHistoryId(positions.getOpeningHistoryId(index))
                .displacedLoginNumber(displacedLoginNumber)
                .highestSentOrderId(highestSentOrderId)
                .loginFlags((short) inputFlags));
    }

    private boolean isPhaseComplete(IntPredicate hasAnswered) {
        // Each partition is tested, since that can start its probe.
        return partitions.stream()
                        .filter(partition -> !hasAnswered.test(partition.getIndex()) && !mayProceedWithout(partition))
                        .count()
                == 0;
    }

    /** A primary that responds but has not answered in time does not delay trading on the other partitions. */
    private boolean mayProceedWithout(PartitionClient partition) {
        return switch (partition.getLocator().getReachability()) {
            case REACHED ->
                !resumeChecks[partition.getIndex()].isReportMissing()
                        && !(phase == Phase.CHECKING_POSITIONS && LoginFlags.rejectsIfInUse(flags))
                        && loop.getNowNs() >= phaseDeadlineNs
                        && partition.getLocator().getReachedDurationNs() >= Timeouts.DEFAULTS.settlingTimeNs();
            case UNKNOWN -> false;
            case DOWN, PRESUMED_DOWN ->
                phase == Phase.CHECKING_POSITIONS
                        || !partition.getLocator().hasPrimary()
                        || loop.getNowNs() - startNs >= Timeouts.DEFAULTS.settlingTimeNs();
            case CUT_OFF ->
                member.getRedirector().hasReturned(this)
                        && partitions.stream().anyMatch(PartitionClient::hasResponsivePrimary);
        };
    }

    private void acceptLogin() {
        phase = Phase.ACCEPTED;
        pollTimer.cancel();
        if (!Arrays.stream(routes).allMatch(SessionRoute::isConfirmed)) {
            pollTimer.schedule(Timeouts.DEFAULTS.settlingTimeNs());
        }
        streams.onLoginAccepted();
        DirectBuffer unconfirmedPartitions = PartitionLists.encode(IntStream.range(0, routes.length)
                .filter(index -> !routes[index].isConfirmed())
                .toArray());
        member.getConnection()
                .append(new LoginAcceptedEncoder(), unconfirmedPartitions, 0, unconfirmedPartitions.capacity())
                .session(id.session())
                .partitionCount(partitions.size())
                .streamCount(partitions.size() * member.getReadableSessions().size());
    }
}
