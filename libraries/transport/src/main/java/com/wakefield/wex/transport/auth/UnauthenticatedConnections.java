package com.wakefield.wex.transport.auth;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Limits the connections of one port that have not authenticated yet. Past the limit the oldest is disconnected, not
 * the newest, so idle connections cannot lock out a client that authenticates promptly.
 */
public final class UnauthenticatedConnections<C> {
    /**
     * Above the number of member sessions, which may all reconnect to one gateway at once. It is lower if the process
     * has few descriptors, so that idle connections to several ports cannot use them up.
     */
    public static final int MAX_COUNT = (int) Math.min(4096, DescriptorBudget.PROCESS.getSocketLimit() / 4);

    private final Set<C> connections = new LinkedHashSet<>();
    private final BiConsumer<C, String> disconnectAction;

    /** {@code disconnectAction} sends a cause to a connection and closes it. */
    public UnauthenticatedConnections(BiConsumer<C, String> disconnectAction) {
        this.disconnectAction = disconnectAction;
    }

    public void add(C connection) {
        connections.add(connection);
        if (connections.size() > MAX_COUNT) {
            C oldest = connections.iterator().next();
            connections.remove(oldest);
            disconnectAction.accept(oldest, "this port has more than " + MAX_COUNT + " unauthenticated connections");
        }
    }

    /** Call this when {@code connection} authenticates, and when it closes. */
    public void remove(C connection) {
        connections.remove(connection);
    }
}
