package com.wakefield.wex.load.measurement;

/** What a run counts. Counts of threads and of shards add up. */
public enum Counter {
    SENT,
    /** Requests with any answer, busy included. */
    ANSWERED,
    /** Requests answered with busy or unavailable. */
    BUSY,
    UNANSWERED,
    CANCELS_REFUSED,
    /** Fill reports of trading sessions. A trade between two of them counts twice. */
    FILLS,
    /** Requests answered with rejected, duplicate or not open. */
    WITHOUT_EFFECT,
    /** Requests of the peak that took effect. */
    EFFECTIVE_AT_PEAK
}
