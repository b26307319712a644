package com.wakefield.wex.admin;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A client's connection to one node's admin port. Use it only on its event loop. */
public final class AdminConnection implements AutoCloseable {
    private final Map<Long, CompletableFuture<InputStream>> repliesByRequestId = new TreeMap<>();
    private final EncryptedChannel channel;
    private final Connection connection;
    private long lastRequestId;
    private @Nullable String closeCause;

    public AdminConnection(EventLoop loop, Endpoint endpoint, Credentials credentials) {
        channel = new EncryptedChannel(credentials.password(), loop.getRandom(), new ReplyListener());
        connection = loop.connect(endpoint, EncryptedChannel.OPTIONS, credentials, channel);
    }

    /** Returns the reply, which fails with an {@link OperationException} on a refusal or if the connection closes. */
    public <Q extends Record, R extends Record> CompletableFuture<R> sendRequest(Operation<Q, R> operation, Q request) {
        CompletableFuture<InputStream> reply = new CompletableFuture<>();
        if (closeCause == null) {
            repliesByRequestId.put(++lastRequestId, reply);
            MessagePages.sendMessage(
                    operation.name(),
                    request,
                    (type, body) -> channel.sendEnvelope(new Envelope(lastRequestId, type, body)));
        } else {
            reply.completeExceptionally(new OperationException(closeCause));
        }
        return reply.thenApply(json -> JsonRecords.parse(operation.replyType(), json));
    }

    public boolean isClosed() {
        return connection.isClosed();
    }

    @Override
    public void close() {
        connection.close();
    }

    private final class ReplyListener implements EncryptedChannel.Listener {
        private final MessagePages.Receiver pages = new MessagePages.Receiver();

        @Override
        public void onEnvelope(Envelope envelope) {
            CompletableFuture<InputStream> reply = repliesByRequestId.get(envelope.requestId());
            if (reply == null) {
                throw new ProtocolException("requestId " + envelope.requestId() + " is not waiting for a reply");
            }
            if (envelope.type().equals(Envelope.PAGE)) {
                pages.addPage(envelope.body());
                return;
            }
            repliesByRequestId.remove(envelope.requestId());
            InputStream json = pages.takeJson(envelope.body());
            if (envelope.type().equals(Envelope.REPLY)) {
                reply.complete(json);
            } else {
                reply.completeExceptionally(new OperationException(envelope.body()));
            }
        }

        @Override
        public void onClose(String cause) {
            closeCause = cause;
            repliesByRequestId.values().forEach(reply -> reply.completeExceptionally(new OperationException(cause)));
            repliesByRequestId.clear();
        }
    }
}
