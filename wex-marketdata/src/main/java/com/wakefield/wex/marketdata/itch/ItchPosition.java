package com.wakefield.wex.marketdata.itch;

/** A block boundary of the stored ITCH feed, at which a restarted publisher can resume writing. */
public record ItchPosition(long blockCount, long nextSequence) {
    public static final ItchPosition START = new ItchPosition(0, 1);
}
