package com.wakefield.wex.marketdata.itch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.client.itch.ItchClient;
import com.wakefield.wex.client.itch.ItchListener;
import com.wakefield.wex.client.itch.ItchOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.LoopbackNetwork;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library's ITCH client against real publishers, whose event loops run on the test's thread. */
class ItchClientTest {
    private static final long TIMEOUT_NS = SECONDS.toNanos(60);
    private static final int PRICE = 100_000;

    private final ClusterConfig cluster = TestClusters.createCluster(List.of(1));
    private final Map<Endpoint, Endpoint> boundEndpoints = new HashMap<>();
    private final MockPartition partition = new MockPartition(TestClusters.LISTINGS);
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<PublisherNode> publishers = new ArrayList<>();
    private final List<ItchClient> clients = new ArrayList<>();

    /** Describes the messages about orders and trades, and checks their sequence numbers. */
    private static final class Recorder implements ItchListener {
        private final List<String> events = new ArrayList<>();
        private long lastSequence;

        @Override
        public void onMessage(long sequence, ByteBuffer message) {
            if (lastSequence != 0) {
                assertThat(sequence).isEqualTo(lastSequence + 1);
            }
            lastSequence = sequence;
            ByteBuffer fields = message.slice();
            char type = (char) fields.get(0);
            if (type == 'A' || type == 'P') {
                events.add(
                        (sequence == 0 ? "snapshot " : "") + type + " " + fields.getInt(20) + "@" + fields.getInt(32));
            } else if (type == 'E') {
                events.add("E " + fields.getInt(19));
            }
        }

        @Override
        public void onReset() {
            lastSequence = 0;
            events.add("reset");
        }
    }

    @BeforeEach
    void startNodes(@TempDir Path directory) {
        EventLoop replicaLoop = createLoop();
        cluster.getReplicas(0).forEach(replica -> partition.new MockReplica(replicaLoop, replica, ReplicaRole.BACKUP));
        for (NodeConfig node : cluster.getNodes(NodeKind.PUBLISHER)) {
            publishers.add(
                    new PublisherNode(createLoop(), new FileSystemDisk(directory.resolve(node.name())), cluster, node));
        }
        partition.enterOrder(TestClusters.ACME, Side.BUY, 300, PRICE);
        partition.enterOrder(TestClusters.ACME, Side.SELL, 100, PRICE - 100);
        waitUntil(() -> publishers.stream().allMatch(PublisherNode::isReady));
    }

    @AfterEach
    void stopNodes() {
        clients.forEach(ItchClient::close);
        loops.forEach(EventLoop::close);
        publishers.forEach(PublisherNode::close);
    }

    @Test
    void shouldContinueFromASnapshotAndThroughAFailover() throws IOException {
        Recorder orders = startClient(ItchOptions.forOrders(
                listEndpoints(Service.ITCH), listEndpoints(Service.GLIMPSE), TestClusters.ITCH_CREDENTIALS));
        Recorder trades =
                startClient(ItchOptions.forTrades(listEndpoints(Service.ITCH), TestClusters.ITCH_CREDENTIALS));
        waitUntil(() -> clients.stream().noneMatch(client -> client.getSession().isEmpty()));
        partition.enterOrder(TestClusters.ACME, Side.SELL, 50, PRICE);
        waitUntil(() -> orders.events.size() == 2 && trades.events.size() == 2);

        loops.remove(1).close();
        partition.enterOrder(TestClusters.ACME, Side.SELL, 170, PRICE);
        waitUntil(() -> orders.events.size() >= 4 && trades.events.size() >= 3);

        assertThat(orders.events).containsExactly("snapshot A 200@100000", "E 50", "E 150", "A 20@100000");
        assertThat(trades.events).containsExactly("P 100@100000", "P 50@100000", "P 150@100000");
    }

    @Test
    void shouldResumeAStoredPositionAndStartAgainIfItsSessionIsGone() throws IOException {
        ItchOptions options = ItchOptions.forTrades(listEndpoints(Service.ITCH), TestClusters.ITCH_CREDENTIALS);
        Recorder first = startClient(options);
        waitUntil(() -> first.events.size() == 1);
        partition.enterOrder(TestClusters.ACME, Side.SELL, 50, PRICE);

        Recorder resumed = startClient(options.withResumePosition(clients.get(0).getSession(), 2));
        Recorder replaced = startClient(options.withResumePosition("T108ABCDEF", 2));
        waitUntil(() -> !resumed.events.isEmpty() && replaced.events.size() >= 3);

        assertThat(resumed.events).containsExactly("P 50@100000");
        assertThat(replaced.events).containsExactly("reset", "P 100@100000", "P 50@100000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"270107P000", "0107ABCDEF", "T70107P000", "T107ABCDEF"})
    void shouldFailWithoutAResetIfItsSessionIsOfAnEarlierDay(String session) throws IOException {
        Recorder recorder = startClient(new ItchOptions(
                listEndpoints(Service.ITCH),
                List.of(),
                TestClusters.ITCH_CREDENTIALS,
                session.startsWith("T"),
                session,
                2));

        assertThatThrownBy(() -> waitUntil(() -> !recorder.events.isEmpty()))
                .hasMessageContaining("no publisher continues session " + session);
    }

    @Test
    void shouldFailOnAWrongPassword() throws IOException {
        startClient(ItchOptions.forTrades(listEndpoints(Service.ITCH), new Credentials("itch-1", "wrong")));

        assertThatThrownBy(() -> waitUntil(() -> false)).hasMessageContaining("has refused the password of itch-1");
    }

    private EventLoop createLoop() {
        loops.add(new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, boundEndpoints))));
        return loops.get(loops.size() - 1);
    }

    private List<Endpoint> listEndpoints(Service service) {
        return cluster.getNodes(NodeKind.PUBLISHER).stream()
                .map(node -> boundEndpoints.get(node.getEndpoint(service)))
                .toList();
    }

    private Recorder startClient(ItchOptions options) throws IOException {
        Recorder recorder = new Recorder();
        clients.add(new ItchClient(options, recorder));
        return recorder;
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TIMEOUT_NS;
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime()).isLessThan(deadlineNs);
            loops.forEach(loop -> loop.runOnce(MILLISECONDS.toNanos(1)));
            for (ItchClient client : clients) {
                try {
                    client.poll(0);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }
}
