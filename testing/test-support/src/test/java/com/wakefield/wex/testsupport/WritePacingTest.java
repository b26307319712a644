package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacingTest {
    private static final int MESSAGE_COUNT = 1_000;
    private static final Duration MESSAGE_INTERVAL = Duration.ofNanos(40_000);

    private final Simulation simulation = new Simulation(1);
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();
    private final SimulatedProcess clientProcess = simulation.startProcess("client");
    private SimulatedProcess serverProcess;

    @Test
    void shouldCombineWritesAtBothEndsOfASlowLink() {
        connect("server", 1_000_000, ConnectionOptions.INTERNAL);

        // A round costs 260 µs, so one message in 6.5 is written at once.
        assertThat(countDelayedMessages(clientProcess, client, server)).isBetween(830, 860);
        assertThat(countDelayedMessages(serverProcess, server, client)).isBetween(830, 860);
    }

    @Test
    void shouldWriteAtOnceAfterAnIdlePeriod() {
        connect("server", 1_000_000, ConnectionOptions.INTERNAL);
        countDelayedMessages(clientProcess, client, server);

        assertThat(isMessageDelayed(clientProcess, client, "first")).isFalse();
        assertThat(isMessageDelayed(clientProcess, client, "second")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"server, 100000", "127.0.0.1, 1000000"})
    void shouldNotPaceAFastLinkOrLoopback(String serverHost, long latencyNs) {
        connect(serverHost, latencyNs, ConnectionOptions.INTERNAL);

        assertThat(countDelayedMessages(clientProcess, client, server)).isZero();
        assertThat(countDelayedMessages(serverProcess, server, client)).isZero();
    }

    @Test
    void shouldNotPaceUnlessTheOptionsAllowIt() {
        connect("server", 1_000_000, ConnectionTest.OPTIONS);

        assertThat(countDelayedMessages(clientProcess, client, server)).isZero();
    }

    private void connect(String serverHost, long latencyNs, ConnectionOptions options) {
        simulation.getNetwork().getLink("client", serverHost).setLatencyNs(latencyNs);
        simulation.getNetwork().getLink(serverHost, "client").setLatencyNs(latencyNs);
        Endpoint endpoint = new Endpoint(serverHost, 1);
        serverProcess = simulation.startProcess(serverHost);
        serverProcess.getLoop().listen(endpoint, options, server);
        clientProcess.getLoop().connect(endpoint, options, CREDENTIALS, client);
        simulation.runFor(Duration.ofMillis(1_100));
    }

    /** Sends a stream of messages, and asserts that all of them arrive in order. */
    private int countDelayedMessages(SimulatedProcess process, RecordingHandler sender, RecordingHandler receiver) {
        List<String> messages = new ArrayList<>();
        int delayedCount = 0;
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            messages.add("message " + index);
            delayedCount += isMessageDelayed(process, sender, messages.get(index)) ? 1 : 0;
        }
        simulation.runFor(Duration.ofMillis(3));
        assertThat(receiver.messages).isEqualTo(messages);
        return delayedCount;
    }

    private boolean isMessageDelayed(SimulatedProcess process, RecordingHandler sender, String message) {
        process.execute(() -> sender.sendText(message));
        simulation.runFor(MESSAGE_INTERVAL);
        return sender.connection.getPendingBytes() > 0;
    }
}
