package com.wakefield.wex.fix.inquiry;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;

/** A shard's state, read from a node's data directory without the node. Every method blocks. */
public final class StoredFixShard implements AutoCloseable {
    private final DerivedOutput output;
    private final FixState state = new FixState();

    public StoredFixShard(Disk disk) {
        this.output = StoredState.loadState(disk, LogSizes.DEFAULTS, state);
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
