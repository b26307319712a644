package com.wakefield.wex.checker.history;

/** How a FIX message reached its initiator, which decides what its MsgSeqNum may be. Histories store the ordinal. */
public enum FixDelivery {
    /** The first message of a connection. It skips the numbers that were used while the session was disconnected. */
    LOGON,
    ORIGINAL,
    /** A message or gap fill with PossDupFlag. */
    RESENT
}
