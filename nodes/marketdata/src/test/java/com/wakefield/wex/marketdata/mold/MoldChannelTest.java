package com.wakefield.wex.marketdata.mold;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.MoldChannelConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.SoupReader;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.itch.SoupClient;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay's MoldUDP64 channel on a simulated network. MoldIT reads one with another implementation. */
class MoldChannelTest {
    private static final String RELAY = "relay-1-0";
    private static final String SESSION = "270108P000";
    private static final Endpoint GROUP = new Endpoint("239.1.1.1", 26_400);
    private static final Endpoint READER = new Endpoint("10.0.0.5", 9);
    private static final Endpoint REQUEST_SERVER = new Endpoint(RELAY, 26_401);

    private record Packet(Endpoint target, String session, long sequence, List<String> messages) {}

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, new MockPartition(TestClusters.LISTINGS), createCluster());

    private final SimulatedNetwork network = feed.simulation.getNetwork();
    private final List<Packet> packets = new ArrayList<>();

    @BeforeEach
    void recordPackets() {
        network.setDatagramObserver((source, target, bytes) -> packets.add(decodePacket(target, bytes)));
        feed.runFor(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldSendEachMessageOnceAcrossAPublisherFailure(boolean isFrozen) {
        feed.tradeFor(500);
        if (isFrozen) {
            feed.getProcess("publisher-0-0").pause();
        } else {
            feed.getProcess("publisher-0-0").crash();
        }
        feed.tradeFor(3_000);
        feed.runFor(100);

        List<String> expected = readSession();
        assertThat(packets.stream().flatMap(packet -> packet.messages().stream()))
                .hasSizeGreaterThan(2_000)
                .containsExactlyElementsOf(expected.subList((int) packets.get(0).sequence() - 1, expected.size()));
    }

    @Test
    void shouldSendWithinASecondAfterItsPublisherFreezes() {
        feed.getProcess("publisher-0-0").pause();
        feed.tradeFor(10);
        feed.runFor(700);

        assertThat(packets).anyMatch(packet -> !packet.messages().isEmpty());
    }

    @Test
    void shouldKeepItsConnectionWhileAllPublishersArePaused() {
        List<String> publishers = List.of("publisher-0-0", "publisher-0-1");
        publishers.forEach(name -> feed.getProcess(name).pause());
        feed.tradeFor(600);
        packets.clear();
        feed.tradeFor(900);
        assertThat(packets).isEmpty();

        publishers.forEach(name -> feed.getProcess(name).resume());
        feed.tradeFor(2_000);
        feed.runFor(100);

        List<String> expected = readSession();
        assertThat(packets.stream().flatMap(packet -> packet.messages().stream()))
                .hasSizeGreaterThan(2_000)
                .containsExactlyElementsOf(expected.subList((int) packets.get(0).sequence() - 1, expected.size()));
    }

    @Test
    void shouldNotFinishTheDayBetweenTwoPublishers() {
        feed.getProcess("publisher-0-0").crash();
        feed.partition.appendControlInput(ControlInputs.encodeAudit(ReservedCommandIds.END_OF_DAY, "", ""));

        feed.simulation.runUntil(((RelayNode) feed.getNode(RELAY))::hasFinishedDay, Duration.ofSeconds(5));

        assertThat(packets.get(packets.size() - 1).sequence())
                .isEqualTo(readSession().size() + 1);
    }

    @Test
    void shouldSendHeartbeatsOnlyWhileItHasAPublisher() {
        assertThat(packets)
                .last()
                .isEqualTo(new Packet(GROUP, SESSION, readSession().size() + 1, List.of()));

        List.of("publisher-0-0", "publisher-0-1")
                .forEach(name -> feed.getProcess(name).crash());
        feed.runFor(10);
        packets.clear();
        feed.runFor(1_000);

        assertThat(packets).isEmpty();
    }

    @Test
    void shouldAnswerRequestsForTheWholeDayAfterARestart() {
        feed.tradeFor(12_000);
        feed.getProcess(RELAY).crash();
        feed.startNode(RELAY);
        feed.tradeFor(500);
        List<String> expected = readSession();

        List<String> messages = new ArrayList<>();
        while (messages.size() < expected.size()) {
            messages.addAll(requestMessages(messages.size() + 1, 0xfffe));
        }

        assertThat(messages).isEqualTo(expected);
        assertThat(requestMessages(expected.size() - 9, 3))
                .isEqualTo(expected.subList(expected.size() - 10, expected.size() - 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {RELAY, "publisher-0-0 publisher-0-1"})
    void shouldAnswerManyReadersAtOnceAfterARestart(String nodes) {
        feed.tradeFor(100);
        List.of(nodes.split(" ")).forEach(name -> feed.getProcess(name).crash());
        feed.tradeFor(500);
        List.of(nodes.split(" ")).forEach(feed::startNode);
        feed.runFor(3_000);
        packets.clear();

        for (int port = 1; port <= 24; port++) {
            network.deliverDatagram(new Endpoint(READER.host(), port), REQUEST_SERVER, encodeRequest(10 * port, 1));
        }
        feed.runFor(50);

        assertThat(packets).filteredOn(packet -> !packet.target().equals(GROUP)).hasSize(24);
    }

    @Test
    void shouldReplayMessagesThatTheWindowLacksInAnyOrder() {
        feed.tradeFor(12_000);
        List<String> expected = readSession();
        startRequestServer(new MessageWindow(1));

        assertThat(requestMessages(20, 1)).containsExactly(expected.get(19));
        List<String> messages = new ArrayList<>();
        while (messages.size() < expected.size()) {
            messages.addAll(requestMessages(messages.size() + 1, 0xfffe));
        }
        assertThat(messages).isEqualTo(expected);
    }

    @Test
    void shouldReplayWhileOtherReadersRequestObsoleteSessions() {
        List<String> expected = readSession();
        MessageWindow window = new MessageWindow(1);
        window.continueAt(SESSION, expected.size() + 1);
        startRequestServer(window);

        for (int port = 1; port <= 8; port++) {
            byte[] request = encodeRequest(1, 1);
            request[0] = (byte) ('A' + port);
            network.deliverDatagram(new Endpoint(READER.host(), 100 + port), REQUEST_SERVER, request);
        }
        feed.runFor(50);

        assertThat(requestMessages(1, 1)).containsExactly(expected.get(0));
    }

    @Test
    void shouldFollowARenamedSession() {
        feed.partition.appendControlInput(
                History.encodeInput(Long.parseLong("ZZABCDEF", 36), feed.partition.getEndPosition()));
        feed.tradeFor(500);

        assertThat(packets.get(packets.size() - 1).session()).isEqualTo("0108ABCDEF");
    }

    @Test
    void shouldAnswerOnlyListedHostsAndSurviveRandomRequests() {
        feed.tradeFor(200);
        SplittableRandom random = new SplittableRandom(1);
        List<String> expected = readSession();
        packets.clear();

        network.deliverDatagram(new Endpoint("10.0.0.6", 9), REQUEST_SERVER, encodeRequest(expected.size(), 1));
        for (int index = 0; index < 5_000; index++) {
            byte[] request = encodeRequest(random.nextInt(300), random.nextInt(3));
            request[random.nextInt(request.length)] = (byte) random.nextInt();
            network.deliverDatagram(READER, REQUEST_SERVER, index % 10 == 0 ? new byte[random.nextInt(40)] : request);
            feed.runFor(1);
        }

        assertThat(packets).anyMatch(packet -> packet.target().equals(READER)).allSatisfy(packet -> {
            int startIndex = (int) packet.sequence() - 1;
            assertThat(packet.target()).isIn(GROUP, READER);
            assertThat(packet.messages())
                    .isEqualTo(expected.subList(
                            startIndex, startIndex + packet.messages().size()));
        });
    }

    private void startRequestServer(MessageWindow liveWindow) {
        feed.getProcess(RELAY).crash();
        EventLoop loop = feed.simulation.startProcess(RELAY).getLoop();
        Endpoint publisher = feed.getConfig("publisher-0-0").getEndpoint(Service.ITCH);
        new MoldRequestServer(
                loop,
                RELAY,
                feed.getConfig(RELAY).moldChannels().get(0),
                liveWindow,
                (session, sequence, listener) ->
                        new SoupClient(loop, publisher, TestClusters.ITCH_CREDENTIALS, session, sequence, listener));
    }

    private List<String> readSession() {
        SoupReader reader = SoupReader.logIn(feed, "publisher-0-1", Service.ITCH, 1);
        feed.runFor(200);
        return reader.getMessages();
    }

    private List<String> requestMessages(long sequence, int maxCount) {
        packets.clear();
        network.deliverDatagram(READER, REQUEST_SERVER, encodeRequest(sequence, maxCount));
        feed.waitUntil(() -> packets.stream().anyMatch(packet -> packet.target().equals(READER)));
        packets.removeIf(packet -> packet.target().equals(GROUP));
        assertThat(packets.get(0).sequence()).isEqualTo(sequence);
        return packets.get(0).messages();
    }

    private static byte[] encodeRequest(long sequence, int maxCount) {
        return ByteBuffer.allocate(20)
                .put(SESSION.getBytes(ISO_8859_1))
                .putLong(sequence)
                .putShort((short) maxCount)
                .array();
    }

    private static Packet decodePacket(Endpoint target, byte[] bytes) {
        assertThat(bytes).hasSizeLessThanOrEqualTo(1_400);
        ByteBuffer input = ByteBuffer.wrap(bytes).position(10);
        long sequence = input.getLong();
        List<String> messages = new ArrayList<>();
        for (int remaining = input.getShort(); remaining > 0; remaining--) {
            byte[] message = new byte[input.getShort()];
            input.get(message);
            messages.add(new String(message, ISO_8859_1));
        }
        assertThat(input.remaining()).isZero();
        return new Packet(target, new String(bytes, 0, 10, ISO_8859_1), sequence, messages);
    }

    private static ClusterConfig createCluster() {
        ClusterConfig cluster = TestClusters.createCluster(List.of(1));
        List<MoldChannelConfig> channels = List.of(
                new MoldChannelConfig(0, "itch-2", REQUEST_SERVER.port(), List.of(GROUP), List.of(READER.host())));
        return new ClusterConfig(
                cluster.tradingDay(),
                cluster.settings(),
                cluster.nodes().stream()
                        .map(node -> node.name().equals(RELAY) ? node.withMoldChannels(channels) : node)
                        .toList(),
                cluster.listings(),
                cluster.accounts(),
                cluster.clusterSecret());
    }
}
