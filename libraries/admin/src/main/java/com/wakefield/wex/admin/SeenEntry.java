package com.wakefield.wex.admin;

import java.util.List;

/**
 * The newest journal entry that a gateway or publisher has seen as saved: its epoch, its end position, and the IDs of
 * the histories up to it.
 */
public record SeenEntry(long epoch, long position, List<Long> historyIds) {
    public static final SeenEntry NONE = new SeenEntry(0, 0, List.of());
    public static final Operation<Query, SeenEntry> QUERY = new Operation<>("seen-entry", Query.class, SeenEntry.class);

    /** Names the journal. */
    public record Query(int partition) {}
}
