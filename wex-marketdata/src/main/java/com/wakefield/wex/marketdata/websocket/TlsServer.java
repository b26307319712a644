package com.wakefield.wex.marketdata.websocket;

import com.wakefield.wex.transport.Worker;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * The TLS configuration of the WebSocket port.
 *
 * @param worker does the public-key operations of handshakes, which would pause every subscriber for milliseconds
 */
record TlsServer(SSLContext context, Worker worker) {
    SSLEngine createEngine() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        return engine;
    }
}
