package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.StreamPositions;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.FixAccountInputDecoder;
import com.wakefield.wex.protocol.codec.FixAliasInputDecoder;
import com.wakefield.wex.protocol.codec.FixCaughtUpInputDecoder;
import com.wakefield.wex.protocol.codec.FixConfirmationInputDecoder;
import com.wakefield.wex.protocol.codec.FixDisconnectInputDecoder;
import com.wakefield.wex.protocol.codec.FixFirstRestartDecoder;
import com.wakefield.wex.protocol.codec.FixLinkInputDecoder;
import com.wakefield.wex.protocol.codec.FixListStepInputDecoder;
import com.wakefield.wex.protocol.codec.FixLogoffInputDecoder;
import com.wakefield.wex.protocol.codec.FixLookupInputDecoder;
import com.wakefield.wex.protocol.codec.FixReplayedInputDecoder;
import com.wakefield.wex.protocol.codec.FixReportInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRestoreInputDecoder;
import com.wakefield.wex.protocol.codec.FixRestrictInputDecoder;
import com.wakefield.wex.protocol.codec.FixRouteInputDecoder;
import com.wakefield.wex.protocol.codec.FixSegmentsInputDecoder;
import com.wakefield.wex.protocol.codec.FixSessionInputDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.protocol.codec.FixStartDayInputDecoder;
import com.wakefield.wex.protocol.codec.FixUpgradeInputDecoder;
import com.wakefield.wex.protocol.codec.HistoryInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a FIX gateway shard. Its journal holds what members sent and what the partitions reported.
 * Sequence numbers, native IDs and every message to a member are derived from that, so they are the same on each node.
 */
public final class FixState implements StateMachine {

    /** Receives the effects of applied inputs. It must not append inputs during a call. */
    public interface Listener {
        /** {@code session} is about to store the reply to a Logon, which may be a Logout, as {@code msgSeqNum}. */
        default void onLogonReply(SessionState session, long msgSeqNum) {}

        /** {@code session} has stored a message. */
        default void onMessage(SessionState session) {}

        /** A FixRequestInput is about to be applied. */
        default void onRequestInput() {}

        /** {@code request} has become pending. {@code firstLoginNumber} is 0 unless it is a mass cancel. */
        default void onRequest(
                SessionState session, RequestDecoder request, Attributes attributes, int firstLoginNumber) {}

        /** {@code request} has waited for the replay of {@code partition}, which has ended. */
        default void onPartitionMassCancel(
                SessionState session, RequestDecoder request, int firstLoginNumber, int partition) {}

        /** {@code session} has deferred an input until a {@link RefusedClOrdIdSearch}. */
        default void onDeferredInput(SessionState session) {}

        /** {@code session} needs a FixListStepInput. */
        default void onListRequest(SessionState session) {}

        /** The grace period of {@code session} had run for {@code elapsedNs} when this input was appended. */
        default void onLogoff(SessionState session, long elapsedNs) {}

        /** A FixReportInput for session {@code receiver} is about to be applied. */
        default void onReportInput(int receiver) {}

        /** A cancel of {@code session} has been refused. */
        default void onCancelRefused(SessionState session) {}

        /** A request has been answered with busy. */
        default void onBusyReply() {}

        /** {@code session} has a new native login number. */
        default void onLoginNumber(SessionState session) {}

        /** {@code session} has rewound a stream, and needs a new native login. */
        default void onRewind(SessionState session) {}
    }

    /** What must not change while a journal is in use. */
    public record Day(int tradingDay, int shard, int shardCount, int partitionCount, int maxClOrdIdCount) {}

    private final Arena arena = new Arena();
    private final Int2ObjectHashMap<SessionState> sessionsById = new Int2ObjectHashMap<>();
    private final List<SessionState> sessions = new ArrayList<>();
    private final Outbox outbox = new Outbox(this);
    private final RequestProcessor requests = new RequestProcessor(this, outbox);
    private final ReportProcessor reports = new ReportProcessor(this, outbox, requests);
    private final HeldCancelProcessor heldCancels = new HeldCancelProcessor(this, requests);
    private final LookupProcessor lookups = new LookupProcessor(this, requests);
    private final ListProcessor lists = new ListProcessor(outbox);
    private final InputHandler inputHandler = this::onInput;
    private final Frame inputFrame = new Frame();
    private final Frame payloadFrame = new Frame();
    private final FixRequestInputDecoder requestInput = new FixRequestInputDecoder();
    private final FixReportInputDecoder reportInput = new FixReportInputDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private Listener listener = new Listener() {};
    private @Nullable SessionState inputSession;
    private long allocatedBytesAtSelection;
    private Day day = new Day(0, 0, 0, 0, 0);
    private FixFormat format = FixFormat.CURRENT;
    private FixFormat firstFormat = FixFormat.CURRENT;
    private int pendingRequestCount;
    private long dayStartNs;
    private long restartNs;
    private long hashSeed;
    private long stateHash;
    private boolean followsLostJournal;
    private boolean followsRestore;
    private boolean requiresJournalReplay;

    /** Returns the journal's day, whose {@code tradingDay} is 0 until it has started. */
    public Day getDay() {
        return day;
    }

    /** Returns the wall clock time at which the trading day started. */
    public long getDayStartNs() {
        return dayStartNs;
    }

    /** Returns the rules by which the next input is applied. */
    public FixFormat getFormat() {
        return format;
    }

    /**
     * Returns whether the partitions run this journal's mass cancels with a Side. If it began in an earlier format,
     * they may have short sales without their mark, so the {@link SideCancelProcessor} does.
     */
    public boolean forwardsSideMasks() {
        return !firstFormat.isBefore(FixFormat.V6);
    }

    /** Returns the number of unanswered requests of all sessions. */
    public int getPendingRequestCount() {
        return pendingRequestCount;
    }

    public @Nullable SessionState findSession(int session) {
        return sessionsById.get(session);
    }

    /** Returns the highest session of the journal, or 0. */
    public int getHighestSession() {
        return sessions.stream().mapToInt(SessionState::getSession).max().orElse(0);
    }

    public long getNativeMemoryBytes() {
        return arena.getUsedBytes();
    }

    public void setListener(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void apply(LogRecord entry, OutputAppender output) {
        outbox.startEntry(entry.getTimestampNs(), output);
        entry.forEachInput(inputFrame, inputHandler);
        stateHash = LongTable.mixBits(stateHash + outbox.getEntryChecksum());
    }

    @Override
    public long getStateHash() {
        return stateHash;
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(FixFormat.CURRENT.getVersion());
        output.writeInt(format.getVersion());
        for (int value :
                new int[] {day.tradingDay, day.shard, day.shardCount, day.partitionCount, day.maxClOrdIdCount}) {
            output.writeInt(value);
        }
        output.writeLong(dayStartNs);
        output.writeLong(hashSeed);
        output.writeLong(stateHash);
        output.writeBoolean(followsLostJournal);
        output.writeBoolean(followsRestore);
        output.writeLong(restartNs);
        output.writeInt(firstFormat.getVersion());
        arena.writeTo(output);
        output.writeInt(sessions.size());
        for (SessionState session : sessions) {
            output.writeInt(session.getSession());
            output.writeLong(session.getIdentity().memberId());
            output.writeBoolean(session.getIdentity().isDropCopy());
            session.writeTo(output);
        }
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        FixFormat snapshotFormat = FixFormat.getByVersion("the FIX gateway snapshot", input.readInt());
        format = snapshotFormat == FixFormat.V2 ? FixFormat.V2 : getJournalFormat(input.readInt());
        day = new Day(input.readInt(), input.readInt(), input.readInt(), input.readInt(), input.readInt());
        dayStartNs = input.readLong();
        hashSeed = input.readLong();
        stateHash = input.readLong();
        requiresJournalReplay = snapshotFormat != FixFormat.CURRENT;
        if (requiresJournalReplay) {
            return;
        }
        followsLostJournal = input.readBoolean();
        followsRestore = input.readBoolean();
        restartNs = input.readLong();
        firstFormat = getJournalFormat(input.readInt());
        arena.readFrom(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            SessionState session =
                    addSession(new SessionState.Identity(input.readInt(), input.readLong(), input.readBoolean()), 0);
            session.readFrom(input);
            pendingRequestCount += session.getPendingRequestCount();
        }
    }

    /** The earlier layouts lack the flags and final states of orders, the event index, and unconfirmed reports. */
    @Override
    public boolean requiresJournalReplay() {
        return requiresJournalReplay;
    }

    @Override
    public void close() {
        arena.close();
    }

    Arena getArena() {
        return arena;
    }

    Listener getListener() {
        return listener;
    }

    private void onInput(long timestampNs, Frame input) {
        dispatchInput(timestampNs, input);
        deselectSession();
    }

    private void deselectSession() {
        if (inputSession != null) {
            inputSession.memoryBytes += arena.getNetAllocatedBytes() - allocatedBytesAtSelection;
            pendingRequestCount += inputSession.getPendingRequestCount();
            inputSession = null;
        }
    }

    private void dispatchInput(long timestampNs, Frame input) {
        switch (input.getType()) {
            case FixRequestInputDecoder.TEMPLATE_ID -> onRequestInput(input);
            case FixReportInputDecoder.TEMPLATE_ID ->
                onReport(
                        input.decode(reportInput).session(),
                        wrapPayload(input, reportInput).decode(report));
            case FixSegmentsInputDecoder.TEMPLATE_ID -> onSegments(input);
            case HistoryInputDecoder.TEMPLATE_ID -> onHistory(timestampNs);
            case FixAliasInputDecoder.TEMPLATE_ID -> {
                FixAliasInputDecoder alias = input.decode(new FixAliasInputDecoder());
                SessionState session = selectSession(alias.session());
                if (!lookups.tryDefer(session, input)) {
                    requests.onAlias(session, alias);
                }
            }
            case FixLookupInputDecoder.TEMPLATE_ID -> {
                FixLookupInputDecoder result = input.decode(new FixLookupInputDecoder());
                lookups.onLookup(selectSession(result.session()), result);
            }
            case FixListStepInputDecoder.TEMPLATE_ID -> onListStep(input);
            case FixRouteInputDecoder.TEMPLATE_ID -> onRoute(input.decode(new FixRouteInputDecoder()));
            case FixSessionInputDecoder.TEMPLATE_ID -> onSessionInput(input);
            case FixLinkInputDecoder.TEMPLATE_ID -> onLink(input.decode(new FixLinkInputDecoder()));
            case FixCaughtUpInputDecoder.TEMPLATE_ID -> {
                FixCaughtUpInputDecoder caughtUp = input.decode(new FixCaughtUpInputDecoder());
                SessionState session = selectSession(caughtUp.session());
                reports.onCaughtUp(session, caughtUp.firstRequestId());
                heldCancels.onDayReplayed(session);
            }
            case FixReplayedInputDecoder.TEMPLATE_ID -> {
                FixReplayedInputDecoder replayed = input.decode(new FixReplayedInputDecoder());
                heldCancels.onPartitionReplayed(selectSession(replayed.session()), replayed.partition());
            }
            case FixConfirmationInputDecoder.TEMPLATE_ID -> {
                FixConfirmationInputDecoder confirmation = input.decode(new FixConfirmationInputDecoder());
                selectSession(confirmation.session())
                        .getMessageStore()
                        .getUnconfirmedReports()
                        .onConfirmation(confirmation.endPosition());
            }
            case FixLogoffInputDecoder.TEMPLATE_ID -> onLogoff(input.decode(new FixLogoffInputDecoder()), timestampNs);
            case FixDisconnectInputDecoder.TEMPLATE_ID ->
                requests.cancelAllOrders(selectSession(
                        input.decode(new FixDisconnectInputDecoder()).session()));
            case FixRestrictInputDecoder.TEMPLATE_ID ->
                selectSession(input.decode(new FixRestrictInputDecoder()).session())
                        .onRestriction();
            case FixAccountInputDecoder.TEMPLATE_ID ->
                onAccount(input.decode(new FixAccountInputDecoder()), timestampNs);
            case FixStartDayInputDecoder.TEMPLATE_ID ->
                onStartDay(input.decode(new FixStartDayInputDecoder()), timestampNs);
            case FixRestoreInputDecoder.TEMPLATE_ID -> {
                followsRestore = true;
                sessions.forEach(session -> session.onRestore(timestampNs));
            }
            case FixUpgradeInputDecoder.TEMPLATE_ID ->
                onUpgrade(getJournalFormat(
                        input.decode(new FixUpgradeInputDecoder()).formatVersion()));
            default -> throw input.createUnexpectedTypeException();
        }
    }

    private void onLogoff(FixLogoffInputDecoder input, long timestampNs) {
        SessionState session = selectSession(input.session());
        if (session.gracePeriodStartNs == 0) {
            session.gracePeriodStartNs = timestampNs - input.elapsedNs();
        }
        session.getMessageStore().getUnconfirmedReports().onLogoff();
        listener.onLogoff(session, input.elapsedNs());
    }

    private void onRoute(FixRouteInputDecoder input) {
        selectSession(input.session()).routes.addRoute(input.route());
    }

    private void onRequestInput(Frame input) {
        SessionState session = selectSession(input.decode(requestInput).session());
        listener.onRequestInput();
        session.nextInboundSeqNum = requestInput.msgSeqNum() + 1;
        if (RequestParser.isListRequest((char) requestInput.msgType())) {
            session.getListRequests().inputs.add(input);
            listener.onListRequest(session);
        } else if (!lookups.tryDefer(session, input)) {
            requests.onRequest(session, requestInput);
        }
    }

    private void onListStep(Frame input) {
        SessionState session =
                selectSession(input.decode(new FixListStepInputDecoder()).session());
        lists.runStep(session, input);
        if (!session.getListRequests().isEmpty()) {
            listener.onListRequest(session);
        }
    }

    private void onHistory(long timestampNs) {
        if (day.tradingDay != 0) {
            restartNs = timestampNs;
            sessions.forEach(session -> session.skipOwnExecIds(timestampNs));
        }
    }

    private void onSegments(Frame input) {
        FixSegmentsInputDecoder segments = input.decode(new FixSegmentsInputDecoder());
        SessionState session = selectSession(segments.session());
        Frame payload = wrapPayload(input, segments);
        if (payload.getType() == FixFirstRestartDecoder.TEMPLATE_ID) {
            session.restarts.onFirstRestart(payload.decode(new FixFirstRestartDecoder()));
        } else {
            session.restarts.onSegments(outbox, session, payload, session.replaceAnnouncedHistory(payload), restartNs);
        }
    }

    private Frame wrapPayload(Frame input, MessageDecoderFlyweight decoder) {
        return payloadFrame.setVersion(input.getVersion()).wrap(input.getBuffer(), input.getPayloadOffset(decoder));
    }

    /**
     * A report of a FIX session takes effect there first, whichever login delivers it. Its drop copies then refer to
     * that session's message, which has the ClOrdID.
     */
    private void onReport(int receiver, ReportDecoder payload) {
        listener.onReportInput(receiver);
        if (requireNonNull(findSession(receiver)).awaitsLogin) {
            return;
        }
        if (RemovedStreams.isNotice(payload)) {
            SessionState dropCopy = requireNonNull(findSession(receiver));
            applyReport(receiver, RemovedStreams.numberNotice(payload, dropCopy, findSession(payload.session())));
            RemovedStreams.resetPosition(payload, dropCopy);
        } else {
            applyReport(receiver, payload);
        }
    }

    private void applyReport(int receiver, ReportDecoder payload) {
        backdateDayStart(receiver, payload);
        reports.setFollowsRestart(requireNonNull(findSession(receiver)).restarts.followsRestart(payload));
        SessionState source = payload.session() == receiver ? null : findSession(payload.session());
        // The source is behind only if it was created after the drop copy had begun to read it. It is another member's
        // only if its account was lost, and a native one has got its number.
        if (source == null
                || format.isBefore(FixFormat.V4)
                || (!format.isBefore(FixFormat.V6) && !source.dropCopies.contains(findSession(receiver)))
                || source.getLastSequence(payload)
                        < requireNonNull(findSession(receiver)).getLastSequence(payload)) {
            reports.onReport(selectSession(receiver), payload);
        } else {
            reports.onReport(selectSession(payload.session()), payload);
            reports.copyReport(source, selectSession(receiver), payload);
            source.adoptHistory(selectSession(receiver), payload);
        }
        SessionState session = selectSession(receiver);
        session.adoptHistory(session, payload);
    }

    /** A journal that has replaced a lost one without a recovery starts later than the day's first reports. */
    private void backdateDayStart(int receiver, ReportDecoder report) {
        if (report.reportSequence() != 0
                && report.session() == receiver
                && !requireNonNull(findSession(receiver)).hasReplayedDay
                && !format.isBefore(FixFormat.V6)) {
            dayStartNs = Math.min(dayStartNs, report.timestampNs());
        }
    }

    private void onUpgrade(FixFormat newFormat) {
        for (SessionState session : sessions) {
            if (format == FixFormat.V2 && newFormat == FixFormat.V3) {
                session.getMessageStore().discardUnconfirmedReports();
            } else if (format.isBefore(FixFormat.V4) && !newFormat.isBefore(FixFormat.V4)) {
                session.dropCopies.forEach(dropCopy -> skipCopiedEvents(session, dropCopy));
                for (String text : session.missedNews) {
                    outbox.sendReport(session, SessionMessages.createMessage(FIX44MsgTypes.News, text), true);
                }
                session.missedNews.clear();
            }
        }
        format = newFormat;
    }

    /** The earlier formats have copied each event when {@code source} got it, if {@code dropCopy} existed by then. */
    private static void skipCopiedEvents(SessionState source, SessionState dropCopy) {
        for (StreamPosition end : source.streamPositions.toList()) {
            boolean hasMissedEvents = dropCopy.missedEnds.get(end.session(), end.partition()) > 0;
            StreamPositions positions = hasMissedEvents ? dropCopy.rereadEnds : dropCopy.streamPositions;
            positions.set(end.session(), end.partition(), end.lastReportSequence());
        }
    }

    private void onSessionInput(Frame frame) {
        FixSessionInputDecoder input = frame.decode(new FixSessionInputDecoder());
        SessionState session = selectSession(input.session());
        session.nextInboundSeqNum = input.nextInboundSeqNum();
        if (frame.getPayloadLength(input) == 0) {
            return;
        }
        FixSessionMessageDecoder message = wrapPayload(frame, input).decode(new FixSessionMessageDecoder());
        MessageStore store = session.getMessageStore();
        if (message.msgType() == FIX44MsgTypes.Logon) {
            boolean resetsSeqNum = Booleans.decode(message.resetSeqNum());
            listener.onLogonReply(session, resetsSeqNum ? 1 : store.getNextSeqNum());
            store.onLogon(resetsSeqNum, format);
            if (resetsSeqNum && format == FixFormat.V2) {
                session.events.clear();
                session.fills.clear();
            }
            session.cancelOnDisconnectMs = message.cancelOnDisconnectMs();
            session.gracePeriodStartNs = 0;
        } else if (SessionMessages.isLogonRefusal(message)) {
            listener.onLogonReply(session, store.getNextSeqNum());
        }
        outbox.send(session, payloadFrame);
        if (message.msgType() == FIX44MsgTypes.Logon) {
            session.restarts.onLogon(outbox, session, Booleans.decode(message.resetSeqNum()));
        }
    }

    private void onLink(FixLinkInputDecoder input) {
        SessionState session = selectSession(input.session());
        boolean isLoginNumberTaken =
                !session.hasReplayedDay && input.usedLoginNumber() >= Math.max(1, session.loginNumber);
        boolean skipsLogins =
                input.usedLoginNumber() > session.loginNumber || (isLoginNumberTaken && !format.isBefore(FixFormat.V4));
        session.hasLostHistory |= isLoginNumberTaken;
        session.loginNumber = Math.max(session.loginNumber, input.usedLoginNumber()) + 1;
        if (skipsLogins) {
            // The shard has lost its disks. A waiting mass cancel must cover the orders of the logins before that.
            session.pendingRequests.forEach(pending -> {
                if (session.pendingRequests.getFirstLoginNumber() != 0) {
                    session.pendingRequests.setFirstLoginNumber(session.loginNumber);
                }
            });
        }
        session.awaitsLogin = false;
        listener.onLoginNumber(session);
    }

    private void onAccount(FixAccountInputDecoder input, long timestampNs) {
        if (findSession(input.session()) != null) {
            return;
        }
        boolean isDropCopy = Booleans.decode(input.dropCopy());
        // Starting from the time keeps native order IDs and ExecIDs increasing even if all three nodes lose their
        // disks.
        long timeUs = NANOSECONDS.toMicros(timestampNs);
        SessionState session =
                addSession(new SessionState.Identity(input.session(), input.memberId(), isDropCopy), timeUs + 1);
        session.hasLostHistory = followsLostJournal;
        session.ownExecIdCount = format.isBefore(FixFormat.V4) ? 0 : timeUs;
        if (followsRestore && !format.isBefore(FixFormat.V6)) {
            // The lost entries may have created this session too.
            session.onRestore(timestampNs);
        }
        if (format.isBefore(FixFormat.V4)) {
            sessions.stream()
                    .filter(source -> source.dropCopies.contains(session))
                    .flatMap(source -> source.streamPositions.toList().stream())
                    .forEach(end -> session.missedEnds.set(end.session(), end.partition(), end.lastReportSequence()));
        }
    }

    private void onStartDay(FixStartDayInputDecoder input, long timestampNs) {
        format = getJournalFormat(input.formatVersion());
        firstFormat = format;
        day = new Day(
                input.tradingDay(), input.shard(), input.shardCount(), input.partitionCount(), input.maxClOrdIdCount());
        dayStartNs = input.dayStartNs() == 0 ? timestampNs : input.dayStartNs();
        hashSeed = input.hashSeed();
        followsLostJournal = Booleans.decode(input.followsLostJournal());
    }

    private SessionState addSession(SessionState.Identity identity, long firstRequestId) {
        SessionState session = new SessionState(arena, hashSeed, identity, firstRequestId);
        for (SessionState other : sessions) {
            addIfDropCopy(session, other);
            addIfDropCopy(other, session);
        }
        sessions.add(session);
        sessionsById.put(identity.session(), session);
        return session;
    }

    private static void addIfDropCopy(SessionState trading, SessionState candidate) {
        SessionState.Identity source = trading.getIdentity();
        SessionState.Identity copy = candidate.getIdentity();
        if (!source.isDropCopy() && copy.isDropCopy() && source.memberId() == copy.memberId()) {
            trading.dropCopies.add(candidate);
        }
    }

    /** Returns the session that is changed next. {@link #deselectSession} accounts for the change. */
    private SessionState selectSession(int session) {
        deselectSession();
        allocatedBytesAtSelection = arena.getNetAllocatedBytes();
        inputSession = requireNonNull(sessionsById.get(session));
        pendingRequestCount -= inputSession.getPendingRequestCount();
        return inputSession;
    }

    private static FixFormat getJournalFormat(int version) {
        return FixFormat.getByVersion("the FIX gateway journal", version);
    }
}
