package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.ConnectionTest.OPTIONS;
import static com.wakefield.wex.testsupport.ConnectionTest.TIMEOUT;
import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectorTest {
    private static final Endpoint FIRST = new Endpoint("first", 1);
    private static final Endpoint SECOND = new Endpoint("second", 1);

    private final Simulation simulation = new Simulation(1);
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();
    private final SimulatedProcess clientProcess = simulation.startProcess("client");
    private final Connector connector =
            new Connector(clientProcess.getLoop(), List.of(FIRST, SECOND), OPTIONS, CREDENTIALS, client);

    @Test
    void shouldMoveToTheNextEndpointWhenItsServerCrashes() {
        SimulatedProcess firstServer = startServer(FIRST);
        startServer(SECOND);
        simulation.runUntil(client::isOpen, TIMEOUT);
        assertThat(connector.getEndpoint()).isEqualTo(FIRST);

        firstServer.crash();
        simulation.runUntil(() -> client.openCount == 2, Duration.ofMillis(10));

        assertThat(connector.getEndpoint()).isEqualTo(SECOND);
    }

    @Test
    void shouldBackOffDuringAnOutageAndConnectSoonAfterIt() {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(client.closeReasons).hasSizeBetween(40, 100);

        startServer(SECOND);
        simulation.runUntil(client::isOpen, Duration.ofMillis(600));
    }

    @Test
    void shouldResetItsBackoffAfterAStableConnection() {
        simulation.runFor(Duration.ofSeconds(10));
        SimulatedProcess firstServer = startServer(FIRST);
        simulation.runFor(Duration.ofSeconds(2));

        startServer(SECOND);
        firstServer.crash();
        simulation.runFor(Duration.ofMillis(10));

        assertThat(client.openCount).isEqualTo(2);
    }

    @Test
    void shouldLeaveARunningServerWhoseEndpointHasMoved() {
        Endpoint moved = new Endpoint("moved", 1);
        SimulatedProcess firstServer = startServer(FIRST);
        startServer(moved);
        simulation.runUntil(client::isOpen, TIMEOUT);

        clientProcess.execute(() -> clientProcess.getLoop().getRedirects().moveEndpoint(FIRST, moved));
        simulation.runUntil(() -> client.openCount == 2, TIMEOUT);
        firstServer.crash();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(client.isOpen()).isTrue();
        assertThat(client.openCount).isEqualTo(2);
    }

    @Test
    void shouldNotReconnectAfterClose() {
        startServer(FIRST);
        simulation.runUntil(client::isOpen, TIMEOUT);

        connector.close();
        simulation.runFor(TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.CLOSED);
        assertThat(server.openCount).isEqualTo(1);
    }

    private SimulatedProcess startServer(Endpoint endpoint) {
        SimulatedProcess process = simulation.startProcess(endpoint.host());
        process.getLoop().listen(endpoint, OPTIONS, server);
        return process;
    }
}
