package com.wakefield.wex.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.codec.SubscribeJournalEncoder;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawPeer;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** After each test, the primary must be unchanged, and the trader, drop copy and subscribers must still be served. */
class BadPeerTest {
    private static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration LONGEST_IDLE_TIMEOUT = Duration.ofSeconds(61);

    @AutoClose
    private final ProbedExchange probed = new ProbedExchange();

    private final ClusterNode primary = probed.getPrimary();

    @AfterEach
    void verifyThatOthersAreUnaffected() {
        assertThat(probed.getPrimary()).isSameAs(primary);
        probed.exchange.verify();
    }

    @ParameterizedTest
    @CsvSource({
        "ORDER, ffffff02, frame length 16777215 is outside the range 4 to 1024",
        "ORDER, 0400000f, unexpected message type 15",
        "FEED, 0500000200, message type 2 has length 5",
        "LINK, 00000000, frame length 0",
        "REPLICATION, 04000051, unexpected message type 81",
        "ITCH, ffff4c, packet has 65537 bytes",
        "GLIMPSE, 00024c41, truncated login request",
        "WEBSOCKET, 160301ff0d0a0d0a, 400 Bad Request",
    })
    void shouldExplainMalformedInputBeforeAuthentication(Service service, String hex, String expectedText) {
        assertRefused(probed.openSocket(service), HexFormat.of().parseHex(hex), expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "ORDER, 0100010f, frame length 65537",
        "ORDER, 0400000f, unexpected message type 15",
        "ORDER, 0d00000b0000000000000080ff, loginNumber -2147483648 is not positive",
        "ORDER, 0d00000b000000000100000007, undefined replayStart 7",
        "FEED, ffff0065, frame length 65535",
        "FEED, 07000065000003, depth",
        "LINK, ffffff33, frame length 16777215",
        "LINK, 0400001e, unexpected message type 30",
        "REPLICATION, 03000046, frame length 3",
        "REPLICATION, 04000051, unexpected message type 81",
        "ITCH, 000155, unexpected packet type 85",
        "GLIMPSE, 0000, packet has 2 bytes",
        "WEBSOCKET, 8181000000007b, invalid JSON",
        "WEBSOCKET, 81ff000000007fffffff00000000, Max frame length",
    })
    void shouldExplainMalformedInputAfterAuthentication(Service service, String hex, String expectedText) {
        assertRefused(probed.authenticate(service), HexFormat.of().parseHex(hex), expectedText);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDER", "FEED", "LINK", "REPLICATION"})
    void shouldRefuseEachMessageThatLacksItsLastByte(Service service) {
        List<byte[]> messages = SampleMessages.createClientMessages(service);
        for (int index = 0; index < messages.size(); index++) {
            byte[] shortened = Arrays.copyOf(messages.get(index), messages.get(index).length - 1);
            shortened[0]--;
            RawPeer peer = probed.authenticate(service);
            messages.subList(0, index).forEach(peer::send);

            assertRefused(peer, shortened, "has length " + shortened.length + ", expected at least");
        }
    }

    @Test
    void shouldRefuseAJournalPositionInsideAnEntry() {
        byte[] subscription = Frames.encode(new SubscribeJournalEncoder(), subscribe -> subscribe.position(20));

        assertRefused(probed.authenticate(Service.LINK), subscription, "no entry starts at position 20");
    }

    @Test
    void shouldTimeOutALoginThatArrivesOneByteAtATime() {
        Map<RawPeer, byte[]> logins = new LinkedHashMap<>();
        ProbedExchange.SERVICES.forEach(service -> logins.put(probed.openSocket(service), probed.encodeLogin(service)));

        for (int second = 0; second < LONGEST_IDLE_TIMEOUT.toSeconds(); second++) {
            int offset = second;
            logins.forEach((peer, login) -> peer.send(new byte[] {login[offset % login.length]}));
            probed.simulation.runFor(Duration.ofSeconds(1));
        }

        assertTimedOut(logins.keySet());
    }

    @Test
    void shouldTimeOutAMessageThatIsNeverCompleted() {
        List<RawPeer> peers = sendIncompleteMessages();

        probed.simulation.runFor(LONGEST_IDLE_TIMEOUT);

        assertTimedOut(peers);
    }

    @Test
    void shouldDiscardAnIncompleteMessageWhenItsConnectionCloses() {
        List<RawPeer> peers = sendIncompleteMessages();
        probed.simulation.runFor(REFUSAL_TIMEOUT);
        assertThat(peers).noneMatch(RawPeer::isClosed);

        probed.peerProcess.crash();
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDER", "ITCH", "WEBSOCKET"})
    void shouldCloseTheOldestUnauthenticatedConnectionPastTheLimit(Service service) {
        RawPeer earlierClient = probed.authenticate(service);
        RawPeer oldest = probed.openSocket(service);
        probed.simulation.runFor(REFUSAL_TIMEOUT);
        List<RawSocket> idle = Stream.generate(() -> probed.openSocket(service))
                .limit(UnauthenticatedConnections.MAX_COUNT - 1)
                .toList();
        probed.simulation.runFor(Duration.ofSeconds(1));

        RawPeer laterClient = probed.authenticate(service);
        probed.simulation.runFor(REFUSAL_TIMEOUT);

        assertThat(oldest.getCloseText())
                .contains("more than " + UnauthenticatedConnections.MAX_COUNT + " unauthenticated connections");
        assertThat(idle).noneMatch(RawPeer::isClosed);
        assertThat(List.of(earlierClient, laterClient)).noneMatch(RawPeer::isClosed);
    }

    @Test
    void shouldNotBufferALongWebSocketMessageBeforeLogin() {
        assertRefused(
                probed.openWebSocket(),
                SampleMessages.encodeWebSocketText(" ".repeat(20_000)),
                "no login within the first 16384 bytes");
    }

    @ParameterizedTest
    @CsvSource({"LINK, NATIVE", "LINK, FEED", "REPLICATION, NATIVE", "FEED, NATIVE", "ORDER, FEED", "ORDER, ITCH"})
    void shouldRefuseCredentialsOfAnotherPort(Service service, AccessProtocol protocol) {
        assertRefused(
                probed.connect(service, probed.getCredentials(protocol, 0)), new byte[0], "AUTHENTICATION_FAILED");
    }

    @Test
    void shouldNotLetAMemberNameAnotherSessionInAnInternalMessage() {
        for (byte[] message : SampleMessages.createClientMessages(Service.LINK)) {
            RawPeer member = probed.authenticate(Service.ORDER);
            member.send(Frames.encodeLogin(SimulatedCluster.TRADING_DAY, 1));

            assertRefused(member, message, "unexpected message type");
        }
    }

    private List<RawPeer> sendIncompleteMessages() {
        return ProbedExchange.SERVICES.stream()
                .map(service -> {
                    byte[] message =
                            SampleMessages.createClientMessages(service).get(0);
                    RawPeer peer = probed.authenticate(service);
                    peer.send(Arrays.copyOf(message, message.length - 1));
                    return peer;
                })
                .toList();
    }

    private void assertRefused(RawPeer peer, byte[] input, String expectedText) {
        peer.send(input);
        probed.simulation.runUntil(peer::isClosed, REFUSAL_TIMEOUT);

        assertThat(peer.getCloseText()).contains(expectedText);
    }

    private static void assertTimedOut(Iterable<RawPeer> peers) {
        assertThat(peers)
                .allMatch(RawPeer::isClosed)
                .allSatisfy(peer -> assertThat(peer.getCloseText()).containsPattern("no [a-z ]+ within"));
    }
}
