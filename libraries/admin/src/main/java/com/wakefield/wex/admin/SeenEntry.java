package com.wakefield.wex.admin;

/**
 * The newest journal entry that a gateway or publisher has seen as saved: its epoch, its end position, and the checksum
 * of that epoch's first entry or 0.
 */
public record SeenEntry(long epoch, long position, int epochChecksum) {
    public static final SeenEntry NONE = new SeenEntry(0, 0, 0);
    public static final Operation<Query, SeenEntry> QUERY = new Operation<>("seen-entry", Query.class, SeenEntry.class);

    /** Names the journal. */
    public record Query(int partition) {}
}
