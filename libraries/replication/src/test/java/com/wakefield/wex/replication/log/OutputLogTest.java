package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.search.OutputSearcher;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OutputLogTest {
    private static final LogSizes SIZES = new LogSizes(4 << 20, 64 * 1024);
    private static final LogSizes LARGE_BACKLOG_SIZES =
            new LogSizes(SIZES.segmentLength(), SIZES.cacheLength(), SIZES.ringLength(), 4 << 20);
    private static final long DEFERRED_LENGTH = 1 << 20;
    private static final int PAYLOAD_LENGTH = 1_000;
    private static final int RECORDS_PER_MS = 10;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = simulation.getHost("host").startProcess();
    private final Disk disk = simulation.getHost("host").getDisk("data");
    private final EventLoop loop = process.getLoop();

    @Test
    void shouldKeepTheRecordsThatOverflowTheRingWhileABackgroundWriteIsPending() {
        OutputLog log = openLog(SIZES);

        appendRecords(log, 10);
        log.poll(loop.getNowNs());
        appendRecords(log, 1_000);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(log.getWrittenPosition()).isGreaterThan(SIZES.cacheLength());
        assertIntactUpToWrittenPosition(log);
    }

    @Test
    void shouldDeferWritesInASurgeOnlyWhileSyncsAreSlowerThanTheirMinimum() {
        OutputLog log = openLog(LARGE_BACKLOG_SIZES);
        log.getPacer().setSurging(true);
        recordSyncs(log, 5);
        appendForMs(log, 100);
        assertThat(getBacklog(log)).isLessThan(SIZES.cacheLength());

        recordSyncs(log, 10);
        appendForMs(log, 100);
        long deferredLength = getBacklog(log);
        assertThat(deferredLength).isGreaterThan(100 * RECORDS_PER_MS * PAYLOAD_LENGTH);

        recordSyncs(log, 5);
        appendForMs(log, 100);
        assertThat(getBacklog(log)).isBetween(deferredLength * 4 / 10, deferredLength * 6 / 10);
        appendForMs(log, 120);
        assertThat(getBacklog(log)).isLessThan(SIZES.cacheLength());
    }

    @Test
    void shouldSearchWrittenAndDeferredRecordsWithoutWritingThem() {
        OutputLog log = openLog(SIZES.withDeferredOutputLength(DEFERRED_LENGTH));
        log.getPacer().setSurging(true);
        appendForMs(log, 150);
        long endPosition = log.getEndPosition();

        CompletableFuture<Long> search = new OutputSearcher(loop, log).submit(files -> {
            RecordBuffer records = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
            long position = 0;
            for (int length = 1; length > 0; position += length) {
                length = records.load(files, position, endPosition);
            }
            return position;
        });
        appendForMs(log, 50);

        assertThat(search).isCompletedWithValue(endPosition);
        assertThat(log.getWrittenPosition()).isBetween(1L, endPosition - 1);
    }

    @Test
    void shouldKeepTheDeferredLengthUnwrittenInASurgeAndDrainItGraduallyAfterwards() {
        OutputLog log = openLog(SIZES.withDeferredOutputLength(DEFERRED_LENGTH));
        log.getPacer().setSurging(true);
        appendForMs(log, 100);
        assertThat(log.getWrittenPosition()).isZero();

        appendForMs(log, 300);
        assertThat(getBacklog(log)).isCloseTo(DEFERRED_LENGTH, within((long) SIZES.cacheLength()));
        assertThat(log.getBacklogRatio()).isLessThan(0.2);

        log.getPacer().setSurging(false);
        pollForMs(log, 25);
        assertThat(getBacklog(log)).isCloseTo(DEFERRED_LENGTH / 2, within((long) SIZES.cacheLength()));
        pollForMs(log, 130);
        assertThat(getBacklog(log)).isZero();
        assertIntactUpToWrittenPosition(log);
    }

    @Test
    void shouldDrainTenTimesFasterOnceTheLogHasStoppedGrowing() {
        long endPosition = 1L << 30;
        OutputPacer pacer = new OutputPacer(endPosition);
        pacer.setSurging(true);
        assertThat(pacer.mayWrite(0, 0, endPosition)).isFalse();
        pacer.setSurging(false);

        assertThat(pacer.mayWrite(MILLISECONDS.toNanos(900), 19_000_000, endPosition))
                .isFalse();
        assertThat(pacer.mayWrite(MILLISECONDS.toNanos(1_900), 200_000_000, endPosition))
                .isTrue();
    }

    @Test
    void shouldWriteDeferredRecordsOnRequestAndThenDeferAgain() {
        OutputLog log = openDeferringLog();
        appendForMs(log, 100);
        long requestedPosition = log.getEndPosition();

        log.requestWrite();
        appendForMs(log, 150);

        assertThat(log.getWrittenPosition()).isGreaterThanOrEqualTo(requestedPosition);
        assertThat(getBacklog(log)).isGreaterThan(100 * RECORDS_PER_MS * PAYLOAD_LENGTH);
    }

    @Test
    void shouldCacheEveryDeferredRecordAndFreeTheMemoryAfterTheSurge() {
        OutputLog log = openDeferringLog();
        appendForMs(log, 200);

        for (long position = 0; position < log.getEndPosition(); position += LogRecord.HEADER_LENGTH + PAYLOAD_LENGTH) {
            assertThat(log.isCached(position)).isTrue();
            assertThat(log.getCachedRecord(position).getPosition()).isEqualTo(position);
        }
        assertThat(log.getWrittenPosition()).isZero();

        log.getPacer().setSurging(false);
        pollForMs(log, 500);
        assertThat(getBacklog(log)).isZero();
        assertThat(log.getCacheMemoryLength()).isLessThan(SIZES.ringLength());
        assertIntactUpToWrittenPosition(log);
    }

    @Test
    void shouldWriteDespiteSlowSyncsBeforeTheBacklogIsFull() {
        OutputLog log = openDeferringLog();

        for (int elapsedMs = 0; elapsedMs < 600; elapsedMs++) {
            appendForMs(log, 1);
            assertThat(log.isBacklogFull()).isFalse();
        }

        assertThat(log.getWrittenPosition()).isPositive();
        assertThat(log.getCacheMemoryLength()).isLessThan(LARGE_BACKLOG_SIZES.outputBacklogLength());
        assertIntactUpToWrittenPosition(log);
    }

    private OutputLog openLog(LogSizes sizes) {
        OutputLog log = new OutputLog(loop, disk, sizes, new BackgroundFailures(loop));
        process.addExitHook(log::close);
        return log;
    }

    private OutputLog openDeferringLog() {
        OutputLog log = openLog(LARGE_BACKLOG_SIZES);
        log.getPacer().setSurging(true);
        recordSyncs(log, 1);
        recordSyncs(log, 10);
        return log;
    }

    private void appendForMs(OutputLog log, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            appendRecords(log, RECORDS_PER_MS);
            pollForOneMs(log);
        }
    }

    private void pollForMs(OutputLog log, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            pollForOneMs(log);
        }
    }

    private void pollForOneMs(OutputLog log) {
        log.poll(loop.getClock().getMonotonicNs());
        simulation.runFor(Duration.ofMillis(1));
    }

    private void assertIntactUpToWrittenPosition(OutputLog log) {
        try (SegmentFiles files = new SegmentFiles(disk, log.getKind(), SIZES)) {
            assertThat((long) new RecordBuffer(SIZES.segmentLength()).load(files, 0, log.getWrittenPosition()))
                    .isEqualTo(log.getWrittenPosition());
        }
    }

    private static long getBacklog(OutputLog log) {
        return log.getEndPosition() - log.getWrittenPosition();
    }

    private static void recordSyncs(OutputLog log, int latencyMs) {
        for (int index = 0; index < 100; index++) {
            log.getPacer().recordSync(MILLISECONDS.toNanos(latencyMs));
        }
    }

    private static void appendRecords(OutputLog log, int recordCount) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD_LENGTH]);
        for (int index = 0; index < recordCount; index++) {
            log.append(payload, 0, payload.capacity());
        }
    }
}
