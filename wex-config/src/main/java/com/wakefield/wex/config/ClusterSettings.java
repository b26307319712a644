package com.wakefield.wex.config;

/**
 * The tunable values of the cluster file.
 *
 * @param syncBeforeAck whether a journal counts as a copy only after fdatasync
 * @param snapshotIntervalBytes the journal growth between snapshots
 * @param maxOpenOrdersPerSession the limit in each partition
 */
public record ClusterSettings(
        boolean syncBeforeAck, ReplyPolicy replyPolicy, long snapshotIntervalBytes, int maxOpenOrdersPerSession) {
    public static final ClusterSettings DEFAULTS = new ClusterSettings(false, ReplyPolicy.PRIMARY, 1L << 30, 4_000_000);
}
