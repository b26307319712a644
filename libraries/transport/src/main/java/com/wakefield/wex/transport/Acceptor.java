package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.ProtocolVersion;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The application behind a listening socket. */
public interface Acceptor {
    /** Returns the password of {@code username}, or null if that user may not connect here. */
    @Nullable
    String findPassword(String username);

    /** Returns whether {@code username} has a member's password, which is valid only under the credential lease. */
    default boolean isRevocable(String username) {
        return false;
    }

    /**
     * Passes {@code onDecision}, now or later, whether a failed authentication is final. Otherwise the client is told
     * to try again.
     */
    default void verifyRefusal(Consumer<Boolean> onDecision) {
        onDecision.accept(true);
    }

    /** Returns the oldest protocol version that {@code username} may use. Nodes must all have the current one. */
    default int getOldestProtocolVersion(String username) {
        return ProtocolVersion.CURRENT;
    }

    /**
     * Returns whether a handler's exception closes only its connection. Otherwise it stops the node, as it must where
     * handlers change replicated state.
     */
    default boolean isolatesExceptions() {
        return false;
    }

    /** Returns the handler of a connection that has authenticated as {@code username}. */
    ConnectionHandler accept(Connection connection, String username);
}
