package com.wakefield.wex.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.IoScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class IoSchedulerTest {
    private static final int CHUNK_LENGTH = IoScheduler.CHUNK_LENGTH;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("host");
    private final EventLoop loop = process.getLoop();
    private final SimulatedDisk disk = process.getHost().getDisk("data");
    private final Disk pacedDisk = loop.getIoScheduler().createPacedDisk(disk);

    @Test
    void shouldReadAndWriteBuffersThatSpanSeveralChunks() {
        byte[] expectedBytes = new byte[3 * CHUNK_LENGTH + 17];
        simulation.getRandom().nextBytes(expectedBytes);
        ByteBuffer destination = ByteBuffer.allocate(5 * CHUNK_LENGTH);

        try (DiskFile file = pacedDisk.open("file")) {
            file.write(ByteBuffer.wrap(expectedBytes), 5);
            assertThat(file.read(destination, 5)).isEqualTo(expectedBytes.length);
        }

        assertThat(destination.limit()).isEqualTo(destination.capacity());
        assertThat(destination.flip()).isEqualTo(ByteBuffer.wrap(expectedBytes));
    }

    @Test
    void shouldShareTheBandwidthEquallyBetweenThreads() {
        AtomicLong[] byteCounts = new AtomicLong[8];
        for (int index = 0; index < byteCounts.length; index++) {
            byteCounts[index] = startWriter(pacedDisk, "file-" + index);
        }

        simulation.runFor(Duration.ofMillis(500));

        assertThat(byteCounts)
                .allSatisfy(byteCount -> assertThat(byteCount.get())
                        .isCloseTo(IoScheduler.BYTES_PER_SECOND / 2 / byteCounts.length, Percentage.withPercentage(5)));
    }

    @Test
    void shouldNotDelayOtherThreadsWhileOneDeviceIsStalled() {
        disk.mountSubdirectory("archive").setLatencyNs(Duration.ofMinutes(1).toNanos());
        startWriter(pacedDisk.findSubdirectory("archive").orElseThrow(), "file");
        AtomicLong byteCount = startWriter(pacedDisk, "file");

        simulation.runFor(Duration.ofMillis(200));

        assertThat(byteCount.get()).isGreaterThan(IoScheduler.BYTES_PER_SECOND / 10);
    }

    @Test
    void shouldRefusePacedAccessOnTheEventLoop() {
        process.execute(() -> pacedDisk.open("file").write(ByteBuffer.allocate(1), 0));

        assertThatThrownBy(() -> simulation.runFor(Duration.ofMillis(1))).hasMessageContaining("event loop");
    }

    private AtomicLong startWriter(Disk target, String name) {
        AtomicLong byteCount = new AtomicLong();
        writeRepeatedly(loop.createWorker(name), target.open(name), byteCount);
        return byteCount;
    }

    private static void writeRepeatedly(Worker worker, DiskFile file, AtomicLong byteCount) {
        worker.execute(() -> file.write(ByteBuffer.allocate(CHUNK_LENGTH), 0), () -> {
            byteCount.addAndGet(CHUNK_LENGTH);
            writeRepeatedly(worker, file, byteCount);
        });
    }
}
