package com.wakefield.wex.fix.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.connection.FixTls;
import com.wakefield.wex.fix.connection.ReadScheduler;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.fix.message.MessageReader;
import com.wakefield.wex.fix.message.MessageValidator;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.fix.state.StartDayInputs;
import com.wakefield.wex.fix.store.BlockLoader;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a shard's FIX sessions while this node is the primary of one epoch. */
public final class SessionServer implements FixState.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SessionServer.class);

    private static final String NO_DESCRIPTOR_TEXT =
            "the open file limit (ulimit -n) allows no further link to an order gateway";

    private final EventLoop loop;
    private final Replica<FixState> replica;
    private final FixState state;
    private final long dayKnownSinceNs;
    private final InputWriter inputs;
    private final ShardLimits limits;

    private final AdmissionControl admission;
    private final ReadScheduler readScheduler;
    private final FixCounters counters;
    private final BlockLoader blockLoader;
    private final ListStepScheduler listSteps;
    private final GracePeriodClock gracePeriodClock;
    private final GatewayQueryGroups queryGroups;
    private final Int2ObjectHashMap<ActiveSession> sessions = new Int2ObjectHashMap<>();
    private final Set<FixConnection> connections = new LinkedHashSet<>();
    private final UnauthenticatedConnections<FixConnection> unauthenticated =
            new UnauthenticatedConnections<>(FixConnection::disconnect);
    private final ArrayDeque<MessageSender> scheduledSenders = new ArrayDeque<>();
    // The session, request ID and wait of each order. Inputs cannot be appended while an entry is being applied.
    private final LongArrayQueue expiredOrders = new LongArrayQueue();
    // All connections share the codecs, which keeps their buffers in the processor's cache.
    private final MessageFormatter formatter;
    private final RequestParser requestParser;
    private final MessageValidator validator = new MessageValidator();
    private final MessageReader reader = new MessageReader();
    private FixDirectory directory;

    /** What a node keeps across its epochs. By the monotonic time {@code dayKnownSinceNs}, the day had started. */
    public record NodeServices(
            FixCounters counters,
            BlockLoader blockLoader,
            OrderLimits orderLimits,
            GracePeriodClock gracePeriodClock,
            long dayKnownSinceNs) {}

    /** Call this on becoming the serving primary, when every entry is applied. Starts the day if it is new. */
    public SessionServer(
            EventLoop loop,
            Replica<FixState> replica,
            FixDirectory directory,
            FixState.Day day,
            long maxStateBytes,
            NodeServices services) {
        this.loop = loop;
        this.replica = replica;
        this.state = replica.getStateMachine();
        this.dayKnownSinceNs = Math.min(services.dayKnownSinceNs(), loop.getNowNs());
        this.inputs = new InputWriter(replica);
        this.limits = new ShardLimits(state, maxStateBytes);
        this.admission = new AdmissionControl(loop, replica, services.orderLimits());
        this.readScheduler = new ReadScheduler(loop, admission::isBatchExpired);
        this.requestParser = new RequestParser(
                day.tradingDay(), symbol -> getDirectory().isListed(symbol), state.forwardsSideMasks());
        this.directory = directory;
        this.counters = services.counters();
        this.blockLoader = services.blockLoader();
        this.gracePeriodClock = services.gracePeriodClock();
        this.queryGroups = new GatewayQueryGroups(loop);
        this.listSteps = new ListStepScheduler(loop, this);
        this.formatter = new MessageFormatter(loop.getClock());
        state.setListener(this);
        if (state.getDay().tradingDay() == 0) {
            inputs.appendInput(StartDayInputs.encodeNewDay(day, loop.getRandom().nextLong()));
        } else if (state.getFormat() != FixFormat.CURRENT) {
            inputs.appendUpgrade();
        }
        resumeSessions();
    }

    public void accept(Socket socket, ArrivalEstimator arrivalEstimator, @Nullable FixTls tls) {
        FixConnection connection = new FixConnection(this, socket, arrivalEstimator, tls);
        connections.add(connection);
        unauthenticated.add(connection);
    }

    /** Adopts changed reference data. A session whose account has changed or gone is logged out. */
    public void setDirectory(FixDirectory newDirectory) {
        directory = newDirectory;
        sessions.values().forEach(ActiveSession::checkAccount);
        resumeSessions();
    }

    /** Sends the messages of the entries that were just applied, and returns a work count. */
    public int doWork() {
        admission.poll();
        while (!expiredOrders.isEmpty()) {
            inputs.appendBusyReport(
                    (int) expiredOrders.pollLong(), expiredOrders.pollLong(), (int) expiredOrders.pollLong());
        }
        int senderCount = scheduledSenders.size();
        for (int count = 0; count < senderCount; count++) {
            scheduledSenders.remove().sendMessages();
        }
        readScheduler.selectReaders();
        return senderCount + inputs.takeAppendedCount();
    }

    /** Polls the backlog of each session that has logged on today. */
    public List<Backlog> pollBacklogs(List<StreamEnd> ends) {
        Map<Integer, String> members = directory.mapMembersBySession();
        Map<String, List<StreamEnd>> endsByMember =
                ends.stream().collect(groupingBy(end -> members.getOrDefault(end.session(), "")));
        List<Backlog> backlogs = new ArrayList<>();
        for (ActiveSession session : sessions.values()) {
            Account account = session.getAccount();
            SessionState sessionState = state.findSession(account.session());
            if (sessionState != null) {
                List<StreamEnd> readableEnds = endsByMember.getOrDefault(account.member(), List.of()).stream()
                        .filter(end -> !account.protocol().isTrading() || end.session() == account.session())
                        .toList();
                backlogs.add(session.pollBacklog(sessionState, readableEnds));
            }
        }
        return backlogs;
    }

    /** Closes the connections without a Logout, which would need a MsgSeqNum that only the next primary can assign. */
    @Override
    public void close() {
        state.setListener(gracePeriodClock);
        listSteps.close();
        List.copyOf(connections).forEach(FixConnection::close);
        for (ActiveSession session : sessions.values()) {
            session.close();
            loop.getNetwork().releaseDescriptor();
        }
    }

    @Override
    public void onLogonReply(SessionState session, long msgSeqNum) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.onLogonReplyApplied(msgSeqNum);
            listSteps.addSession(session);
        }
    }

    @Override
    public void onMessage(SessionState session) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.scheduleSending();
        }
    }

    @Override
    public void onRequestInput() {
        admission.onRequestSaved();
    }

    @Override
    public void onRequest(SessionState session, RequestDecoder request, Attributes attributes, int firstLoginNumber) {
        ActiveSession active = sessions.get(session.getSession());
        boolean isCancel = Requests.isCancel(request.action());
        long waitNs = isCancel ? 0 : admission.measureSavedOrder();
        long deadlineNs = admission.getSavedDeadlineNs();
        long queuedNs = isCancel ? 0 : admission.admitSavedOrder(waitNs);
        if (queuedNs > OrderLimits.MAX_QUEUED_NS) {
            expiredOrders.addLong(session.getSession());
            expiredOrders.addLong(request.requestId());
            expiredOrders.addLong(Requests.toQueuedUs(queuedNs));
            counters.recordLocalBusyReply(session.getSession());
        } else if (active != null) {
            active.getLink().send(request, attributes, firstLoginNumber, Requests.toQueuedUs(waitNs), deadlineNs);
        }
    }

    @Override
    public void onPartitionMassCancel(
            SessionState session, RequestDecoder request, int firstLoginNumber, int partition) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.getLink().sendToPartition(request, firstLoginNumber, partition);
        }
    }

    @Override
    public void onDeferredInput(SessionState session) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.getLookups().schedule();
        }
    }

    @Override
    public void onListRequest(SessionState session) {
        listSteps.addSession(session);
    }

    @Override
    public void onLogoff(SessionState session, long elapsedNs) {
        gracePeriodClock.onLogoff(session, elapsedNs);
    }

    @Override
    public void onReportInput(int receiver) {
        ActiveSession active = sessions.get(receiver);
        if (active != null) {
            active.getLink().onReportSaved();
        }
    }

    @Override
    public void onCancelRefused(SessionState session) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.getReadThrottle().chargeMessages(1);
        }
    }

    @Override
    public void onBusyReply() {
        counters.busyCount++;
    }

    @Override
    public void onLoginNumber(SessionState session) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.getLink().connect();
        }
    }

    @Override
    public void onRewind(SessionState session) {
        ActiveSession active = sessions.get(session.getSession());
        if (active != null) {
            active.getLink().scheduleLogin();
        }
    }

    /** Returns the session of {@code account}, as which {@code connection} has authenticated. */
    ActiveSession openSession(Account account, FixConnection connection) {
        unauthenticated.remove(connection);
        SessionState sessionState = state.findSession(account.session());
        if (sessionState != null && !directory.ownsSession(account, sessionState)) {
            throw new ProtocolException("session " + account.session()
                    + " has had another member or protocol today; add an account with 'wex admin add-member'");
        }
        ActiveSession session = sessions.get(account.session());
        if (session == null && !loop.getNetwork().tryReserveDescriptor()) {
            throw new ProtocolException(NO_DESCRIPTOR_TEXT);
        }
        return session == null ? activateSession(account) : session;
    }

    void removeConnection(FixConnection connection) {
        connections.remove(connection);
        unauthenticated.remove(connection);
    }

    void schedule(MessageSender sender) {
        scheduledSenders.add(sender);
    }

    /** Returns the age of the trading day. A wall clock that is behind cannot make it less than this node has seen. */
    long getDayAgeNs() {
        return Math.max(loop.getClock().getWallClockNs() - state.getDayStartNs(), loop.getNowNs() - dayKnownSinceNs);
    }

    EventLoop getLoop() {
        return loop;
    }

    Replica<FixState> getReplica() {
        return replica;
    }

    /** Returns the applied state of a session whose creation is applied. */
    SessionState getState(Account account) {
        return requireNonNull(state.findSession(account.session()));
    }

    @Nullable
    ActiveSession findActiveSession(int session) {
        return sessions.get(session);
    }

    GatewayQueryGroups getQueryGroups() {
        return queryGroups;
    }

    GracePeriodClock getGracePeriodClock() {
        return gracePeriodClock;
    }

    BlockLoader getBlockLoader() {
        return blockLoader;
    }

    InputWriter getInputs() {
        return inputs;
    }

    AdmissionControl getAdmission() {
        return admission;
    }

    ReadScheduler getReadScheduler() {
        return readScheduler;
    }

    FixDirectory getDirectory() {
        return directory;
    }

    FixCounters getCounters() {
        return counters;
    }

    MessageFormatter getFormatter() {
        return formatter;
    }

    RequestParser getRequestParser() {
        return requestParser;
    }

    MessageReader getReader() {
        return reader;
    }

    MessageValidator getValidator() {
        return validator;
    }

    ShardLimits getLimits() {
        return limits;
    }

    /** Creates missing sessions, and activates those that have logged on today, whose orders may still trade. */
    private void resumeSessions() {
        for (Account account : directory.getAccounts()) {
            SessionState session = state.findSession(account.session());

            if (session == null && directory.isInShard(account)) {
                inputs.appendAccount(account, directory.getRules(account).getMemberId());
            } else if (session != null
                    && session.getLoginNumber() > 0
                    && directory.ownsSession(account, session)
                    && !sessions.containsKey(account.session())) {
                if (loop.getNetwork().tryReserveDescriptor()) {
                    activateSession(account);
                } else {
                    LOG.warn("cannot resume {}: {}", account.credentials(), NO_DESCRIPTOR_TEXT);
                }
            }
        }
    }

    private ActiveSession activateSession(Account account) {
        ActiveSession session = new ActiveSession(this, account, state.findSession(account.session()));
        sessions.put(account.session(), session);
        return session;
    }
}
