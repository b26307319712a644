package com.wakefield.wex.replication.repair;

import com.wakefield.wex.transport.Connection;
import org.jspecify.annotations.Nullable;

/** A peer from which a replica copies the parts of its logs that it lacks. */
@FunctionalInterface
public interface RepairSource {
    /** Returns null while the peer is not responding. */
    @Nullable
    Connection findConnection();
}
