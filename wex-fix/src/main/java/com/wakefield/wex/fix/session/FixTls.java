package com.wakefield.wex.fix.session;

import com.wakefield.wex.transport.Worker;
import javax.net.ssl.SSLContext;

/**
 * The TLS configuration of the FIX port.
 *
 * @param worker does the public-key operations of handshakes, during which other members' orders would expire
 */
public record FixTls(SSLContext context, Worker worker) {}
