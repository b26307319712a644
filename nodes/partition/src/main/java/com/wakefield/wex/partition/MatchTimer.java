package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.StageLatencies;
import com.wakefield.wex.transport.StageLatencies.Stage;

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

    void onReport(ReportDecoder report) {
        if (entryCount % ENTRIES_PER_SAMPLE == 0 && report.requestId() != 0) {
            long nowNs = clock.getMonotonicNs();
            latencies.record(Stage.MATCH_INPUT, nowNs - lastAnswerNs);
            lastAnswerNs = nowNs;
        }
    }

    void onEntryEnd() {
        latencies.record(Stage.MATCH, clock.getMonotonicNs() - entryStartNs);
    }
}
