package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.replication.metadata.FormatVersions;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What is known of a journal without reading it: its histories, where and with which checksum each epoch starts, where
 * it ends, and its last checksum.
 */
public final class JournalIndex {
    public static final int UNKNOWN_CHECKSUM = RecordBuffer.UNKNOWN_CHECKSUM;

    private final TreeMap<Long, Long> startPositionsByEpoch = new TreeMap<>();
    private final Map<Long, Integer> firstChecksumsByEpoch = new HashMap<>();
    private HistoryChain historyChain = HistoryChain.EMPTY;
    private long lastEpoch;
    private long lastEpochPosition;
    private long endPosition;
    private int lastChecksum;

    public static JournalIndex readFrom(DataInput input, boolean hasFirstChecksums, boolean hasHistories)
            throws IOException {
        JournalIndex index = new JournalIndex();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            index.addEpoch(input.readLong(), input.readLong(), hasFirstChecksums ? input.readInt() : UNKNOWN_CHECKSUM);
        }
        index.endPosition = input.readLong();
        index.lastChecksum = input.readInt();
        index.historyChain = hasHistories ? HistoryChain.readFrom(input) : HistoryChain.EMPTY;
        return index;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(startPositionsByEpoch.size());
        for (Map.Entry<Long, Long> entry : startPositionsByEpoch.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeLong(entry.getValue());
            output.writeInt(getFirstChecksum(entry.getKey()));
        }
        output.writeLong(endPosition);
        output.writeInt(lastChecksum);
        historyChain.writeTo(output);
    }

    public HistoryChain getHistoryChain() {
        return historyChain;
    }

    /** Returns the checksum of the first entry of {@code epoch}, or {@link #UNKNOWN_CHECKSUM}. */
    public int getFirstChecksum(long epoch) {
        return firstChecksumsByEpoch.getOrDefault(epoch, UNKNOWN_CHECKSUM);
    }

    /** Returns false if {@code checksum} and that of the first entry of {@code epoch} are both known, and differ. */
    public boolean matchesFirstChecksum(long epoch, int checksum) {
        return RecordBuffer.matchesChecksum(getFirstChecksum(epoch), checksum);
    }

    /** Reads the first checksums that a snapshot of version 1 lacks from {@code files}, where they are intact. */
    public void loadFirstChecksums(SegmentFiles files) {
        RecordBuffer entries = new RecordBuffer(LogRecord.MAX_LENGTH);
        startPositionsByEpoch.forEach((epoch, position) -> {
            if (getFirstChecksum(epoch) == UNKNOWN_CHECKSUM && entries.load(files, position, endPosition) > 0) {
                firstChecksumsByEpoch.put(epoch, entries.getRecord(0).getChecksum());
            }
        });
    }

    /** Returns the present epochs, for readers on any thread. */
    public JournalEpochs copyEpochs() {
        return copyEpochs(endPosition);
    }

    /** Like {@link #copyEpochs()}, with the last epoch lasting until {@code limitPosition}. */
    JournalEpochs copyEpochs(long limitPosition) {
        return new JournalEpochs(
                startPositionsByEpoch.entrySet().stream()
                        .map(start -> new JournalEpochs.Start(
                                start.getKey(), start.getValue(), getFirstChecksum(start.getKey())))
                        .toList(),
                limitPosition);
    }

    public JournalEnd getEnd() {
        return new JournalEnd(lastEpoch, endPosition);
    }

    public long getLastEpoch() {
        return lastEpoch;
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns whether {@code epoch} is the last one, and its first entry ends at or before {@code position}. */
    public boolean isInLastEpoch(long epoch, long position) {
        return epoch == lastEpoch && position > lastEpochPosition;
    }

    /** Returns the end of the longest prefix of this journal that has no entry above {@code epoch}. */
    public JournalEnd getEndOfEpoch(long epoch) {
        Map.Entry<Long, Long> next = startPositionsByEpoch.higherEntry(epoch);
        return new JournalEnd(
                Objects.requireNonNullElse(startPositionsByEpoch.floorKey(epoch), 0L),
                next == null ? endPosition : next.getValue());
    }

    /** Returns the end of the prefix of this journal that ends at {@code position}. */
    public JournalEnd getEndAt(long position) {
        if (position > lastEpochPosition) {
            return new JournalEnd(lastEpoch, position);
        }
        long epoch = startPositionsByEpoch.entrySet().stream()
                .filter(start -> start.getValue() < position)
                .mapToLong(Map.Entry::getKey)
                .max()
                .orElse(0);
        return new JournalEnd(epoch, position);
    }

    /** Returns whether a journal that ends at {@code other} is a prefix of this one. */
    public boolean contains(JournalEnd other) {
        JournalEnd end = getEndOfEpoch(other.lastEpoch());
        return end.lastEpoch() == other.lastEpoch() && end.position() >= other.position();
    }

    /** Adds {@code entry} and returns true, if it continues this journal. */
    public boolean add(LogRecord entry) {
        if (entry.getPosition() != endPosition || entry.getPreviousChecksum() != lastChecksum) {
            return false;
        }
        FormatVersions.checkRecord(entry);
        if (entry.getEpoch() != lastEpoch) {
            addEpoch(entry.getEpoch(), endPosition, entry.getChecksum());
            historyChain = historyChain.addIfStartedBy(entry);
        }
        endPosition = entry.getEndPosition();
        lastChecksum = entry.getChecksum();
        return true;
    }

    public int getLastChecksum() {
        return lastChecksum;
    }

    /** Removes {@code entry} and all entries after it. */
    void removeFrom(LogRecord entry) {
        endPosition = entry.getPosition();
        lastChecksum = entry.getPreviousChecksum();
        historyChain = historyChain.truncate(endPosition);
        startPositionsByEpoch.values().removeIf(position -> position >= endPosition);
        firstChecksumsByEpoch.keySet().retainAll(startPositionsByEpoch.keySet());
        lastEpoch = startPositionsByEpoch.isEmpty() ? 0 : startPositionsByEpoch.lastKey();
        lastEpochPosition = startPositionsByEpoch.isEmpty()
                ? 0
                : startPositionsByEpoch.lastEntry().getValue();
    }

    private void addEpoch(long epoch, long position, int firstChecksum) {
        firstChecksumsByEpoch.put(epoch, firstChecksum);
        startPositionsByEpoch.put(epoch, position);
        lastEpoch = epoch;
        lastEpochPosition = position;
    }
}
