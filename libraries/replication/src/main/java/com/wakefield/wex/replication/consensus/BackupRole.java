package com.wakefield.wex.replication.consensus;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.AppendAckEncoder;
import com.wakefield.wex.protocol.codec.AppendDecoder;
import com.wakefield.wex.protocol.codec.FollowRequestEncoder;
import com.wakefield.wex.protocol.codec.FollowResponseDecoder;
import com.wakefield.wex.protocol.codec.FollowResult;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.storage.Storage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does while another is primary: it reconciles its journal with the primary's, appends and acknowledges
 * entries, and completes its recovery.
 */
final class BackupRole {
    private static final Logger LOG = LoggerFactory.getLogger(BackupRole.class);

    /** An acknowledgement states the applied position too, and is repeated when only that has advanced by this much. */
    private static final int APPLIED_ANNOUNCEMENT_LENGTH = 8 * 1024;

    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final Journal journal;
    private final SnapshotTransfer<?> snapshotTransfer;
    private final TruncationGuard truncationGuard;
    private final Consumer<String> haltAction;
    private final AppendDecoder appendDecoder = new AppendDecoder();
    private final AppendAckEncoder ackEncoder = new AppendAckEncoder();

    private @Nullable Peer primary;
    private boolean reconciled;
    private boolean awaitingDisk;
    private long recoveryPosition;
    private long prefixLimitPosition = Long.MAX_VALUE;
    private long primaryStoredPosition;
    private long primarySavedPosition;
    private long acknowledgedPosition;
    private long announcedAppliedPosition;

    BackupRole(
            ReplicaState state,
            PeerSet peerSet,
            Storage<?> storage,
            SnapshotTransfer<?> snapshotTransfer,
            TruncationGuard truncationGuard,
            Consumer<String> haltAction) {
        this.truncationGuard = truncationGuard;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.journal = storage.getJournal();
        this.snapshotTransfer = snapshotTransfer;
        this.haltAction = haltAction;
    }

    /** Returns whether this replica follows a live primary and has applied nearly all that it knows to be saved. */
    boolean isCurrent(long nowNs) {
        return primaryStoredPosition > 0
                && requireNonNull(primary).isAlive(nowNs)
                && storage.getApplier().isCurrent(primarySavedPosition);
    }

    void stopFollowing() {
        primary = null;
        reconciled = false;
        awaitingDisk = false;
        prefixLimitPosition = Long.MAX_VALUE;
        primaryStoredPosition = 0;
        primarySavedPosition = 0;
        acknowledgedPosition = 0;

        snapshotTransfer.cancelDownload();
    }

    void onDisconnect(Peer peer) {
        if (peer == primary) {
            stopFollowing();
        }
    }

    void doWork() {
        journal.writeIfUnsynced();
        snapshotTransfer.poll();
        if (primary == null) {
            startFollowing();
        } else if (awaitingDisk && storage.getSyncer().isIdle()) {
            awaitingDisk = false;
            sendFollowRequest(primary, true);
        } else if (reconciled) {
            state.advanceSavedPosition(Math.min(primarySavedPosition, journal.getEndPosition()));
            long storedPosition = storage.getSyncer().getStoredPosition();
            if (state.isRecovering()) {
                checkRecovery(storedPosition);
            }
            if (!state.isRecovering()) {
                acknowledge(primary, storedPosition);
            }
        }
    }

    void onFollowResponse(Peer peer, FollowResponseDecoder response) {
        if (primary == null && state.getRole() == ReplicaRole.BACKUP && response.epoch() == state.getEpoch()) {
            // The winner of an election answers the vote, before its status says that it is the primary.
            primary = peer;
        }
        if (peer != primary || response.epoch() != state.getEpoch() || reconciled) {
            return;
        }
        truncationGuard.checkCommonPrefix(peer, response.commonEpoch(), response.commonEpochChecksum());
        // Nothing is removed until the primary has confirmed that it has the remaining prefix.
        if (response.result() != FollowResult.TRUNCATE && prefixLimitPosition < journal.getEndPosition()) {
            if (!storage.getSyncer().isIdle()) {
                awaitDisk();
                return;
            }
            truncateJournal(peer, prefixLimitPosition);
            prefixLimitPosition = Long.MAX_VALUE;
        }
        switch (response.result()) {
            case ACCEPTED -> reconciled = true;
            case TRUNCATE -> {
                JournalEnd ownEnd = journal.getIndex().getEndOfEpoch(response.commonEpoch());
                // The end of an epoch that this journal lacks need not be the end of one of its entries.
                boolean hasCommonEpoch = ownEnd.lastEpoch() == response.commonEpoch();
                prefixLimitPosition =
                        hasCommonEpoch ? Math.min(ownEnd.position(), response.position()) : ownEnd.position();
                sendFollowRequest(peer, true);
            }
            case INSTALL_SNAPSHOT -> {
                // This journal is a prefix of the entries that the snapshot covers.
                state.advanceSavedPosition(journal.getEndPosition());
                snapshotTransfer.download(peer, response.position(), installed -> sendFollowRequest(peer, installed));
            }
            default -> throw new ProtocolException("undefined follow result " + response.resultRaw());
        }
    }

    void onAppend(Peer peer, Frame frame) {
        AppendDecoder append = frame.decode(appendDecoder);
        if (peer == primary && append.epoch() == state.getEpoch() && reconciled) {
            primaryStoredPosition = append.storedPosition();
            primarySavedPosition = append.savedPosition();
            peerSet.getQuorum().recordStoredPosition(peer.getIndex(), append.epoch(), primaryStoredPosition);
            if (!journal.appendEntries(
                    frame.getBuffer(), frame.getPayloadOffset(append), frame.getPayloadLength(append))) {
                LOG.warn("the disk is too slow; pausing replication at position {}", journal.getEndPosition());
                awaitDisk();
            }
        }
    }

    /** Ignores the primary's entries until the journal is synced, and then asks for them again. */
    private void awaitDisk() {
        awaitingDisk = true;
        reconciled = false;
        primaryStoredPosition = 0;
    }

    private void startFollowing() {
        Peer candidate = peerSet.findPrimary();
        if (candidate == null || (state.isRecovering() && !isEpochConfirmed())) {
            return;
        }
        primary = candidate;
        recoveryPosition = candidate.getStatus().journalEnd().position();
        LOG.info("following {} in epoch {} from position {}", candidate, state.getEpoch(), journal.getEndPosition());
        sendFollowRequest(candidate, true);
    }

    /** This replica may have voted in an epoch that it has forgotten. If so, one of the other two has that epoch. */
    private boolean isEpochConfirmed() {
        for (Peer peer : peerSet.getPeers()) {
            if (!peer.hasAnswered() || peer.getStatus().epoch() > state.getEpoch()) {
                return false;
            }
        }
        return true;
    }

    private void sendFollowRequest(Peer peer, boolean acceptsSnapshot) {
        JournalEnd end = journal.getIndex().getEndAt(Math.min(prefixLimitPosition, journal.getEndPosition()));
        peer.getConnection()
                .append(new FollowRequestEncoder())
                .epoch(state.getEpoch())
                .lastEpoch(end.lastEpoch())
                .endPosition(end.position())
                .acceptsSnapshot(Booleans.encode(acceptsSnapshot));
    }

    private void truncateJournal(Peer peer, long position) {
        long savedPosition =
                Math.max(state.getSavedPosition(), storage.getApplier().getPosition());
        // The data of a recovering replica may be foreign, which must not halt the other two.
        if (position < savedPosition && !state.isRecovering()) {
            haltAction.accept("the primary of epoch " + state.getEpoch() + " lacks the saved entries from position "
                    + position + " to " + savedPosition);
        }
        truncationGuard.prepareTruncation(peer, position);
        LOG.info("removing the unsaved entries from position {} to {}", position, journal.getEndPosition());
        storage.getSyncer().truncateJournal(position);
    }

    /** Voting and counting as a copy need only the journal. The state machine can take many seconds longer. */
    private void checkRecovery(long storedPosition) {
        if (storedPosition >= recoveryPosition && state.tryClearLostJournal()) {
            LOG.info("recovered in epoch {} at position {}", state.getEpoch(), storedPosition);
            state.setRole(ReplicaRole.BACKUP);
        }
    }

    private void acknowledge(Peer currentPrimary, long storedPosition) {
        if (storedPosition > acknowledgedPosition) {
            acknowledgedPosition = storedPosition;
            for (int index = 0; index < peerSet.getPeers().size(); index++) {
                Peer peer = peerSet.getPeers().get(index);
                // The other backup can do without: the primary tells it later.
                if (peer == currentPrimary
                        || (journal.isSyncedBeforeAck()
                                && peer.hasRole(ReplicaRole.BACKUP)
                                && !peer.getConnection().isWriteBlocked())) {
                    sendAck(peer);
                }
            }
        } else if (storage.getApplier().getPosition() - announcedAppliedPosition >= APPLIED_ANNOUNCEMENT_LENGTH) {
            sendAck(currentPrimary);
        }
        // An entry of the current epoch in any two journals is saved, before the primary knows it.
        long sharedPosition =
                peerSet.getQuorum().computeSavedPosition(state.getEpoch(), storedPosition, journal.getEndPosition());
        if (journal.getIndex().isInLastEpoch(state.getEpoch(), sharedPosition)) {
            state.advanceSavedPosition(sharedPosition);
        }
    }

    private void sendAck(Peer peer) {
        announcedAppliedPosition = storage.getApplier().getPosition();
        peer.getConnection()
                .append(ackEncoder)
                .epoch(state.getEpoch())
                .storedPosition(acknowledgedPosition)
                .appliedPosition(announcedAppliedPosition);
        peer.getConnection().flushIfDue();
    }
}
