package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.EnableCompressionDecoder;
import com.wakefield.wex.protocol.codec.JournalInfoEncoder;
import com.wakefield.wex.protocol.codec.JournalQueryDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.RepairRequestDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SegmentRequestDecoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestDecoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalDecoder;
import com.wakefield.wex.protocol.codec.SubscribeOutputDecoder;
import com.wakefield.wex.protocol.codec.WatchSavedPositionDecoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.follower.LogStream;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.liveness.LinkProber;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the followers of a replica's journal. A follower gets only committed entries, at its own pace. It never votes
 * or counts as a copy, so it cannot delay a commit.
 */
public final class FollowerServer {
    /** Followers compare the replicas' saved positions, to notice a frozen or lagging source. */
    private static final long POSITION_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** A backup whose primary's messages take longer has an old saved position, although they keep arriving. */
    private static final long MAX_PRIMARY_STATUS_AGE_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final int tradingDay;
    private final List<FollowerLink> links = new ArrayList<>();
    private final SavedEntriesEncoder positionEncoder = new SavedEntriesEncoder();
    private final LinkProbeReplyEncoder probeReplyEncoder = new LinkProbeReplyEncoder();

    private final SavedTimeTracker savedTimeTracker = new SavedTimeTracker();

    private @Nullable Worker compressionWorker;

    /** The end of the primary's journal at the last broadcast. Another replica may know that all of it is saved. */
    private long requiredSavedPosition;

    public FollowerServer(EventLoop loop, Replica<?> replica, int tradingDay) {
        this.loop = loop;
        this.replica = replica;
        this.tradingDay = tradingDay;
        loop.createTimer(this::broadcastSavedPosition).scheduleRepeating(POSITION_INTERVAL_NS);
    }

    /** Returns the handler of a new connection. */
    public ConnectionHandler accept(Connection connection) {
        sendStatus(connection);
        return adoptConnection(connection);
    }

    /** Returns the handler of a connection that has already been sent the current {@code ReplicaStatus}. */
    public ConnectionHandler adoptConnection(Connection connection) {
        FollowerLink link = new FollowerLink(connection);
        links.add(link);
        return link;
    }

    public void onServingRoleChange() {
        links.forEach(link -> sendStatus(link.connection));
    }

    /** The replica's node calls this last in each iteration, so that its members' output comes first. */
    public int doWork() {
        if (replica.getServingRole() == ReplicaRole.RECOVERING) {
            return 0;
        }
        if (!links.isEmpty()) {
            updateSavedTime();
        }
        int workCount = 0;
        for (int index = 0; index < links.size(); index++) {
            LogStream stream = links.get(index).stream;
            workCount += stream == null ? 0 : stream.doWork();
        }
        return workCount;
    }

    private void broadcastSavedPosition() {
        for (int index = 0; index < links.size(); index++) {
            if (links.get(index).watchesPosition) {
                sendSavedPosition(links.get(index).connection);
            }
        }
        if (isSavedPositionRecent()) {
            requiredSavedPosition = replica.getPrimaryEndPosition();
        }
    }

    /** Followers take this as proof that they are current. */
    private void sendSavedPosition(Connection connection) {
        if (isSavedPositionRecent()) {
            connection.append(positionEncoder).savedPosition(replica.getSavedPosition());
        }
    }

    private boolean isSavedPositionRecent() {
        boolean hasQuorum = getPrimaryTimeNs() > loop.getNowNs() - MAX_PRIMARY_STATUS_AGE_NS
                && (replica.getServingRole() == ReplicaRole.PRIMARY
                        || replica.findPrimaryPeerIndex().isPresent());
        // The journal of a new primary can end before requiredSavedPosition.
        return hasQuorum
                && replica.getSavedPosition() >= Math.min(requiredSavedPosition, replica.getPrimaryEndPosition());
    }

    /** Returns a time at which a primary with a backup was at or below {@link Replica#getPrimaryEndPosition}. */
    private long getPrimaryTimeNs() {
        return switch (replica.getServingRole()) {
            case PRIMARY -> replica.hasBackup() ? loop.getNowNs() : Long.MIN_VALUE;
            case BACKUP -> replica.getEarliestPrimaryStatusNs();
            default -> Long.MIN_VALUE;
        };
    }

    private void updateSavedTime() {
        savedTimeTracker.addSample(replica.getSavedPosition(), replica.getPrimaryEndPosition(), getPrimaryTimeNs());
    }

    private void answerProbe(Connection connection) {
        updateSavedTime();
        LinkProber.appendReply(loop, connection, probeReplyEncoder)
                .savedAgeNs(savedTimeTracker.getAgeNs(loop.getNowNs()));
        connection.flushIfDue();
    }

    private void sendStatus(Connection connection) {
        replica.appendStatus(connection).tradingDay(tradingDay);
    }

    private final class FollowerLink implements ConnectionHandler {
        private final Connection connection;
        private @Nullable LogStream stream;
        private boolean compressed;
        private boolean watchesPosition;

        FollowerLink(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            switch (frame.getType()) {
                case SubscribeJournalDecoder.TEMPLATE_ID -> subscribeJournal(frame);
                case SubscribeOutputDecoder.TEMPLATE_ID -> subscribeOutput(frame.decode(new SubscribeOutputDecoder()));
                case WatchSavedPositionDecoder.TEMPLATE_ID -> watchPosition(frame);
                case LinkProbeDecoder.TEMPLATE_ID -> answerProbe(connection);
                case EnableCompressionDecoder.TEMPLATE_ID -> compressed = true;
                case JournalQueryDecoder.TEMPLATE_ID -> sendJournalInfo();
                case RepairRequestDecoder.TEMPLATE_ID, SegmentRequestDecoder.TEMPLATE_ID ->
                    replica.sendRecords(connection, frame);
                case SnapshotRequestDecoder.TEMPLATE_ID ->
                    replica.sendSnapshotChunk(connection, frame.decode(new SnapshotRequestDecoder()));
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            links.remove(this);
        }

        private void subscribeJournal(Frame frame) {
            SubscribeJournalDecoder subscription = frame.decode(new SubscribeJournalDecoder());
            LogStream started =
                    startStream(replica.getJournalLog(), subscription.position(), replica::getSavedPosition);
            started.markPositionUnverified();
            if (subscription.seenEpoch() != 0) {
                replica.verifyObservedEntry(new SavedEntry(
                        subscription.seenEpoch(),
                        subscription.position(),
                        HistoryIds.decodePayload(frame, subscription)));
            }
        }

        private void subscribeOutput(SubscribeOutputDecoder subscription) {
            OutputLog log = replica.getOutputLog();
            long limitPosition = subscription.limitPosition();
            startStream(log, subscription.position(), () -> Math.min(limitPosition, log.getEndPosition()))
                    .markPositionUnverified();
        }

        private LogStream startStream(CachedLog log, long position, LongSupplier limitPosition) {
            if (stream != null) {
                throw new ProtocolException("this connection already has a subscription");
            }
            if (compressed && compressionWorker == null) {
                compressionWorker = loop.createWorker("follower-compressor");
            }
            stream = new LogStream(
                    loop, connection, log, position, limitPosition, compressed ? compressionWorker : null);
            return stream;
        }

        private void watchPosition(Frame frame) {
            WatchSavedPositionDecoder watch = frame.decode(new WatchSavedPositionDecoder());
            replica.verifyStoredEntry(
                    new SavedEntry(watch.seenEpoch(), watch.seenPosition(), HistoryIds.decodePayload(frame, watch)));
            watchesPosition = true;
            sendSavedPosition(connection);
        }

        private void sendJournalInfo() {
            if (replica.getServingRole() == ReplicaRole.RECOVERING) {
                connection.disconnect(DisconnectReason.CLOSED, "this replica is recovering or draining");
                return;
            }
            JournalEnd end = replica.getJournalEnd();
            connection
                    .append(new JournalInfoEncoder())
                    .lastEpoch(end.lastEpoch())
                    .endPosition(end.position())
                    .snapshotPosition(replica.getSnapshotPosition());
        }
    }
}
