package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.segment.JournalEpochs.Start;
import com.wakefield.wex.replication.segment.RecordBuffer;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the output of each epoch of the journal starts. An output record has the ID of its epoch in the epoch field,
 * which tells it from the record that another history has at its position.
 *
 * @param lastEpoch the last epoch that has an ID
 * @param starts the IDs and their output positions, in ascending order of those
 */
public record OutputEpochs(long lastEpoch, List<Start> starts) {
    /** The ID 0 lasts until the first entry of {@link #FIRST_ENTRY_VERSION}. */
    public static final OutputEpochs INITIAL = new OutputEpochs(0, List.of(createStart(0, 0)));

    /** Replicas of earlier releases have stored the output of their entries without IDs, and all copies must agree. */
    private static final int FIRST_ENTRY_VERSION = 5;

    public static OutputEpochs readFrom(DataInput input) throws IOException {
        long lastEpoch = input.readLong();
        List<Start> starts = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            starts.add(createStart(input.readLong(), input.readLong()));
        }
        return new OutputEpochs(lastEpoch, List.copyOf(starts));
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(lastEpoch);
        output.writeInt(starts.size());
        for (Start start : starts) {
            output.writeLong(start.epoch());
            output.writeLong(start.position());
        }
    }

    /** Returns what a reader compares the records before {@code limitPosition} with. */
    public JournalEpochs toEpochs(long limitPosition) {
        return new JournalEpochs(starts, limitPosition);
    }

    long getLastId() {
        return starts.get(starts.size() - 1).epoch();
    }

    boolean isNewEpoch(LogRecord entry) {
        return entry.getEpoch() != lastEpoch && entry.getFormatVersion() >= FIRST_ENTRY_VERSION;
    }

    /** The ID includes the checksum of {@code firstEntry}, because epoch numbers repeat in a copy of the cluster. */
    OutputEpochs addEpoch(LogRecord firstEntry, long outputPosition) {
        List<Start> newStarts = new ArrayList<>(starts);
        newStarts.add(
                createStart(firstEntry.getEpoch() ^ ((long) firstEntry.getChecksum() << Integer.SIZE), outputPosition));
        return new OutputEpochs(firstEntry.getEpoch(), List.copyOf(newStarts));
    }

    private static Start createStart(long epochId, long position) {
        return new Start(epochId, position, RecordBuffer.UNKNOWN_CHECKSUM);
    }
}
