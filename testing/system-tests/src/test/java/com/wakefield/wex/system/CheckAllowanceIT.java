package com.wakefield.wex.system;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.protocol.MarketRules;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class CheckAllowanceIT extends SystemTestBase {
    /** The simulator allows as much for transit as the limit itself, which is the largest margin for jitter. */
    @Test
    void shouldTimeOrdersOnLoopbackAsStrictlyAsTheSimulator() throws IOException {
        createCluster("--sessions 4 --set reserved_orders=1000 --set transit_allowance_ms=0");
        runWex("load --dir D --output O --profile steady --rate 100 --seconds 1 --no-warm-up");

        LongSummaryStatistics allowancesNs = new LongSummaryStatistics();
        HistoryListener listener = new HistoryListener() {
            @Override
            public void onFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {
                allowancesNs.accept(maxTransitNs);
            }
        };
        for (HistoryFile history : HistoryFile.findAll(workingDirectory.resolve("O"))) {
            try (HistoryReader reader = history.openReader()) {
                while (reader.readNext()) {
                    reader.dispatchRecord(listener);
                }
            }
        }

        assertThat(allowancesNs.getCount()).isPositive();
        assertThat(allowancesNs.getMax())
                .as("the transit allowance in ns")
                .isLessThanOrEqualTo(MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US));
    }
}
