package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.HandoverVoteDecoder;
import com.wakefield.wex.protocol.codec.HandoverVoteEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.VotePhase;
import com.wakefield.wex.protocol.codec.VoteRequestDecoder;
import com.wakefield.wex.protocol.codec.VoteRequestEncoder;
import com.wakefield.wex.protocol.codec.VoteResponseDecoder;
import com.wakefield.wex.protocol.codec.VoteResponseEncoder;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.Timeouts;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a primary whenever there is no live one, as candidate and as voter.
 *
 * <p>A pre-vote comes first, so that a replica that cannot win does not raise the epoch. A normal election needs one
 * other recovered replica. When two or more are recovering, any of them may have lost entries, so the election is
 * <i>cold</i>: it needs all three votes, and then a confirmation that neither voter has restarted or recovered since.
 *
 * <p>A replica that is the only one recovering votes as a <i>proxy</i> for the candidate's other peer, which may be cut
 * off from the candidate.
 *
 * <p>A vote waits until its epoch is stored, which can outlast any timeout. A candidate that has timed out therefore
 * still counts late votes while it asks for pre-votes again.
 */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);

    private final EventLoop loop;
    private final int ownIndex;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final PrimaryRole primaryRole;
    private final ColdElectionGuard coldElectionGuard;
    private @Nullable Ballot preVote;
    private @Nullable Ballot ballot;
    private long nextAttemptNs;
    private long grantedPreVoteNonce;
    private long nextPreVoteGrantNs;
    private long grantedNonce;
    private ReplicaRole roleWhenGranted = ReplicaRole.NULL_VAL;
    private long voteDeadlineNs;
    private long firstElectionNs = Long.MAX_VALUE;

    /** Whether a candidate's journal has been shorter than this replica's, since there last was a live primary. */
    private boolean hasRefusedShorterJournal;

    /** One round of requests by this replica. */
    private static final class Ballot {
        private final VotePhase phase;
        private final long nonce;
        private final boolean cold;
        private final BitSet grantingPeers = new BitSet();

        Ballot(VotePhase phase, long nonce, boolean cold) {
            this.phase = phase;
            this.nonce = nonce;
            this.cold = cold;
        }
    }

    Election(
            EventLoop loop,
            int ownIndex,
            ReplicaState state,
            PeerSet peerSet,
            Storage<?> storage,
            PrimaryRole primaryRole,
            ColdElectionGuard coldElectionGuard) {
        this.loop = loop;
        this.ownIndex = ownIndex;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.primaryRole = primaryRole;
        this.coldElectionGuard = coldElectionGuard;
    }

    void poll(long nowNs) {
        if (hasLivePrimary()) {
            cancel();
            nextAttemptNs = 0;
            nextPreVoteGrantNs = 0;
            voteDeadlineNs = 0;
            hasRefusedShorterJournal = false;
        } else if (nowNs >= nextAttemptNs && !isVoteUnderWay()) {
            nextAttemptNs = nowNs + Timeouts.DEFAULTS.heartbeatIntervalNs();
            requestPreVotes();
        }
    }

    void cancel() {
        preVote = null;
        ballot = null;
    }

    void onDisconnect(Peer peer) {
        Stream.of(preVote, ballot)
                .filter(Objects::nonNull)
                .forEach(round -> round.grantingPeers.clear(peer.getIndex()));
    }

    void onVoteRequest(Peer candidate, VoteRequestDecoder request) {
        boolean granted = switch (request.phase()) {
            case PRE_VOTE -> decidePreVote(candidate, request);
            case VOTE -> decideVote(candidate, request);
            case CONFIRM ->
                request.epoch() == state.getEpoch()
                        && request.nonce() == grantedNonce
                        && state.getRole() == roleWhenGranted;
            default -> throw new ProtocolException("undefined vote phase " + request.phaseRaw());
        };
        Connection connection = candidate.getConnection();
        VotePhase phase = request.phase();
        long nonce = request.nonce();
        long epoch = state.getEpoch();
        if (granted && phase == VotePhase.VOTE) {
            state.runWhenStored(() -> sendResponse(connection, phase, nonce, epoch == state.getEpoch()));
        } else {
            sendResponse(connection, phase, nonce, granted);
        }
    }

    void onVoteResponse(Peer voter, VoteResponseDecoder response) {
        peerSet.adoptGenerations(response::generations);
        state.adoptEpoch(response.epoch());
        Ballot round = response.phase() == VotePhase.PRE_VOTE ? preVote : ballot;
        if (round != null
                && response.phase() == round.phase
                && response.nonce() == round.nonce
                && Booleans.decode(response.granted())) {
            round.grantingPeers.set(voter.getIndex());
            JournalEnd voterEnd = new JournalEnd(response.lastEpoch(), response.endPosition());
            state.runWhenStored(() -> countVotes(round, voter, voterEnd));
        }
    }

    /**
     * Steps down and votes for {@code successor} in the next epoch, without being asked. That epoch must be stored. The
     * vote follows the last entry on the same connection, and the successor compares the journals, so the election
     * needs no round trip.
     */
    void electSuccessor(Peer successor) {
        JournalEnd end = storage.getJournalEnd();
        primaryRole.stop();
        state.adoptEpoch(state.getEpoch() + 1);
        startVoteTimeout(successor);
        // The successor has yet to store the epoch.
        voteDeadlineNs += state.getStoreDurationNs();
        successor
                .getConnection()
                .append(new HandoverVoteEncoder())
                .epoch(state.getEpoch())
                .lastEpoch(end.lastEpoch())
                .endPosition(end.position())
                .putGenerations(state.getGeneration(0), state.getGeneration(1), state.getGeneration(2));
        successor.getConnection().flush();
        LOG.info("handed over to {} in epoch {}", successor, state.getEpoch());
    }

    void onHandoverVote(Peer voter, HandoverVoteDecoder vote) {
        JournalEnd voterEnd = new JournalEnd(vote.lastEpoch(), vote.endPosition());
        peerSet.adoptGenerations(vote::generations);
        boolean elected =
                vote.epoch() > state.getEpoch() && !state.isRecovering() && !voterEnd.isAfter(storage.getJournalEnd());
        state.adoptEpoch(vote.epoch());
        if (elected) {
            Connection connection = voter.getConnection();
            long epoch = state.getEpoch();
            state.runWhenStored(() -> takeOver(epoch, voter, connection, voterEnd));
        }
    }

    private void takeOver(long epoch, Peer voter, Connection connection, JournalEnd voterEnd) {
        if (epoch == state.getEpoch() && voter.isConnected() && voter.getConnection() == connection) {
            LOG.info("took over as the primary of epoch {}", epoch);
            cancel();
            startAsPrimary(Kind.HANDOVER, History.NO_ID);
            // The vote doubles as a follow request, which saves a round trip before the first entry is saved.
            if (state.isPrimary()) {
                primaryRole.reconcileBackup(voter, voterEnd, false);
            }
        }
    }

    private void sendResponse(Connection connection, VotePhase phase, long nonce, boolean granted) {
        JournalEnd end = storage.getJournalEnd();
        connection
                .append(new VoteResponseEncoder())
                .lastEpoch(end.lastEpoch())
                .endPosition(end.position())
                .nonce(nonce)
                .epoch(state.getEpoch())
                .putGenerations(state.getGeneration(0), state.getGeneration(1), state.getGeneration(2))
                .phase(phase)
                .granted(Booleans.encode(granted));
    }

    private void countVotes(Ballot round, Peer lastVoter, JournalEnd voterEnd) {
        if ((round != preVote && round != ballot) || round.grantingPeers.cardinality() < (round.cold ? 2 : 1)) {
            return;
        }
        cancel();
        if (round.phase == VotePhase.PRE_VOTE) {
            // The best journal of a cold election lacks no saved entry. The votes count only once that is stored.
            state.tryClearLostJournal();

            recordVote(
                    state.getEpoch() + 1,
                    startsHistory(round),
                    round.nonce,
                    storage.getHistoryChain().getLastId());
            startBallot(new Ballot(VotePhase.VOTE, round.nonce, round.cold), lastVoter);
        } else if (round.phase == VotePhase.VOTE && round.cold) {
            startBallot(new Ballot(VotePhase.CONFIRM, round.nonce, true), lastVoter);
        } else {
            LOG.info("won the {} election of epoch {}", round.cold ? "cold" : "normal", state.getEpoch());
            if (startsHistory(round)) {
                startAsPrimary(Kind.COLD_ELECTION, round.nonce);
            } else {
                startAsPrimary(Kind.FAILOVER, History.NO_ID);
                // As in a handover, the vote doubles as a follow request.
                if (state.isPrimary()
                        && round.grantingPeers.get(lastVoter.getIndex())
                        && lastVoter.hasRole(ReplicaRole.BACKUP)) {
                    primaryRole.reconcileBackup(lastVoter, voterEnd, true);
                }
            }
        }
    }

    private boolean startsHistory(Ballot round) {
        return round.cold || storage.getJournalEnd().position() == 0;
    }

    private void recordVote(long epoch, boolean startsHistory, long historyId, long parentHistoryId) {
        if (startsHistory) {
            storage.getSavedEndRecord().onColdStart(epoch);
            state.voteForHistory(epoch, historyId, parentHistoryId);
        } else {
            state.adoptEpoch(epoch);
        }
    }

    private void startAsPrimary(Kind kind, long historyId) {
        // Linking the + operator at its first use would delay the first entries by milliseconds.
        loop.getEventRecorder().recordEvent(kind, "is the primary of epoch ".concat(Long.toString(state.getEpoch())));
        primaryRole.start(historyId);
    }

    private boolean isVoteUnderWay() {
        return !state.isStored() || loop.getNowNs() < voteDeadlineNs;
    }

    private boolean hasLivePrimary() {
        Peer primary = peerSet.findPrimary();
        return state.isPrimary() || (primary != null && primary.isAlive(loop.getNowNs()));
    }

    private void requestPreVotes() {
        long recoveringPeerCount = peerSet.getPeers().stream()
                .filter(peer -> peer.hasRole(ReplicaRole.RECOVERING))
                .count();
        boolean needsColdElection = recoveringPeerCount >= (state.isRecovering() ? 1 : 2);
        boolean canBeCandidate = (needsColdElection ? coldElectionGuard.canBeCandidate() : !state.isRecovering())
                && !defersFirstElection();
        // A replica could take no inputs before it has applied its backlog, so until then it only votes. If that
        // elects nobody, it wins in order to pass its entries on, and then hands over.
        if (!canBeCandidate
                || storage.isStalled(loop.getNowNs())
                || !(hasRefusedShorterJournal || storage.getApplier().isCurrent(state.getSavedPosition()))) {
            cancel();
            return;
        }
        // A repeated request keeps its nonce, because the round trip may be longer than the retry interval.
        if (preVote == null || preVote.cold != needsColdElection) {
            preVote = new Ballot(
                    VotePhase.PRE_VOTE, loop.getRandom().nextLong(History.MIN_ID, Long.MAX_VALUE), needsColdElection);
        }
        sendRequests(preVote, state.getEpoch() + 1);
    }

    /** Lets replica 0 win a day's first election, because a cluster's plan spreads those replicas over its hosts. */
    private boolean defersFirstElection() {
        if (peerSet.getPeers().stream().anyMatch(Peer::hasAnswered)) {
            firstElectionNs =
                    Math.min(firstElectionNs, loop.getNowNs() + ownIndex * Timeouts.DEFAULTS.settlingTimeNs());
        }
        return state.getEpoch() == 0 && loop.getNowNs() < firstElectionNs;
    }

    private void startBallot(Ballot round, Peer voter) {
        ballot = round;
        startVoteTimeout(voter);
        sendRequests(round, state.getEpoch());
    }

    private void sendRequests(Ballot round, long epoch) {
        JournalEnd end = storage.getJournalEnd();
        for (Peer peer : peerSet.getPeers()) {
            // A candidate that cannot receive would otherwise keep its voters from becoming candidates.
            if (peer.isAlive(loop.getNowNs())) {
                peer.getConnection()
                        .append(new VoteRequestEncoder())
                        .nonce(round.nonce)
                        .epoch(epoch)
                        .lastEpoch(end.lastEpoch())
                        .endPosition(end.position())
                        .phase(round.phase)
                        .cold(Booleans.encode(round.cold))
                        .lastHistoryId(storage.getHistoryChain().getLastId());
            }
        }
    }

    private boolean decidePreVote(Peer candidate, VoteRequestDecoder request) {
        if (hasLivePrimary() || isVoteUnderWay()) {
            return false;
        }
        // The response tells the candidate of this epoch, which it may have no other way to learn.
        findProxiedStatus(candidate).ifPresent(status -> state.adoptEpoch(status.epoch()));
        // Both backups notice a dead primary at once. A total order on candidates avoids a split vote.
        int comparison = compareJournals(request);
        if (comparison < 0 && !hasRefusedShorterJournal && !state.isRecovering()) {
            hasRefusedShorterJournal = true;
            nextAttemptNs = 0;
        }
        if (preVote != null && (comparison < 0 || (comparison == 0 && ownIndex < candidate.getIndex()))) {
            nextAttemptNs = 0;
            return false;
        }
        // A primary that has stepped down is a third voter, and must not let both backups pass at once.
        boolean isRepeated = request.nonce() == grantedPreVoteNonce;
        if (!isEligible(candidate, request) || (!isRepeated && loop.getNowNs() < nextPreVoteGrantNs)) {
            return false;
        }
        if (!isRepeated) {
            grantedPreVoteNonce = request.nonce();
            nextPreVoteGrantNs = loop.getNowNs() + Timeouts.DEFAULTS.heartbeatIntervalNs();
        }
        cancel();
        nextAttemptNs = loop.getNowNs() + candidate.getTimeoutNs();
        return true;
    }

    private boolean decideVote(Peer candidate, VoteRequestDecoder request) {
        boolean granted = isEligible(candidate, request);

        boolean startsHistory = Booleans.decode(request.cold()) || request.endPosition() == 0;
        recordVote(request.epoch(), granted && startsHistory, request.nonce(), request.lastHistoryId());
        if (granted) {
            grantedNonce = request.nonce();
            roleWhenGranted = state.getRole();
            startVoteTimeout(candidate);
        }
        return granted;
    }

    private boolean isEligible(Peer candidate, VoteRequestDecoder request) {
        return request.epoch() > state.getEpoch() && (canVoteFor(request) || canVoteAsProxyFor(candidate, request));
    }

    private boolean canVoteFor(VoteRequestDecoder request) {
        boolean isCold = Booleans.decode(request.cold());
        if (isCold && !coldElectionGuard.canVoteFor(new JournalEnd(request.lastEpoch(), request.endPosition()))) {
            return false;
        }
        return (isCold || !state.isRecovering()) && compareJournals(request) >= 0;
    }

    /**
     * Each vote and each saved entry that this replica may have forgotten is known to one of its peers. So a candidate
     * that is ahead of the other peer's answer to this process is ahead of all of them.
     */
    private boolean canVoteAsProxyFor(Peer candidate, VoteRequestDecoder request) {
        JournalEnd candidateEnd = new JournalEnd(request.lastEpoch(), request.endPosition());
        return !Booleans.decode(request.cold())
                && findProxiedStatus(candidate)
                        .filter(status -> status.epoch() < request.epoch()
                                && !status.journalEnd().isAfter(candidateEnd))
                        .isPresent();
    }

    /**
     * Returns the status of the peer other than {@code candidate}, if both have answered and only this replica is
     * recovering.
     */
    private Optional<Peer.Status> findProxiedStatus(Peer candidate) {
        List<Peer> peers = peerSet.getPeers();
        return state.isRecovering()
                        && peers.stream().allMatch(peer -> peer.hasAnswered() && !peer.hasRole(ReplicaRole.RECOVERING))
                ? peers.stream()
                        .filter(peer -> peer != candidate)
                        .map(Peer::getStatus)
                        .findFirst()
                : Optional.empty();
    }

    private int compareJournals(VoteRequestDecoder request) {
        return new JournalEnd(request.lastEpoch(), request.endPosition()).compareTo(storage.getJournalEnd());
    }

    private void startVoteTimeout(Peer peer) {
        long timeoutNs = loop.getRandom().nextLong(peer.getTimeoutNs(), 2 * peer.getTimeoutNs());
        state.runWhenStored(() -> voteDeadlineNs = loop.getNowNs() + timeoutNs);
    }
}
