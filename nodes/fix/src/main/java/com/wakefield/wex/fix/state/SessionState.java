package com.wakefield.wex.fix.state;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.StreamPositions;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.orders.FillLog;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.fix.orders.SideCancels;
import com.wakefield.wex.fix.orders.UnresolvedAliases;
import com.wakefield.wex.fix.orders.UnsentCancels;
import com.wakefield.wex.fix.orders.UsedClOrdIds;
import com.wakefield.wex.fix.store.EventIndex;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.fix.store.Routes;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/** The replicated state of one FIX session. Only {@link FixState} changes it. */
public final class SessionState {
    /** The next inbound MsgSeqNum of a session whose numbers a restore has lost. Only a reset is not too low for it. */
    public static final long RESET_REQUIRED = Long.MAX_VALUE;

    /** How many of a session's closed orders a status request or a late cancel can still find. */
    private static final int RETAINED_CLOSED_ORDER_COUNT = 4_096;

    final UsedClOrdIds usedClOrdIds;
    final PendingRequests pendingRequests;
    final RefusedClOrdIds refusedClOrdIds;
    final UnresolvedAliases unresolvedAliases;
    final EventIndex events;
    final FillLog fills;
    final Routes routes;
    final SideCancels sideCancels;
    final PartitionRestarts restarts = new PartitionRestarts();
    final UnsentCancels unsentCancels = new UnsentCancels();
    final DeferredInputs deferredInputs = new DeferredInputs();
    final List<SessionState> dropCopies = new ArrayList<>();
    final StreamPositions streamPositions = new StreamPositions();
    /** The histories that the newest login was sent. One belongs to a position only once a report has followed it. */
    private final StreamPositions announcedHistories = new StreamPositions();

    /** Up to where a drop copy reads reports that it has already sent, after a recovery or an upgrade. */
    final StreamPositions rereadEnds = new StreamPositions();
    /** Up to where a drop copy of an earlier format lacks reports, because they preceded its creation. */
    final StreamPositions missedEnds = new StreamPositions();
    /** The Texts of the News that an earlier format has not sent to a drop copy. */
    final List<String> missedNews = new ArrayList<>();
    /** The partitions that have been replayed before {@link #hasReplayedDay}. */
    final BitSet replayedPartitions = new BitSet();

    long nextInboundSeqNum = 1;
    long unrecordedAliasCount;
    long extraClOrdIdCount;
    long ownExecIdCount;
    long gracePeriodStartNs;
    long lastCancelMemberTimeMs;
    long memoryBytes;
    int loginNumber;
    int cancelOnDisconnectMs;
    boolean exceededMemoryShare;
    /** Whether the partitions know logins of this session that the journal lacks. */
    boolean hasLostHistory;
    /** Whether the partitions have orders of a lost journal without the digests of their ClOrdIDs. */
    boolean hasUnrecoverableClOrdIds;
    /** Whether a login has replayed the streams of all partitions. */
    boolean hasReplayedDay;
    /** Whether a stream has been rewound since the newest login, whose reports are therefore ignored. */
    boolean awaitsLogin;

    private long memoryBytesAtRestriction;

    private final Arena arena;
    private final long hashSeed;
    private final Identity identity;
    private final MessageStore messageStore;
    private final ListRequests listRequests = new ListRequests();
    // A trading session has only its own table. A drop copy has one for each native session that it follows.
    private final Int2ObjectHashMap<OrderTable> ordersBySession = new Int2ObjectHashMap<>();

    /** Receives native requests. */
    public interface RequestHandler {
        /** {@code firstLoginNumber} is 0 unless the request is a mass cancel. */
        void onRequest(RequestDecoder request, int firstLoginNumber);
    }

    record Identity(int session, long memberId, boolean isDropCopy) {}

    SessionState(Arena arena, long hashSeed, Identity identity, long firstRequestId) {
        this.arena = arena;
        this.hashSeed = hashSeed;
        this.identity = identity;
        this.usedClOrdIds = new UsedClOrdIds(arena, hashSeed);
        this.pendingRequests = new PendingRequests(arena, hashSeed, firstRequestId);
        this.refusedClOrdIds = new RefusedClOrdIds(arena, hashSeed);
        this.unresolvedAliases = new UnresolvedAliases(arena, hashSeed);
        this.events = new EventIndex(arena, hashSeed);
        this.fills = new FillLog(arena, hashSeed);
        this.routes = new Routes(arena, hashSeed);
        this.sideCancels = new SideCancels(arena, hashSeed);
        this.messageStore = new MessageStore(arena, hashSeed);
    }

    public int getSession() {
        return identity.session();
    }

    public long getMemberId() {
        return identity.memberId();
    }

    public boolean isDropCopy() {
        return getIdentity().isDropCopy();
    }

    public long getNextInboundSeqNum() {
        return nextInboundSeqNum;
    }

    public MessageStore getMessageStore() {
        return messageStore;
    }

    public ListRequests getListRequests() {
        return listRequests;
    }

    /** Returns the routes of the session's requests, in the order of their numbers from 1. */
    public List<String> listRoutes() {
        return routes.listRoutes();
    }

    /** Returns the number of the newest native login, or 0 if the session has never logged on. */
    public int getLoginNumber() {
        return loginNumber;
    }

    /** Returns the grace period of the newest Logon, or 0. */
    public int getCancelOnDisconnectMs() {
        return cancelOnDisconnectMs;
    }

    /** Returns the wall clock time at which the grace period started, or 0 if it has not since the newest Logon. */
    public long getGracePeriodStartNs() {
        return gracePeriodStartNs;
    }

    /** Returns false while this trading session may have orders that its void reports have closed. */
    public boolean hasFinishedRecovery(int recoveryNumber, int partitionCount) {
        MutableBoolean hasOwnCancel = new MutableBoolean();
        pendingRequests.forEach(pending ->
                hasOwnCancel.value |= pending.request().action() == Action.MASS_CANCEL && pending.msgType() == 0);
        return !hasOwnCancel.value
                && IntStream.range(0, partitionCount)
                        .mapToLong(partition -> streamPositions.get(getSession(), partition))
                        .noneMatch(sequence -> sequence > 0 && Recoveries.getRecoveryNumber(sequence) < recoveryNumber);
    }

    public boolean hasExceededMemoryShare() {
        return exceededMemoryShare;
    }

    public boolean hasReplayedDay() {
        return hasReplayedDay;
    }

    /** Returns whether {@code request} may go only to {@link #getReplayedPartitions}. Another may have run it. */
    public boolean awaitsReplay(RequestDecoder request) {
        return !hasReplayedDay && isMassCancelWithDigest(request);
    }

    public IntStream getReplayedPartitions() {
        return replayedPartitions.stream();
    }

    /** Returns the sequence number of the next native request; see {@link PendingRequests}. */
    public long getNextRequestId() {
        return pendingRequests.getNextRequestId();
    }

    public int getPendingRequestCount() {
        return pendingRequests.size() + deferredInputs.size() + listRequests.inputs.size();
    }

    public boolean hasDeferredInputs() {
        return deferredInputs.size() > 0;
    }

    public boolean isPending(long requestId) {
        return pendingRequests.find(requestId) != null;
    }

    /** Returns the native memory that the session's inputs have added. It may differ between nodes. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns {@link #getMemoryBytes} from when the session exceeded its share. */
    public long getMemoryBytesAtRestriction() {
        return memoryBytesAtRestriction;
    }

    void onRestriction() {
        if (!exceededMemoryShare) {
            exceededMemoryShare = true;
            memoryBytesAtRestriction = memoryBytes;
        }
    }

    /** Passes the unanswered native requests to {@code handler}, oldest first. */
    public void forEachPendingRequest(RequestHandler handler) {
        pendingRequests.forEach(pending -> {
            if (!SideCancelProcessor.isSideCancel(pending) && !PendingRequests.isHeld(pending)) {
                handler.onRequest(pending.request(), pendingRequests.getFirstLoginNumber());
            }
        });
    }

    /** Returns the last applied report of each native stream. */
    public StreamPositions getStreamPositions() {
        return streamPositions;
    }

    /** Returns the last applied report of the stream of {@code report}, or a negative number. */
    long getLastSequence(ReportDecoder report) {
        return streamPositions.get(report.session(), report.partition());
    }

    /** Returns the history that {@code segments} replaces. */
    StreamHistory replaceAnnouncedHistory(Frame segments) {
        StreamSegmentsDecoder stream = segments.decode(new StreamSegmentsDecoder());
        StreamHistory previous = announcedHistories.getHistory(stream.session(), stream.partition());
        announcedHistories.set(stream.session(), stream.partition(), 0);
        announcedHistories.setHistory(segments);
        return previous;
    }

    /** Call this after applying {@code report}, which the login of {@code receiver} has delivered. */
    void adoptHistory(SessionState receiver, ReportDecoder report) {
        if (report.reportSequence() == getLastSequence(report)) {
            streamPositions.setHistory(
                    report.session(),
                    report.partition(),
                    receiver.announcedHistories.getHistory(report.session(), report.partition()));
        }
    }

    boolean isReread(ReportDecoder report) {
        return report.reportSequence() <= rereadEnds.get(report.session(), report.partition())
                && report.reportSequence() > missedEnds.get(report.session(), report.partition());
    }

    /**
     * Continues after lost entries, which may have used any sequence number, native order ID or ExecID up to the time
     * {@code timestampNs}. The partitions may also have orders that only those entries knew, so requests await a
     * replay.
     */
    void onRestore(long timestampNs) {
        long timeUs = NANOSECONDS.toMicros(timestampNs);
        nextInboundSeqNum = RESET_REQUIRED;
        pendingRequests.skipSequencesThrough(timeUs);
        skipOwnExecIds(timestampNs);
        hasLostHistory = true;
        hasReplayedDay = false;
        replayedPartitions.clear();
    }

    /** Skips the ExecIDs of rejects that lost entries can have used until {@code timestampNs}. */
    void skipOwnExecIds(long timestampNs) {
        ownExecIdCount = Math.max(ownExecIdCount, NANOSECONDS.toMicros(timestampNs));
    }

    Identity getIdentity() {
        return identity;
    }

    static boolean isMassCancelWithDigest(RequestDecoder request) {
        return request.action() == Action.MASS_CANCEL && UsedClOrdIds.isDigest(request.requestId());
    }

    boolean isReplayed(int partition) {
        return hasReplayedDay || replayedPartitions.get(partition);
    }

    /** Returns whether {@code order} precedes a loss of the journal, and its partition may have later requests. */
    boolean awaitsReplay(Order order) {
        return !order.hasKnownTerms() && !isReplayed(order.getPartition());
    }

    /** Returns whether format 4 expects a partition to replay orders from before a loss of the journal. */
    boolean mayHaveUnknownOrdersInV4() {
        return !hasReplayedDay
                && (hasLostHistory
                        || replayedPartitions.isEmpty()
                        || streamPositions.toList().isEmpty());
    }

    OrderTable getOrders(int session) {
        OrderTable orders = ordersBySession.get(session);
        if (orders == null) {
            orders = new OrderTable(arena, hashSeed, identity.isDropCopy() ? 0 : RETAINED_CLOSED_ORDER_COUNT);
            ordersBySession.put(session, orders);
        }
        return orders;
    }

    /** Unlike {@link #getOwnOrders}, this never changes the state. */
    public @Nullable Order findOwnOrder(long firstOrderId) {
        OrderTable orders = ordersBySession.get(identity.session());
        return orders == null ? null : orders.findByFirstOrderId(firstOrderId);
    }

    OrderTable getOwnOrders() {
        return getOrders(identity.session());
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(nextInboundSeqNum);
        output.writeLong(unrecordedAliasCount);
        output.writeLong(ownExecIdCount);
        output.writeLong(gracePeriodStartNs);
        output.writeInt(loginNumber);
        output.writeInt(cancelOnDisconnectMs);
        usedClOrdIds.writeTo(output);
        pendingRequests.writeTo(output);
        messageStore.writeTo(output);
        writePositions(streamPositions, output);
        writePositions(announcedHistories, output);
        writePositions(rereadEnds, output);
        writePositions(missedEnds, output);
        output.writeBoolean(awaitsLogin);
        output.writeInt(ordersBySession.size());
        for (int session : ordersBySession.keySet()) {
            output.writeInt(session);
            getOrders(session).writeTo(output);
        }
        output.writeLong(lastCancelMemberTimeMs);
        output.writeLong(memoryBytes);
        output.writeLong(memoryBytesAtRestriction);
        output.writeLong(extraClOrdIdCount);
        output.writeBoolean(exceededMemoryShare);
        output.writeBoolean(hasLostHistory);
        output.writeBoolean(hasUnrecoverableClOrdIds);
        output.writeBoolean(hasReplayedDay);
        output.writeInt(replayedPartitions.cardinality());
        for (int partition : replayedPartitions.stream().toArray()) {
            output.writeInt(partition);
        }
        refusedClOrdIds.writeTo(output);
        unresolvedAliases.writeTo(output);
        events.writeTo(output);
        fills.writeTo(output);
        routes.writeTo(output);
        restarts.writeTo(output);
        sideCancels.writeTo(output);
        unsentCancels.writeTo(output);
        deferredInputs.writeTo(output);
        listRequests.writeTo(output);
        output.writeInt(missedNews.size());
        for (String text : missedNews) {
            output.writeUTF(text);
        }
    }

    void readFrom(DataInput input) throws IOException {
        nextInboundSeqNum = input.readLong();
        unrecordedAliasCount = input.readLong();
        ownExecIdCount = input.readLong();
        gracePeriodStartNs = input.readLong();
        loginNumber = input.readInt();
        cancelOnDisconnectMs = input.readInt();
        usedClOrdIds.readFrom(input);
        pendingRequests.readFrom(input);
        messageStore.readFrom(input);
        readPositions(input, streamPositions);
        readPositions(input, announcedHistories);
        readPositions(input, rereadEnds);
        readPositions(input, missedEnds);
        awaitsLogin = input.readBoolean();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            getOrders(input.readInt()).readFrom(input);
        }

        lastCancelMemberTimeMs = input.readLong();
        memoryBytes = input.readLong();
        memoryBytesAtRestriction = input.readLong();
        extraClOrdIdCount = input.readLong();
        exceededMemoryShare = input.readBoolean();
        hasLostHistory = input.readBoolean();
        hasUnrecoverableClOrdIds = input.readBoolean();
        hasReplayedDay = input.readBoolean();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            replayedPartitions.set(input.readInt());
        }
        refusedClOrdIds.readFrom(input);
        unresolvedAliases.readFrom(input);
        events.readFrom(input);
        fills.readFrom(input);
        routes.readFrom(input);
        restarts.readFrom(input);
        sideCancels.readFrom(input);
        unsentCancels.readFrom(input);
        deferredInputs.readFrom(input);
        listRequests.readFrom(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            missedNews.add(input.readUTF());
        }
    }

    static void writePositions(StreamPositions source, DataOutput output) throws IOException {
        List<StreamPosition> positions = source.toList();
        output.writeInt(positions.size());
        for (StreamPosition position : positions) {
            output.writeInt(position.session());
            output.writeInt(position.partition());
            output.writeLong(position.lastReportSequence());
            output.writeUTF(position.history());
        }
    }

    static void readPositions(DataInput input, StreamPositions destination) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            int session = input.readInt();
            int partition = input.readInt();
            destination.set(session, partition, input.readLong());
            destination.setHistory(session, partition, StreamHistory.parseText(input.readUTF()));
        }
    }
}
