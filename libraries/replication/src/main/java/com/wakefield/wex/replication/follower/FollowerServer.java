package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusEncoder;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalDecoder;
import com.wakefield.wex.protocol.codec.WatchSavedPositionDecoder;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.LinkProber;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves the followers of a replica's journal. A follower gets only committed entries, at its own pace. It never votes
 * or counts as a copy, so it cannot delay a commit.
 */
public final class FollowerServer {
    /** What a follower authenticates as on a replication port, with the cluster secret. */
    public static final String USERNAME = "follower";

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
        int workCount = 0;
        for (int index = 0; index < links.size(); index++) {
            JournalStream stream = links.get(index).journalStream;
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
        ReplicaRole role = replica.getServingRole();
        boolean hasQuorum = (role == ReplicaRole.PRIMARY && replica.hasBackup())
                || (role == ReplicaRole.BACKUP
                        && replica.findPrimaryPeerIndex().isPresent()
                        && replica.hasPrimaryStatusAfter(loop.getNowNs() - MAX_PRIMARY_STATUS_AGE_NS));
        // The journal of a new primary can end before requiredSavedPosition.
        return hasQuorum
                && replica.getSavedPosition() >= Math.min(requiredSavedPosition, replica.getPrimaryEndPosition());
    }

    private void sendStatus(Connection connection) {
        connection
                .append(new ReplicaStatusEncoder())
                .epoch(replica.getServingEpoch())
                .tradingDay(tradingDay)
                .role(replica.getServingRole());
    }

    private final class FollowerLink implements ConnectionHandler {
        private final Connection connection;
        private @Nullable JournalStream journalStream;
        private boolean watchesPosition;

        FollowerLink(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            if (journalStream == null && frame.getType() == SubscribeJournalDecoder.TEMPLATE_ID) {
                journalStream =
                        new JournalStream(loop, replica, connection, frame.decode(new SubscribeJournalDecoder()));
            } else if (frame.getType() == WatchSavedPositionDecoder.TEMPLATE_ID) {
                WatchSavedPositionDecoder watch = frame.decode(new WatchSavedPositionDecoder());
                replica.verifySeenEntry(
                        new JournalEnd(watch.seenEpoch(), watch.seenPosition()), watch.seenEpochChecksum());
                watchesPosition = true;
                sendSavedPosition(connection);
            } else if (frame.getType() == LinkProbeDecoder.TEMPLATE_ID && watchesPosition) {
                LinkProber.answerProbe(loop, connection, probeReplyEncoder);
            } else {
                throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            links.remove(this);
        }
    }
}
