package com.wakefield.wex.server.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.wakefield.wex.transport.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;

class RetransmissionTunerTest {
    @Test
    void shouldShortenTheTimeoutsOfAcceptedSockets() throws Exception {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (ServerSocketChannel listener = ServerSocketChannel.open().bind(address)) {
            RetransmissionTuner.loadTuner().onListen(new Endpoint("localhost", 1), listener, 1);
            try (SocketChannel client = SocketChannel.open(listener.getLocalAddress());
                    SocketChannel accepted = listener.accept()) {
                assumeThat(readOption(client, RetransmissionTuner.TCP_RTO_MIN_US))
                        .as("a kernel with TCP_RTO_MIN_US")
                        .isPositive();
                assertThat(readOption(accepted, RetransmissionTuner.TCP_THIN_LINEAR_TIMEOUTS))
                        .isOne();
                assertThat(readOption(accepted, RetransmissionTuner.TCP_RTO_MIN_US))
                        .as("rounded up to the kernel's tick")
                        .isBetween(50_000, 60_000);
            }
        }
    }

    /** Returns 0 for an unknown option. */
    private static int readOption(SocketChannel channel, int option) throws ReflectiveOperationException {
        int descriptor = new DescriptorField(Class.forName("sun.nio.ch.SocketChannelImpl")).readNumber(channel);
        int[] value = new int[1];
        CLibrary.loadLibrary()
                .getsockopt(descriptor, RetransmissionTuner.IPPROTO_TCP, option, value, new int[] {Integer.BYTES});
        return value[0];
    }
}
