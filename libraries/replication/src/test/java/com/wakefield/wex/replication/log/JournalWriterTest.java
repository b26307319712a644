package com.wakefield.wex.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JournalWriterTest {
    private static final LogSizes SIZES = new LogSizes(32 * 1024, 64 * 1024);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedDisk disk = simulation.getHost("host").getDisk("data");
    private SimulatedProcess process;
    private Journal journal;
    private JournalSyncer syncer;

    @BeforeEach
    void openJournal() {
        process = simulation.getHost("host").startProcess();
        EventLoop loop = process.getLoop();
        journal = new Journal(loop, disk, SIZES, new BackgroundFailures(loop), new JournalIndex(), true);
        syncer = new JournalSyncer(loop, disk, journal, new OutputPacer(0));
        loop.addAgent(nowNs -> {
            syncer.poll(nowNs);
            return 0;
        });
        process.addExitHook(journal::close);
    }

    /** Bursts outrun the preallocator, so the writer creates some segments itself. */
    @Test
    void shouldPublishOnlyPositionsThatSurviveAPowerLoss() {
        process.setIterationListener(
                () -> assertThat(readDurableEndPosition()).isGreaterThanOrEqualTo(syncer.getSyncedPosition()));

        for (int index = 0; index < 100; index++) {
            int entryCount = index % 10 == 0 ? 30 : 3;
            process.execute(() -> appendEntries(entryCount));
            simulation.runFor(Duration.ofMillis(5));
        }

        assertThat(syncer.getSyncedPosition()).isEqualTo(journal.getEndPosition());
        assertThat(journal.getEndPosition()).isGreaterThan(20L * SIZES.segmentLength());
    }

    private void appendEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            byte[] payload = new byte[simulation.getRandom().nextInt(1, 5_000)];
            simulation.getRandom().nextBytes(payload);
            journal.appendInput(new UnsafeBuffer(payload), 0, payload.length);
            journal.sealEntry(1, 0);
        }
    }

    private long readDurableEndPosition() {
        SegmentFiles files = new SegmentFiles(disk.createDurableView(), journal.getKind(), SIZES);
        try (JournalReader reader = new JournalReader(files, new JournalIndex())) {
            while (reader.readEntry() != null) {
                // Reading advances the position.
            }
            return reader.getPosition();
        }
    }
}
