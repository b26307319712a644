package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.codec.FinalStateDecoder;
import com.wakefield.wex.protocol.codec.FinalStateEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica restart without a recovery while one of its peers is down or recovering. At a clean stop, it leaves
 * its final state in the memory of the other peer, where no disk image rolls it back. If the next process has exactly
 * that journal, it continues as after a pause.
 *
 * <p>No process in between can have voted or acknowledged alone: it would have needed that peer, which returns the
 * state only once.
 */
final class CleanRestart {
    private static final Logger LOG = LoggerFactory.getLogger(CleanRestart.class);

    private final int ownIndex;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final Map<Peer, FinalState> finalStatesByPeer = new HashMap<>();
    private @Nullable Connection witnessConnection;
    private boolean resumed;

    private record FinalState(long epoch, JournalEnd end, int lastChecksum, long savedPosition) {
        void appendTo(Connection connection, int replicaIndex) {
            connection
                    .append(new FinalStateEncoder())
                    .epoch(epoch)
                    .lastEpoch(end.lastEpoch())
                    .endPosition(end.position())
                    .savedPosition(savedPosition)
                    .lastChecksum(lastChecksum)
                    .replicaIndex((short) replicaIndex);
        }
    }

    CleanRestart(int ownIndex, ReplicaState state, PeerSet peerSet, Storage<?> storage) {
        this.ownIndex = ownIndex;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
    }

    /**
     * If this replica is recovered and at most one peer is alive and recovered, sends the final state to that peer or
     * else the one heard last, closes the peer set and returns true.
     */
    boolean trySendFinalState(long nowNs) {
        Peer witness = peerSet.getPeers().stream()
                .filter(Peer::hasAnswered)
                .max(Comparator.comparing((Peer peer) -> isAvailable(peer, nowNs))
                        .thenComparingLong(peer -> peer.getConnection().getLastFrameNs()))
                .orElse(null);
        if (state.isRecovering()
                || witness == null
                || peerSet.getPeers().stream().allMatch(peer -> isAvailable(peer, nowNs))
                || storage.getJournalEnd().position() == 0) {
            return false;
        }
        // The status passes on the generations and the entries that consumers have seen.
        peerSet.broadcastStatus();
        witnessConnection = witness.getConnection();
        new FinalState(state.getEpoch(), storage.getJournalEnd(), getLastChecksum(), state.getSavedPosition())
                .appendTo(witnessConnection, ownIndex);
        peerSet.close();
        LOG.info("sent the final state to {}", witness);
        return true;
    }

    /** Returns whether the journal has yet to be synced, or the peer to confirm the final state by disconnecting. */
    boolean isStopPending() {
        return witnessConnection != null
                && (witnessConnection.isOpen() || !storage.getSyncer().isIdle());
    }

    boolean hasResumed() {
        return resumed;
    }

    void onFinalState(Peer sender, FinalStateDecoder message) {
        FinalState finalState = new FinalState(
                message.epoch(),
                new JournalEnd(message.lastEpoch(), message.endPosition()),
                message.lastChecksum(),
                message.savedPosition());
        if (message.replicaIndex() == ownIndex) {
            resumeFrom(finalState);
        } else {
            peerSet.disconnect(sender, "the replica is stopping");
            finalStatesByPeer.put(sender, finalState);
        }
    }

    /** Call this for each status of {@code peer}. After a final state, it can only be from a later process. */
    void returnFinalState(Peer peer) {
        FinalState finalState = finalStatesByPeer.remove(peer);
        if (finalState != null) {
            finalState.appendTo(peer.getConnection(), peer.getIndex());
        }
    }

    private static boolean isAvailable(Peer peer, long nowNs) {
        return peer.isAlive(nowNs) && !peer.hasRole(ReplicaRole.RECOVERING);
    }

    private void resumeFrom(FinalState finalState) {
        boolean hasSameJournal =
                finalState.end().equals(storage.getJournalEnd()) && finalState.lastChecksum() == getLastChecksum();
        if (!hasSameJournal) {
            LOG.warn(
                    "the journal differs from that of the last stop, which ended at {}; recovering from both peers",
                    finalState.end());
        } else if (state.isRecovering()) {
            state.adoptEpoch(finalState.epoch());
            state.advanceSavedPosition(finalState.savedPosition());
            state.setRole(ReplicaRole.BACKUP);
            resumed = true;
            LOG.info(
                    "resumed from the final state in epoch {} at position {}",
                    state.getEpoch(),
                    finalState.end().position());
        }
    }

    private int getLastChecksum() {
        return storage.getJournal().getIndex().getLastChecksum();
    }
}
