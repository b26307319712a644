package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.EventRecorder.Kind;
import java.util.BitSet;
import java.util.List;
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
 */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);

    /** Longer than the delay between two attempts to connect to a peer. */
    private static final long FIRST_ELECTION_DELAY_NS = MILLISECONDS.toNanos(400);

    private final EventLoop loop;
    private final int ownIndex;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final Storage<?> storage;
    private final PrimaryRole primaryRole;
    private final BitSet grantingPeers = new BitSet();

    private @Nullable VotePhase phase;
    private boolean cold;
    private long nonce;
    private long nextAttemptNs;
    private long grantedNonce;
    private ReplicaRole roleWhenGranted = ReplicaRole.NULL_VAL;
    private long voteDeadlineNs;
    private long firstElectionNs = Long.MAX_VALUE;
    private boolean reportedLostEntries;

    Election(
            EventLoop loop,
            int ownIndex,
            ReplicaState state,
            PeerSet peerSet,
            Storage<?> storage,
            PrimaryRole primaryRole) {
        this.loop = loop;
        this.ownIndex = ownIndex;
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.primaryRole = primaryRole;
    }

    void poll(long nowNs) {
        if (hasLivePrimary()) {
            cancel();
            nextAttemptNs = 0;
            voteDeadlineNs = 0;
        } else if (nowNs >= Math.max(nextAttemptNs, voteDeadlineNs)) {
            nextAttemptNs = nowNs + Peer.HEARTBEAT_INTERVAL_NS;
            requestPreVotes();
        }
    }

    void cancel() {
        phase = null;
    }

    void onDisconnect(Peer peer) {
        grantingPeers.clear(peer.getIndex());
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
        candidate
                .getConnection()
                .append(new VoteResponseEncoder())
                .nonce(request.nonce())
                .epoch(state.getEpoch())
                .putGenerations(state.getGeneration(0), state.getGeneration(1), state.getGeneration(2))
                .phase(request.phase())
                .granted(Booleans.encode(granted));
    }

    void onVoteResponse(Peer voter, VoteResponseDecoder response) {
        peerSet.adoptGenerations(response::generations);
        state.adoptEpoch(response.epoch());
        if (response.phase() != phase || response.nonce() != nonce || !Booleans.decode(response.granted())) {
            return;
        }
        grantingPeers.set(voter.getIndex());
        if (grantingPeers.cardinality() < (cold ? 2 : 1)) {
            return;
        }
        if (phase == VotePhase.PRE_VOTE) {
            state.adoptEpoch(state.getEpoch() + 1);
            startVotePhase(VotePhase.VOTE, voter);
        } else if (phase == VotePhase.VOTE && cold) {
            startVotePhase(VotePhase.CONFIRM, voter);
        } else {
            LOG.info("won the {} election of epoch {}", cold ? "cold" : "normal", state.getEpoch());
            cancel();
            startAsPrimary(cold ? Kind.COLD_ELECTION : Kind.FAILOVER);
        }
    }

    /**
     * Steps down and votes for {@code successor} in the next epoch, without being asked. The vote follows the last
     * entry on the same connection, and the successor compares the journals, so the election needs no round trip.
     */
    void electSuccessor(Peer successor) {
        JournalEnd end = storage.getJournalEnd();
        primaryRole.stop();
        state.adoptEpoch(state.getEpoch() + 1);
        startVoteTimeout(successor);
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
            LOG.info("took over as the primary of epoch {}", state.getEpoch());
            startAsPrimary(Kind.HANDOVER);
            // The vote doubles as a follow request, which saves a round trip before the first entry is saved.
            primaryRole.reconcileBackup(voter, voterEnd, false);
        }
    }

    private void startAsPrimary(Kind kind) {
        primaryRole.start();
        // Linking the + operator at its first use would delay the first entries by milliseconds.
        loop.getEventRecorder().recordEvent(kind, "is the primary of epoch ".concat(Long.toString(state.getEpoch())));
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
        boolean canBeCandidate =
                needsColdElection ? canStartColdElection() && !defersFirstElection() : !state.isRecovering();
        // A replica could take no inputs before it has applied its backlog, so until then it only votes.
        if (!canBeCandidate || !storage.getApplier().isCurrent(state.getSavedPosition())) {
            cancel();
            return;
        }
        // A repeated request keeps its nonce, because the round trip may be longer than the retry interval.
        if (phase != VotePhase.PRE_VOTE || cold != needsColdElection) {
            phase = VotePhase.PRE_VOTE;
            cold = needsColdElection;
            nonce = loop.getRandom().nextLong();
            grantingPeers.clear();
        }
        sendRequests(VotePhase.PRE_VOTE, state.getEpoch() + 1);
    }

    /** Lets replica 0 win a day's first election, because a cluster's plan spreads those replicas over its hosts. */
    private boolean defersFirstElection() {
        firstElectionNs = Math.min(firstElectionNs, loop.getNowNs() + ownIndex * FIRST_ELECTION_DELAY_NS);
        return state.getEpoch() == 0 && loop.getNowNs() < firstElectionNs;
    }

    /** A saved entry is in two journals. If two once held more than the best now does, one may have been lost. */
    private boolean canStartColdElection() {
        if (!peerSet.getPeers().stream().allMatch(Peer::hasAnswered)) {
            return false;
        }
        List<Peer.Status> statuses =
                peerSet.getPeers().stream().map(Peer::getStatus).toList();
        JournalEnd ownEnd = storage.getJournalEnd();
        if (statuses.stream().anyMatch(status -> status.journalEnd().isAfter(ownEnd))) {
            return false;
        }
        long damagedCount = Stream.concat(
                        Stream.of(storage.getSyncer().getSyncedEnd()),
                        statuses.stream().map(Peer.Status::syncedEnd))
                .filter(syncedEnd -> syncedEnd.isAfter(ownEnd))
                .count();
        if (damagedCount >= 2 && !reportedLostEntries) {
            reportedLostEntries = true;
            LOG.error(
                    "cannot elect a primary: {} journals are damaged, and none is intact after {}; see wex admin recover-partition",
                    damagedCount,
                    ownEnd);
        }
        return damagedCount < 2;
    }

    private void startVotePhase(VotePhase nextPhase, Peer voter) {
        phase = nextPhase;
        grantingPeers.clear();
        startVoteTimeout(voter);
        sendRequests(nextPhase, state.getEpoch());
    }

    private void sendRequests(VotePhase requestPhase, long epoch) {
        JournalEnd end = storage.getJournalEnd();
        for (Peer peer : peerSet.getPeers()) {
            // A candidate that cannot receive would otherwise keep its voters from becoming candidates.
            if (peer.isAlive(loop.getNowNs())) {
                peer.getConnection()
                        .append(new VoteRequestEncoder())
                        .nonce(nonce)
                        .epoch(epoch)
                        .lastEpoch(end.lastEpoch())
                        .endPosition(end.position())
                        .phase(requestPhase)
                        .cold(Booleans.encode(cold));
            }
        }
    }

    private boolean decidePreVote(Peer candidate, VoteRequestDecoder request) {
        if (hasLivePrimary() || loop.getNowNs() < voteDeadlineNs) {
            return false;
        }
        // Both backups notice a dead primary at once. A total order on candidates avoids a split vote.
        int comparison = compareJournals(request);
        if (phase == VotePhase.PRE_VOTE && (comparison < 0 || (comparison == 0 && ownIndex < candidate.getIndex()))) {
            nextAttemptNs = 0;
            return false;
        }
        if (!isEligible(request)) {
            return false;
        }
        cancel();
        nextAttemptNs = loop.getNowNs() + candidate.getTimeoutNs();
        return true;
    }

    private boolean decideVote(Peer candidate, VoteRequestDecoder request) {
        boolean granted = isEligible(request);
        state.adoptEpoch(request.epoch());
        if (granted) {
            grantedNonce = request.nonce();
            roleWhenGranted = state.getRole();
            startVoteTimeout(candidate);
        }
        return granted;
    }

    private boolean isEligible(VoteRequestDecoder request) {
        return request.epoch() > state.getEpoch()
                && (Booleans.decode(request.cold()) || !state.isRecovering())
                && compareJournals(request) >= 0;
    }

    private int compareJournals(VoteRequestDecoder request) {
        return new JournalEnd(request.lastEpoch(), request.endPosition()).compareTo(storage.getJournalEnd());
    }

    private void startVoteTimeout(Peer peer) {
        voteDeadlineNs = loop.getNowNs() + loop.getRandom().nextLong(peer.getTimeoutNs(), 2 * peer.getTimeoutNs());
    }
}
