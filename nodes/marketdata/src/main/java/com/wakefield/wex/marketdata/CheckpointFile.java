package com.wakefield.wex.marketdata;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.marketdata.itch.ItchCheckpoint;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stored form of a publisher's state: its identity, a {@link Header} and a snapshot of its matcher. */
record CheckpointFile(ClusterDay day, int partition) {
    static final String NAME = "checkpoint";

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);
    private static final int FORMAT_VERSION = 4;

    /**
     * The point of the journal, and of the ITCH feed, at which a checkpoint was taken.
     *
     * @param directoryId of the directory in which it was taken
     */
    record Header(JournalCursor cursor, long directoryId, ItchCheckpoint itch) {
        static final Header START = new Header(JournalCursor.START, 0, ItchCheckpoint.START);
    }

    /** The caller closes {@code engine}. */
    record Contents(Header header, MatchingEngine engine) {}

    void write(DataOutput output, Header header, MatchingEngine engine) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeLong(day.clusterId());
        output.writeInt(day.dayCounter());
        output.writeInt(day.tradingDay());
        output.writeInt(partition);
        output.writeLong(header.cursor().epoch());
        output.writeLong(header.cursor().position());
        output.writeInt(header.cursor().entryLength());
        output.writeInt(header.cursor().checksum());
        output.writeInt(header.cursor().historyIds().size());
        for (long id : header.cursor().historyIds()) {
            output.writeLong(id);
        }
        output.writeLong(header.directoryId());
        header.itch().write(output);
        engine.writeSnapshot(output);
    }

    /**
     * Returns the stored state, or that of the start of the day if there is no usable checkpoint. It can be recomputed,
     * so no problem of the files is an error. This blocks.
     */
    Contents load(Disk disk, int reservedOrderCount) {
        if (disk.exists(NAME)) {
            MatchingEngine engine = createEngine(reservedOrderCount);
            try {
                Header header = ChecksummedFiles.read(disk, NAME, input -> read(input, engine))
                        .orElseThrow(() -> new IOException("its checksum is wrong"));
                header.itch().requireLog(disk, day, partition);
                return new Contents(header, engine);
            } catch (IOException | UncheckedIOException e) {
                engine.close();
                LOG.warn("replaying the whole journal, because the checkpoint is unusable: {}", e.getMessage());
            }
        }
        return new Contents(Header.START, createEngine(reservedOrderCount));
    }

    private Header read(DataInput input, MatchingEngine engine) throws IOException {
        int version = input.readInt();
        if (version != FORMAT_VERSION) {
            throw new IOException("its format version is " + version + ", expected " + FORMAT_VERSION);
        }
        CheckpointFile stored =
                new CheckpointFile(new ClusterDay(input.readLong(), input.readInt(), input.readInt()), input.readInt());
        if (!stored.equals(this)) {
            throw new IOException("it is of " + stored.day + ", partition " + stored.partition);
        }
        JournalCursor cursor = new JournalCursor(
                input.readLong(), input.readLong(), input.readInt(), input.readInt(), readHistoryIds(input));
        Header header = new Header(cursor, input.readLong(), ItchCheckpoint.read(input));
        engine.readSnapshot(input);
        return header;
    }

    private static List<Long> readHistoryIds(DataInput input) throws IOException {
        List<Long> ids = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            ids.add(input.readLong());
        }
        return ids;
    }

    private static MatchingEngine createEngine(int reservedOrderCount) {
        MatchingEngine engine = MatchingEngine.createWithoutReports();
        engine.reserveCapacity(reservedOrderCount);
        return engine;
    }
}
