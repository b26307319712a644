package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SegmentPreallocatorTest {
    private static final LogSizes SIZES = new LogSizes(4 << 20, 64 * 1024);

    /** The time in which a journal that grows by 17 MB/s uses three quarters of a segment. */
    private static final Duration FILL_TIMEOUT = Duration.ofMillis(185);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @Test
    void shouldFillASegmentInASurgeWithFewRequests() {
        SimulatedDisk disk = simulation.getHost("host").getDisk("data");
        SimulatedProcess process = simulation.getHost("host").startProcess();
        EventLoop loop = process.getLoop();
        Journal journal = new Journal(loop, disk, SIZES, new BackgroundFailures(loop), new JournalIndex(), true);
        process.addExitHook(journal::close);
        journal.setSurging(true);
        disk.setLatencyNs(MILLISECONDS.toNanos(5));

        simulation.runFor(FILL_TIMEOUT);

        assertThat(journal.getDirectory().hasRawFile(SIZES.segmentLength())).isTrue();
    }
}
