package com.wakefield.wex.system.tools;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.system.SystemTestBase;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class CheckAllowanceIT extends SystemTestBase {

    @Test
    void shouldRecordTheDeadlinesThatTheLibraryStates() throws IOException {
        createCluster("--sessions 4 --set reserved_orders=1000 --set transit_allowance_ms=5000");
        runWex("load --dir D --output O --profile steady --rate 100 --seconds 1 --no-warm-up");

        LongSummaryStatistics allowancesNs = new LongSummaryStatistics();
        HistoryListener listener = new HistoryListener() {
            @Override
            public void onMaxOrderDelay(int session, long maxDelayNs, long timeNs) {
                allowancesNs.accept(maxDelayNs);
            }
        };
        readHistories("O", listener);

        assertThat(allowancesNs.getCount()).isPositive();
        // Both the default and a doubled allowance are outside. DeadlineTest checks the exact sum.
        assertThat(allowancesNs.getMin())
                .as("the shortest delay in ns")
                .isBetween(MILLISECONDS.toNanos(5_005), MILLISECONDS.toNanos(10_000));
    }
}
