package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.wakefield.wex.fix.dictionary.FieldType;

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

    /** Returns the exception for a well-formed value that is not the {@code expected} one. */
    public static InvalidFieldException forValue(int tag, String expected) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.ValueIsIncorrect, "must be " + expected);
    }

    static InvalidFieldException forMissingTag(int tag) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
    }

    static InvalidFieldException forEmptyValue(int tag) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "has no value");
    }

    static InvalidFieldException forSyntax(int tag, FieldType type) {
        return new InvalidFieldException(
                tag, SessionRejectReasonValues.IncorrectDataFormatForValue, "must be " + type.getDescription());
    }

    public int getTag() {
        return tag;
    }

    public int getSessionRejectReason() {
        return sessionRejectReason;
    }
}
