package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Frame;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The resources and the checksum come from the matcher of commit 819c5ca, which had no protections. */
class FormatCompatibilityTest {
    private static final int INPUT_COUNT_AT_SNAPSHOT = 835;
    private static final long REPORTS_CRC = 471_700_306L;

    @Test
    void shouldReplayAnEarlierJournalToTheSameReports() throws IOException {
        CRC32 crc = new CRC32();
        replayJournal().forEach(report -> crc.update(report.frame()));

        assertThat(crc.getValue()).isEqualTo(REPORTS_CRC);
    }

    @Test
    void shouldContinueFromAnEarlierSnapshotInTheMiddleOfAMassCancel() throws IOException {
        List<ReportCopy> reports = new ArrayList<>();
        try (MatchingEngine engine = new MatchingEngine(ReportCopy.createRecorder(reports))) {
            Snapshots.read(engine, readResource("snapshot.gz"));
            assertThat(engine.hasUnfinishedMassCancel()).isTrue();
            applyInputs(engine, INPUT_COUNT_AT_SNAPSHOT);
            assertThat(engine.hasUnfinishedMassCancel()).isFalse();
        }

        assertThat(replayJournal()).endsWith(reports.toArray(ReportCopy[]::new));
    }

    private static List<ReportCopy> replayJournal() throws IOException {
        List<ReportCopy> reports = new ArrayList<>();
        try (MatchingEngine engine = new MatchingEngine(ReportCopy.createRecorder(reports))) {
            applyInputs(engine, 0);
        }
        return reports;
    }

    /** The timestamp of an input is its number, from 1. */
    private static void applyInputs(MatchingEngine engine, int skippedCount) throws IOException {
        UnsafeBuffer inputs = new UnsafeBuffer(readResource("inputs.gz"));
        Frame input = new Frame();
        int inputNumber = 0;
        for (int offset = 0; offset < inputs.capacity(); offset += input.getLength()) {
            input.wrap(inputs, offset);
            if (++inputNumber > skippedCount) {
                engine.onInput(inputNumber, input);
            }
        }
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input =
                new GZIPInputStream(FormatCompatibilityTest.class.getResourceAsStream("/format-1/" + name))) {
            return input.readAllBytes();
        }
    }
}
