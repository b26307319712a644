package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedStatisticsTest {
    private static final long SYMBOL = 1;
    private static final long START_NS = 100;

    @ParameterizedTest
    @CsvSource({"8,100,500", "8,99,2200", "9,100,2200"})
    void shouldCountALateUpdateUnlessItsOldestEventFollowsTheStart(
            long reportedSequence, long timestampNs, long expectedMs) {
        FeedStatistics statistics = new FeedStatistics();
        statistics.recordCatchUp(SYMBOL, 3, START_NS, MILLISECONDS.toNanos(500));
        statistics.recordCatchUp(SYMBOL, 7, START_NS, MILLISECONDS.toNanos(2_200));
        ReportEncoder report = new ReportEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(report), 0);
        report.reportType(ReportType.ACCEPTED)
                .symbol(SYMBOL)
                .symbolSequence(reportedSequence)
                .timestampNs(timestampNs);
        MemoryHistory history = new MemoryHistory("orders");
        history.getWriter().recordReport(1, frame.decode(new ReportDecoder()), 0);
        history.getWriter().close();

        FeedStatistics.resolveLateUpdates(List.of(statistics), List.of(history));

        assertThat(statistics.maxCatchUpNs).isEqualTo(MILLISECONDS.toNanos(expectedMs));
    }
}
