package com.wakefield.wex.server.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;

/** A GET request and its response. Use it on the HTTP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class HttpExchange {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'self'; frame-ancestors 'none'";

    private final Channel channel;
    private final QueryStringDecoder target;
    private final String authorization;
    private final Runnable onStreamOpen;
    private final HttpHeaders responseHeaders = new DefaultHttpHeaders()
            .set("Connection", "close")
            .set("Cache-Control", "no-store")
            .set("X-Content-Type-Options", "nosniff")
            .set("Content-Security-Policy", CONTENT_SECURITY_POLICY);

    HttpExchange(Channel channel, HttpRequest request, Runnable onStreamOpen) {
        this.channel = channel;
        this.target = new QueryStringDecoder(request.uri());
        this.authorization = request.headers().get(NodeAccess.HEADER, "");
        this.onStreamOpen = onStreamOpen;
    }

    public String getPath() {
        return target.path();
    }

    public Optional<String> findParameter(String name) {
        return target.parameters().getOrDefault(name, List.of()).stream().findFirst();
    }

    /** Lets the page of this response load images from any server, as it must from nodes that are added later. */
    public void allowForeignImages() {
        setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY + "; img-src 'self' http: https:");
    }

    public void setHeader(String name, Object value) {
        responseHeaders.set(name, value);
    }

    public void sendNotFound() {
        sendText(HttpResponseStatus.NOT_FOUND, "unknown path; expected /, /health, /metrics, /latency or /targets\n");
    }

    public void sendText(HttpResponseStatus status, String text) {
        sendBody(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
    }

    public void sendJson(HttpResponseStatus status, String json) {
        sendBody(status, "application/json", (json + "\n").getBytes(UTF_8));
    }

    public void sendBody(HttpResponseStatus status, String contentType, byte[] body) {
        setHeader("Content-Length", body.length);
        writeHead(status, contentType)
                .writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)))
                .addListener(ChannelFutureListener.CLOSE);
    }

    /** Starts a response without an end. */
    EventStream openStream() {
        onStreamOpen.run();
        // A reverse proxy would otherwise hold events back until its buffer is full.
        setHeader("X-Accel-Buffering", "no");
        return new EventStream(
                writeHead(HttpResponseStatus.OK, "text/event-stream").flush());
    }

    /** Writes the status line and the headers, and returns the channel for the body. */
    private Channel writeHead(HttpResponseStatus status, String contentType) {
        setHeader("Content-Type", contentType);
        channel.write(new DefaultHttpResponse(HTTP_1_1, status, responseHeaders));
        return channel;
    }

    /** Returns an empty string if the request has no such header. */
    String getAuthorization() {
        return authorization;
    }

    boolean hasValidTarget() {
        try {
            target.parameters();
            return getPath().startsWith("/");
        } catch (IllegalArgumentException invalidEscape) {
            return false;
        }
    }
}
