package com.wakefield.wex.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.admin.site.SiteTokens;
import com.wakefield.wex.gateway.forwarding.RequestCodecs;
import com.wakefield.wex.gateway.reports.MergeBudget;
import com.wakefield.wex.gateway.reports.SentReports;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.node.ClientDrain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** The authenticated connections of a gateway. It bounds their number per account, and their memory in total. */
public final class MemberConnections {
    static final int MAX_COUNT_PER_ACCOUNT = 4;

    private static final long MEMORY_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** Each costs several cache misses, so thousands at once would delay orders by milliseconds. */
    private static final int CONNECTIONS_PER_CHECK_STEP = 256;

    private static final long TRIM_INTERVAL_NS = SECONDS.toNanos(30);

    private final long maxTotalBufferedBytes;
    private final SessionRedirector redirector;
    private final BiConsumer<Integer, String> failureListener;
    private final BiConsumer<Integer, String> returnListener;
    private final RefusalVerifier refusalVerifier;
    private final RequestCodecs codecs = RequestCodecs.create();
    private final MergeBudget mergeBudget = new MergeBudget();
    private final Map<Integer, List<MemberConnection>> connectionsBySession = new HashMap<>();
    private final Set<MemberConnection> connections = new LinkedHashSet<>();
    private final Set<MemberConnection> undrainedConnections = new LinkedHashSet<>();
    private final Map<Integer, SentReports> closedLoginsBySession = new HashMap<>();
    private final Timer checkStepTimer;
    private Iterator<MemberConnection> uncheckedConnections = Collections.emptyIterator();
    private long checkedBytes;
    private SiteTokens siteTokens = SiteTokens.NONE;

    public MemberConnections(
            EventLoop loop,
            long maxTotalBufferedBytes,
            RefusalVerifier refusalVerifier,
            SessionRedirector redirector,
            BiConsumer<Integer, String> failureListener,
            BiConsumer<Integer, String> returnListener) {
        this.refusalVerifier = refusalVerifier;
        this.maxTotalBufferedBytes = maxTotalBufferedBytes;
        this.redirector = redirector;
        this.failureListener = failureListener;
        this.returnListener = returnListener;
        this.checkStepTimer = loop.createTimer(this::continueMemoryCheck);
        loop.createTimer(this::startMemoryCheck).scheduleRepeating(MEMORY_CHECK_INTERVAL_NS);
        loop.createTimer(() -> connections.forEach(MemberConnection::trimBuffers))
                .scheduleRepeating(TRIM_INTERVAL_NS);
    }

    RefusalVerifier getRefusalVerifier() {
        return refusalVerifier;
    }

    SiteTokens getSiteTokens() {
        return siteTokens;
    }

    public void setSiteTokens(SiteTokens siteTokens) {
        this.siteTokens = siteTokens;
    }

    public SessionRedirector getRedirector() {
        return redirector;
    }

    /** {@code endpoint} is the member's own text. */
    void onGatewayFailure(int session, String endpoint) {
        failureListener.accept(session, endpoint);
    }

    void onReturnRequest(int session, String endpoint) {
        returnListener.accept(session, endpoint);
    }

    /** Leaves out the connections of sessions that are logged in at another gateway. */
    public long getMemberCount() {
        return connections.stream()
                .filter(connection -> !connection.isSecondary())
                .count();
    }

    RequestCodecs getCodecs() {
        return codecs;
    }

    MergeBudget getMergeBudget() {
        return mergeBudget;
    }

    public int getCount() {
        return connections.size();
    }

    /** Leaves out the connections of FIX gateways, which outlast their members'. */
    public long getNativeCount() {
        return connections.stream()
                .filter(connection -> !connection.getAccount().protocol().isFix() && !connection.isSecondary())
                .count();
    }

    /** Always admits {@code added}: the older connections of its account may be those of a host that has failed. */
    void add(MemberConnection added) {
        List<MemberConnection> accountConnections = getAccountConnections(added);
        if (accountConnections.size() == MAX_COUNT_PER_ACCOUNT) {
            MemberConnection evicted = accountConnections.stream()
                    .filter(connection -> !connection.hasLogin())
                    .findFirst()
                    .orElse(accountConnections.get(0));
            evict(evicted, "this account has more than " + MAX_COUNT_PER_ACCOUNT + " connections to this gateway");
        }
        accountConnections.add(added);
        connections.add(added);
        undrainedConnections.add(added);
    }

    void remove(MemberConnection connection) {
        getAccountConnections(connection).remove(connection);
        connections.remove(connection);
        undrainedConnections.remove(connection);
    }

    void onLoginClosed(int session, SentReports sent) {
        closedLoginsBySession.put(session, sent);
    }

    /** Returns the backlog of each native login, and of each account's last login that has closed. */
    public List<Backlog> listBacklogs(List<StreamEnd> ends) {
        Map<Integer, List<StreamEnd>> endsBySession = ends.stream().collect(groupingBy(StreamEnd::session));
        List<Backlog> backlogs = new ArrayList<>();
        closedLoginsBySession.values().forEach(sent -> backlogs.add(sent.computeBacklog(endsBySession, false)));
        for (MemberConnection connection : connections) {
            connection.findBacklog(endsBySession).ifPresent(backlogs::add);
        }
        return backlogs;
    }

    public void onDirectoryChange() {
        connections.forEach(MemberConnection::onDirectoryChange);
    }

    public void disconnectAll(ClientDrain drain) {
        drain.disconnectClients(undrainedConnections, (member, cause) -> {
            undrainedConnections.remove(member);
            member.disconnectGracefully(cause);
        });
    }

    private List<MemberConnection> getAccountConnections(MemberConnection connection) {
        return connectionsBySession.computeIfAbsent(connection.getAccount().session(), session -> new ArrayList<>());
    }

    private void startMemoryCheck() {
        if (!uncheckedConnections.hasNext()) {
            uncheckedConnections = new ArrayList<>(connections).iterator();
            checkedBytes = 0;
            continueMemoryCheck();
        }
    }

    private void continueMemoryCheck() {
        for (int count = 0; count < CONNECTIONS_PER_CHECK_STEP && uncheckedConnections.hasNext(); count++) {
            MemberConnection connection = uncheckedConnections.next();
            checkedBytes += connection.getBufferedBytes();
            // The limit counts only contents, so a buffer must not outlast them for long.
            connection.getConnection().trimOutputBuffer();
        }
        if (uncheckedConnections.hasNext()) {
            checkStepTimer.schedule(1);
        } else if (checkedBytes > maxTotalBufferedBytes) {
            enforceMemoryLimit();
        }
    }

    private void enforceMemoryLimit() {
        long totalBytes = connections.stream()
                .mapToLong(MemberConnection::getBufferedBytes)
                .sum();
        while (totalBytes > maxTotalBufferedBytes && !connections.isEmpty()) {
            MemberConnection largest =
                    Collections.max(connections, Comparator.comparingLong(MemberConnection::getBufferedBytes));
            long bufferedBytes = largest.getBufferedBytes();
            totalBytes -= bufferedBytes;
            evict(
                    largest,
                    "this gateway buffers more than " + maxTotalBufferedBytes
                            + " bytes, and this connection has the most: " + bufferedBytes
                            + " bytes of unread reports and held requests");
        }
    }

    private void evict(MemberConnection connection, String cause) {
        remove(connection);
        connection.getConnection().disconnect(DisconnectReason.LIMIT_EXCEEDED, cause);
    }
}
