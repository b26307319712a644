package com.wakefield.wex.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** The open event streams of one route. Use it on the HTTP thread. */
public final class EventStreams {
    /** Streams are never evicted, so this keeps them from locking out health checks. */
    static final int MAX_COUNT = 100;

    // Sending can close a stream, which removes it during the iteration.
    private final List<EventStream> streams = new CopyOnWriteArrayList<>();

    /** Answers {@code exchange} with a new stream, or with an error if there are too many. */
    public Optional<EventStream> openStream(HttpExchange exchange) {
        if (streams.size() >= MAX_COUNT) {
            exchange.sendText(SERVICE_UNAVAILABLE, "this node is at its limit of " + MAX_COUNT + " event streams\n");
            return Optional.empty();
        }
        EventStream stream = exchange.openStream();
        streams.add(stream);
        stream.addCloseListener(() -> streams.remove(stream));
        return Optional.of(stream);
    }

    public boolean isEmpty() {
        return streams.isEmpty();
    }

    public void broadcastEvent(String json) {
        streams.forEach(stream -> stream.sendEvent(json));
    }
}
