package com.wakefield.wex.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.protocol.history.StreamHistory.Segment;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class StreamPositionsTest {
    private static final long NOTICE_SEQUENCE = 100_000_000_002L;
    private static final StreamHistory LOST_HISTORY = StreamHistory.START.add(new Segment(7, 1, 0));
    private static final StreamHistory NEW_HISTORY = LOST_HISTORY.add(new Segment(8, 2, 1));

    private final StreamPositions positions = new StreamPositions();

    @Test
    void shouldResumeFromTheLostReportUntilTheRecoveryNoticeIsDelivered() {
        positions.set(createPosition(4, LOST_HISTORY));

        positions.openStream(1, 0, 1);
        positions.setHistory(1, 0, NEW_HISTORY);
        positions.openStream(1, 0, NOTICE_SEQUENCE - 1);
        assertThat(positions.toList()).containsExactly(createPosition(4, LOST_HISTORY));

        positions.advance(createNotice(NOTICE_SEQUENCE));
        assertThat(positions.toList()).containsExactly(createPosition(NOTICE_SEQUENCE, NEW_HISTORY));
    }

    @Test
    void shouldResumeFromTheForkAfterANoticeWithoutANumber() {
        positions.set(createPosition(4, LOST_HISTORY));

        positions.recordVoidNotice(createNotice(0));
        positions.openStream(1, 0, 1);
        positions.setHistory(1, 0, NEW_HISTORY);

        assertThat(positions.toList()).containsExactly(createPosition(1, NEW_HISTORY));
    }

    private static StreamPosition createPosition(long lastSequence, StreamHistory history) {
        return new StreamPosition(1, 0, lastSequence, StreamPosition.UNKNOWN_DAY, history.formatText());
    }

    private static ReportDecoder createNotice(long reportSequence) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[ReportEncoder.BLOCK_LENGTH]);
        new ReportEncoder()
                .wrap(buffer, 0)
                .session(1)
                .reportSequence(reportSequence)
                .previousOrderId(1);
        return new ReportDecoder().wrap(buffer, 0, ReportDecoder.BLOCK_LENGTH, ReportDecoder.SCHEMA_VERSION);
    }
}
