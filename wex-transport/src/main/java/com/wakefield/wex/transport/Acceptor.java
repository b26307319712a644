package com.wakefield.wex.transport;

import org.jspecify.annotations.Nullable;

/** The application behind a listening socket. */
public interface Acceptor {
    /** Returns the password of {@code username}, or null if that user may not connect here. */
    @Nullable
    String findPassword(String username);

    /** Returns the handler of a connection that has authenticated as {@code username}. */
    ConnectionHandler accept(Connection connection, String username);
}
