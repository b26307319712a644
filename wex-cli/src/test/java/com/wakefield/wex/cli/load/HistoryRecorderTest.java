package com.wakefield.wex.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRecorderTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecordMoreReportsThanItsQueueHoldsInOrder(boolean inBackground) {
        long[] expectedSequences = LongStream.rangeClosed(1, 300_000).toArray();
        MemoryHistory history = new MemoryHistory("run");
        ReportEncoder encoder = new ReportEncoder();
        ReportDecoder decoder = new Frame().wrap(Frame.allocate(encoder), 0).decode(new ReportDecoder());

        try (HistoryRecorder recorder = new HistoryRecorder(history.getWriter(), inBackground)) {
            for (long sequence : expectedSequences) {
                encoder.reportSequence(sequence);
                recorder.recordReport(1, decoder, sequence);
            }
        }

        LongStream.Builder sequences = LongStream.builder();
        HistoryListener listener = new HistoryListener() {
            @Override
            public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
                sequences.add(report.reportSequence());
            }
        };
        try (HistoryReader reader = history.openReader()) {
            while (reader.readNext()) {
                reader.dispatchRecord(listener);
            }
        }
        assertThat(sequences.build().toArray()).isEqualTo(expectedSequences);
    }
}
