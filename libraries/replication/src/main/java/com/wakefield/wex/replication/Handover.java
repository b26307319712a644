package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a primary hands over, and to which backup. The primary keeps sequencing until a backup has acknowledged
 * an entry written after the request, so an unresponsive or lagging backup is never chosen.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long TIMEOUT_SECONDS = 2;

    /** Consumers retry with a backoff, so they may not yet be connected to a backup that has just started. */
    private static final long MIN_CONNECTED_NS = MILLISECONDS.toNanos(500);

    private static final long MAX_READ_STALL_NS = SECONDS.toNanos(3);

    /** Limits the handovers while no replica can read the entries. */
    private static final long STALL_HANDOVER_INTERVAL_NS = SECONDS.toNanos(60);

    private final ReplicaState state;
    private final PrimaryRole primaryRole;
    private final Election election;
    private final Storage<?> storage;

    private boolean requested;
    private long deadlineNs;
    private long nextStallHandoverNs;
    private long probePosition;
    private IntPredicate successorFilter = index -> true;

    Handover(ReplicaState state, PrimaryRole primaryRole, Election election, Storage<?> storage) {
        this.state = state;
        this.primaryRole = primaryRole;
        this.election = election;
        this.storage = storage;
    }

    /** Has no effect unless this replica is the primary and no handover is under way. */
    void start(long nowNs) {
        start(nowNs, index -> true);
    }

    /** The same, to a backup whose index {@code filter} accepts. */
    void start(long nowNs, IntPredicate filter) {
        if (state.isPrimary() && !requested) {
            requested = true;
            deadlineNs = nowNs + SECONDS.toNanos(TIMEOUT_SECONDS);
            probePosition = 0;
            successorFilter = filter;
        }
    }

    /** Hands over if a backup needs entries that this replica cannot read. The other backup may be able to. */
    void startIfReadsStall(long nowNs) {
        if (primaryRole.getReadStallNs(nowNs) > MAX_READ_STALL_NS && nowNs >= nextStallHandoverNs) {
            LOG.warn("handing over, because the entries that a backup needs cannot be read");
            nextStallHandoverNs = nowNs + STALL_HANDOVER_INTERVAL_NS;
            start(nowNs);
        }
    }

    /** Call this when the journal has no open entry. Returns a work count. */
    int poll(long nowNs) {
        requested &= state.isPrimary();
        if (!requested) {
            return 0;
        }
        if (probePosition == 0) {
            state.storeEpoch(state.getEpoch() + 1);
            primaryRole.sealEntry();
            probePosition = storage.getJournal().getEndPosition();
            return 1;
        }
        Peer successor = primaryRole.findCurrentBackup(
                probePosition,
                peer -> successorFilter.test(peer.getIndex())
                        && peer.isAlive(nowNs)
                        && peer.hasCurrentState()
                        && !peer.isDraining()
                        && nowNs - peer.getConnectedNs() >= MIN_CONNECTED_NS);
        if (successor != null && state.isStored()) {
            requested = false;
            election.electSuccessor(successor);
        } else if (nowNs >= deadlineNs) {
            requested = false;
            LOG.warn(
                    "cannot hand over: {} within {} s",
                    state.isStored() ? "no backup has caught up" : "the disk has not stored the next epoch",
                    TIMEOUT_SECONDS);
        }
        return 0;
    }
}
