package com.wakefield.wex.replication.segment;

import com.wakefield.wex.protocol.LogRecord;
import java.util.List;

/**
 * Where each epoch of a journal starts. Only one process writes an epoch, so this tells the journal's entries from
 * those that a truncation has removed. A lost write or an old copy of a file brings them back with valid checksums. An
 * output log has them too, with the IDs and positions of its {@code OutputEpochs}.
 *
 * @param starts in ascending order
 * @param endPosition from which nothing is known
 */
public record JournalEpochs(List<Start> starts, long endPosition) {
    public static final JournalEpochs UNKNOWN = new JournalEpochs(List.of(), 0);

    /** The first entry of an epoch. Its {@code checksum} may be {@link RecordBuffer#UNKNOWN_CHECKSUM}. */
    public record Start(long epoch, long position, int checksum) {}

    /** Returns whether the intact {@code record} is known not to be the journal's entry at its position. */
    boolean excludesRecord(LogRecord record) {
        if (starts.isEmpty() || record.getPosition() >= endPosition) {
            return false;
        }
        int lowIndex = 0;
        int highIndex = starts.size();
        while (highIndex - lowIndex > 1) {
            int index = (lowIndex + highIndex) >>> 1;
            if (starts.get(index).position() <= record.getPosition()) {
                lowIndex = index;
            } else {
                highIndex = index;
            }
        }
        Start start = starts.get(lowIndex);
        long epochEndPosition =
                highIndex < starts.size() ? starts.get(highIndex).position() : endPosition;
        return record.getEpoch() != start.epoch()
                || record.getEndPosition() > epochEndPosition
                || (record.getPosition() == start.position()
                        && !RecordBuffer.matchesChecksum(start.checksum(), record.getChecksum()));
    }
}
