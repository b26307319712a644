package com.wakefield.wex.config;

import com.wakefield.wex.protocol.codec.DisconnectReason;

/** Formats the errors of links between nodes for the log. */
public final class LinkErrors {
    private LinkErrors() {}

    /** A link's password is {@link ClusterConfig#clusterSecret}, so a wrong one has only two causes. */
    public static String describeError(DisconnectReason reason, String message) {
        return reason == DisconnectReason.AUTHENTICATION_FAILED
                ? "the peer is on another trading day (normal during 'wex admin next-day') or has another cluster.secret"
                : message;
    }
}
