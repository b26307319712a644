package com.wakefield.wex.matching.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.matching.InputWriter;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.ReportCopy;
import com.wakefield.wex.matching.Snapshots;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The resources and checksums come from the matchers of commits d91f78b, fbfc45e, d7052dd and c99d415. The first
 * journal has trades with the orders of unfinished mass cancels and sells that only the book values above their
 * notional limit, and then random inputs. The second has a case of each difference between rules 2 and 3 before its
 * random inputs. The third is random. So is the fourth, whose snapshot has a running auction and price bands.
 */
class FormatCompatibilityTest {
    private static final int INPUT_COUNT_AT_SNAPSHOT = 2_213;
    private static final long REPORTS_CRC = 2_787_744_684L;

    private final List<ReportCopy> reports = new ArrayList<>();

    @AutoClose
    private final MatchingEngine engine = new MatchingEngine(ReportCopy.createRecorder(reports));

    @Test
    void shouldReplayAJournalOfRulesVersion1ToTheSameReports() throws IOException {
        applyInputs(engine, 0, Integer.MAX_VALUE);

        assertThat(computeReportsCrc()).isEqualTo(REPORTS_CRC);
    }

    @ParameterizedTest
    @CsvSource({"2,4015503499", "3,3032270954", "4,2726753764"})
    void shouldReplayAJournalOfALaterReleaseToTheSameReports(int version, long expectedCrc) throws IOException {
        for (InputHandler handler : List.of(engine, new ReferenceExchange(ReportCopy.createRecorder(reports)))) {
            reports.clear();
            applyInputs(handler, version, 0, Integer.MAX_VALUE);

            assertThat(computeReportsCrc()).isEqualTo(expectedCrc);
        }
    }

    @ParameterizedTest
    @CsvSource({"2,1145", "3,5136", "4,2908"})
    void shouldReachOneStateFromAReleasedSnapshotAndFromItsJournal(int version, int inputCountAtSnapshot)
            throws IOException {
        Snapshots.read(engine, readResource("rules-" + version + "/snapshot.gz"));
        assertThat(engine.hasUnfinishedMassCancel()).isTrue();
        applyInputs(engine, version, inputCountAtSnapshot, Integer.MAX_VALUE);

        List<ReportCopy> expectedReports = new ArrayList<>();
        try (MatchingEngine replayed = new MatchingEngine(ReportCopy.createRecorder(expectedReports))) {
            applyInputs(replayed, version, 0, Integer.MAX_VALUE);
            assertThat(expectedReports).endsWith(reports.toArray(ReportCopy[]::new));
            assertThat(Snapshots.write(engine)).isEqualTo(Snapshots.write(replayed));
        }
    }

    @Test
    void shouldContinueFromASnapshotOfFormat2InTheMiddleOfMassCancels() throws IOException {
        Snapshots.read(engine, readResource("rules-1/snapshot.gz"));
        assertThat(engine.hasUnfinishedMassCancel()).isTrue();

        applyInputs(engine, INPUT_COUNT_AT_SNAPSHOT, Integer.MAX_VALUE);

        List<ReportCopy> expectedReports = new ArrayList<>();
        applyInputs(new ReferenceExchange(ReportCopy.createRecorder(expectedReports)), 0, Integer.MAX_VALUE);
        assertThat(expectedReports).endsWith(reports.toArray(ReportCopy[]::new));
    }

    @Test
    void shouldReachOneStateFromTheSnapshotAndFromTheJournalWhenTheRulesAreUpgraded() throws IOException {
        Snapshots.read(engine, readResource("rules-1/snapshot.gz"));
        upgradeRules(engine);

        try (MatchingEngine replayed = new MatchingEngine(report -> {})) {
            applyInputs(replayed, 0, INPUT_COUNT_AT_SNAPSHOT);
            upgradeRules(replayed);
            assertThat(Snapshots.write(engine)).isEqualTo(Snapshots.write(replayed));
        }
    }

    @Test
    void shouldStopTradingWithTheOrdersOfUnfinishedMassCancelsAtTheUpgrade() throws IOException {
        Snapshots.read(engine, readResource("rules-1/snapshot.gz"));
        upgradeRules(engine);

        applyInputs(engine, INPUT_COUNT_AT_SNAPSHOT, INPUT_COUNT_AT_SNAPSHOT + 1);

        engine.validateInvariants();
        assertThat(engine.getBooks().get(0).getTradeCount()).isZero();
        assertThat(engine.getRestingOrderCount()).isEqualTo(1);
    }

    private long computeReportsCrc() {
        CRC32 crc = new CRC32();
        reports.forEach(report -> crc.update(report.frame()));
        return crc.getValue();
    }

    private static void upgradeRules(MatchingEngine target) {
        new InputWriter(target)
                .send(ControlInputs.encodePartitionRules(
                        new PartitionRules(MarketRules.VERSION, 100_000, 200_000, 25_000)));
    }

    private static void applyInputs(InputHandler handler, int skippedCount, int lastInputNumber) throws IOException {
        applyInputs(handler, 1, skippedCount, lastInputNumber);
    }

    /** The timestamp of an input is its number, from 1. */
    private static void applyInputs(InputHandler handler, int version, int skippedCount, int lastInputNumber)
            throws IOException {
        UnsafeBuffer inputs = new UnsafeBuffer(readResource("rules-" + version + "/inputs.gz"));
        Frame input = new Frame().setVersion(version);
        int inputNumber = 0;
        for (int offset = 0; offset < inputs.capacity() && inputNumber < lastInputNumber; offset += input.getLength()) {
            input.wrap(inputs, offset);
            if (++inputNumber > skippedCount) {
                handler.onInput(inputNumber, input);
            }
        }
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input = new GZIPInputStream(FormatCompatibilityTest.class.getResourceAsStream("/" + name))) {
            return input.readAllBytes();
        }
    }
}
