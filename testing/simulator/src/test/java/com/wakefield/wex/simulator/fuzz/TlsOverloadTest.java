package com.wakefield.wex.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers connect to a relay much faster than its worker can do their handshakes. */
class TlsOverloadTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(25);
    private static final int CONNECTIONS_PER_ROUND_TRIP = 100;

    /** A task then takes about 5 ms. */
    private static final int WORKER_SLOWDOWN = 25;

    @AutoClose
    private final ProbedExchange probed = new ProbedExchange();

    private final SimulatedProcess relayProcess = probed.simulation.startProcess(FuzzTls.RELAY_HOST);
    private final Endpoint endpoint = FuzzTls.startRelay(probed, relayProcess);
    private final List<Subscriber> subscribers = new ArrayList<>();
    private int loginCount;

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void shouldCompleteLoginsPastTheLimitOfUnauthenticatedConnections(String protocol) {
        relayProcess.setWorkerSlowdown(WORKER_SLOWDOWN);
        connectAndCountLogins(protocol, UnauthenticatedConnections.MAX_COUNT + 1_000);

        // These arrive within 500 ms, the time of about 100 tasks. A handshake of TLS 1.2 has two.
        assertThat(connectAndCountLogins(protocol, 2_000))
                .as("logins at the limit")
                .isGreaterThan(25);
        assertThat(subscribers).hasSizeGreaterThan(UnauthenticatedConnections.MAX_COUNT - CONNECTIONS_PER_ROUND_TRIP);
    }

    private int connectAndCountLogins(String protocol, int connectionCount) {
        loginCount = 0;
        for (int count = 1; count <= connectionCount; count++) {
            subscribers.add(new Subscriber(protocol));
            if (count % CONNECTIONS_PER_ROUND_TRIP == 0) {
                probed.simulation.runFor(ROUND_TRIP);
                subscribers.forEach(Subscriber::processInput);
                subscribers.removeIf(subscriber -> subscriber.socket.isClosed());
            }
        }
        return loginCount;
    }

    private final class Subscriber {
        private final RawSocket socket =
                new RawSocket(probed.peerProcess.getLoop().getNetwork().connect(endpoint));
        private final FuzzTlsClient client;
        private boolean hasSentLogin;

        Subscriber(String protocol) {
            client = new FuzzTlsClient(socket, protocol);
            client.send(SampleMessages.encodeWebSocketUpgrade());
        }

        void processInput() {
            if (socket.isClosed() || !socket.hasInput()) {
                return;
            }
            if (client.hasReceived("logged_in")) {
                loginCount++;
                socket.close();
            } else if (!hasSentLogin && client.hasReceived(" 101 ")) {
                hasSentLogin = true;
                client.send(SampleMessages.encodeWebSocketLogin(probed.getCredentials(AccessProtocol.FEED, 0)));
            }
        }
    }
}
