package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each TLS port serves a peer that updates its keys now and then, and closes one that floods KeyUpdates. */
class TlsKeyUpdateTest {
    private static final int FLOOD_COUNT = 100;

    @Test
    void shouldCloseAWebSocketConnection() throws IOException {
        try (ProbedExchange probed = new ProbedExchange()) {
            Endpoint endpoint = FuzzTls.startRelay(probed, probed.simulation.startProcess(FuzzTls.RELAY_HOST));
            RawSocket socket =
                    new RawSocket(probed.peerProcess.getLoop().getNetwork().connect(endpoint));
            FuzzTlsClient client = new FuzzTlsClient(socket, "TLSv1.3");
            client.send(SampleMessages.encodeWebSocketUpgrade());
            probed.simulation.runUntil(() -> client.hasReceived(" 101 "), Duration.ofSeconds(1));

            sendKeyUpdates(probed.simulation, client, 5, Duration.ZERO);
            assertThat(socket.isClosed()).isFalse();
            sendKeyUpdates(probed.simulation, client, FLOOD_COUNT, Duration.ZERO);
            assertThat(socket.isClosed()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCloseAFixConnection(boolean logsOn) throws IOException {
        try (FixFuzzTarget target = new FixFuzzTarget(true)) {
            FixFuzzTarget.FixPeer peer = target.new FixPeer(0, "TLSv1.3");
            if (logsOn) {
                peer.logOn();
            }
            for (int count = 0; count < 10; count++) {
                target.getSimulation().runFor(Duration.ofMillis(10));
                peer.tlsClient.send(new byte[0]);
            }

            sendKeyUpdates(target.getSimulation(), peer.tlsClient, logsOn ? 30 : 5, Duration.ofSeconds(1));
            assertThat(peer.socket.isClosed()).isFalse();
            sendKeyUpdates(target.getSimulation(), peer.tlsClient, FLOOD_COUNT, Duration.ZERO);
            assertThat(peer.socket.isClosed()).isTrue();
        }
    }

    @Test
    void shouldCloseAnHttpConnection() throws IOException {
        try (HttpServer server = new HttpServer()) {
            int port = server.listen(new Endpoint("127.0.0.1", 0), FuzzTls.SETTINGS.createServerContext(Service.HTTP));

            assertThat(fetchStatusLine(port, 5)).isEqualTo("HTTP/1.1 404");
            assertThatIOException().isThrownBy(() -> fetchStatusLine(port, FLOOD_COUNT));
        }
    }

    private static void sendKeyUpdates(Simulation simulation, FuzzTlsClient client, int count, Duration interval)
            throws IOException {
        for (int index = 0; index < count; index++) {
            client.sendKeyUpdate();
            simulation.runFor(interval);
        }
        simulation.runFor(Duration.ofMillis(100));
    }

    private static String fetchStatusLine(int port, int keyUpdateCount) throws IOException {
        try (SSLSocket socket = (SSLSocket) FuzzTls.SETTINGS
                .createClientContext(Service.HTTP)
                .orElseThrow()
                .getSocketFactory()
                .createSocket("127.0.0.1", port)) {
            // Each call after the first sends a KeyUpdate.
            for (int count = 0; count <= keyUpdateCount; count++) {
                socket.startHandshake();
            }
            socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
            byte[] statusLine = new byte["HTTP/1.1 200".length()];
            new DataInputStream(socket.getInputStream()).readFully(statusLine);
            return new String(statusLine, ISO_8859_1);
        }
    }
}
