package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongFunction;

/** Consecutive sealed blocks of one session, loaded from the last to the first by following their links. */
public final class BlockRange {
    private final ArrayDeque<ReportBlock> blocks = new ArrayDeque<>();
    private final long startIndex;
    private final long endIndex;
    private long nextPosition;

    /** A block without attributes is far below its limit, and a longer read often decompresses a second frame. */
    private int expectedLength = 6 * 1024;

    BlockRange(long startIndex, long endIndex, long lastBlockPosition) {
        this.startIndex = startIndex;
        this.endIndex = endIndex;
        this.nextPosition = lastBlockPosition;
    }

    /** Returns the index after the last block, among all blocks of the session. */
    public long getEndIndex() {
        return endIndex;
    }

    /** Returns whether the first remaining block of this loaded range holds {@code reportSequence}. */
    public boolean startsWithBlockOf(long reportSequence) {
        return endIndex - blocks.size() == SessionReports.getBlockIndex(reportSequence);
    }

    /** Returns the position of the next block to load. */
    public long getNextPosition() {
        return nextPosition;
    }

    /** Returns the loaded blocks, oldest first. */
    public Queue<ReportBlock> getBlocks() {
        return blocks;
    }

    /** Loads blocks until {@code recordsByPosition} lacks one, and returns whether the range is complete. */
    public boolean load(LongFunction<Optional<LogRecord>> recordsByPosition) {
        while (blocks.size() < endIndex - startIndex) {
            Optional<LogRecord> record = recordsByPosition.apply(nextPosition);
            if (record.isEmpty()) {
                return false;
            }
            blocks.addFirst(ReportBlock.copyOf(record.get()));
            nextPosition = blocks.getFirst().getPreviousPosition();
        }
        return true;
    }

    /** Like {@link #load}, from the output log's files. This blocks. */
    public boolean loadFromDisk(SegmentFiles files) {
        RecordBuffer records = new RecordBuffer(LogRecord.HEADER_LENGTH + ReportBlock.MAX_LENGTH);
        return load(position -> {
            if (records.load(files, position, position + expectedLength) == 0
                    && records.load(files, position, Long.MAX_VALUE) == 0) {
                return Optional.empty();
            }
            expectedLength = Math.max(expectedLength, records.getRecord(0).getLength() * 5 / 4);
            return Optional.of(records.getRecord(0));
        });
    }
}
