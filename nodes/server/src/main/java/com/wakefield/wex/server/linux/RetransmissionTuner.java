package com.wakefield.wex.server.linux;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.system.ListenerObserver;
import java.nio.channels.ServerSocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a relay's TCP repeat a lost packet before the subscriber takes the silence for a failure. Accepted sockets
 * inherit the listener's options. See journal/catch-up-limits.md.
 */
public final class RetransmissionTuner implements ListenerObserver {
    static final int IPPROTO_TCP = 6;

    /** With few packets in flight, the first six timeouts do not double. */
    static final int TCP_THIN_LINEAR_TIMEOUTS = 16;

    /** From Linux 6.15. Earlier kernels refuse it, and keep 200 ms. */
    static final int TCP_RTO_MIN_US = 45;

    /** Just above the 40 ms for which Linux delays an acknowledgement. */
    private static final int MIN_TIMEOUT_US = 50_000;

    private static final Logger LOG = LoggerFactory.getLogger(RetransmissionTuner.class);

    private final CLibrary library = CLibrary.loadLibrary();
    private final DescriptorField descriptorField =
            new DescriptorField(Class.forName("sun.nio.ch.ServerSocketChannelImpl"));

    private RetransmissionTuner() throws ReflectiveOperationException {}

    public static ListenerObserver loadTuner() {
        try {
            return System.getProperty("os.name").equals("Linux") ? new RetransmissionTuner() : NONE;
        } catch (LinkageError | ReflectiveOperationException e) {
            LOG.warn("cannot shorten TCP's retransmission timeout: {}", e.toString());
            return NONE;
        }
    }

    @Override
    public void onListen(Endpoint endpoint, ServerSocketChannel channel, int backlog) {
        int descriptor = descriptorField.readNumber(channel);
        library.setsockopt(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, new int[] {1}, Integer.BYTES);
        library.setsockopt(descriptor, IPPROTO_TCP, TCP_RTO_MIN_US, new int[] {MIN_TIMEOUT_US}, Integer.BYTES);
    }
}
