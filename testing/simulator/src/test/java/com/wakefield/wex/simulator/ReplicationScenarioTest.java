package com.wakefield.wex.simulator;

import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.MutableLong;
import org.junit.jupiter.api.Test;

class ReplicationScenarioTest extends ScriptedScenario {
    @Test
    void shouldKeepAnEntryThatARestartedBackupNeverLearnedWasSaved() {
        backups.get(1).crash();
        RequestDecoder order = enterOrder(trader, Side.BUY);
        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED);

        backups.get(0).crash();
        primary.crash();
        primary.getDisk().wipe();
        exchange.waitUntilRecovered();

        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(backups.get(0));
        assertOrderIsOpen(order);
    }

    @Test
    void shouldNeverRemoveASavedEntryWhileARestartedBackupRecovers() {
        ClusterNode backup = backups.get(0);
        backups.get(1).crash();
        assertOrdersAreAccepted(1);
        int savedEntryCount = readChecksums(backup).size();
        backup.crash();

        backups.forEach(ClusterNode::start);
        simulation.runUntil(
                () -> backup.isReady() || readChecksums(backup).size() < savedEntryCount,
                SimulatedExchange.RECOVERY_TIMEOUT);

        assertThat(readChecksums(backup)).hasSizeGreaterThanOrEqualTo(savedEntryCount);
    }

    @Test
    void shouldReplaceTheDifferentTailOfAFormerPrimary() {
        blockLinks(List.of(primary), backups);
        RequestDecoder order = enterOrder(trader, Side.BUY);
        simulation.runFor(Duration.ofMillis(20));
        primary.getHost().losePower();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(readChecksums(primary)).last().isNotIn(readChecksums(backups.get(0)));

        simulation.getNetwork().heal();
        exchange.waitUntilRecovered();

        assertThat(readChecksums(primary)).isEqualTo(readChecksums(backups.get(0)));
        assertOrderHasExpired(order);
    }

    @Test
    void shouldReconcileJournalsThatEachHaveAnEpochThatTheOtherLacks() {
        ClusterNode secondCandidate = backups.get(0);
        blockLinks(List.of(primary), backups);
        enterOrder(trader, Side.BUY);
        gateways.forEach(ClusterNode::crash);

        electWithoutReplicating(secondCandidate, primary);
        electWithoutReplicating(primary, secondCandidate);
        electWithoutReplicating(secondCandidate, primary);
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(readChecksums(primary)).isEqualTo(readChecksums(secondCandidate));
    }

    @Test
    void shouldNotApplyEntriesOfAnOlderEpochBeforeTheFirstEntryOfTheNewOneIsSaved() {
        ClusterNode secondCandidate = backups.get(0);
        ClusterNode voter = backups.get(1);
        long savedPosition = writeUnsavedBatches();
        electWithoutReplicating(secondCandidate, primary);
        electWithoutReplicating(primary, secondCandidate);

        int entryCount = readChecksums(voter).size();
        simulation.runUntil(() -> readChecksums(voter).size() > entryCount, SimulatedExchange.RECOVERY_TIMEOUT);
        blockLinks(List.of(primary), backups);
        simulation.runFor(ROUND_TRIP);

        // Two journals hold the first batch, yet a replica without it can still be elected.
        assertThat(cluster.getMonitor(0).getSavedPosition()).isEqualTo(savedPosition);
        primary.crash();
        cluster.getLink(secondCandidate, voter).reset();
        simulation.runUntil(() -> secondCandidate.hasRole(Node.Role.PRIMARY), SimulatedExchange.RECOVERY_TIMEOUT);
    }

    @Test
    void shouldNotCountAnAcknowledgementFromAnEarlierEpochOfTheSamePrimary() {
        ClusterNode secondCandidate = backups.get(0);
        ClusterNode voter = backups.get(1);
        writeUnsavedBatches();
        electWithoutReplicating(secondCandidate, primary);
        electWithoutReplicating(primary, secondCandidate);
        int entryCount = readChecksums(voter).size();
        simulation.runUntil(() -> readChecksums(voter).size() > entryCount, SimulatedExchange.RECOVERY_TIMEOUT);
        blockLinks(List.of(primary), backups);
        simulation.runFor(ROUND_TRIP);
        long acknowledgedPosition = readEndPosition(voter);

        // The acknowledged batch is not saved, so the next primary removes it.
        electWithoutReplicating(secondCandidate, primary);
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(readEndPosition(primary)).isLessThan(acknowledgedPosition - LogRecord.MAX_LENGTH / 8);
        long savedPosition = cluster.getMonitor(0).getSavedPosition();
        electWithoutReplicating(primary, secondCandidate);
        blockLinks(List.of(primary), backups);
        simulation.runFor(ROUND_TRIP);

        assertThat(cluster.getMonitor(0).getSavedPosition()).isEqualTo(savedPosition);
    }

    @Test
    void shouldKeepNewlyCreatedSegmentsThroughAPowerLossOnceTheyAreSynced() {
        // Unsaved entries start no compression or snapshot, each of which would sync the directory too.
        writeUnsavedBatches();
        simulation.runFor(Duration.ofMillis(20));
        List<Integer> syncedChecksums = readChecksums(primary);

        primary.crash();
        primary.getDisk().loseUnsyncedWrites(1);

        assertThat(readChecksums(primary)).isEqualTo(syncedChecksums);
    }

    @Test
    void shouldPublishNothingFromTheUnsavedTailOfARestartedReplica() {
        int savedEntryCount = readChecksums(primary).size();
        RequestDecoder order = enterUnsavedOrderAndCrashBackups();
        assertThat(readChecksums(primary)).hasSize(savedEntryCount + 1);

        primary.crash();
        primary.start();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(getReportTypes(trader, order)).isEmpty();
        assertThat(exchange.getSubscribers().get(0).findBook(symbol).getSequence())
                .isZero();
    }

    @Test
    void shouldNotElectAReplicaThatLostItsTailWhileTheFullCopyIsPaused() {
        ClusterNode backup = backups.get(0);
        SimulatedDisk.Image imageBeforeOrder = backup.getDisk().createImage();
        blockLinks(List.of(primary), List.of(backups.get(1)));
        RequestDecoder order = enterOrder(trader, Side.BUY);
        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED);

        primary.getProcess().pause();
        backup.getHost().losePower();
        backup.getDisk().restoreImage(imageBeforeOrder);
        backup.start();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(primary);

        primary.getProcess().resume();
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(1));
        exchange.waitUntilRecovered();
        assertOrderIsOpen(order);
    }

    @Test
    void shouldNotVoteForAJournalThatLacksAnUnsyncedSavedEntry() {
        ClusterNode voter = backups.get(1);
        voter.getDisk().setSyncLatencyNs(Duration.ofSeconds(2).toNanos());
        blockLinks(List.of(primary), List.of(backups.get(0)));
        RequestDecoder order = enterOrder(trader, Side.BUY);
        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED);

        // The pause lets the other backup's request arrive before the voter becomes a candidate itself.
        simulation.runFor(Duration.ofMillis(100));
        primary.getHost().losePower();
        simulation.runFor(ROUND_TRIP);
        voter.getProcess().pause();
        simulation.runFor(Duration.ofMillis(100));
        voter.getProcess().resume();
        simulation.runFor(Duration.ofMillis(500));

        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(voter);
        voter.getDisk().setSyncLatencyNs(0);
    }

    @Test
    void shouldIgnoreALateHandoverAfterVotingForAnotherReplica() {
        ClusterNode candidate = backups.get(0);
        ClusterNode successor = backups.get(1);
        simulation.runFor(Duration.ofSeconds(1));
        int entryCount = readChecksums(primary).size();
        blockLinks(List.of(candidate), List.of(primary));
        cluster.getLink(successor, primary).setLatencyNs(2 * ROUND_TRIP.toNanos());
        primary.runOnNode(Node::startHandover);
        simulation.runFor(ROUND_TRIP);
        assertThat(readChecksums(successor)).hasSize(entryCount + 1);

        blockLinks(List.of(primary), backups);
        simulation.runUntil(() -> primary.hasRole(Node.Role.BACKUP), ROUND_TRIP.multipliedBy(4));
        // Of two equal journals the lower index wins, if that replica is a candidate already.
        successor.getProcess().pause();
        simulation.runFor(Duration.ofMillis(100));
        successor.getProcess().resume();
        simulation.runUntil(() -> candidate.hasRole(Node.Role.PRIMARY), Duration.ofSeconds(1));
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(candidate);
    }

    @Test
    void shouldRepairAFlippedBitInTheMiddleOfAJournal() {
        assertOrdersAreAccepted(300);
        ClusterNode backup = backups.get(0);
        List<Integer> checksums = readChecksums(backup);

        backup.crash();
        backup.getDisk().flipBit(listFiles(backup, "journal-").get(0), 1_000, 3);
        assertThat(readChecksums(backup)).hasSizeLessThan(checksums.size() / 2);
        exchange.waitUntilRecovered();

        assertThat(readChecksums(backup)).isEqualTo(checksums);
    }

    @Test
    void shouldStopAPrimaryThatCannotReadAnEntryThatOnlyItHas() {
        long entryPosition = cluster.getMonitor(0).getSavedPosition();
        RequestDecoder order = enterUnsavedOrderAndCrashBackups();
        primary.crash();
        primary.start();
        simulation.runFor(ROUND_TRIP);

        primary.markDamaged();
        primary.getDisk().flipBit(listFiles(primary, "journal-").get(0), SegmentHeader.LENGTH + entryPosition, 0);
        backups.forEach(ClusterNode::start);
        simulation.runUntil(() -> !primary.isRunning(), Duration.ofSeconds(1));

        exchange.waitUntilRecovered();
        assertOrderHasExpired(order);
    }

    @Test
    void shouldKeepAllReportsWhenBothBackupsInstallSnapshotsAndThePrimaryIsLost() {
        backups.get(0).crash();
        assertOrdersAreAccepted(500);
        backups.get(1).getProcess().setWorkerSlowdown(1_000_000);
        assertOrdersAreAccepted(500);
        startWithoutBackfill(backups.get(0));
        backups.get(1).crash();
        assertOrdersAreAccepted(500);
        startWithoutBackfill(backups.get(1));

        replicas.forEach(ClusterNode::crash);
        primary.getDisk().wipe();
        primary.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME).wipe();
        exchange.waitUntilRecovered();

        assertThat(replicas).allMatch(ClusterNode::isReady);
    }

    @Test
    void shouldReachTheSameStateFromAnOlderSnapshotWhenEveryNewestOneIsDamaged() {
        assertOrdersAreAccepted(600);
        RequestDecoder order = enterOrder(trader, Side.BUY);

        for (ClusterNode replica : replicas) {
            replica.crash();
            assertThat(listFiles(replica, "snapshot-")).hasSize(2);
            replica.getDisk().flipBit(listFiles(replica, "snapshot-").get(1), 50, 0);
        }
        exchange.waitUntilRecovered();

        assertOrderIsOpen(order);
    }

    @Test
    void shouldRecoverUnaidedFromACrashAtEachWriteOfARestart() {
        ClusterNode backup = backups.get(0);
        for (int callCount = 1; callCount <= 60; callCount++) {
            backup.start();
            backup.getProcess().crashAtSystemCall(callCount);
            while (backup.isRunning()) {
                assertOrdersAreAccepted(2);
            }
        }
        exchange.waitUntilRecovered();

        assertThat(readChecksums(backup)).isEqualTo(readChecksums(primary));
    }

    @Test
    void shouldAcknowledgeWithoutAGapWhileOneBackupIsFrozen() {
        // One of the two is the gateway's source of reports.
        for (ClusterNode backup : backups) {
            backup.getProcess().pause();
            assertOrdersAreAccepted(1_000);
            backup.getProcess().resume();
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void shouldStopSequencingOrdersOnceAnEntryIsOverdue() {
        assertOrdersAreAccepted(20);
        backups.forEach(backup -> backup.getProcess().pause());
        sendOrder(trader, Side.BUY);
        simulation.runFor(Duration.ofMillis(10));

        RequestDecoder order = sendOrder(trader, Side.BUY);
        simulation.runFor(Duration.ofMillis(7));

        assertThat(getReportTypes(trader, order)).containsExactly(BUSY);
    }

    @Test
    void shouldExpireAnOrderOfAGatewayThatHasNotHeardOfTheStall() {
        blockLinks(List.of(primary), gateways);
        backups.forEach(ClusterNode::crash);
        simulation.runFor(Duration.ofMillis(1));
        RequestDecoder order = enterOrder(trader, Side.BUY);

        simulation.getNetwork().heal();
        exchange.waitUntilRecovered();

        assertOrderHasExpired(order);
    }

    @Test
    void shouldAnswerBusyAndHoldCancelsWhileBothBackupsAreFrozen() {
        RequestDecoder restingOrder = enterOrder(trader, Side.BUY);
        backups.forEach(backup -> backup.getProcess().pause());
        RequestDecoder singleCopyOrder = enterOrder(trader, Side.BUY);
        simulation.runFor(Duration.ofMillis(500));

        RequestDecoder refusedOrder = sendOrder(trader, Side.BUY);
        trader.send(trader.getGenerator().createCancel(restingOrder, 0));
        simulation.runFor(Duration.ofMillis(7));
        assertThat(getReportTypes(trader, singleCopyOrder)).isEmpty();
        assertThat(getReportTypes(trader, refusedOrder)).containsExactly(BUSY);

        backups.forEach(backup -> backup.getProcess().resume());
        exchange.waitUntilRecovered();
        assertThat(getReportTypes(trader, singleCopyOrder)).containsExactly(ACCEPTED);
        assertThat(getReportTypes(trader, restingOrder)).containsExactly(ACCEPTED, CANCELED);
    }

    @Test
    void shouldFailOverWithoutATimeoutWhenThePrimaryExits() {
        primary.getProcess().getLoop().close();

        assertOrdersAreAccepted(1);
    }

    @Test
    void shouldIgnoreAReplacedPrimaryThatResumes() {
        RequestDecoder order = enterOrder(trader, Side.BUY);
        SimulatedProcess replaced = primary.replaceMachine();
        exchange.waitUntilRecovered();

        replaced.resume();
        simulation.runFor(Duration.ofSeconds(1));

        assertOrderIsOpen(order);
    }

    /** A primary steps down at its first heartbeat after both backups have crashed, so they only pause at first. */
    private RequestDecoder enterUnsavedOrderAndCrashBackups() {
        backups.forEach(backup -> backup.getProcess().pause());
        RequestDecoder order = enterOrder(trader, Side.BUY);
        backups.forEach(ClusterNode::crash);
        return order;
    }

    /** Gives only the primary's journal a tail of several replication batches, and returns where that starts. */
    private long writeUnsavedBatches() {
        enterOrder(trader, Side.BUY);
        blockLinks(List.of(primary), backups);
        // One burst would fill the link's socket, which shrinks the gateway's window.
        for (int count = 1; count <= 6_000; count++) {
            // An order with an undefined side is not packed, so one window of them fills three batches.
            sendOrder(trader, Side.NULL_VAL);
            if (count % 300 == 0) {
                simulation.runFor(Duration.ofNanos(200_000));
            }
        }
        simulation.runFor(Duration.ofMillis(20));
        gateways.forEach(ClusterNode::crash);
        return cluster.getMonitor(0).getSavedPosition();
    }

    /** Discards what {@code formerPrimary} has in flight, and returns at the instant that {@code candidate} wins. */
    private void electWithoutReplicating(ClusterNode candidate, ClusterNode formerPrimary) {
        simulation.getNetwork().heal();
        blockLinks(List.of(formerPrimary), replicas);
        formerPrimary.getProcess().resetConnections(1);
        simulation.runUntil(() -> !candidate.hasRole(Node.Role.PRIMARY), SimulatedExchange.RECOVERY_TIMEOUT);
        simulation.runUntil(() -> candidate.hasRole(Node.Role.PRIMARY), SimulatedExchange.RECOVERY_TIMEOUT);
    }

    private void startWithoutBackfill(ClusterNode replica) {
        replica.start();
        simulation.runUntil(() -> !listFiles(replica, "downloaded-snapshot").isEmpty(), Duration.ofSeconds(1));
        simulation.runUntil(() -> listFiles(replica, "downloaded-snapshot").isEmpty(), Duration.ofSeconds(1));
        replica.getProcess().setWorkerSlowdown(1_000_000);
        simulation.runFor(ROUND_TRIP);
    }

    private void assertOrderIsOpen(RequestDecoder buyOrder) {
        enterOrder(counterparty, Side.SELL);
        assertThat(getReportTypes(trader, buyOrder)).containsExactly(ACCEPTED, FILLED);
    }

    /** The only entry of the order is lost, and the gateway's resend is too old to trade. */
    private void assertOrderHasExpired(RequestDecoder buyOrder) {
        RequestDecoder sellOrder = enterOrder(counterparty, Side.SELL);
        assertThat(getReportTypes(trader, buyOrder)).containsExactly(BUSY);
        assertThat(getReportTypes(counterparty, sellOrder)).containsExactly(ACCEPTED);
    }

    private long readEndPosition(ClusterNode replica) {
        MutableLong endPosition = new MutableLong();
        HistoryCheck.readJournal(
                replica, cluster.getParameters().logSizes(), entry -> endPosition.set(entry.getEndPosition()));
        return endPosition.get();
    }

    private List<Integer> readChecksums(ClusterNode replica) {
        List<Integer> checksums = new ArrayList<>();
        HistoryCheck.readJournal(
                replica, cluster.getParameters().logSizes(), entry -> checksums.add(entry.getChecksum()));
        return checksums;
    }

    private static List<String> listFiles(ClusterNode replica, String prefix) {
        return replica.getDisk().listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }
}
