package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.DiskFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PublisherNodeTest {
    private static final String PUBLISHER = "publisher-0-0";

    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldSpreadPublishersOverTheBackups() {
        feed.tradeFor(200);

        assertThat(getSubscriberCounts()).containsExactly(0, 1, 1);
    }

    @ParameterizedTest
    @CsvSource({"2,1", "15,0"})
    void shouldLeaveABackupOnlyIfItIsClearlySlowerThanTheOther(int delayMs, int expectedSubscriberCount) {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        feed.simulation.getNetwork().getLink("replica-0-1", PUBLISHER).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));

        feed.tradeFor(1_000);

        assertThat(getSubscriberCounts()).containsExactly(0, expectedSubscriberCount, 2 - expectedSubscriberCount);
        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldFollowThePrimaryOnlyWhileNoBackupServes() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);

        feed.getProcess("replica-0-1").crash();
        feed.getProcess("replica-0-2").execute(() -> feed.getReplica(2).setRole(ReplicaRole.RECOVERING));
        feed.tradeFor(20);
        assertThat(feed.getReplica(0).getSubscriberCount()).isEqualTo(2);
        feed.startNode("replica-0-1");
        feed.tradeFor(400);

        assertThat(getSubscriberCounts()).containsExactly(0, 2, 0);
        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldPublishBooksAsStaleWhileItReplays() {
        feed.getProcess(PUBLISHER).crash();
        feed.getProcess("publisher-0-1").crash();
        IntStream.range(0, 15_000).forEach(index -> feed.partition.appendRandomOrder());
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 0);
        subscriber.subscribe(Symbols.ALL);

        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);

        assertThat(subscriber.staleCount).isPositive().isEqualTo(subscriber.updateCount);
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    @ExpectedFailure(bug = 19, message = "current one second after the last order")
    void shouldCatchUpInTimeAfterARestartOfAllPublishers() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        List<String> publishers = List.of(PUBLISHER, "publisher-0-1");
        publishers.forEach(name -> feed.getProcess(name).crash());
        IntStream.range(0, 1_500 * MockPartition.ENTRIES_PER_MS).forEach(index -> feed.partition.appendRandomOrder());

        publishers.forEach(feed::startNode);
        feed.runFor(1_000);

        assertThat(subscriber.isCurrent())
                .as("current one second after the last order")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2000,true", "20000,false"})
    void shouldStayCurrentOnlyWhileASteadyBacklogIsShort(int backlogCount, boolean expectedCurrent) {
        IntStream.range(0, backlogCount).forEach(index -> feed.partition.appendRandomOrder());

        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            IntStream.range(0, MockPartition.ENTRIES_PER_MS).forEach(index -> feed.partition.appendRandomOrder());
            feed.runFor(1);
        }

        assertThat(feed.getNode(PUBLISHER).isReady()).isEqualTo(expectedCurrent);
    }

    @Test
    void shouldResumeFromItsCheckpointAfterAPowerLoss() {
        feed.tradeFor(3_000);

        feed.getProcess(PUBLISHER).getHost().losePower();

        assertThat(restartAlone()).isGreaterThan(feed.partition.getEndPosition() / 2);
    }

    @Test
    void shouldResumeFromACheckpointWhoseEntryHasSurvivedARecovery() {
        feed.tradeFor(3_000);
        Stream.of(PUBLISHER, "publisher-0-1").map(feed::getProcess).forEach(SimulatedProcess::crash);
        feed.getProcess("replica-0-0").execute(() -> feed.getReplica(0).setEpoch(Recoveries.moveCounter(2, 1)));

        assertThat(restartAlone()).isPositive();
    }

    @Test
    void shouldKeepACheckpointThatOnlyADeposedPrimaryLacks() {
        feed.getReplica(0).stopReplicating();
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();
        startWithOneReplica();
        feed.runFor(300);

        feed.getProcess("replica-0-0").execute(() -> feed.getReplica(0).setRole(ReplicaRole.RECOVERING));
        feed.startNode("replica-0-1");
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);

        assertThat(feed.getReplica(1).getLastSubscribedPosition()).isPositive();
    }

    @Test
    void shouldCheckpointALargeStateByReplayingTheJournal() {
        for (int index = 0; index < Checkpointer.MAX_COPIED_ORDER_COUNT + 1; index++) {
            enterRestingOrder(index);
        }
        long largeStatePosition = feed.partition.getEndPosition();
        IntStream.range(0, 5_000).forEach(this::enterRestingOrder);
        feed.runFor(5_000);

        feed.getProcess(PUBLISHER).getHost().losePower();
        startWithOneReplica();
        feed.runFor(900);

        assertThat(feed.getReplica(0).getLastSubscribedPosition()).isGreaterThan(largeStatePosition);
        feed.subscribeToAll(0, 10, 0);
    }

    @Test
    void shouldNotReplayForACheckpointWhileAnInterimMatcherMayNeedThatMemory() {
        feed.getProcess(PUBLISHER).crash();
        IntStream.range(0, 3 * Checkpointer.MAX_COPIED_ORDER_COUNT).forEach(this::enterRestingOrder);
        startWithOneReplica();
        PublisherNode publisher = (PublisherNode) feed.getNode(PUBLISHER);
        feed.getProcess(PUBLISHER).execute(() -> publisher.startInterimBooks((input, engine) -> {}));

        for (int elapsedMs = 0; elapsedMs < 60_000 && !publisher.isReady(); elapsedMs += 10) {
            feed.runFor(10);
            assertThat(feed.getReplica(0).getSubscriberCount()).isLessThanOrEqualTo(1);
        }

        assertThat(publisher.isReady()).isTrue();
        feed.tradeFor(1_100);
        assertThat(feed.getReplica(0).getSubscriberCount())
                .as("with the replay for a checkpoint")
                .isEqualTo(2);
    }

    @Test
    void shouldNotRebuildAnEarlierSessionWhileAnInterimMatcherMayNeedThatMemory() {
        feed.getProcess(PUBLISHER).crash();
        IntStream.range(0, 3 * Checkpointer.MAX_COPIED_ORDER_COUNT).forEach(this::enterRestingOrder);
        startWithOneReplica();
        PublisherNode publisher = (PublisherNode) feed.getNode(PUBLISHER);
        List<Boolean> readinessAtStarts = new ArrayList<>();
        feed.getProcess(PUBLISHER).execute(() -> {
            publisher.startInterimBooks((input, engine) -> {});
            publisher.executeWithSecondMatcher(() -> readinessAtStarts.add(publisher.isReady()));
        });

        feed.simulation.runUntil(() -> !readinessAtStarts.isEmpty(), Duration.ofSeconds(60));

        assertThat(readinessAtStarts).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "itch.log"})
    void shouldReplayTheWholeJournalIfAFileIsTruncated(String fileName) {
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();

        try (DiskFile file = feed.getDisk(PUBLISHER).open(fileName)) {
            file.truncate(100);
        }

        assertThat(restartAlone()).isZero();
    }

    @Test
    void shouldReplayTheWholeJournalIfTheCheckpointIsOfAnotherCluster() {
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();
        ClusterDay day = feed.cluster.day();
        CheckpointFile.Contents contents = new CheckpointFile(day, 0).load(feed.getDisk(PUBLISHER), 0);
        CheckpointFile foreign =
                new CheckpointFile(new ClusterDay(day.clusterId() + 1, day.dayCounter(), day.tradingDay()), 0);
        try (MatchingEngine engine = contents.engine()) {
            assertThat(contents.header().cursor().position()).isPositive();
            ChecksummedFiles.write(
                    feed.getDisk(PUBLISHER),
                    CheckpointFile.NAME,
                    output -> foreign.write(output, contents.header(), engine));
        }

        assertThat(restartAlone()).isZero();
    }

    @Test
    void shouldKeepPublishingWhenACheckpointDoesNotFitOnTheDisk() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        SimulatedDisk disk = feed.getDisk(PUBLISHER);
        disk.setCapacityBytes(12 * 1024);

        for (int index = 0; feed.partition.getEndPosition() < TestClusters.CHECKPOINT_INTERVAL_BYTES; index++) {
            enterRestingOrder(index);
        }
        feed.runFor(200);

        assertThat(RecordedMetrics.collectFrom(feed.getNode(PUBLISHER)))
                .containsEntry("background_failures task checkpoint", 1.0);
        assertThat(disk.listFiles())
                .containsExactly("directory-id", "itch.index", "itch.log", "trades.index", "trades.log");
        assertThat(subscriber.isCurrent()).isTrue();
        disk.setCapacityBytes(Long.MAX_VALUE);
        feed.tradeFor(1_000);
        assertThat(disk.listFiles()).contains("checkpoint");
    }

    /** Restarts the publisher with one replica and no standby, verifies its books, and returns its start position. */
    private long restartAlone() {
        startWithOneReplica();
        feed.tradeFor(2_000);
        feed.subscribeToAll(0, 10, 0);
        return feed.getReplica(0).getLastSubscribedPosition();
    }

    private void startWithOneReplica() {
        Stream.of("publisher-0-1", "replica-0-1", "replica-0-2")
                .map(feed::getProcess)
                .forEach(SimulatedProcess::crash);
        feed.startNode(PUBLISHER);
    }

    private void enterRestingOrder(int index) {
        feed.partition.enterOrder(
                TestClusters.SYMBOLS.get(index % TestClusters.SYMBOLS.size()), Side.BUY, 100, 100_000);
    }

    private List<Integer> getSubscriberCounts() {
        return IntStream.range(0, 3)
                .mapToObj(index -> feed.getReplica(index).getSubscriberCount())
                .toList();
    }
}
