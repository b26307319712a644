package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.AppendAckDecoder;
import com.wakefield.wex.protocol.codec.AppendEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FollowRequestDecoder;
import com.wakefield.wex.protocol.codec.FollowResponseEncoder;
import com.wakefield.wex.protocol.codec.FollowResult;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica does as primary: it seals entries, streams them to the backups, and learns which are saved. */
final class PrimaryRole {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryRole.class);

    /** Added to a peer's timeout before stepping down, which gains nothing unless the backups are really gone. */
    private static final long STEP_DOWN_MARGIN_NS = MILLISECONDS.toNanos(200);

    /** A backup with this much unsent output gets no more. It is later served from the cache or the disk. */
    private static final int MAX_PENDING_BYTES = 256 * 1024;

    /** Longer than an ordinary failover, which a second entry would only delay. */
    private static final long MAX_UNRECORDED_START_DELAY_NS = MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final Journal journal;
    private final List<BackupStream> streams = new ArrayList<>();
    private final AppendEncoder appendEncoder = new AppendEncoder();
    private final EntryClock entryClock;
    private long storedPosition;
    private long backupAppliedPosition;
    private long timedPosition;
    private long timedStartNs;
    private long electionNs;
    private long savedPositionAtElection;
    private boolean firstEntrySaved;

    PrimaryRole(EventLoop loop, ReplicaState state, PeerSet peerSet, Storage<?> storage) {
        this.loop = loop;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.journal = storage.getJournal();
        this.entryClock = new EntryClock(loop);
    }

    /**
     * Starts the current epoch with an entry that is empty, or starts the history {@code historyId}. Entries of older
     * epochs count as saved once that one does.
     */
    void start(long historyId) {
        state.setRole(ReplicaRole.PRIMARY);
        timedPosition = 0;
        electionNs = loop.getNowNs();
        savedPositionAtElection = state.getSavedPosition();
        firstEntrySaved = false;
        if (historyId != History.NO_ID) {
            DirectBuffer input = History.encodeInput(historyId, storage.getKnownSavedPosition());
            journal.appendInput(input, 0, input.capacity());
        }
        sealEntry();
    }

    void stepDown(String cause) {
        if (state.isPrimary()) {
            LOG.warn("stepping down as primary: {}", cause);
            stop();
        }
    }

    void stop() {
        state.setRole(ReplicaRole.BACKUP);
        journal.discardOpenEntry();
        streams.clear();
        backupAppliedPosition = 0;
    }

    /** Returns whether this replica is the primary, and far behind in applying what was saved before its election. */
    boolean isReplaying() {
        return state.isPrimary() && !storage.getApplier().isCurrent(savedPositionAtElection);
    }

    /** Returns the highest position that a backup has announced as applied in this epoch, or 0. */
    long getBackupAppliedPosition() {
        return backupAppliedPosition;
    }

    /** Returns a backup that has acknowledged {@code position}, and whose socket has accepted the whole journal. */
    @Nullable
    Peer findCurrentBackup(long position, Predicate<Peer> filter) {
        for (BackupStream stream : streams) {
            if (stream.acknowledgedPosition >= position
                    && stream.cursor.getPosition() == journal.getEndPosition()
                    && !stream.connection.isWriteBlocked()
                    && filter.test(stream.peer)) {
                return stream.peer;
            }
        }
        return null;
    }

    /** Returns for how long a backup has been waiting for entries that this replica cannot read. */
    long getReadStallNs(long nowNs) {
        long stallNs = 0;
        for (int index = 0; index < streams.size(); index++) {
            stallNs = Math.max(stallNs, nowNs - streams.get(index).lastReadNs);
        }
        return stallNs;
    }

    void sealEntry() {
        checkDisk();
        if (!state.isPrimary()) {
            return;
        }
        journal.sealEntry(state.getEpoch(), entryClock.getTimestampNs(journal.getLastTimestampNs()));
        checkDisk();
        if (timedPosition == 0) {
            timedPosition = journal.getEndPosition();
            timedStartNs = loop.getNowNs();
        }
    }

    int doWork() {
        if (journal.hasOpenEntry()) {
            sealEntry();
        }
        checkDisk();
        if (!state.isPrimary()) {
            return 1;
        }
        storedPosition = storage.getSyncer().getStoredPosition();
        long savedPosition =
                peerSet.getQuorum().computeSavedPosition(state.getEpoch(), storedPosition, journal.getEndPosition());
        if (journal.getIndex().isInLastEpoch(state.getEpoch(), savedPosition)) {
            state.advanceSavedPosition(savedPosition);
            if (!firstEntrySaved) {
                onFirstEntrySaved();
            }
        }
        if (timedPosition != 0 && timedPosition <= savedPosition) {
            timedPosition = 0;
            loop.getStageLatencies().record(Stage.REPLICATION, loop.getNowNs() - timedStartNs);
        }
        int sentLength = 0;
        for (int index = 0; index < streams.size(); index++) {
            sentLength += streams.get(index).send();
        }
        return sentLength;
    }

    /** Steps down unless a peer is reachable. A recovering peer counts, or a cold start could never finish. */
    void checkBackups(long nowNs) {
        for (Peer peer : peerSet.getPeers()) {
            long sinceNs = nowNs - peer.getTimeoutNs() - STEP_DOWN_MARGIN_NS;
            // The vote counts as an answer. Syncing it can have held up the heartbeats of both replicas.
            if (electionNs > sinceNs || peer.hasEchoedSince(sinceNs)) {
                return;
            }
        }
        stepDown("no backup is reachable");
    }

    void onDisconnect(Peer peer) {
        streams.removeIf(stream -> stream.peer == peer);
    }

    void onFollowRequest(Peer peer, FollowRequestDecoder request) {
        if (isPrimaryOf(request.epoch())) {
            reconcileBackup(
                    peer,
                    new JournalEnd(request.lastEpoch(), request.endPosition()),
                    Booleans.decode(request.acceptsSnapshot()));
        }
    }

    /** Streams the entries after {@code backupEnd} to {@code peer}, or tells it what to do first. */
    void reconcileBackup(Peer peer, JournalEnd backupEnd, boolean acceptsSnapshot) {
        onDisconnect(peer);
        JournalEnd commonEnd = journal.getIndex().getEndOfEpoch(backupEnd.lastEpoch());
        FollowResponseEncoder response = peer.getConnection()
                .append(new FollowResponseEncoder())
                .epoch(state.getEpoch())
                .commonEpoch(commonEnd.lastEpoch())
                .commonEpochChecksum(journal.getIndex().getFirstChecksum(commonEnd.lastEpoch()))
                .position(commonEnd.position());
        long endPosition = backupEnd.position();
        if (!journal.getIndex().contains(backupEnd)) {
            response.result(FollowResult.TRUNCATE);
        } else if (acceptsSnapshot && endPosition < storage.getSnapshotPosition() && !journal.isCached(endPosition)) {
            response.result(FollowResult.INSTALL_SNAPSHOT).position(storage.getSnapshotPosition());
        } else {
            response.result(FollowResult.ACCEPTED);
            streams.add(new BackupStream(peer, endPosition));
        }
    }

    void onAppendAck(Peer peer, AppendAckDecoder ack) {
        if (isPrimaryOf(ack.epoch())) {
            for (int index = 0; index < streams.size(); index++) {
                if (streams.get(index).peer == peer) {
                    streams.get(index).acknowledgedPosition = ack.storedPosition();
                    backupAppliedPosition = Math.max(backupAppliedPosition, ack.appliedPosition());
                }
            }
        }
    }

    private void checkDisk() {
        if (storage.isStalled(loop.getNowNs())) {
            // If a burst has filled the backlog, the successor gets the same burst. It must not start from the same
            // point.
            for (BackupStream stream : List.copyOf(streams)) {
                stream.sendAll();
            }
            stepDown("the disk is too slow");
        }
    }

    /** A restarted backup catches up before it acknowledges. A second empty entry records when that outage ended. */
    private void onFirstEntrySaved() {
        firstEntrySaved = true;
        if (loop.getNowNs() - electionNs > MAX_UNRECORDED_START_DELAY_NS) {
            sealEntry();
        }
    }

    private boolean isPrimaryOf(long epoch) {
        return state.isPrimary() && epoch == state.getEpoch();
    }

    private final class BackupStream {
        private final Peer peer;
        private final Connection connection;
        private final LogCursor cursor;
        private long lastReadNs = loop.getNowNs();
        private long announcedStoredPosition;
        private long announcedSavedPosition;
        private long acknowledgedPosition;

        BackupStream(Peer peer, long position) {
            this.peer = peer;
            this.connection = peer.getConnection();
            this.cursor = new LogCursor(
                    loop,
                    journal,
                    position,
                    (entries, offset, length) -> fillHeader(connection.append(appendEncoder, entries, offset, length)));
        }

        int send() {
            if (connection.getPendingBytes() >= MAX_PENDING_BYTES) {
                lastReadNs = loop.getNowNs();
                return 0;
            }
            int length = cursor.poll(journal.getEndPosition());
            if (length > 0 || cursor.getPosition() == journal.getEndPosition()) {
                lastReadNs = loop.getNowNs();
            }
            if (cursor.isMisaligned()) {
                connection.disconnect(
                        DisconnectReason.PROTOCOL_ERROR, "no entry starts at position " + cursor.getPosition());
            }
            if (announcedStoredPosition != getOtherCopyPosition() || needsSavedPosition()) {
                fillHeader(connection.append(appendEncoder));
            }
            // Replication is on the path of every acknowledgement, so it does not wait for the end of the iteration.
            connection.flushIfDue();
            return length;
        }

        void sendAll() {
            int length;
            do {
                length = cursor.poll(journal.getEndPosition());
            } while (length > 0);
        }

        /** Returns how far a journal other than this backup's is stored. Of two saved copies, one is such a journal. */
        private long getOtherCopyPosition() {
            return Math.max(storedPosition, state.getSavedPosition());
        }

        /** A backup whose sync is late cannot tell which entries are saved, but it can apply them. */
        private boolean needsSavedPosition() {
            return journal.isSyncedBeforeAck()
                    && state.getSavedPosition() > Math.max(announcedSavedPosition, acknowledgedPosition);
        }

        private void fillHeader(AppendEncoder append) {
            announcedStoredPosition = getOtherCopyPosition();
            announcedSavedPosition = state.getSavedPosition();
            append.epoch(state.getEpoch())
                    .storedPosition(announcedStoredPosition)
                    .savedPosition(state.getSavedPosition());
        }
    }
}
