package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;

/** Times each applied entry, and the single inputs of every 64th: reading the clock costs a tenth of a match. */
final class MatchTimer {
    private static final int ENTRIES_PER_SAMPLE = 64;

    private final Clock clock;
    private final StageLatencies latencies;
    private long entryCount;
    private long entryStartNs;
    private long lastAnswerNs;

    MatchTimer(EventLoop loop) {
        this.clock = loop.getClock();
        this.latencies = loop.getStageLatencies();
    }

    void onEntryStart() {
        entryCount++;
        entryStartNs = clock.getMonotonicNs();
        lastAnswerNs = entryStartNs;
    }

    void onReports(ReportBatch batch) {
        if (entryCount % ENTRIES_PER_SAMPLE != 0) {
            return;
        }
        for (int offset = 0; offset < batch.getLength(); offset = batch.getNextOffset(offset)) {
            if (batch.getReport(offset).requestId() != 0) {
                long nowNs = clock.getMonotonicNs();
                latencies.record(Stage.MATCH_INPUT, nowNs - lastAnswerNs);
                lastAnswerNs = nowNs;
            }
        }
    }

    void onEntryEnd() {
        latencies.record(Stage.MATCH, clock.getMonotonicNs() - entryStartNs);
    }
}
