package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.util.Optional;

/**
 * Stops a replica whose current files have been deleted or replaced. Writes and syncs of an open file still succeed
 * after that, so the replica would otherwise go on counting as a copy.
 */
final class DeletionDetector {
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    private final ReplicaState state;
    private final Storage<?> storage;
    private final PeerSet peerSet;
    private final Worker worker;
    private boolean checking;

    DeletionDetector(EventLoop loop, ReplicaState state, PeerSet peerSet, Storage<?> storage) {
        this.state = state;
        this.peerSet = peerSet;
        this.storage = storage;
        this.worker = loop.createWorker("deletion-detector");
        loop.createTimer(this::startCheck).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    private void startCheck() {
        if (!checking) {
            checking = true;
            // Without a primary to fetch them from, the set may need the entries that a read error has hidden.
            boolean retriesRead = state.isRecovering()
                    && storage.getJournal().findReadError().isPresent()
                    && peerSet.findPrimary() == null;
            long endPosition = storage.getJournal().getEndPosition();
            storage.getFailures()
                    .submit(
                            Job.READ,
                            worker,
                            () -> findDeletion(retriesRead, endPosition),
                            this::onChecked,
                            () -> checking = false);
        }
    }

    private Optional<DataDeletedException> findDeletion(boolean retriesRead, long endPosition) {
        try {
            state.requireLinked();
            storage.getSyncer().requireLinked();
            storage.getSavedEndRecord().requireLinked();
            storage.getJournal().requireLinked();
            storage.getOutputLog().requireLinked();
            if (retriesRead) {
                storage.getJournal().retryFailedRead(endPosition);
            }
            return Optional.empty();
        } catch (DataDeletedException e) {
            return Optional.of(e);
        }
    }

    private void onChecked(Optional<DataDeletedException> deletion) {
        checking = false;
        if (deletion.isPresent()) {
            throw deletion.get();
        }
    }
}
