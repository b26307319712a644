package com.wakefield.wex.admin;

/** The newest journal entry that a gateway or publisher has seen as saved: its epoch and its end position. */
public record SeenEntry(long epoch, long position) {
    public static final Operation<Query, SeenEntry> QUERY = new Operation<>("seen-entry", Query.class, SeenEntry.class);

    /** Names the journal. */
    public record Query(int partition) {}
}
