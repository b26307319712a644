package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.SessionRules;
import org.jspecify.annotations.Nullable;

/** The state of one session in one partition. */
final class ReferenceSession {
    int loginNumber;
    long highestOrderId;
    long lastReportSequence;
    int openOrderCount;

    /** Null until the journal names the session's member. */
    @Nullable
    SessionRules rules;

    boolean belongsTo(long memberId) {
        return rules != null && rules.memberId() == memberId;
    }
}
