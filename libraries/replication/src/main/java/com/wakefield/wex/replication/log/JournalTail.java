package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.util.Optional;

/** Finds the last entry of a journal without reading it from its start. */
public final class JournalTail {
    private JournalTail() {}

    /** Returns the entry that ends at {@code endPosition}, unless that is 0 or the entry is damaged or missing. */
    public static Optional<LogRecord> findLastEntry(SegmentFiles files, long endPosition) {
        RecordBuffer records = new RecordBuffer(2 * LogRecord.MAX_LENGTH);
        long position = records.findRecordStart(files, Math.max(0, endPosition - LogRecord.MAX_LENGTH))
                .orElse(endPosition);
        int length = records.load(files, position, endPosition);
        for (int offset = 0;
                offset < length;
                offset += records.getRecord(offset).getLength()) {
            if (records.getRecord(offset).getEndPosition() == endPosition) {
                return Optional.of(records.getRecord(offset));
            }
        }
        return Optional.empty();
    }
}
