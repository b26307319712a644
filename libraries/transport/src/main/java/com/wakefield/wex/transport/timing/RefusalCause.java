package com.wakefield.wex.transport.timing;

/** Why a node has refused an order. Past the queue limit, it is the stage in which the order has waited longest. */
public enum RefusalCause {
    /** The order is past its deadline. */
    DEADLINE,

    /** The nodes before this one. */
    UPSTREAM,

    /** This node's socket, and the rest of its iteration. */
    SOCKET,

    /** A gateway's full window. */
    WINDOW,

    /** The primary's queue of saved entries. */
    MATCHER,

    /**
     * The partition admits no orders: it has no responsive primary or no backup, or an entry or an answer is overdue.
     */
    STALL,

    /** A FIX shard's journal, and its sockets. */
    JOURNAL
}
