package com.wakefield.wex.config;

import com.wakefield.wex.protocol.codec.DisconnectReason;

/** Formats the errors of links between nodes for the log. */
public final class LinkErrors {
    private LinkErrors() {}

    /**
     * A link's password is {@link ClusterConfig#clusterSecret}, and a node of another day is refused before it is
     * checked.
     */
    public static String describeError(DisconnectReason reason, String message) {
        return reason == DisconnectReason.AUTHENTICATION_FAILED ? "the peer has another cluster.secret" : message;
    }
}
