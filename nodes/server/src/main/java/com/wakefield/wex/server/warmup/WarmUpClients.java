package com.wakefield.wex.server.warmup;

/** The members of an {@link OrderPathWarmUp}'s private exchange. */
interface WarmUpClients {
    /** Sends a few requests, and returns how many. */
    int sendBurst();

    long getReportCount();
}
