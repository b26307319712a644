package com.wakefield.wex.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.BackgroundFailures;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OutputLogTest {
    private static final LogSizes SIZES = new LogSizes(4 << 20, 64 * 1024);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @Test
    void shouldKeepTheRecordsThatOverflowTheRingWhileABackgroundWriteIsPending() {
        SimulatedProcess process = simulation.getHost("host").startProcess();
        Disk disk = simulation.getHost("host").getDisk("data");
        EventLoop loop = process.getLoop();
        OutputLog log = new OutputLog(loop, disk, SIZES, new BackgroundFailures(loop));
        process.addExitHook(log::close);

        appendRecords(log, 10);
        log.poll(loop.getNowNs());
        appendRecords(log, 1_000);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(log.getWrittenPosition()).isGreaterThan(SIZES.cacheLength());
        try (SegmentFiles files = new SegmentFiles(disk, log.getKind(), SIZES)) {
            assertThat((long) new RecordBuffer(SIZES.segmentLength()).load(files, 0, log.getWrittenPosition()))
                    .isEqualTo(log.getWrittenPosition());
        }
    }

    private static void appendRecords(OutputLog log, int recordCount) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[1_000]);
        for (int index = 0; index < recordCount; index++) {
            log.append(payload, 0, payload.capacity());
        }
    }
}
