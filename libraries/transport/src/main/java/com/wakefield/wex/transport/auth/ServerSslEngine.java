package com.wakefield.wex.transport.auth;

import com.wakefield.wex.transport.timing.TokenBucket;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * The engine of a connection to any TLS port. It fails if the peer exceeds a rate of <i>control records</i>: those
 * without application data. A KeyUpdate costs key derivations and a queued reply, which no limit of the application
 * protocol counts.
 */
public final class ServerSslEngine extends ForwardingSslEngine {
    /** No port requests a client certificate, so a handshake needs a few KiB. */
    private static final int MAX_HANDSHAKE_BYTES = 32 * 1024;

    // A KeyUpdate has 27 bytes. The limit counts bytes, because one record can hold many messages.
    private static final int CONTROL_BYTES_PER_SECOND = 32;
    private static final int MAX_CONTROL_BURST_BYTES = 512;

    private final LongSupplier monotonicClockNs;
    private final TokenBucket controlBytes = new TokenBucket(CONTROL_BYTES_PER_SECOND, MAX_CONTROL_BURST_BYTES);
    private int handshakeBytes;
    private boolean hasFinishedHandshake;
    private boolean hasExceededLimit;

    public ServerSslEngine(SSLContext context, LongSupplier monotonicClockNs) {
        super(context.createSSLEngine());
        this.monotonicClockNs = monotonicClockNs;
        setUseClientMode(false);
    }

    @Override
    public SSLEngineResult wrap(ByteBuffer[] sources, int offset, int length, ByteBuffer destination)
            throws SSLException {
        return trackHandshake(super.wrap(sources, offset, length, destination));
    }

    @Override
    public SSLEngineResult unwrap(ByteBuffer source, ByteBuffer[] destinations, int offset, int length)
            throws SSLException {
        // A caller may pass the rest of its input after a failure.
        if (!hasExceededLimit) {
            SSLEngineResult result = super.unwrap(source, destinations, offset, length);
            hasExceededLimit = result.bytesProduced() == 0 && !tryChargeControlBytes(result.bytesConsumed());
            if (!hasExceededLimit) {
                return trackHandshake(result);
            }
        }
        throw new SSLException("the peer has sent too many TLS records without application data");
    }

    private boolean tryChargeControlBytes(int byteCount) {
        if (hasFinishedHandshake) {
            return controlBytes.tryTakeTokens(byteCount, monotonicClockNs.getAsLong());
        }
        handshakeBytes += byteCount;
        return handshakeBytes <= MAX_HANDSHAKE_BYTES;
    }

    private SSLEngineResult trackHandshake(SSLEngineResult result) {
        hasFinishedHandshake |= result.getHandshakeStatus() == HandshakeStatus.FINISHED;
        return result;
    }
}
