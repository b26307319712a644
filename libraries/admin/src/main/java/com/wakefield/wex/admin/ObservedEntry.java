package com.wakefield.wex.admin;

import java.util.List;

/**
 * The newest journal entry that a gateway or publisher has seen as saved: its epoch, its end position, and the IDs of
 * the histories up to it.
 */
public record ObservedEntry(long epoch, long position, List<Long> historyIds) {
    public static final Operation<Query, ObservedEntry> QUERY =
            new Operation<>("seen-entry", Query.class, ObservedEntry.class);

    /** Names the journal. */
    public record Query(int partition) {}
}
