package com.wakefield.wex.transport;

/** Selects {@link ConnectionOptions#measuresRoundTrip} for a member's connection. */
public enum Pacing {
    SESSION
}
