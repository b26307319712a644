package com.wakefield.wex.transport.metrics;

/**
 * Receives what operators want to find in the day's history, such as an election or a halt. The cluster keeps these
 * events and the console lists them. They are rare, so recording one may allocate. Call it on the event loop's thread.
 */
@FunctionalInterface
public interface EventRecorder {
    /** Whether somebody asked for an event. */
    enum Cause {
        /** An operator has requested it. */
        PLANNED,
        /** It is a failure, or the response to one. */
        UNPLANNED,
        /** It follows planned work and failures alike. */
        ROUTINE
    }

    /** The kinds of events. A new kind needs only a constant here and a call of {@link #recordEvent}. */
    enum Kind {
        /** A node has started. */
        START(Cause.ROUTINE),
        /** A node has started to move its clients and its role to other nodes. */
        DRAIN(Cause.PLANNED),
        /** A node has stopped in order. */
        STOP(Cause.PLANNED),
        /** A node has failed, as it reports itself or as another node observes. */
        DOWN(Cause.UNPLANNED),
        /** A node that was down answers again without having restarted. */
        REACHABLE(Cause.ROUTINE),
        /** A replica has become the primary at the start of a day, or after a restart of its set. */
        COLD_ELECTION(Cause.ROUTINE),
        /** A replica has become the primary because its set had lost the previous one. */
        FAILOVER(Cause.UNPLANNED),
        /** A replica has become the primary at the request of the previous one. */
        HANDOVER(Cause.PLANNED),
        /** A node has moved its role or its sessions to another by itself. */
        MOVE(Cause.UNPLANNED),
        /** A replica has become a backup. */
        BACKUP(Cause.ROUTINE),
        /** A node has been added to the cluster file, and may have yet to start. */
        ADDITION(Cause.PLANNED),
        /** A gateway has lost a partition for longer than a failover takes. */
        OUTAGE(Cause.UNPLANNED),
        /** A gateway has that partition again. */
        OUTAGE_END(Cause.ROUTINE),
        /** An operator's command has been journaled. */
        COMMAND(Cause.PLANNED);

        private final Cause cause;

        Kind(Cause cause) {
            this.cause = cause;
        }

        public Cause getCause() {
            return cause;
        }
    }

    /**
     * Records an event of this node that happens now.
     *
     * @param text continues a sentence that starts with the node's name, as in "is the primary of epoch 2"
     */
    void recordEvent(Kind kind, String text);

    /**
     * Records an event that several nodes may record, each of them repeatedly. The cluster keeps one per {@code key}.
     *
     * @param text a whole sentence
     */
    default void recordSharedEvent(Kind kind, String key, long wallClockNs, String text) {}
}
