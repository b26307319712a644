package com.wakefield.wex.simulator;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.simulator.cluster.ExpectedResults;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A member's trading session or drop copy, across the client processes that log in to it. */
public final class Member extends SupervisedProcess {
    private final SimulatedCluster cluster;
    private final Account account;
    private final long readableSessionCount;
    private final RandomGenerator random;
    private final RequestGenerator generator;
    private final List<RecordedSession> sessions = new ArrayList<>();
    private final long[] lastAcceptedOrderIds;
    private long highestSentOrderId;
    private @Nullable SimulatedProcess sessionProcess;
    private ReportListener reportListener = report -> {};

    Member(SimulatedCluster cluster, Account account) {
        super(cluster.getSimulation().getHost(account.credentials().username()));
        this.cluster = cluster;
        this.account = account;
        this.readableSessionCount = account.protocol().isTrading()
                ? 1
                : cluster.getConfig().getAccounts(AccessProtocol.NATIVE).stream()
                        .filter(trader -> trader.member().equals(account.member()))
                        .count();
        this.random = cluster.getSimulation().getRandom().split();
        this.generator = new RequestGenerator(random, cluster.getListings());
        this.lastAcceptedOrderIds = new long[cluster.getMonitors().size()];
    }

    RequestGenerator getGenerator() {
        return generator;
    }

    /** Returns the session of each process so far, oldest first. */
    List<RecordedSession> getSessions() {
        return sessions;
    }

    long getLastAcceptedOrderId(int partition) {
        return lastAcceptedOrderIds[partition];
    }

    void setReportListener(ReportListener listener) {
        reportListener = listener;
    }

    /** Sends {@code request} from the current process. Without one, the request is dropped. */
    void send(RequestDecoder request) {
        if (hasSession()) {
            RecordedSession session = getNewestSession();
            highestSentOrderId = Math.max(highestSentOrderId, request.orderId());
            getProcess().execute(() -> session.send(request));
        }
    }

    void sendRandomRequests(long requestCount) {
        for (long count = 0; count < requestCount; count++) {
            send(generator.drawRequest());
        }
    }

    /** Returns whether every request is answered and every report of the saved entries has arrived. */
    boolean isCaughtUp() {
        if (!hasSession()) {
            return false;
        }
        TradingSession session = getNewestSession().getSession();
        List<StreamPosition> positions = session.getStreamPositions().stream()
                .filter(position -> position.session() != StreamPosition.OTHER_SESSIONS)
                .toList();
        return session.isLoggedIn()
                && session.getUnansweredCount() == 0
                && positions.size() == cluster.getMonitors().size() * readableSessionCount
                && positions.stream().allMatch(this::isEndOfStream);
    }

    @Override
    public void onStart(SimulatedProcess process) {
        if (!isCurrent(process)) {
            return;
        }
        // A later process must be able to displace an earlier one.
        boolean isExclusive = sessions.isEmpty() && !account.protocol().isTrading();
        boolean resumes = !sessions.isEmpty() && random.nextBoolean();
        SessionOptions options = new SessionOptions(
                        cluster.drawEndpoints(NodeKind.GATEWAY, Service.ORDER),
                        account.credentials(),
                        cluster.getDay().tradingDay(),
                        random.nextInt(4) == 0 ? ReplayStart.LOGIN : ReplayStart.START_OF_DAY,
                        resumes ? getNewestSession().getSession().getStreamPositions() : List.of())
                .withHighestSentOrderId(highestSentOrderId)
                .withLoginFlags(isExclusive ? LoginFlags.REJECT_IF_IN_USE : LoginFlags.NONE);
        String historyName = getName() + "#" + sessions.size();
        sessions.add(new RecordedSession(cluster, process, historyName, account.session(), options, this::onReport));
        sessionProcess = process;
        process.setFailureHandler(failure -> onFailure(historyName, isExclusive, failure));
    }

    private boolean hasSession() {
        return sessionProcess != null && isCurrent(sessionProcess);
    }

    private RecordedSession getNewestSession() {
        return sessions.get(sessions.size() - 1);
    }

    private void checkWasSent(ReportDecoder answer) {
        if (sessions.stream().noneMatch(session -> session.hasSent(answer.requestId()))) {
            throw new AssertionError("no client of the session sent the request of " + answer);
        }
    }

    private boolean isEndOfStream(StreamPosition position) {
        ExpectedResults expected = cluster.getMonitor(position.partition()).getExpectedResults();
        return position.lastReportSequence() == expected.getLastReportSequence(position.session());
    }

    private void onReport(ReportDecoder report) {
        ExpectedResults expected = cluster.getMonitor(report.partition()).getExpectedResults();
        expected.checkReceivedReport(report);
        if (report.session() == account.session() && report.requestId() != 0) {
            checkWasSent(report);
            if (report.reportType() == ReportType.BUSY) {
                expected.checkBusyReport(report);
            }
        }
        RunLog.count(report.reportType().name());
        if (report.reportType() == ReportType.ACCEPTED) {
            lastAcceptedOrderIds[report.partition()] = report.orderId();
        }
        reportListener.onReport(report);
    }

    /** A delayed login of an earlier process can also take the session from a later one, which then starts again. */
    private void onFailure(String historyName, boolean isExclusive, RuntimeException failure) {
        String message = String.valueOf(failure.getMessage());
        if (sessions.size() == 1
                || !(message.contains("another login took over")
                        || (isExclusive && message.endsWith(TradingSession.SESSION_IN_USE_CAUSE)))) {
            throw new AssertionError(historyName + " failed: " + failure, failure);
        }
        RunLog.record(historyName, "client: superseded by another login");
        start();
    }
}
