package com.wakefield.wex.marketdata.websocket;

import com.wakefield.wex.transport.Worker;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * The TLS configuration of the WebSocket port.
 *
 * @param worker does the public-key operations of handshakes, which would pause every subscriber for milliseconds
 */
record TlsServer(SSLContext context, Worker worker) {
    SslHandler createHandler(Executor taskExecutor) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        SslHandler handler = new SslHandler(engine, taskExecutor);
        // The login timeout covers the handshake.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }
}
