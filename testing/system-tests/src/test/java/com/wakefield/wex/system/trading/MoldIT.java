package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.nassau.moldudp64.MoldUDP64Client;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientState;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientStatusListener;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.system.ItchReader;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Reads a relay's MoldUDP64 channel with Nassau's client, and compares it with the publisher's SoupBinTCP session. */
class MoldIT extends SystemTestBase implements MoldUDP64ClientStatusListener {
    private static final String CHANNEL_TABLE = """
            [[node.mold]]
            partition = 0
            username = "%s"
            request_port = %d
            destinations = ["127.0.0.1:%d"]
            """;

    private boolean hasSessionEnded;

    @Test
    void shouldDeliverTheWholeDayToAReaderThatStartsLateAndLosesPackets() throws IOException {
        createCluster("--publishers 1 --relays 1 --sessions 4");
        ClusterConfig cluster = loadClusterConfig();
        Credentials credentials =
                cluster.getAccounts(AccessProtocol.ITCH).get(0).credentials();
        Endpoint publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        InetSocketAddress requestServer = new InetSocketAddress(InetAddress.getLoopbackAddress(), reservePorts());
        runWex("load --dir D --output O --profile steady --rate 2000 --seconds 2 --no-warm-up");
        try (DatagramChannel channel =
                        DatagramChannel.open().bind(new InetSocketAddress(requestServer.getAddress(), 0));
                ItchReader expected = new ItchReader(credentials);
                ItchReader actual = new ItchReader(credentials)) {
            channel.configureBlocking(false);
            addChannel(CHANNEL_TABLE.formatted(
                    credentials.username(),
                    requestServer.getPort(),
                    channel.socket().getLocalPort()));
            MoldUDP64Client client = new MoldUDP64Client(channel, requestServer, actual::onMessage, this);

            runWex("order enter --dir D buy 300 ACME 0.25");
            discardPackets(channel);
            expected.logIn(publisher);
            readUntil(
                    client,
                    () -> actual.getLevelQuantities().containsKey(ItchReader.formatLevelKey("ACME", Side.BUY, 2_500)));
            runWex("admin close --dir D");
            WexProcess nextDay = startWex("admin next-day --dir D "
                    + ClusterDay.parseDate(cluster.tradingDay()).plusDays(1));
            WexProcess.waitUntil("the end of both sessions", () -> {
                expected.receiveMessages(publisher);
                readPackets(client);
                return expected.hasSessionEnded() && hasSessionEnded;
            });

            assertThat(actual.getNextSequence()).isEqualTo(expected.getNextSequence());
            assertThat(actual.getMatchNumbers()).isEqualTo(expected.getMatchNumbers());
            assertThat(actual.getEventCodes()).isEqualTo("OSQMEC");
            nextDay.expectSuccess();
        }
    }

    @Override
    public void endOfSession(MoldUDP64Client client) {
        hasSessionEnded = true;
    }

    @Override
    public void state(MoldUDP64Client client, MoldUDP64ClientState state) {}

    @Override
    public void downstream(MoldUDP64Client client, long sequenceNumber, int messageCount) {}

    @Override
    public void request(MoldUDP64Client client, long sequenceNumber, int messageCount) {}

    private void addChannel(String table) {
        Path file = workingDirectory.resolve("D").resolve(ClusterFile.NAME);
        TextFiles.write(
                file, TextFiles.read(file).replaceFirst("(?s)(kind = \"relay\".*?ports = .*?\n)", "$1" + table));
        runWex("admin publish-config --dir D");
        killNodes(findNodes(hasField("kind", "relay")));
        runWex("cluster start --dir D");
    }

    private static void discardPackets(DatagramChannel channel) throws IOException {
        ByteBuffer packet = ByteBuffer.allocate(1);
        while (channel.receive(packet) != null) {
            packet.clear();
        }
    }

    private static void readUntil(MoldUDP64Client client, BooleanSupplier condition) {
        WexProcess.waitUntil("the expected MoldUDP64 messages", () -> {
            readPackets(client);
            return condition.getAsBoolean();
        });
    }

    /** Waits briefly for each packet, because a request gets only one. */
    private static void readPackets(MoldUDP64Client client) throws IOException {
        try (Selector selector = Selector.open()) {
            client.getChannel().register(selector, SelectionKey.OP_READ);
            while (selector.select(20) > 0) {
                selector.selectedKeys().clear();
                client.receive();
            }
        }
    }
}
