package com.wakefield.wex.replication.repair;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.log.JournalCopier;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskTree;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The logs and snapshots of a stopped replica, for an operator's recovery. Like a starting replica, this reads the raw
 * segments and takes the compressed ones as intact. Every method blocks.
 */
public final class StoredLogs {
    private StoredLogs() {}

    /**
     * Returns the newest snapshot at or before {@code limitPosition} that has both logs before it. The recovered
     * replica is their only copy, so one that has yet to fetch them must count as if it had no snapshot.
     */
    public static Optional<SnapshotStore.Header> findUsableSnapshot(Disk disk, LogSizes sizes, long limitPosition) {
        return SnapshotStore.readHeaders(disk)
                .filter(header -> header.journalIndex().getEndPosition() <= limitPosition)
                .filter(header -> hasRecords(
                                disk,
                                LogKind.JOURNAL,
                                sizes,
                                header.journalIndex().copyEpochs(),
                                header.journalIndex().getEndPosition())
                        && hasRecords(disk, LogKind.OUTPUT, sizes, header.copyOutputEpochs(), header.outputPosition()))
                .findFirst();
    }

    /**
     * Durably gives {@code target}, which has only an identity, the journal of {@code source} up to
     * {@code endPosition}, with a snapshot if one is usable. Files that never change are linked where that is possible.
     */
    public static void copyPrefix(DiskTree source, DiskTree target, LogSizes sizes, long endPosition) {
        Optional<SnapshotStore.Header> snapshot = findUsableSnapshot(source, sizes, endPosition);
        JournalIndex index = snapshot.map(SnapshotStore.Header::journalIndex).orElseGet(JournalIndex::new);
        long tailLength = endPosition - index.getEndPosition();
        if (target.getFreeBytes() < tailLength) {
            throw new IllegalStateException(target + " needs " + tailLength + " free bytes for a copy of the journal");
        }
        if (snapshot.isPresent()) {
            copyLog(source, target, LogKind.JOURNAL, sizes, index.copyEpochs(), index.getEndPosition());
            copyLog(
                    source,
                    target,
                    LogKind.OUTPUT,
                    sizes,
                    snapshot.get().copyOutputEpochs(),
                    snapshot.get().outputPosition());
            String name = SnapshotStore.getFileName(index.getEndPosition());
            if (!source.tryLink(name, target)) {
                copyFile(source, target, name);
            }
        }
        try (JournalCopier copier = new JournalCopier(target, sizes, index)) {
            copier.copyEntries(source, endPosition);
        }
        target.syncDirectory();
    }

    private static boolean hasRecords(Disk disk, LogKind kind, LogSizes sizes, JournalEpochs epochs, long endPosition) {
        SegmentDirectory directory = new SegmentDirectory(disk, kind, sizes);
        directory.setEpochs(epochs);
        RecordBuffer records = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        try (SegmentFiles files = new SegmentFiles(directory)) {
            long position = findCompressedPrefix(disk, kind, sizes, endPosition).recordPosition();
            int length;
            do {
                length = records.load(files, position, endPosition);
                position += length;
            } while (length > 0);
            return position == endPosition;
        } catch (UncheckedIOException e) {
            // The journal alone may still be readable.
            return false;
        }
    }

    private static CompressedFiles.Prefix findCompressedPrefix(
            Disk disk, LogKind kind, LogSizes sizes, long endPosition) {
        return new CompressedFiles(new SegmentDirectory(disk, kind, sizes)).findPrefix(endPosition);
    }

    private static void copyLog(
            DiskTree source, DiskTree target, LogKind kind, LogSizes sizes, JournalEpochs epochs, long endPosition) {
        SegmentDirectory directory = new SegmentDirectory(source, kind, sizes);
        long prefixPosition =
                findCompressedPrefix(source, kind, sizes, endPosition).endPosition();
        for (long position = 0; position < prefixPosition; position += sizes.segmentLength()) {
            String name = directory.getCompressedName(position);
            if (!source.exists(name)) {
                copyFile(directory.findArchive().orElse(source), target, name);
            } else if (!source.tryLink(name, target)) {
                copyFile(source, target, name);
            }
        }
        try (SegmentFiles sourceFiles = new SegmentFiles(source, kind, sizes);
                SegmentFiles targetFiles = new SegmentFiles(target, kind, sizes)) {
            targetFiles.copyRange(sourceFiles, prefixPosition, endPosition);
            targetFiles.sync(prefixPosition, endPosition);
        }
        // A record that only the compressed form of a raw segment has is not among the copied bytes.
        if (!hasRecords(target, kind, sizes, epochs, endPosition)) {
            throw new IllegalStateException("the " + kind + " log in " + source
                    + " has a damaged raw segment beside its" + " compressed form; move that raw file away");
        }
    }

    /** Copies and syncs the file {@code name}, which {@code target} must not have. */
    public static void copyFile(Disk source, Disk target, String name) {
        ByteBuffer bytes = ByteBuffer.allocate(RecordBuffer.BATCH_LENGTH);
        try (DiskFile input = source.openReadOnly(name)
                        .orElseThrow(() -> new IllegalStateException(name + " has disappeared from " + source));
                DiskFile output = target.open(name)) {
            for (long fileOffset = 0; input.read(bytes.clear(), fileOffset) > 0; fileOffset += bytes.limit()) {
                output.write(bytes.flip(), fileOffset);
            }
            output.sync();
        }
    }
}
