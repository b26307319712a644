package com.wakefield.wex.fix.message;

/** A field of a received message breaks a session-level rule, so the message gets a Reject (35=3). */
public final class InvalidFieldException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int tag;
    private final int sessionRejectReason;

    /** {@code problem} completes a sentence that starts with the tag, such as "is missing". */
    public InvalidFieldException(int tag, int sessionRejectReason, String problem) {
        super("tag " + tag + " " + problem, null, false, false);
        this.tag = tag;
        this.sessionRejectReason = sessionRejectReason;
    }

    public int getTag() {
        return tag;
    }

    public int getSessionRejectReason() {
        return sessionRejectReason;
    }
}
