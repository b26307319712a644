package com.wakefield.wex.fix.connection;

import com.wakefield.wex.transport.auth.HandshakeScheduler;
import javax.net.ssl.SSLContext;

/**
 * The TLS configuration of the FIX port.
 *
 * @param scheduler runs the public-key operations of handshakes, during which other members' orders would expire
 */
public record FixTls(SSLContext context, HandshakeScheduler scheduler) {}
