package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.transport.BackgroundFailures.Job;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stops a replica whose current files have been deleted. Writes and syncs of an open file still succeed after that, so
 * the replica would otherwise go on counting as a copy.
 */
final class DeletionDetector {
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    private final Disk disk;
    private final Storage<?> storage;
    private final Worker worker;
    private boolean checking;

    DeletionDetector(EventLoop loop, Disk disk, Storage<?> storage) {
        this.disk = disk;
        this.storage = storage;
        this.worker = loop.createWorker("deletion-detector");
        loop.createTimer(this::startCheck).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    private void startCheck() {
        if (!checking) {
            checking = true;
            long writtenPosition = storage.getJournal().getWrittenPosition();
            // The segment before a downloaded snapshot may not have been fetched yet.
            boolean hasAppended = writtenPosition > storage.getRestoredPosition();
            storage.getFailures()
                    .submit(
                            Job.READ,
                            worker,
                            () -> findMissingFile(hasAppended ? writtenPosition : 0),
                            this::onChecked,
                            () -> checking = false);
        }
    }

    private Optional<String> findMissingFile(long endPosition) {
        return Stream.of(ReplicaState.FILE_NAME, JournalSyncer.FILE_NAME)
                .filter(name -> !disk.exists(name))
                .findFirst()
                .or(() ->
                        endPosition > 0 ? storage.getJournal().findDeletedRawFile(endPosition - 1) : Optional.empty());
    }

    private void onChecked(Optional<String> missingName) {
        checking = false;
        if (missingName.isPresent()) {
            throw new DataDeletedException(missingName.get() + " has been deleted from " + disk);
        }
    }
}
