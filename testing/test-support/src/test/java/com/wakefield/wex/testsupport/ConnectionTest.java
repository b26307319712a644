package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionTest {
    static final Endpoint ENDPOINT = new Endpoint("server", 1);
    static final ConnectionOptions OPTIONS = new ConnectionOptions(4096, 65_536, 100_000_000, 1_000_000_000);
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess serverProcess = simulation.startProcess("server");
    private final SimulatedProcess clientProcess = simulation.startProcess("client");
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();

    @BeforeEach
    void connect() {
        serverProcess.getLoop().listen(ENDPOINT, OPTIONS, server);
        clientProcess.getLoop().connect(ENDPOINT, OPTIONS, CREDENTIALS, client);
        simulation.runUntil(client::isOpen, TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"1, 65536", "65536, 3", "7, 100", "65536, 65536"})
    void shouldDeliverIdenticalFramesDespitePartialReadsAndWrites(int maxReadBytes, int socketBufferBytes) {
        simulation.getNetwork().setMaxReadBytes(maxReadBytes);
        simulation.getNetwork().setSocketBufferBytes(socketBufferBytes);
        List<String> messages = IntStream.range(0, 60)
                .mapToObj(index -> (index + ",").repeat(index))
                .toList();

        messages.forEach(client::sendText);
        simulation.runUntil(() -> server.messages.size() == messages.size(), TIMEOUT);

        assertThat(server.messages).isEqualTo(messages);
    }

    @Test
    void shouldAcceptTheLongestFrameAndRefuseALongerOne() {
        client.sendText("x".repeat(4092));
        client.sendText("x".repeat(4093));
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(server.messages).containsExactly("x".repeat(4092));
        assertThat(client.closeReasons).containsExactly(DisconnectReason.PROTOCOL_ERROR);
        assertThat(client.closeMessage).contains("frame length 4097");
    }

    @Test
    void shouldKeepAnIdleConnectionOpenWithHeartbeats() {
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(client.isOpen()).isTrue();
        assertThat(server.isOpen()).isTrue();
        assertThat(server.messages).isEmpty();
    }

    @Test
    void shouldTimeOutWhenThePeerLosesPower() {
        serverProcess.getHost().losePower();

        simulation.runFor(Duration.ofMillis(900));
        assertThat(client.isOpen()).isTrue();

        simulation.runFor(Duration.ofMillis(300));
        assertThat(client.closeReasons).containsExactly(DisconnectReason.TIMEOUT);
    }

    @Test
    void shouldBeResetByAHostThatRestartedAfterAPowerLoss() {
        serverProcess.getHost().losePower();
        simulation.startProcess("server");

        client.sendText("hello");
        simulation.runUntil(client::hasClosed, Duration.ofMillis(10));

        assertThat(client.closeMessage).isEqualTo("Connection reset");
    }

    @Test
    void shouldTimeOutOnlyAtTheReceivingEndOfAOneWayPartition() {
        simulation.getNetwork().getLink("server", "client").setBlocked(true);
        client.sendText("delivered");
        server.sendText("blocked");
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.TIMEOUT);
        assertThat(client.messages).isEmpty();
        assertThat(server.messages).containsExactly("delivered");
        assertThat(server.isOpen()).isTrue();
    }

    @Test
    void shouldDeliverTheOutputOfACrashedProcessAfterAPartitionHeals() {
        simulation.getNetwork().partition("client", "server");
        client.sendText("late");
        simulation.runFor(Duration.ofMillis(1));
        clientProcess.crash();
        simulation.runFor(Duration.ofMillis(300));
        assertThat(server.messages).isEmpty();

        simulation.getNetwork().heal();
        simulation.runUntil(server::hasClosed, TIMEOUT);

        assertThat(server.messages).containsExactly("late");
        assertThat(server.closeReasons).containsExactly(DisconnectReason.CONNECTION_LOST);
    }

    @Test
    void shouldLoseTheDataInFlightWhenAConnectionIsReset() {
        client.sendText("lost");
        client.connection.flush();

        clientProcess.resetConnections(1);
        simulation.runFor(TIMEOUT);

        assertThat(server.messages).isEmpty();
        assertThat(server.closeReasons).containsExactly(DisconnectReason.CONNECTION_LOST);
        assertThat(client.closeReasons).containsExactly(DisconnectReason.CONNECTION_LOST);
    }

    @Test
    void shouldDeliverBufferedInputWhenAPausedProcessResumes() {
        serverProcess.pause();
        client.sendText("buffered");
        simulation.runFor(Duration.ofMillis(500));
        assertThat(server.messages).isEmpty();

        serverProcess.resume();
        simulation.runFor(Duration.ofMillis(1));

        assertThat(server.messages).containsExactly("buffered");
    }

    @Test
    void shouldCloseWhenUnsentOutputExceedsTheLimit() {
        simulation.getNetwork().setSocketBufferBytes(1000);
        server.connection.setReadEnabled(false);

        for (int count = 0; count < 100; count++) {
            client.sendText("x".repeat(1000));
            simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(server.messages).isEmpty();
        assertThat(client.closeReasons).containsExactly(DisconnectReason.LIMIT_EXCEEDED);
    }

    @Test
    void shouldSendPendingOutputAndTheReasonBeforeClosing() {
        server.sendText("last");
        server.connection.disconnect(DisconnectReason.LOGIN_REJECTED, "first line\nsecond line");
        server.sendText("discarded");
        simulation.runFor(TIMEOUT);

        assertThat(client.messages).containsExactly("last");
        assertThat(client.closeReasons).containsExactly(DisconnectReason.LOGIN_REJECTED);
        assertThat(client.closeMessage).isEqualTo("first line?second line");
        assertThat(server.closeReasons).hasSize(1);
    }
}
