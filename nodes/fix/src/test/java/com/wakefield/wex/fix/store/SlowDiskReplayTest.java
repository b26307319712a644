package com.wakefield.wex.fix.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.replication.segment.LogSizes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowDiskReplayTest {
    private static final int ORDER_COUNT = 60_000;

    @Test
    void shouldKeepThePrimaryWhileAllNodesSyncSlowly() {
        try (TestExchange exchange =
                new TestExchange(LogSizes.DEFAULTS, Map.of("snapshot_interval_bytes", "1000000"))) {
            TestInitiator member = exchange.logOn("fix-1");
            member.getConnection().setReadEnabled(false);
            for (int index = 0; index < ORDER_COUNT; index++) {
                member.sendOrder("59=3|11=" + index);
                if (index % 50 == 0) {
                    exchange.runForMs(1);
                }
            }
            exchange.runForMs(100);
            exchange.restartFixShardWithEmptyDisks();
            TestInitiator idleMember = exchange.logOn("fix-2");
            exchange.getConfig()
                    .getFixGateways(0)
                    .forEach(node -> exchange.getDisk(node).setSyncLatencyNs(MILLISECONDS.toNanos(150)));

            member.reconnect();
            member.getConnection().setReadEnabled(false);
            member.sendLogon("141=Y|34=1");
            exchange.runForMs(10_000);

            assertThat(idleMember.getConnection().isClosed())
                    .as("the other member is disconnected")
                    .isFalse();
            assertThat(exchange.getFixState("fix-1").hasReplayedDay()).isTrue();
            assertThat(exchange.getFixState("fix-1").getMessageStore().getNextSeqNum())
                    .isGreaterThan(2L * ORDER_COUNT);
        }
    }
}
