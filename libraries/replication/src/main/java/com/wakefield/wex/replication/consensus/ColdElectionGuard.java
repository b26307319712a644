package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.ReadError;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a cold election from resuming a set with a journal that may lack saved entries, or is from another set. */
final class ColdElectionGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ColdElectionGuard.class);
    private static final String READ_ERROR = "a read error hides a part of a journal; repair the disk or archive of the"
            + " replica that has logged 'the journal is unreadable'";

    /** A shorter refusal may rest on a peer's outdated status. */
    private static final long MIN_LASTING_REFUSAL_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final RollbackDetector rollbackDetector;
    private long emptyJournalsNs = Long.MAX_VALUE;
    private String refusal = "";
    private long firstRefusalNs;
    private long lastRefusalNs;

    ColdElectionGuard(
            EventLoop loop,
            ReplicaState state,
            PeerSet peerSet,
            Storage<?> storage,
            RollbackDetector rollbackDetector) {
        this.loop = loop;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.rollbackDetector = rollbackDetector;
    }

    boolean canBeCandidate() {
        if (!peerSet.getPeers().stream().allMatch(Peer::hasAnswered)) {
            return false;
        }
        List<Peer.Status> statuses =
                peerSet.getPeers().stream().map(Peer::getStatus).toList();
        JournalEnd ownEnd = storage.getJournalEnd();
        if (statuses.stream().anyMatch(status -> status.journalEnd().isAfter(ownEnd))) {
            return false;
        }
        long savedPosition = statuses.stream()
                .mapToLong(Peer.Status::recordedSavedPosition)
                .reduce(storage.getRecordedSavedPosition(), Math::max);
        // One such peer counts as damaged, and decides by its vote.
        int maxUnreadablePeerCount = ownEnd.position() == 0 ? 0 : 1;
        long unreadablePeerCount = statuses.stream()
                .filter(status -> status.syncedEnd().equals(Storage.UNKNOWN_END))
                .count();
        if (hasReadError() || unreadablePeerCount > maxUnreadablePeerCount) {
            recordRefusal(READ_ERROR);
            return false;
        }
        if (ownEnd.position() == 0 && savedPosition > 0) {
            stopIfJournalsStayEmpty();
            return false;
        }
        Optional<String> cause =
                findPossibleLoss(savedPosition).or(this::findMissingRecovery).or(() -> findUnknownHistory(statuses));
        cause.ifPresent(this::recordRefusal);
        return cause.isEmpty();
    }

    /** The other copy of an entry that a read error hides may have been on a disk that is now empty or old. */
    boolean canVoteFor(JournalEnd candidateEnd) {
        boolean mayHideEntries = hasReadError()
                && (storage.getSyncer().getSyncedEnd().isAfter(candidateEnd)
                        || storage.getJournal()
                                .findReadError()
                                .flatMap(ReadError::hiddenEnd)
                                .orElse(Storage.UNKNOWN_END)
                                .isAfter(candidateEnd));
        if (mayHideEntries) {
            recordRefusal(READ_ERROR);
        }
        return !mayHideEntries;
    }

    Optional<String> findLastingRefusal() {
        return isRefusing() && lastRefusalNs - firstRefusalNs >= MIN_LASTING_REFUSAL_NS
                ? Optional.of(refusal)
                : Optional.empty();
    }

    private boolean isRefusing() {
        return !refusal.isEmpty() && loop.getNowNs() - lastRefusalNs < MIN_LASTING_REFUSAL_NS;
    }

    private void recordRefusal(String cause) {
        boolean isNew = !isRefusing();
        refusal = "cannot elect a primary: " + cause;
        lastRefusalNs = loop.getNowNs();
        if (isNew) {
            firstRefusalNs = lastRefusalNs;
            LOG.error(refusal);
        }
    }

    private boolean hasReadError() {
        return storage.getReachedEnd(state.isRecovering()).equals(Storage.UNKNOWN_END);
    }

    /** A saved entry is in two journals. If two once held more than the best now does, one may have been lost. */
    private Optional<String> findPossibleLoss(long savedPosition) {
        JournalEnd ownEnd = storage.getJournalEnd();
        // An emptied or restored directory has no record of its end. An operator's recovery empties two on purpose.
        boolean isDamaged = storage.getReachedEnd(state.isRecovering()).isAfter(ownEnd);
        boolean countsEmptied = isDamaged || (savedPosition > 0 && !storage.hasPendingRecovery());
        long damagedCount = peerSet.getPeers().stream()
                .filter(peer -> peer.getStatus().syncedEnd().isAfter(ownEnd)
                        || (countsEmptied
                                && (wasEmptied(peer) || peer.getStatus().journalOutdated())))
                .count();
        if (isDamaged || (countsEmptied && (state.hasLostJournal() || state.hasOutdatedJournal()))) {
            damagedCount++;
        }
        return damagedCount >= 2 || savedPosition > ownEnd.position()
                ? Optional.of("this journal is the most advanced and ends at " + ownEnd + ", but " + damagedCount
                        + " once reached further or are emptied or restored, and position " + savedPosition
                        + " was saved; mount any missing data volume, or unless this data is from a copy of the"
                        + " cluster, see wex admin recover-partition or recover-fix-shard")
                : Optional.empty();
    }

    /** A peer that has lost its start record too cannot tell that it had a journal. */
    private boolean wasEmptied(Peer peer) {
        Peer.Status status = peer.getStatus();
        return status.journalLost() || (status.journalEnd().position() == 0 && state.isKnownCopy(peer.getIndex()));
    }

    /** An operator confirms a recovery on one host after another, which removes their evidence of the loss. */
    private Optional<String> findMissingRecovery() {
        return Optional.of(rollbackDetector.findMissingRecovery())
                .filter(number -> number > 0)
                .map(number -> "no journal has recovery " + number
                        + "; repeat wex admin recover-partition or recover-fix-shard on each host");
    }

    /**
     * All three replicas have recorded each history of this set. So one that neither peer knows is from a copy of the
     * cluster, unless both have lost data.
     */
    private Optional<String> findUnknownHistory(List<Peer.Status> statuses) {
        HistoryChain chain = storage.getHistoryChain();
        // Two replicas can start the day's first history, and one of them may have lost its journal and its vote since.
        boolean mayBeFirstHistory = chain.truncate(1).equals(chain)
                && statuses.stream()
                        .allMatch(status -> status.recordedSavedPosition() <= LogRecord.HEADER_LENGTH
                                || status.hasNoJournalOrVote());
        boolean isKnown = mayBeFirstHistory
                || storage.hasPendingRecovery()
                || statuses.stream().anyMatch(status -> status.hasRecordedHistory(chain.getLastId()));
        return isKnown
                ? Optional.empty()
                : Optional.of("neither peer has recorded history " + History.formatId(chain.getLastId())
                        + " of this journal; if this data is from a copy of the cluster, move it away, and otherwise"
                        + " copy it to a peer too");
    }

    /** A peer's status may predate the entry that another has recorded as saved, so this waits for newer ones. */
    private void stopIfJournalsStayEmpty() {
        emptyJournalsNs = Math.min(emptyJournalsNs, loop.getNowNs());
        if (peerSet.getPeers().stream().allMatch(peer -> peer.hasStatusAfter(emptyJournalsNs))) {
            throw new ReplicaStoppedException(
                    "cannot elect a primary: this trading day has begun (" + storage.getStartRecord()
                            + "), but all three journals are empty. Mount the data directories; if they are lost, restore any backup and run wex admin recover-partition, or recover-fix-shard");
        }
    }
}
