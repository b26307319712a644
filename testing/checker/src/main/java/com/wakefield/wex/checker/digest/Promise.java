package com.wakefield.wex.checker.digest;

/** The promises that the checker verifies. */
public enum Promise {
    DURABILITY("every report follows from inputs in two journals"),
    RECOVERY_LOSS("no recovery voids a report or book that was received"),
    REPLICA_AGREEMENT("replicas agree on their common entries"),
    SINGLE_EFFECT("no order ID takes effect twice"),
    FINAL_REFUSAL("a busy or rejected order ID never takes effect"),
    REQUEST_INTEGRITY("requests are journaled as sent, in order"),
    REPORT_SEQUENCE("reports arrive once, in order, without gaps"),
    FIX_SEQUENCE("FIX sequence numbers have no gap and are never reused"),
    EVENT_SEQUENCE("everyone sees one event sequence per symbol, matched by the rules"),
    FILL_AGREEMENT("both sides of a trade agree"),
    FEED_BOOKS("feeds show only books that existed"),
    FEED_ORDER("feeds never go backwards"),
    FEED_CATCH_UP("feeds catch up within one second"),
    FEED_STALE_MARK("an old book is marked stale"),
    QUEUE_LIMIT("no order is queued for more than 5 ms"),
    DEADLINE("no order takes effect after its deadline"),
    CANCEL_ADMISSION("no cancel is refused"),
    CANCEL_WAIT("no cancel waits for more than 5 s while its partition is up"),
    CANCEL_FINALITY("no order takes effect or trades after its cancel"),
    ANSWERS("every request is answered");

    private final String statement;

    Promise(String statement) {
        this.statement = statement;
    }

    /** Returns whether the promise limits a time. The others concern safety. */
    public boolean isTiming() {
        return this == FEED_CATCH_UP
                || this == FEED_STALE_MARK
                || this == QUEUE_LIMIT
                || this == DEADLINE
                || this == CANCEL_WAIT;
    }

    public String getStatement() {
        return statement;
    }
}
