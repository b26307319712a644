package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushOrderTest {
    private static final int CONNECTION_COUNT = 40;
    private static final long WRITE_COST_NS = 10_000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("client");
    private final List<RecordingHandler> clients = new ArrayList<>();

    /** For each iteration of the loop, the indexes of the connections that it has written, in order. */
    private final List<List<Integer>> writesByIteration = new ArrayList<>();

    @Test
    void shouldPollBetweenFewWritesAndWriteTheLargestBatchFirst() {
        connect(CONNECTION_COUNT);
        process.execute(() -> {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                clients.get(index).sendText("x".repeat(10 * index));
            }
        });
        simulation.runFor(Duration.ofMillis(2));

        assertThat(writesByIteration).allMatch(writes -> writes.size() <= 8);
        assertThat(listWrites()).hasSize(CONNECTION_COUNT);
        assertThat(listWrites().subList(0, 30))
                .isEqualTo(IntStream.range(0, 30)
                        .mapToObj(index -> CONNECTION_COUNT - 1 - index)
                        .toList());
    }

    @Test
    void shouldWriteAPrioritizedConnectionBeforeLargerBatches() {
        connect(CONNECTION_COUNT);
        clients.get(7).connection.prioritize();

        process.execute(() -> clients.forEach(client -> client.sendText(client == clients.get(7) ? "" : "longer")));
        simulation.runFor(Duration.ofMillis(2));

        assertThat(listWrites()).startsWith(7).hasSize(CONNECTION_COUNT);
    }

    @Test
    void shouldWriteMoreAfterLongWork() {
        connect(CONNECTION_COUNT);
        process.execute(() -> {
            process.chargeCpuTime(4 * CONNECTION_COUNT * WRITE_COST_NS);
            clients.forEach(client -> client.sendText("message"));
        });
        simulation.runFor(Duration.ofMillis(2));

        assertThat(writesByIteration).anyMatch(writes -> writes.size() == CONNECTION_COUNT);
    }

    @Test
    void shouldWriteAShortMessageWhileLargerBatchesSaturateTheLoop() {
        connect(CONNECTION_COUNT);
        List<RecordingHandler> busyClients = clients.subList(1, CONNECTION_COUNT);
        process.getLoop().addAgent(nowNs -> {
            busyClients.forEach(client -> client.sendText("message"));
            return 1;
        });
        process.execute(() -> {});
        simulation.runFor(Duration.ofMillis(20));

        process.execute(() -> clients.get(0).sendText("message"));
        simulation.runFor(Duration.ofMillis(20));

        assertThat(listWrites()).contains(0);
    }

    @Test
    void shouldWriteAMessageWithinThreeMillisecondsWhileLargeBatchesSaturateTheLoop() {
        connect(CONNECTION_COUNT);
        List<RecordingHandler> busyClients = clients.subList(1, CONNECTION_COUNT);
        process.getLoop().addAgent(nowNs -> {
            busyClients.forEach(client -> client.sendText("x".repeat(400)));
            return 1;
        });
        process.execute(() -> {});
        simulation.runFor(Duration.ofMillis(20));

        process.execute(() -> clients.get(0).sendText("x".repeat(100)));
        simulation.runFor(Duration.ofMillis(3));

        assertThat(listWrites()).contains(0);
    }

    @Test
    void shouldWriteALongBacklogInLargeButBoundedParts() {
        connect(640);

        process.execute(() -> clients.forEach(client -> client.sendText("message")));
        simulation.runFor(Duration.ofMillis(10));

        assertThat(writesByIteration.subList(0, 9)).allMatch(writes -> writes.size() == 64);
        assertThat(listWrites()).hasSize(640).doesNotHaveDuplicates();
    }

    private void connect(int connectionCount) {
        SimulatedProcess server = simulation.startProcess("server");
        for (int port = 1; port <= connectionCount; port++) {
            Endpoint endpoint = new Endpoint("server", port);
            clients.add(new RecordingHandler());
            server.getLoop().listen(endpoint, ConnectionTest.OPTIONS, new RecordingHandler());
            process.getLoop().connect(endpoint, ConnectionTest.OPTIONS, CREDENTIALS, clients.get(port - 1));
        }
        process.execute(() -> {});
        simulation.runFor(Duration.ofMillis(50));
        IntStream.range(0, connectionCount).forEach(this::recordWrites);
        process.getLoop().addAgent(nowNs -> {
            writesByIteration.add(new ArrayList<>());
            return 0;
        });
    }

    private void recordWrites(int clientIndex) {
        clients.get(clientIndex).connection.setWriteListener(unused -> {
            process.chargeCpuTime(WRITE_COST_NS);
            writesByIteration.get(writesByIteration.size() - 1).add(clientIndex);
        });
    }

    private List<Integer> listWrites() {
        return writesByIteration.stream().flatMap(List::stream).toList();
    }
}
