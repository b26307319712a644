package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import org.jspecify.annotations.Nullable;

/** Reads a journal's entries from disk, on the calling thread. The replica that owns the files may be running. */
public final class JournalReader implements AutoCloseable {
    private final SegmentFiles files;
    private final JournalIndex index;
    private final RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private int batchLength;
    private int offset;

    /** Reads from the first entry. */
    public JournalReader(Disk disk, LogSizes sizes) {
        this(new SegmentFiles(disk, LogKind.JOURNAL, sizes), new JournalIndex());
    }

    /** Reads from the end of {@code index}, and adds each entry to it. */
    public JournalReader(SegmentFiles files, JournalIndex index) {
        this.files = files;
        this.index = index;
    }

    /** Returns the position of the next entry. */
    public long getPosition() {
        return index.getEndPosition();
    }

    /**
     * Returns the next entry, valid until the next call, or null if there is no intact one. To tell damage from the end
     * of the journal, compare the position with {@link JournalSyncer#readSyncedEnd}.
     */
    public @Nullable LogRecord readEntry() {
        if (offset == batchLength) {
            offset = 0;
            batchLength = batch.load(files, getPosition(), Long.MAX_VALUE);
        }
        LogRecord entry = batch.getRecord(offset);
        if (batchLength == 0 || !index.add(entry)) {
            return null;
        }
        offset += entry.getLength();
        return entry;
    }

    @Override
    public void close() {
        files.close();
    }
}
