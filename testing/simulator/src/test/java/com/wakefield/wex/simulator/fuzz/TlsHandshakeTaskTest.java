package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.fix.connection.FixTls;
import com.wakefield.wex.fix.connection.FixTransport;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.auth.HandshakeScheduler;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.nio.ByteBuffer;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A worker uses the TLS state of a FIX connection only during its first handshake, when no session can enable reads.
 */
class TlsHandshakeTaskTest {
    private static final Endpoint ENDPOINT = new Endpoint("server", 9_000);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @Test
    void shouldCloseAtARenegotiationInTheSameReadAsTheFirstMessage() throws SSLException {
        startServer();
        RawSocket socket = new RawSocket(
                simulation.startProcess("member").getLoop().getNetwork().connect(ENDPOINT));
        FuzzTlsClient client = new FuzzTlsClient(socket, "TLSv1.2");
        for (int count = 0; count < 5; count++) {
            client.send(new byte[0]);
            simulation.runFor(Duration.ofMillis(10));
        }
        assertThat(socket.isClosed()).isFalse();

        client.sendAndRenegotiate("message".getBytes(ISO_8859_1));
        simulation.runFor(Duration.ofMillis(100));

        assertThat(socket.isClosed()).isTrue();
    }

    private void startServer() {
        EventLoop loop = simulation.startProcess(ENDPOINT.host()).getLoop();
        FixTls tls = new FixTls(
                FuzzTls.SETTINGS.createServerContext(Service.FIX).orElseThrow(),
                new HandshakeScheduler(loop, "tls-handshakes"));
        loop.getNetwork()
                .listen(
                        ENDPOINT,
                        socket -> new FixTransport(
                                loop, socket, new ArrivalEstimator(loop), tls, new DiscardingHandler()));
    }

    private static final class DiscardingHandler implements ByteConnection.Handler {
        @Override
        public void onInput(ByteBuffer input) {
            input.position(input.limit());
        }

        @Override
        public void onClose() {}
    }
}
