package com.wakefield.wex.testsupport;

/** A socket or listener that a {@link SimulatedSelector} polls. */
interface SimulatedChannel {
    boolean isReady();

    /** Runs the callbacks of the events that are ready. */
    void dispatchEvents();

    void close();
}
