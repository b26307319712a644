package com.wakefield.wex.marketdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.websocket.WebSocketFeedTest;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookEncoder;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One account's floods on a relay's ports, and what the subscribers of the same relay see meanwhile. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class FeedIsolationTest {
    private static final String RELAY = "relay-1-0";

    private final SimulatedFeed feed = new SimulatedFeed(1, 1);
    private final SimulatedProcess flooder = feed.simulation.startProcess("flooder");
    private final VerifyingSubscriber subscriber;

    FeedIsolationTest(FeedTransport transport) {
        feed.transport = transport;
        subscriber = feed.startSubscriber(0, 1, 0);
    }

    @BeforeEach
    void subscribe() {
        subscriber.subscribe(TestClusters.ACME);
        feed.waitUntil(subscriber::isCurrent);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldKeepOthersCurrentDuringAFloodOfSubscriptionChanges() {
        Connection connection = openFeed();
        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
            for (int pair = 0; pair < 400; pair++) {
                connection.append(new UnsubscribeBookEncoder()).symbol(Symbols.ALL);
                connection
                        .append(new SubscribeBookEncoder())
                        .symbol(Symbols.ALL)
                        .minSequence(0);
            }
            feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
            feed.runFor(1);
        }
        feed.runFor(15);

        assertThat(connection.isOpen()).isTrue();
        assertThat(subscriber.isCurrent()).isTrue();
        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldBoundTheIncompleteWebSocketMessagesOfAnAccount() {
        // A masked text frame of 256 KiB without its last byte.
        ByteBuffer frame = ByteBuffer.allocate(14 + 256 * 1024 - 1);
        frame.put((byte) 0x81).put((byte) 0xff).putLong(256 * 1024);
        List<RawSocket> sockets = new ArrayList<>();
        for (int index = 0; index < 250; index++) {
            RawSocket socket = logInToWebSocket();
            socket.send(frame.array());
            sockets.add(socket);
        }
        feed.tradeFor(500);

        long openCount = sockets.stream().filter(socket -> !socket.isClosed()).count();
        assertThat(openCount * frame.capacity())
                .isBetween(FeedLimits.DEFAULTS.maxInputBytes() / 4, FeedLimits.DEFAULTS.maxInputBytes());
        assertThat(openCount).isLessThan(sockets.size());
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.errors).isEmpty();
    }

    private Connection openFeed() {
        Connection connection = flooder.getLoop()
                .connect(
                        feed.getConfig(RELAY).getEndpoint(Service.FEED),
                        ConnectionOptions.INTERNAL,
                        TestClusters.FEED_CREDENTIALS,
                        new ConnectionHandler() {
                            @Override
                            public void onFrame(Connection source, Frame frame) {}

                            @Override
                            public void onClose(Connection source, DisconnectReason reason, String message) {}
                        });
        feed.waitUntil(connection::isOpen);
        connection.append(new OpenFeedEncoder()).intervalMs(0).depth((short) Book.MAX_DEPTH);
        return connection;
    }

    private RawSocket logInToWebSocket() {
        RawSocket socket = new RawSocket(
                flooder.getLoop().getNetwork().connect(feed.getConfig(RELAY).getEndpoint(Service.WEBSOCKET)));
        socket.send(WebSocketFeedTest.formatUpgrade("").getBytes(ISO_8859_1));
        feed.waitUntil(socket::hasInput);
        String login = "{\"type\":\"login\",\"username\":\"feed-1\",\"password\":\"feed-password\"}";
        socket.send(("\u0081" + (char) (0x80 | login.length()) + "\0\0\0\0" + login).getBytes(ISO_8859_1));
        return socket;
    }
}
