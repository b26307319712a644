package com.wakefield.wex.marketdata.websocket;

import com.wakefield.wex.transport.auth.HandshakeScheduler;
import javax.net.ssl.SSLContext;

/**
 * The TLS configuration of the WebSocket port.
 *
 * @param scheduler runs the public-key operations of handshakes, which would pause every subscriber for milliseconds
 */
record TlsServer(SSLContext context, HandshakeScheduler scheduler) {}
