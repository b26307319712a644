package com.wakefield.wex.partition.stored;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.admin.OrderIdIndex;
import com.wakefield.wex.partition.admin.ReportSearch;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.partition.trades.TradeLog;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;

/** A partition's state, read from a replica's data directory without the replica. Every method blocks. */
public final class StoredPartition implements AutoCloseable {
    private final Disk disk;
    private final LogSizes sizes;
    private final DerivedOutput output;
    private final PartitionState state = new PartitionState(null);

    /** Loads the newest snapshot, and applies the intact entries after it. */
    public StoredPartition(Disk disk, LogSizes sizes) {
        this.disk = disk;
        this.sizes = sizes;
        this.output = StoredState.loadState(disk, sizes, state);
    }

    /**
     * Restores a new {@code engine} from the newest snapshot at or before {@code limitPosition}, if there is one, and
     * returns a reader of the entries that follow.
     */
    public static JournalReader restoreMatcher(Disk disk, LogSizes sizes, long limitPosition, MatchingEngine engine) {
        return StoredState.openJournal(disk, sizes, SnapshotStore.readNewest(disk, limitPosition, (header, input) -> {
            PartitionState.readMatcher(input, engine);
            return header;
        }));
    }

    public boolean hasDayEnded() {
        return state.getEngine().hasCommand(ReservedCommandIds.END_OF_DAY);
    }

    /** Passes on the session's reports from its own blocks of the output log. Returns false at a missing block. */
    public boolean readReports(int session, ReportListener listener) {
        DeltaCodec codec = ReportBlock.createCodec();
        try (SegmentFiles files = output.openFiles()) {
            if (!state.getReports(session).readSealedBlocks(files, block -> block.decode(codec, listener))) {
                return false;
            }
        }
        state.copyOpenBlock(session).decode(codec, listener);
        return true;
    }

    public OrderEvents searchOrders(OrderQuery query) {
        try (SegmentFiles files = output.openFiles()) {
            return new ReportSearch(state, OrderIdIndex.createEmpty(disk), query).readPage(files);
        }
    }

    public long getLastReportSequence(int session) {
        return state.getEngine().getLastReportSequence(session);
    }

    /** Passes on at least the fills and breaks of all sessions, or throws an IllegalStateException. */
    public void readTrades(ReportListener listener) {
        if (state.getTradeLog().getReportCount() == TradeLog.NOT_RECORDED) {
            replayJournal(listener);
            return;
        }
        try (SegmentFiles files = output.openFiles()) {
            state.getTradeLog().readReports(files, listener);
        }
    }

    @Override
    public void close() {
        output.close();
        state.close();
    }

    private void replayJournal(ReportListener listener) {
        try (MatchingEngine engine = new MatchingEngine(listener);
                JournalReader reader = new JournalReader(disk, sizes)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                engine.onEntry(entry, (timestampNs, input) -> {});
            }
            if (hasDayEnded() && !engine.hasCommand(ReservedCommandIds.END_OF_DAY)) {
                throw new IllegalStateException("the journal has no intact entry at position " + reader.getPosition());
            }
        }
    }
}
