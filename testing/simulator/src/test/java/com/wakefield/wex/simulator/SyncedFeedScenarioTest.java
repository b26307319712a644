package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncedFeedScenarioTest extends ScriptedScenario {
    private final ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);

    SyncedFeedScenarioTest() {
        super(true);
    }

    @Test
    void shouldStopBeingCurrentIfOnlyAnUnreachableBackupKnowsThatAnEntryIsSaved() {
        assertOrdersAreAccepted(1);
        long savedPosition = cluster.getMonitor(0).getSavedPosition();
        backups.get(1).getDisk().stallWrites(SECONDS.toNanos(3));
        blockLinks(List.of(backups.get(0)), List.of(primary, backups.get(1), publisher));

        enterOrder(trader, Side.BUY);
        assertThat(cluster.getMonitor(0).getSavedPosition()).isGreaterThan(savedPosition);
        simulation.runFor(Duration.ofMillis(700));

        assertThat(simulation.tryRunUntil(publisher::isReady, Duration.ofSeconds(2)))
                .isFalse();
    }

    @Test
    void shouldStayCurrentWhileOneDiskIsStalled() {
        backups.get(0).getDisk().stallWrites(SECONDS.toNanos(3));

        for (int count = 0; count < 250; count++) {
            assertOrdersAreAccepted(2);
            assertThat(publisher.isReady()).isTrue();
        }
    }
}
