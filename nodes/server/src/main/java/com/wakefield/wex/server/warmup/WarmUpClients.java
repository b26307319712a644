package com.wakefield.wex.server.warmup;

/** The members of an {@link OrderPathWarmUp}'s private exchange. */
interface WarmUpClients {
    /** Sends a few requests, and returns how many. */
    int sendBurst();

    /** Replaces a client by one that resumes its session, with the answers in flight still to be replayed. */
    default void restartAnyClient() {}

    long getReportCount();
}
