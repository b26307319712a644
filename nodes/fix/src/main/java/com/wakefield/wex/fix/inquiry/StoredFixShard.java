package com.wakefield.wex.fix.inquiry;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;

/** A shard's state, read from a node's data directory without the node. Every method blocks. */
public final class StoredFixShard implements AutoCloseable {
    private final Disk disk;
    private final FixState state = new FixState();

    public StoredFixShard(Disk disk) {
        this.disk = disk;
        StoredState.loadState(disk, LogSizes.DEFAULTS, state);
    }

    public OrderEvents searchOrders(OrderQuery query) {
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.OUTPUT, LogSizes.DEFAULTS)) {
            return MessageSearch.prepareSearch(state, query).apply(files);
        }
    }

    @Override
    public void close() {
        state.close();
    }
}
