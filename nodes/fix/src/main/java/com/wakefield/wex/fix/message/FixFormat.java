package com.wakefield.wex.fix.message;

/**
 * The versions of a shard's snapshot layout, and of the rules by which its journal's inputs become messages. A journal
 * changes its rules at a FixUpgradeInput, so every input replays as it was first applied.
 */
public enum FixFormat {
    V2(2),

    /**
     * Compares ClOrdIDs exactly, repeats unconfirmed reports after a sequence reset, answers a duplicate after its
     * original, compares the flags of a replace, and fills OrderQty and OrigClOrdID as the order state matrices do.
     */
    V3(3),

    /**
     * Copies an event when the drop copy's own login reports it, repeats every unconfirmed report after a reset,
     * numbers rejects from the time, cancels one side, finds an order by its OrderID or a refused ClOrdID, keeps the
     * final state of old orders, forwards the digests of ClOrdIDs, and holds cancels until the first replay.
     */
    V4(4),

    /**
     * Stores the inputs and reports of message version 4, and assumes that a partition has earlier orders until it has
     * been replayed.
     */
    V5(5),

    /**
     * Stores the inputs and reports of message version 5, answers on the request's route, records the ClOrdIDs of
     * member-wide mass cancels past a session's limit, requires a reset of sessions that are created after a restore,
     * reinstates the fill of a void break, and does less work per input.
     */
    V6(6);

    public static final FixFormat CURRENT = V6;

    private final int version;

    FixFormat(int version) {
        this.version = version;
    }

    /** Returns the format with {@code version}, which {@code subject} has. */
    public static FixFormat getByVersion(String subject, int version) {
        for (FixFormat format : values()) {
            if (format.version == version) {
                return format;
            }
        }
        throw new IllegalStateException(subject + " has format version " + version
                + ", but this release reads versions " + V2.version + " to " + CURRENT.version);
    }

    public int getVersion() {
        return version;
    }

    public boolean isBefore(FixFormat other) {
        return version < other.version;
    }
}
