package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NioDatagramSocketTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldSendFromTheLocalHost() throws IOException {
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                DatagramChannel reader = DatagramChannel.open().bind(new InetSocketAddress("127.0.0.1", 0))) {
            Endpoint target = new Endpoint("127.0.0.1", reader.socket().getLocalPort());

            loop.getNetwork().connectDatagramSocket(target, "127.0.0.2").send(ByteBuffer.allocate(1), null);

            assertThat(((InetSocketAddress) reader.receive(ByteBuffer.allocate(1))).getHostString())
                    .isEqualTo("127.0.0.2");
        }
    }
}
