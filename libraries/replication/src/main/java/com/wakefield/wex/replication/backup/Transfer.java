package com.wakefield.wex.replication.backup;

/** A part of a backup that can be waited for. */
interface Transfer {
    boolean isComplete();

    /** Returns a count that grows while the transfer makes progress. */
    long getReceivedBytes();

    /** Says why there may be no progress. */
    String describeStall();
}
