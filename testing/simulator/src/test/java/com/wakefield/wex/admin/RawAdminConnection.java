package com.wakefield.wex.admin;

import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** An operator's connection that sends any text as a request. It is in this package for the encrypted channel. */
public final class RawAdminConnection implements AutoCloseable {
    private final EncryptedChannel channel;
    private final Connection connection;
    private final List<String> replies = new ArrayList<>();
    private int requestCount;

    public RawAdminConnection(EventLoop loop, Endpoint endpoint, Credentials credentials) {
        channel = new EncryptedChannel(credentials.password(), loop.getRandom(), new EncryptedChannel.Listener() {
            @Override
            public void onEnvelope(Envelope envelope) {
                replies.add(envelope.type() + " " + envelope.body());
            }

            @Override
            public void onClose(String cause) {}
        });
        connection = loop.connect(endpoint, EncryptedChannel.OPTIONS, credentials, channel);
    }

    /** Returns the line that {@link #sendRequest} takes for {@code request}. */
    public static <Q extends Record> String formatRequest(Operation<Q, ?> operation, Q request) {
        return operation.name() + " " + JsonRecords.format(request);
    }

    /** Sends {@code line}, which is an operation's name, a space and the request's body. */
    public void sendRequest(String line) {
        String[] parts = line.split(" ", 2);
        channel.sendEnvelope(new Envelope(++requestCount, parts[0], parts[parts.length - 1]));
    }

    public boolean isAnswered() {
        return replies.size() == requestCount || connection.isClosed();
    }

    /** Returns the type and the body of each reply. */
    public List<String> getReplies() {
        return replies;
    }

    @Override
    public void close() {
        connection.close();
    }
}
