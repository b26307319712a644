package com.wakefield.wex.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's admin port. It has its own event loop, so that handshakes, encryption and JSON never delay the node's. Only
 * the handlers run elsewhere.
 */
public final class AdminServer implements Acceptor {
    private final EventLoop loop;
    private final Map<String, Route<?, ?>> routesByName = new ConcurrentHashMap<>();
    private Map<String, String> secretsByUsername = Map.of();

    private record Route<Q extends Record, R extends Record>(
            Operation<Q, R> operation, OperationRegistry.Handler<Q, CompletableFuture<R>> handler, Executor executor) {}

    public AdminServer(EventLoop loop, Endpoint endpoint) {
        this.loop = loop;
        loop.listen(endpoint, EncryptedChannel.OPTIONS, this);
    }

    /** Replaces the accepted logins, for open connections too. */
    public void setLogins(List<Credentials> logins) {
        secretsByUsername = logins.stream().collect(toMap(Credentials::username, Credentials::password));
    }

    /** Returns a registry whose handlers run on {@code executor}. Any thread may use it. */
    public OperationRegistry createRegistry(Executor executor) {
        return new OperationRegistry() {
            @Override
            public <Q extends Record, R extends Record> void registerAsync(
                    Operation<Q, R> operation, OperationRegistry.Handler<Q, CompletableFuture<R>> handler) {
                routesByName.put(operation.name(), new Route<>(operation, handler, executor));
            }
        };
    }

    /** Removes the handlers that run on {@code executor}. Any thread may call this. */
    public void removeHandlers(Executor executor) {
        routesByName.values().removeIf(route -> route.executor.equals(executor));
    }

    @Override
    public @Nullable String findPassword(String username) {
        return secretsByUsername.get(username);
    }

    @Override
    public boolean isolatesExceptions() {
        return true;
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        return new Caller(username, requireNonNull(findPassword(username))).channel;
    }

    private final class Caller implements EncryptedChannel.Listener {
        private final String username;
        private final String secret;
        private final EncryptedChannel channel;
        private final MessagePages.Receiver pages = new MessagePages.Receiver();

        Caller(String username, String secret) {
            this.username = username;
            this.secret = secret;
            this.channel = new EncryptedChannel(secret, loop.getRandom(), this);
        }

        @Override
        public void onEnvelope(Envelope request) {
            if (request.type().equals(Envelope.PAGE)) {
                pages.addPage(request.body());
                return;
            }
            InputStream json = pages.takeJson(request.body());
            try {
                if (!secret.equals(findPassword(username))) {
                    throw new OperationException("the secret of operator " + username + " has been revoked");
                }
                Route<?, ?> route = routesByName.get(request.type());
                if (route == null) {
                    throw new OperationException("the node is starting, or has no operation '" + request.type() + "'");
                }
                dispatchRequest(route, request.requestId(), json);
            } catch (OperationException e) {
                sendReply(request.requestId(), CompletableFuture.failedFuture(e));
            }
        }

        @Override
        public void onClose(String cause) {}

        private <Q extends Record, R extends Record> void dispatchRequest(
                Route<Q, R> route, long requestId, InputStream json) {
            Q request = JsonRecords.parse(route.operation.requestType(), json);
            route.executor.execute(() -> {
                CompletableFuture<R> reply = invokeHandler(route, request);
                Replies.runWhenDone(reply, loop::execute, () -> sendReply(requestId, reply));
            });
        }

        private <Q extends Record, R extends Record> CompletableFuture<R> invokeHandler(Route<Q, R> route, Q request) {
            try {
                return route.handler.handleRequest(username, request);
            } catch (OperationException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        private void sendReply(long requestId, CompletableFuture<? extends Record> reply) {
            BiConsumer<String, String> sender =
                    (type, body) -> channel.sendEnvelope(new Envelope(requestId, type, body));
            if (reply.isCompletedExceptionally()) {
                sender.accept(Envelope.REFUSAL, Replies.describeFailure(reply));
            } else {
                MessagePages.sendMessage(Envelope.REPLY, reply.join(), sender);
            }
        }
    }
}
