package com.wakefield.wex.transport.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Disconnects a node's clients a few at a time, so that their logins do not reach the other nodes in one burst. */
public final class ClientDrain {
    private static final String CAUSE = "this node is draining; connect to another one";
    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(5);

    /** With more clients than this, each step disconnects several, so that a drain takes about two seconds at most. */
    private static final int MAX_STEP_COUNT = 400;

    private final List<ClientGroup<?>> groups = new ArrayList<>();
    private final Timer stepTimer;

    private record ClientGroup<T>(Collection<T> clients, BiConsumer<T, String> disconnect, int clientsPerStep) {
        void disconnectNextClients() {
            clients.stream().limit(clientsPerStep).toList().forEach(client -> disconnect.accept(client, CAUSE));
        }
    }

    public ClientDrain(EventLoop loop) {
        stepTimer = loop.createTimer(() -> groups.forEach(ClientGroup::disconnectNextClients));
    }

    /**
     * Starts the drain, or extends it to another server of the node.
     *
     * @param clients the server's own collection, which a client leaves when it closes. A client that completes its
     *     handshake later is disconnected too
     * @param disconnect gets a client and the explanation for it
     */
    public <T> void disconnectClients(Collection<T> clients, BiConsumer<T, String> disconnect) {
        groups.add(new ClientGroup<>(clients, disconnect, 1 + clients.size() / MAX_STEP_COUNT));
        stepTimer.scheduleRepeating(STEP_INTERVAL_NS);
    }

    public boolean hasStarted() {
        return !groups.isEmpty();
    }

    public boolean hasFinished() {
        return hasStarted() && groups.stream().allMatch(group -> group.clients().isEmpty());
    }
}
