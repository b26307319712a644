package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.SoupReader;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.node.RestartRequiredException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the session layer and the bytes. A system test decodes the feed with third-party libraries. */
class ItchFeedTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final String STANDBY = "publisher-0-1";

    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldEncodeAnOrderAndItsExecution() {
        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 0);
        feed.runFor(10);

        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 300, 100_000);
        feed.partition.enterOrder(TestClusters.ACME, Side.SELL, 100, 90_000);
        feed.runFor(10);

        assertThat(reader.getMessages())
                .map(message -> message.charAt(0) + ":"
                        + HexFormat.of().formatHex(message.substring(11).getBytes(ISO_8859_1)))
                .containsExactly(
                        "A:00000000000003e8" + "42" + "0000012c" + "41434d4520202020" + "000186a0",
                        "E:00000000000003e8" + "00000064" + "00000000000003e8");
    }

    @Test
    void shouldReplayTheSameBytesFromAnySequenceOnARestartedStandby() {
        SoupReader live = logIn(PUBLISHER, Service.ITCH, 1);
        feed.tradeFor(3_000);
        feed.getProcess(STANDBY).getHost().losePower();
        feed.startNode(STANDBY);
        feed.tradeFor(2_000);
        feed.runFor(10);
        List<String> expected = live.getMessages();

        for (int sequence : List.of(1, 2, 777, 2_500, expected.size(), expected.size() + 1)) {
            SoupReader replay = logIn(STANDBY, Service.ITCH, sequence);
            feed.runFor(100);

            assertThat(replay.packets.get(0)).isEqualTo("A270108P000%20d", sequence);
            assertThat(replay.getMessages()).isEqualTo(expected.subList(sequence - 1, expected.size()));
        }
    }

    @Test
    void shouldRebuildWithoutItsCheckpointAndStartANewSessionAfterARecovery() {
        feed.tradeFor(3_000);
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains("checkpoint");
        List<RuntimeException> failures = new ArrayList<>();
        feed.getProcess(STANDBY).crash();
        feed.getProcess(PUBLISHER).setFailureHandler(failures::add);

        feed.getProcess("replica-0-1").execute(() -> feed.getReplica(1).setEpoch(Recoveries.moveCounter(1, 1)));
        feed.runFor(10);
        assertThat(failures).singleElement().isInstanceOf(RestartRequiredException.class);
        assertThat(feed.getDisk(PUBLISHER).listFiles()).doesNotContain("checkpoint");

        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 1);
        feed.runFor(10);
        assertThat(reader.packets.get(0)).startsWith("A270108Q000");
    }

    /** A restore chooses recovery number 26 when the day is 250 to 259 s old. */
    @Test
    void shouldStartANewSessionAfterARecoveryWithANumberFromTheClock() {
        feed.getProcess(STANDBY).crash();
        feed.getProcess(PUBLISHER).crash();
        feed.getProcess("replica-0-0").execute(() -> feed.getReplica(0).setEpoch(Recoveries.moveCounter(1, 26)));
        feed.partition.appendControlInput(History.encodeInput(History.MIN_ID, 0));
        feed.getDisk(PUBLISHER).wipe();
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);

        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 1);
        feed.runFor(10);

        assertThat(reader.packets.get(0))
                .startsWith("A")
                .as("the login reply after the recovery")
                .doesNotContain("270108P000");
    }

    @Test
    void shouldServeAStalledReaderLaterWithoutDelayingAnother() {
        feed.simulation.getNetwork().setSocketBufferBytes(4_000);
        SoupReader stalled = logIn(PUBLISHER, Service.ITCH, 1);
        SoupReader healthy = logIn(PUBLISHER, Service.ITCH, 1);
        feed.runFor(10);

        stalled.process.pause();
        feed.tradeFor(3_000);
        assertThat(healthy.getMessages()).hasSizeGreaterThan(2_000);
        stalled.process.resume();
        feed.runFor(500);

        assertThat(stalled.getMessages()).isEqualTo(healthy.getMessages());
    }

    @Test
    void shouldEndASnapshotWithTheNextSequenceNumber() {
        SoupReader live = logIn(PUBLISHER, Service.ITCH, 1);
        feed.tradeFor(500);
        feed.runFor(10);

        SoupReader snapshot = logIn(PUBLISHER, Service.GLIMPSE, 1);
        feed.runFor(100);

        assertThat(snapshot.getMessages())
                .last()
                .isEqualTo("G%20d".formatted(live.getMessages().size() + 1));
    }

    @Test
    void shouldBuildALargeSnapshotWhileOrdersChange() {
        for (int index = 0; index < 70_000; index++) {
            feed.partition.enterOrder(
                    TestClusters.SYMBOLS.get(index % TestClusters.SYMBOLS.size()), Side.BUY, 500, 100_000);
        }
        feed.runFor(3_600);
        SoupReader live = logIn(PUBLISHER, Service.ITCH, 1);
        feed.runFor(500);
        int loginSequence = live.getMessages().size() + 1;

        SoupReader snapshot = logIn(PUBLISHER, Service.GLIMPSE, 1);
        // One iteration per millisecond, so that many orders change between the steps of the scan.
        SimulatedProcess publisher = feed.getProcess(PUBLISHER);
        publisher.setIterationListener(publisher::pause);
        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
            publisher.resume();
            IntStream.range(0, MockPartition.ENTRIES_PER_MS).forEach(index -> feed.partition.appendRandomOrder());
            feed.runFor(1);
        }
        publisher.setIterationListener(() -> {});
        publisher.resume();
        feed.runFor(500);

        List<String> messages = snapshot.getMessages();
        int nextSequence = snapshot.getSnapshotEnd();
        assertThat(nextSequence).isGreaterThan(loginSequence + 200);
        assertThat(rebuildOrders(messages))
                .isEqualTo(rebuildOrders(live.getMessages().subList(0, nextSequence - 1)));
    }

    @Test
    void shouldShowHaltsAndTheCloseLiveAndInASnapshot() {
        SoupReader live = logIn(PUBLISHER, Service.ITCH, 0);
        feed.runFor(10);

        feed.partition.appendControlInput(ControlInputs.encodeHalt(TestClusters.ACME, true));
        feed.partition.appendControlInput(ControlInputs.encodeHalt(TestClusters.ACME, false));
        feed.partition.appendControlInput(ControlInputs.encodeMarketHours(false));
        feed.runFor(10);
        SoupReader snapshot = logIn(PUBLISHER, Service.GLIMPSE, 1);
        feed.runFor(100);

        assertThat(live.getMessagesWithoutHeaders()).containsExactly("H:ACME    H     ", "H:ACME    T     ", "S:M");
        assertThat(snapshot.getMessagesWithoutHeaders()).containsSubsequence("S:Q", "S:M", "H:ACME    T     ");
    }

    @Test
    void shouldDisconnectReadersOnlyIfAnotherPublisherIsCurrent() {
        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 0);
        feed.runFor(10);

        cutOffFromReplicas(PUBLISHER);
        cutOffFromReplicas(STANDBY);
        feed.runFor(2_000);
        assertThat(reader.connection.isClosed()).isFalse();

        feed.simulation.getNetwork().heal();
        cutOffFromReplicas(PUBLISHER);
        feed.runFor(2_000);
        assertThat(reader.packets).last().isEqualTo("+this publisher is not current");
    }

    @Test
    void shouldDisconnectAReaderWhoseAccountIsRemoved() {
        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 0);
        feed.runFor(10);

        feed.removeAllAccounts();

        feed.waitUntil(reader.connection::isClosed);
        assertThat(reader.packets).last().isEqualTo("+" + FeedLimits.ACCOUNT_CHANGED);
    }

    @ParameterizedTest
    @CsvSource({
        "ITCH-1,pASSWORD,270108P000,1,A270108P000",
        "itch-1,wrong,'',1,JA",
        "feed-1,Password,'',1,JA",
        "itch-1,Password,270107P000,1,JS",
        "itch-1,Password,'',-1,JS",
        "itch-1,Password,'',99999999999999999999,JS",
        "itch-1,Password,'',1000000,JS"
    })
    void shouldAnswerALogin(String username, String password, String session, String sequence, String expected) {
        SoupReader reader = new SoupReader(
                feed,
                PUBLISHER,
                Service.ITCH,
                "L%-6s%-10s%-10s%-20s15000".formatted(username, password, session, sequence));

        feed.runFor(3_000);

        assertThat(reader.packets.get(0)).startsWith(expected);
        assertThat(reader.connection.isClosed()).isEqualTo(expected.startsWith("J"));
    }

    @Test
    void shouldCloseWithoutAFinalRejectionWhileTheCredentialLeaseHasExpired() {
        feed.getProcess(PUBLISHER).getLoop().getCredentialLease().setEndNs(Long.MIN_VALUE);

        SoupReader reader = new SoupReader(
                feed, PUBLISHER, Service.ITCH, "L%-6s%-10s%-10s%-20s15000".formatted("itch-1", "Password", "", "1"));

        feed.waitUntil(reader.connection::isClosed);
        assertThat(reader.packets).containsExactly("+" + CredentialLease.EXPIRY_TEXT);
    }

    @ParameterizedTest
    @CsvSource({"Lshort,+truncated login", "Uorder,+unexpected packet type 85", "'',+packet has 2 bytes"})
    void shouldExplainAMalformedPacketAndClose(String packet, String expected) {
        SoupReader reader = new SoupReader(feed, PUBLISHER, Service.ITCH, packet);

        feed.waitUntil(reader.connection::isClosed);

        assertThat(reader.packets).singleElement().asString().startsWith(expected);
    }

    @Test
    void shouldSendHeartbeatsAndDropAReaderThatSendsNone() {
        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 0);

        feed.runFor(16_000);

        assertThat(Collections.frequency(reader.packets, "H")).isGreaterThanOrEqualTo(14);
        assertThat(reader.packets).last().isEqualTo("+no heartbeat within the timeout");
    }

    @Test
    void shouldDisconnectInsteadOfServingADamagedBlock() {
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();
        feed.getDisk(PUBLISHER).flipBit("itch.log", 500, 0);
        feed.startNode(PUBLISHER);

        SoupReader reader = logIn(PUBLISHER, Service.ITCH, 1);
        feed.waitUntil(reader.connection::isClosed);

        assertThat(reader.getMessages()).isEmpty();
        assertThat(reader.packets).last().isEqualTo("+this publisher cannot read its stored messages");
        assertThat(RecordedMetrics.collectFrom(feed.getNode(PUBLISHER)))
                .containsEntry("background_failures task read", 1.0);

        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        SoupReader afterRestart = logIn(PUBLISHER, Service.ITCH, 1);
        SoupReader standby = logIn(STANDBY, Service.ITCH, 1);
        feed.runFor(1_000);
        assertThat(afterRestart.getMessages()).isEqualTo(standby.getMessages());
    }

    private void cutOffFromReplicas(String publisher) {
        feed.cluster
                .getReplicas(0)
                .forEach(replica -> feed.simulation.getNetwork().partition(publisher, replica.name()));
    }

    /** Returns the resting orders of each stock locate and price, in time priority. */
    private static Map<List<Integer>, List<Order>> rebuildOrders(List<String> messages) {
        Map<Long, Order> orders = new LinkedHashMap<>();
        for (String text : messages) {
            ByteBuffer message = ISO_8859_1.encode(text).position(11);
            switch (text.charAt(0)) {
                case 'A' ->
                    orders.put(
                            message.getLong(11),
                            new Order(
                                    message.getShort(1),
                                    message.getLong(),
                                    message.get(),
                                    message.getInt(),
                                    message.getInt(32)));
                case 'E', 'X' -> orders.compute(message.getLong(), (id, order) -> order.reduceBy(message.getInt()));
                case 'D' -> orders.remove(message.getLong());
                case 'U' -> {
                    Order replaced = orders.remove(message.getLong());
                    orders.put(
                            message.getLong(19),
                            new Order(
                                    replaced.locate(),
                                    message.getLong(),
                                    replaced.side(),
                                    message.getInt(),
                                    message.getInt()));
                }
                default -> {}
            }
        }
        return orders.values().stream().collect(Collectors.groupingBy(order -> List.of(order.locate(), order.price())));
    }

    private record Order(int locate, long id, byte side, int quantity, int price) {
        Order reduceBy(int removedQuantity) {
            return removedQuantity == quantity ? null : new Order(locate, id, side, quantity - removedQuantity, price);
        }
    }

    private SoupReader logIn(String publisher, Service service, long sequence) {
        return SoupReader.logIn(feed, publisher, service, sequence);
    }
}
