package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlushPolicyTest {
    private static final int MESSAGE_COUNT = 1_000;
    private static final Duration MESSAGE_INTERVAL = Duration.ofNanos(40_000);
    private static final long NEAR_LATENCY_NS = 10_000;
    private static final long FAR_LATENCY_NS = 1_500_000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess clientProcess = simulation.startProcess("client");
    private final List<Link> links = new ArrayList<>();
    private ConnectionOptions options = ConnectionOptions.INTERNAL;

    private record Link(SimulatedProcess serverProcess, RecordingHandler client, RecordingHandler server) {}

    @ParameterizedTest
    @ValueSource(strings = {"server", "127.0.0.1"})
    void shouldCombineWritesAtBothEndsOfASlowLink(String serverHost) {
        Link link = connect(serverHost, FAR_LATENCY_NS, 1).get(0);

        // One connection settles at an interval of about 330 µs.
        assertThat(countWrites(clientProcess, List.of(link.client))).isBetween(105, 155);
        assertThat(countWrites(link.serverProcess, List.of(link.server))).isBetween(105, 155);
        assertAllMessagesArrived();
    }

    @ParameterizedTest
    @ValueSource(longs = {NEAR_LATENCY_NS, FAR_LATENCY_NS})
    void shouldIgnoreTheDistanceUnlessTheOptionsMeasureTheRoundTrip(long latencyNs) {
        options = ConnectionTest.OPTIONS;
        Link link = connect("server", latencyNs, 1).get(0);

        assertThat(countWrites(clientProcess, List.of(link.client))).isBetween(450, 550);
    }

    @Test
    void shouldCombineWritesOfManyConnectionsOnAFastNetwork() {
        connect("server", NEAR_LATENCY_NS, 20);

        // About 540 µs.
        assertThat(countWrites(clientProcess, getClients())).isBetween(20 * 65, 20 * 95);
        assertAllMessagesArrived();
    }

    @Test
    void shouldWriteFiftyBusySessionsOnASlowNetworkAbout21000TimesASecond() {
        connect("server", FAR_LATENCY_NS, 50);

        assertThat(countWrites(clientProcess, getClients()))
                .as("writes in 40 ms")
                .isBetween(750, 930);
    }

    @Test
    void shouldFollowTheUsualRoundTripOfANetworkThatWasOnceFast() {
        Link link = connect("server", NEAR_LATENCY_NS, 1).get(0);
        simulation.getNetwork().getLink("client", "server").setLatencyNs(2 * FAR_LATENCY_NS);
        for (int round = 0; round < 50; round++) {
            countWrites(clientProcess, getClients());
        }

        assertThat(countWrites(clientProcess, List.of(link.client))).isBetween(105, 155);
    }

    @Test
    void shouldWriteFourLinksOnASlowNetworkAboutEvery400Microseconds() {
        connect("server", FAR_LATENCY_NS, 4).forEach(link -> link.client.connection.prioritize());

        assertThat(countWrites(clientProcess, getClients())).isBetween(4 * 85, 4 * 125);
    }

    @Test
    void shouldWriteSessionsOnASlowNetworkInBursts() {
        connect("server", FAR_LATENCY_NS, 50);
        countWrites(clientProcess, getClients());
        List<Long> writeTimesNs = new ArrayList<>();
        getClients()
                .forEach(client ->
                        client.connection.setWriteListener(unused -> writeTimesNs.add(simulation.getNowNs())));

        countWrites(clientProcess, getClients());

        assertThat(writeTimesNs.stream().distinct().count()).isLessThan(writeTimesNs.size() / 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {NEAR_LATENCY_NS, FAR_LATENCY_NS})
    void shouldWriteAtOnceAtALowRate(long latencyNs) {
        Link link = connect("server", latencyNs, 1).get(0);

        // This ends before the next probe, which is a write too.
        for (int index = 0; index < 200; index++) {
            assertThat(isHeldBack(link.client, "message")).isFalse();
            simulation.runFor(Duration.ofNanos(400_000));
        }
    }

    @Test
    void shouldWriteAtOnceAfterAnIdlePeriod() {
        Link link = connect("server", FAR_LATENCY_NS, 20).get(0);
        countWrites(clientProcess, getClients());
        simulation.runFor(Duration.ofMillis(300));

        assertThat(isHeldBack(link.client, "first")).isFalse();
        assertThat(isHeldBack(link.client, "second")).isFalse();
    }

    @Test
    void shouldWriteAQuietConnectionAndALargeBatchAtOnceAndALinkWithin160MicrosecondsUnderLoad() {
        connect("server", NEAR_LATENCY_NS, 40);
        RecordingHandler quiet = links.get(0).client;
        RecordingHandler prioritized = links.get(1).client;
        prioritized.connection.prioritize();
        countWrites(clientProcess, getClients().subList(2, 40));

        assertThat(isHeldBack(quiet, "first")).isFalse();
        assertThat(isHeldBack(quiet, "second")).isTrue();
        assertThat(isHeldBack(quiet, "x".repeat(32 * 1024))).isFalse();
        assertThat(isHeldBack(prioritized, "first")).isFalse();
        assertThat(isHeldBack(prioritized, "x".repeat(8 * 1024))).isTrue();
        simulation.runFor(Duration.ofNanos(120_000));
        assertThat(prioritized.connection.getPendingBytes()).isZero();
    }

    @Test
    void shouldWriteALinkAtOnceBesideAFewBusyConnections() {
        connect("server", NEAR_LATENCY_NS, 2);
        RecordingHandler prioritized = links.get(0).client;
        prioritized.connection.prioritize();
        countWrites(clientProcess, getClients().subList(1, 2));

        assertThat(isHeldBack(prioritized, "first")).isFalse();
        assertThat(isHeldBack(prioritized, "second")).isFalse();
    }

    @Test
    void shouldHoldManyBytesBackForLessTimeThanFew() {
        connect("server", NEAR_LATENCY_NS, 40);
        List<RecordingHandler> clients = getClients();
        countWrites(clientProcess, clients);
        clientProcess.execute(() -> {
            clients.forEach(client -> client.connection.flush());
            clients.get(0).sendText("x".repeat(100));
            clients.get(1).sendText("x".repeat(1_000));
        });

        simulation.runFor(Duration.ofNanos(300_000));

        assertThat(clients.get(0).connection.getPendingBytes()).isPositive();
        assertThat(clients.get(1).connection.getPendingBytes()).isZero();
    }

    @Test
    void shouldWriteLessOftenToAPeerThatHasBecomeSlow() {
        RecordingHandler steady = connect("steady", NEAR_LATENCY_NS, 1).get(0).client;
        RecordingHandler slow = connect("slow", NEAR_LATENCY_NS, 1).get(0).client;
        simulation.getNetwork().getLink("slow", "client").setFixedDelayNs(5_000_000);
        for (int round = 0; round < 50; round++) {
            countWrites(clientProcess, getClients());
        }

        int steadyDelayCount = 0;
        int slowDelayCount = 0;
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            clientProcess.execute(() -> steady.sendText("message"));
            slowDelayCount += isHeldBack(slow, "message") ? 1 : 0;
            steadyDelayCount += steady.connection.getPendingBytes() > 0 ? 1 : 0;
        }
        assertThat(MESSAGE_COUNT - slowDelayCount).isLessThan((MESSAGE_COUNT - steadyDelayCount) / 3);
    }

    @Test
    void shouldHoldOutputBackForLessThanTheQueueLimitAtAnyLoadAndDistance() {
        connect("server", 20_000_000, 200);
        List<RecordingHandler> prioritized = getClients().subList(0, 100);
        prioritized.forEach(client -> client.connection.prioritize());
        countWrites(clientProcess, getClients());

        simulation.runFor(Duration.ofMillis(2));
        assertThat(prioritized).allMatch(client -> client.connection.getPendingBytes() == 0);
        simulation.runFor(Duration.ofMillis(2));

        assertThat(getClients()).allMatch(client -> client.connection.getPendingBytes() == 0);
    }

    @Test
    void shouldSendOnlyHeartbeatsOnAnIdleConnection() {
        Link link = connect("server", FAR_LATENCY_NS, 1).get(0);
        long startOffset = link.client.connection.getOutputEndOffset();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(link.client.connection.getOutputEndOffset() - startOffset).isLessThanOrEqualTo(40 * 4);
    }

    private List<Link> connect(String serverHost, long latencyNs, int connectionCount) {
        simulation.getNetwork().getLink("client", serverHost).setLatencyNs(latencyNs);
        simulation.getNetwork().getLink(serverHost, "client").setLatencyNs(latencyNs);
        SimulatedProcess serverProcess = simulation.startProcess(serverHost);
        for (int port = 1; port <= connectionCount; port++) {
            Link link = new Link(serverProcess, new RecordingHandler(), new RecordingHandler());
            Endpoint endpoint = new Endpoint(serverHost, port);
            serverProcess.getLoop().listen(endpoint, options, link.server);
            clientProcess.getLoop().connect(endpoint, options, CREDENTIALS, link.client);
            links.add(link);
        }
        clientProcess.execute(() -> {});
        simulation.runFor(Duration.ofMillis(1_400));
        return List.copyOf(links.subList(links.size() - connectionCount, links.size()));
    }

    private List<RecordingHandler> getClients() {
        return links.stream().map(Link::client).toList();
    }

    /** Sends a stream of messages on each of {@code senders}, and returns the number of writes that carried them. */
    private int countWrites(SimulatedProcess process, List<RecordingHandler> senders) {
        int writeCount = 0;
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            String message = String.valueOf(index);
            long[] offsets =
                    senders.stream().mapToLong(FlushPolicyTest::getWrittenBytes).toArray();
            process.execute(() -> senders.forEach(sender -> sender.sendText(message)));
            simulation.runFor(MESSAGE_INTERVAL);
            for (int senderIndex = 0; senderIndex < offsets.length; senderIndex++) {
                writeCount += getWrittenBytes(senders.get(senderIndex)) > offsets[senderIndex] ? 1 : 0;
            }
        }
        return writeCount;
    }

    private static long getWrittenBytes(RecordingHandler sender) {
        return sender.connection.getOutputEndOffset() - sender.connection.getPendingBytes();
    }

    private void assertAllMessagesArrived() {
        simulation.runFor(Duration.ofMillis(5));
        List<String> expectedMessages =
                IntStream.range(0, MESSAGE_COUNT).mapToObj(String::valueOf).toList();
        links.forEach(link -> assertThat(link.server.messages).isEqualTo(expectedMessages));
    }

    private boolean isHeldBack(RecordingHandler sender, String message) {
        clientProcess.execute(() -> sender.sendText(message));
        simulation.runFor(MESSAGE_INTERVAL);
        return sender.connection.getPendingBytes() > 0;
    }
}
