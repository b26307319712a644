package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.replication.ReplicaListener;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.storage.Storage;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Compares state hashes with the peers. The same journal must give the same results, so a difference is a bug or a
 * hardware fault. The replica that differs from both others is wrong; without such a majority, nobody can be trusted.
 */
final class DivergenceDetector {
    /** Enough time for the two peers to compare their hashes with each other. */
    private static final long MAJORITY_DELAY_NS = MILLISECONDS.toNanos(500);

    private static final long NO_MAJORITY_TIMEOUT_NS = SECONDS.toNanos(5);

    private final Storage<?> storage;
    private final ReplicaListener listener;
    private final Consumer<String> haltAction;
    private final Comparison[] comparisons = new Comparison[ReplicaOptions.REPLICA_COUNT];
    private long agreedPosition;
    private long lastAgreementNs;

    private static final class Comparison {
        private long pendingPosition = -1;
        private long pendingHash;
        private boolean divergent;
        private boolean divergesFromBoth;
    }

    DivergenceDetector(Storage<?> storage, ReplicaListener listener, Consumer<String> haltAction) {
        this.storage = storage;
        this.listener = listener;
        this.haltAction = haltAction;
        Arrays.setAll(comparisons, index -> new Comparison());
    }

    int getDivergentPeerCount() {
        int count = 0;
        for (Comparison comparison : comparisons) {
            count += comparison.divergent ? 1 : 0;
        }
        return count;
    }

    void onDisconnect(Peer peer) {
        comparisons[peer.getIndex()] = new Comparison();
    }

    void onStatus(Peer peer, PeerStatusDecoder status) {
        Comparison comparison = comparisons[peer.getIndex()];
        comparison.divergesFromBoth = status.divergentPeerCount() == 2;
        // A sample waits until this replica has applied as far, so that a lagging replica compares too.
        if (comparison.pendingPosition <= storage.getApplier().getPosition()) {
            storage.getApplier().findStateHash(comparison.pendingPosition).ifPresent(hash -> compare(comparison, hash));
            comparison.pendingPosition = status.appliedPosition();
            comparison.pendingHash = status.stateHash();
        }
    }

    /** Stops this replica, or halts the set, if a difference has been found. */
    void check(long nowNs) {
        int divergentPeerCount = getDivergentPeerCount();
        if (divergentPeerCount == 0) {
            lastAgreementNs = nowNs;
            return;
        }
        String subject = "state hashes differ after position " + agreedPosition;
        boolean inMinority =
                divergentPeerCount == 2 && Arrays.stream(comparisons).noneMatch(peer -> peer.divergesFromBoth);
        if (divergentPeerCount == 2 && listener.hasDeliveredResultsAfter(agreedPosition)) {
            haltAction.accept(subject + ", and the replica that differs has delivered results");
        } else if (inMinority && nowNs - lastAgreementNs > MAJORITY_DELAY_NS) {
            storage.discardDerivedState();
            throw new ReplicaStoppedException(
                    subject + " from both other replicas; restart this replica to rebuild it");
        } else if (nowNs - lastAgreementNs > NO_MAJORITY_TIMEOUT_NS) {
            haltAction.accept(subject + ", and no two replicas agree");
        }
    }

    private void compare(Comparison comparison, long ownHash) {
        comparison.divergent = ownHash != comparison.pendingHash;
        if (!comparison.divergent) {
            agreedPosition = Math.max(agreedPosition, comparison.pendingPosition);
        }
    }
}
