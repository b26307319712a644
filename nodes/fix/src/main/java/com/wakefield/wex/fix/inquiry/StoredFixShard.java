package com.wakefield.wex.fix.inquiry;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import java.util.Optional;

/** A shard's state, read from a node's data directory without the node. Every method blocks. */
public final class StoredFixShard implements AutoCloseable {
    private final DerivedOutput output;
    private FixState state = new FixState();

    public StoredFixShard(Disk disk) {
        Optional<SnapshotStore.Header> start = StoredState.loadSnapshot(disk, state);
        if (state.requiresJournalReplay()) {
            state.close();
            state = new FixState();
            start = Optional.empty();
        }
        this.output = StoredState.applyJournal(disk, LogSizes.DEFAULTS, start, state);
    }

    /** Returns the last report of {@code partition} that {@code session} has applied, or 0. */
    public long getLastReportSequence(int session, int partition) {
        SessionState found = state.findSession(session);
        return found == null ? 0 : Math.max(0, found.getStreamPositions().get(session, partition));
    }

    public OrderEvents searchOrders(OrderQuery query) {
        try (SegmentFiles files = output.openFiles()) {
            return MessageSearch.prepareSearch(state, query).apply(files);
        }
    }

    @Override
    public void close() {
        output.close();
        state.close();
    }
}
