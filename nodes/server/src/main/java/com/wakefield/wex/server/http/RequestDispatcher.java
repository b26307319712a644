package com.wakefield.wex.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the one request of a connection to its route, and closes a connection that sends none in time or another. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
final class RequestDispatcher extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final long REQUEST_TIMEOUT_SECONDS = 5;

    private final Consumer<HttpExchange> router;
    private final Runnable onStreamOpen;
    private final Future<?> requestTimeout;

    RequestDispatcher(Channel channel, Consumer<HttpExchange> router, Runnable onStreamOpen) {
        this.onStreamOpen = onStreamOpen;
        this.router = router;
        this.requestTimeout = channel.eventLoop().schedule(() -> channel.close(), REQUEST_TIMEOUT_SECONDS, SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            if (requestTimeout.cancel(false)) {
                dispatchRequest(request, new HttpExchange(context.channel(), request, onStreamOpen));
            } else {
                context.close();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        requestTimeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof TooLongFrameException && requestTimeout.cancel(false)) {
            new HttpExchange(context.channel(), new DefaultHttpRequest(HTTP_1_1, HttpMethod.GET, "/"), onStreamOpen)
                    .sendText(
                            REQUEST_HEADER_FIELDS_TOO_LARGE,
                            "the request exceeds " + HttpServer.MAX_REQUEST_BYTES + " bytes\n");
            return;
        }
        boolean causedByClient = failure instanceof IOException || failure instanceof DecoderException;
        if (!causedByClient) {
            LOG.error("an HTTP request failed", failure);
        }
        context.close();
    }

    private void dispatchRequest(HttpRequest request, HttpExchange exchange) {
        if (request.decoderResult().isFailure() || !exchange.hasValidTarget()) {
            exchange.sendText(BAD_REQUEST, "the request is not valid HTTP\n");
        } else if (request.method().equals(HttpMethod.GET)) {
            router.accept(exchange);
        } else {
            exchange.setHeader("Allow", "GET");
            exchange.sendText(METHOD_NOT_ALLOWED, "the method must be GET\n");
        }
    }
}
