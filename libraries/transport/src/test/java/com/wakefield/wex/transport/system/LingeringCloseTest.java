package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LingeringCloseTest {
    @Test
    void shouldDeliverTheSendBufferToAPeerThatWritesAfterTheNetworkHasClosed() throws IOException {
        List<Socket> acceptedSockets = new ArrayList<>();
        EventLoop loop = new EventLoop(new SystemPlatform());
        Endpoint endpoint = loop.getNetwork()
                .listen(new Endpoint("127.0.0.1", 0), acceptedSockets::add)
                .getEndpoint();
        try (java.net.Socket peer = new java.net.Socket(endpoint.host(), endpoint.port())) {
            int writtenLength;
            try (loop) {
                loop.runUntil(() -> !acceptedSockets.isEmpty(), 0);
                acceptedSockets.get(0).enableLingering();
                writtenLength = fillSendBuffer(acceptedSockets.get(0));
            }

            peer.getOutputStream().write(0);

            assertThat(peer.getInputStream().readAllBytes()).hasSize(writtenLength);
        }
    }

    private static int fillSendBuffer(Socket socket) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(64 * 1024);
        int totalLength = 0;
        do {
            totalLength += socket.write(bytes.clear());
        } while (!bytes.hasRemaining());
        return totalLength;
    }
}
