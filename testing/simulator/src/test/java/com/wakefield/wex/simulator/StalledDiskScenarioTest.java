package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that sync before they acknowledge. */
class StalledDiskScenarioTest extends ScriptedScenario {
    private static final Duration STALL = Duration.ofSeconds(2);

    StalledDiskScenarioTest() {
        super(true);
    }

    @Test
    void shouldAcknowledgeWithoutAGapWhileThePrimarysWritesBlock() {
        primary.getDisk().setLatencyNs(STALL.toNanos());

        assertOrdersAreAccepted(50);

        assertThat(primary.hasRole(Node.Role.PRIMARY)).isTrue();
        primary.getDisk().setLatencyNs(0);
    }

    @Test
    void shouldReplyFromABackupBeforeThePrimaryKnowsThatAnOrderIsSaved() {
        primary.getDisk().stallWrites(STALL.toNanos());
        blockLinks(backups, List.of(primary));

        assertOrdersAreAccepted(1);
    }

    @Test
    void shouldAcknowledgeWhileThePrimarysWritesBlockAndTheBackupsCannotReachEachOther() {
        primary.getDisk().stallWrites(STALL.toNanos());
        blockLinks(backups, backups);

        assertOrdersAreAccepted(10);
    }

    @Test
    void shouldNotReplyWhileOnlyOneBackupHasSyncedAnOrder() {
        primary.getDisk().stallWrites(STALL.toNanos());
        backups.get(0).getDisk().stallWrites(STALL.toNanos());

        RequestDecoder order = enterOrder(trader, Side.BUY);

        simulation.runFor(STALL.dividedBy(4));
        assertThat(getReportTypes(trader, order)).isEmpty();
        simulation.runFor(STALL);
        assertThat(getReportTypes(trader, order)).containsExactly(ReportType.ACCEPTED);
    }

    /** A restarted backup that stopped at the primary's synced end would count as recovered without a saved order. */
    @Test
    void shouldRecoverUpToTheEntriesThatThePrimaryHasNotWritten() {
        ClusterNode backup = backups.get(0);
        primary.getDisk().setLatencyNs(STALL.toNanos());
        assertOrdersAreAccepted(20);

        backup.crash();
        backup.markDamaged();
        backup.getDisk().wipe();
        backup.start();
        simulation.runUntil(() -> backup.hasRole(Node.Role.BACKUP), STALL.dividedBy(2));
        primary.getHost().losePower();
        primary.getDisk().setLatencyNs(0);
        simulation.runFor(Duration.ofMillis(300));

        RequestDecoder order = enterOrder(trader, Side.BUY);
        assertThat(getReportTypes(trader, order)).startsWith(ReportType.ACCEPTED);
        primary.start();
    }
}
