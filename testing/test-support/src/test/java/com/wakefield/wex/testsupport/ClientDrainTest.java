package com.wakefield.wex.testsupport;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.node.ClientDrain;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientDrainTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("server");
    private final ClientDrain drain = new ClientDrain(process.getLoop());
    private final Set<Integer> clients = new TreeSet<>();

    @Test
    void shouldSpreadTheDisconnectionsOfManyClientsOverAboutTwoSeconds() {
        startDrain(10_000);

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(clients).hasSizeBetween(4_000, 6_000);
        assertThat(drain.hasFinished()).isFalse();

        simulation.runFor(Duration.ofMillis(1_100));
        assertThat(drain.hasFinished()).isTrue();
    }

    @Test
    void shouldDisconnectAClientThatCompletesItsHandshakeAfterTheDrain() {
        startDrain(1);
        simulation.runUntil(drain::hasFinished, Duration.ofMillis(10));

        clients.add(2);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(clients).isEmpty();
    }

    private void startDrain(int clientCount) {
        IntStream.range(0, clientCount).forEach(clients::add);
        process.execute(() -> drain.disconnectClients(clients, (client, cause) -> clients.remove(client)));
    }
}
