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
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;

/** A GET request and its response. Use it on the HTTP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class HttpExchange {
    private final Channel channel;
    private final QueryStringDecoder target;
    private final HttpHeaders responseHeaders = new DefaultHttpHeaders()
            .set("Connection", "close")
            .set("Cache-Control", "no-store")
            .set("X-Content-Type-Options", "nosniff")
            .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");

    HttpExchange(Channel channel, String target) {
        this.channel = channel;
        this.target = new QueryStringDecoder(target);
    }

    public String getPath() {
        return target.path();
    }

    public Optional<String> findParameter(String name) {
        return target.parameters().getOrDefault(name, List.of()).stream().findFirst();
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

    /** Writes the status line and the headers, and returns the channel for the body. */
    Channel writeHead(HttpResponseStatus status, String contentType) {
        setHeader("Content-Type", contentType);
        channel.write(new DefaultHttpResponse(HTTP_1_1, status, responseHeaders));
        return channel;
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
