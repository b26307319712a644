package com.wakefield.wex.marketdata.itch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.SoupReader;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What replays, snapshots and a slow disk cost the other readers of a publisher. */
class ItchIsolationTest {
    private static final String PUBLISHER = "publisher-0-0";

    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldKeepALiveReaderCurrentDuringReplaysFromASlowDisk() {
        feed.tradeFor(4_000);
        feed.getProcess(PUBLISHER).crash();
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        SoupReader live = logIn(Service.ITCH, 0);
        feed.runFor(10);
        feed.getDisk(PUBLISHER).setReadLatencyNs(MILLISECONDS.toNanos(10));

        List<SoupReader> replays =
                Stream.generate(() -> logIn(Service.ITCH, 1)).limit(31).toList();

        assertOrdersArriveAtOnce(live, 200);
        assertThat(replays)
                .allSatisfy(replay -> assertThat(replay.getMessages())
                        .startsWith(replays.get(0).getMessages().get(0))
                        .endsWith(live.getMessages().toArray(String[]::new))
                        .hasSizeGreaterThan(3_000));
    }

    @Test
    void shouldKeepALiveReaderCurrentWhileWritesAreSlow() {
        SoupReader live = logIn(Service.ITCH, 0);
        feed.runFor(10);

        feed.getDisk(PUBLISHER).setLatencyNs(MILLISECONDS.toNanos(200));

        assertOrdersArriveAtOnce(live, 1_500);
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains("checkpoint");
    }

    @ParameterizedTest
    @CsvSource({"ITCH,32", "GLIMPSE,8"})
    void shouldLeaveReadersForAnotherAccount(Service service, int quota) {
        List<SoupReader> readers =
                Stream.generate(() -> logIn(service, 1)).limit(quota).toList();
        feed.runFor(20);

        SoupReader refused = logIn(service, 1);
        SoupReader other = new SoupReader(feed, PUBLISHER, service, "Litch-2Password  %10s%20d".formatted("", 1));
        feed.runFor(20);

        assertThat(readers).allMatch(reader -> reader.packets.get(0).startsWith("A"));
        assertThat(refused.packets).first().isEqualTo("JS");
        assertThat(refused.packets).last().asString().contains("this account has used its quota");
        assertThat(other.packets).first().asString().startsWith("A");
    }

    @Test
    void shouldKeepTwoSnapshotsAtMostForReadersThatStall() {
        feed.simulation.getNetwork().setSocketBufferBytes(4_000);
        IntStream.range(0, 8_000).forEach(index -> enterRestingOrder());
        feed.runFor(1_000);
        List<SoupReader> stalled = List.of(stallAfterLogin(), stallAfterLogin());

        enterRestingOrder();
        int sharedEnd = readSnapshot().getSnapshotEnd();
        for (int elapsedSeconds = 0; elapsedSeconds < 60; elapsedSeconds += 10) {
            stalled.forEach(reader -> reader.sendPacket("R"));
            feed.runFor(10_000);
        }
        int newEnd = readSnapshot().getSnapshotEnd();
        stalled.forEach(reader -> reader.connection.setReadEnabled(true));
        feed.runFor(1_000);

        assertThat(stalled.get(0).packets).last().asString().startsWith("+the snapshot has expired");
        assertThat(stalled.get(1).getSnapshotEnd()).isEqualTo(sharedEnd).isEqualTo(newEnd - 1);
    }

    private void assertOrdersArriveAtOnce(SoupReader live, int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            int packetCount = live.packets.size();
            enterRestingOrder();
            feed.runFor(4);
            assertThat(live.packets).as("packets 4 ms after order %d", index).hasSizeGreaterThan(packetCount);
        }
    }

    private SoupReader stallAfterLogin() {
        SoupReader reader = logIn(Service.GLIMPSE, 1);
        reader.connection.setReadEnabled(false);
        feed.runFor(100);
        return reader;
    }

    private SoupReader readSnapshot() {
        feed.runFor(10);
        SoupReader reader = logIn(Service.GLIMPSE, 1);
        feed.runFor(1_000);
        return reader;
    }

    private void enterRestingOrder() {
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100);
    }

    private SoupReader logIn(Service service, long sequence) {
        return SoupReader.logIn(feed, PUBLISHER, service, sequence);
    }
}
