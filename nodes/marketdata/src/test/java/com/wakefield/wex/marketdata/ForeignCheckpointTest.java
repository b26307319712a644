package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A publisher starts on the files of a copy of its cluster, which has the same identity and another journal. */
class ForeignCheckpointTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final int COPY_ORDER_COUNT = 600;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @ParameterizedTest
    @CsvSource({"700,false", "700,true", "100,false"})
    void shouldRebuildWithoutPublishingOrClaimingToHaveSeenTheCopysEntries(int orderCount, boolean isMisaligned) {
        if (isMisaligned) {
            feed.partition.appendControlInput(ControlInputs.encodeMarketHours(true));
        }
        restartOnCopy(orderCount, CheckpointFile.NAME, "itch.log", "itch.index");
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 0);
        subscriber.subscribe(TestClusters.ACME);
        feed.getProcess("replica-0-0").pause();
        feed.runFor(500);
        feed.getProcess("replica-0-0").resume();

        assertThatThrownBy(() -> feed.runFor(1_500)).hasStackTraceContaining(RebuildRequiredException.class.getName());
        assertThat(subscriber.updateCount).isZero();
        assertThat(feed.getReplica(0).takeHighestSeenEpoch()).isZero();

        feed.getProcess(PUBLISHER).crash();
        feed.startNode(PUBLISHER);
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldRebuildIfOnlyTheItchLogIsTheCopys() {
        restartOnCopy(COPY_ORDER_COUNT, "itch.log", "itch.index");
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);

        assertThat(feed.getReplica(0).getLastSubscribedPosition()).isZero();
    }

    private void restartOnCopy(int orderCount, String... fileNames) {
        enterBids(feed, orderCount, 90_200);
        Stream.of(PUBLISHER, "publisher-0-1", "replica-0-1", "replica-0-2")
                .map(feed::getProcess)
                .forEach(SimulatedProcess::crash);
        try (SimulatedFeed copy = new SimulatedFeed(1, 1)) {
            enterBids(copy, COPY_ORDER_COUNT, 90_100);
            assertThat(copy.getDisk(PUBLISHER).listFiles()).contains(fileNames);
            for (String name : fileNames) {
                try (DiskFile source = copy.getDisk(PUBLISHER).open(name);
                        DiskFile target = feed.getDisk(PUBLISHER).open(name)) {
                    ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
                    source.read(bytes, 0);
                    target.truncate(0);
                    target.write(bytes.flip(), 0);
                }
            }
        }
        feed.getReplica(0).takeHighestSeenEpoch();
        feed.startNode(PUBLISHER);
    }

    private static void enterBids(SimulatedFeed target, int orderCount, int price) {
        IntStream.range(0, orderCount)
                .forEach(unused -> target.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, price));
        target.runFor(500);
    }
}
