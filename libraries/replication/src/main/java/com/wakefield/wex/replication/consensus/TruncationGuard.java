package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * Stops a replica before it follows a primary whose journal has another history, as a copy of the cluster has although
 * its identity is the same. The stop changes nothing, so the replica starts again once the other journal is removed.
 */
final class TruncationGuard {
    private final Disk disk;
    private final LogSizes sizes;
    private final Storage<?> storage;

    TruncationGuard(Disk disk, LogSizes sizes, Storage<?> storage) {
        this.disk = disk;
        this.sizes = sizes;
        this.storage = storage;
    }

    /**
     * Requires that both journals start {@code epoch} with the same entry. Its checksum covers all earlier entries, and
     * identifies the one process that wrote the rest of the epoch.
     */
    void checkCommonPrefix(Peer primary, long epoch, int primaryChecksum) {
        if (!storage.getJournal().getIndex().matchesFirstChecksum(epoch, primaryChecksum)) {
            throw createDisagreement(primary, "starts epoch " + epoch + " with another entry");
        }
    }

    /**
     * Requires that the entries from {@code position} are not known to be saved, and copies them to a file. This
     * blocks.
     */
    void prepareTruncation(Peer primary, long position) {
        boolean isStale = storage.mayHaveStaleTail()
                && !storage.getSyncer()
                        .getSyncedEnd()
                        .isAfter(primary.getStatus().journalEnd());
        long savedPosition = isStale ? storage.getApplier().getPosition() : storage.getKnownSavedPosition();
        if (position < savedPosition) {
            throw createDisagreement(
                    primary, "lacks the saved entries from position " + position + " to " + savedPosition);
        }
        forEachEntry(position, entry -> checkEpochIsUnsaved(primary, position, entry));
        JournalEnd end = storage.getJournalEnd();
        String name = "removed-" + HexFormat.of().toHexDigits(position) + "-" + end.lastEpoch() + ".bin";
        try (DiskFile file = disk.open(name)) {
            forEachEntry(position, entry -> {
                byte[] bytes = new byte[entry.getLength()];
                entry.getBuffer().getBytes(entry.getOffset(), bytes);
                file.write(ByteBuffer.wrap(bytes), entry.getPosition() - position);
            });
            file.sync();
        }
        disk.syncDirectory();
    }

    /** A primary takes inputs only once its first entry is saved. So this holds for journals without any record too. */
    private void checkEpochIsUnsaved(Peer primary, long truncationPosition, LogRecord entry) {
        long epochPosition = storage.getJournal()
                .getIndex()
                .getEndOfEpoch(entry.getEpoch() - 1)
                .position();
        if (entry.getPayloadLength() > 0
                && entry.getPosition() > epochPosition
                && epochPosition >= truncationPosition) {
            throw createDisagreement(
                    primary,
                    "lacks the saved entries of epoch " + entry.getEpoch() + " from position " + epochPosition);
        }
    }

    private void forEachEntry(long startPosition, Consumer<LogRecord> consumer) {
        long endPosition = storage.getJournal().getEndPosition();
        RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, sizes)) {
            for (long position = startPosition; position < endPosition; ) {
                int length = batch.load(files, position, endPosition);
                if (length == 0) {
                    throw Journal.createDamageException(position);
                }
                for (int offset = 0;
                        offset < length;
                        offset += batch.getRecord(offset).getLength()) {
                    consumer.accept(batch.getRecord(offset));
                }
                position += length;
            }
        }
    }

    private ReplicaStoppedException createDisagreement(Peer primary, String difference) {
        return new ReplicaStoppedException(
                primary + ", the primary, disagrees with the journal in " + disk + ": it " + difference
                        + ". No entry was removed. Move away the data directory that is from another cluster or a copy of this one");
    }
}
