package com.wakefield.wex.config;

/** The kinds of node in a cluster. */
public enum NodeKind {
    REPLICA,
    GATEWAY,
    PUBLISHER,
    RELAY
}
