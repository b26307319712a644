package com.wakefield.wex.replication.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.BlockIndex;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JournalTest {
    private static final LogSizes SIZES = new LogSizes(3 * BlockIndex.BLOCK_LENGTH + 1000, 64 * 1024);
    private static final int ENTRY_LENGTH = 10_000;
    private static final String FIRST_SEGMENT = "journal-0000000000000000.log";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedHost host = simulation.getHost("host");
    private final SimulatedDisk disk = host.getDisk("data");
    private SimulatedProcess process;
    private Journal journal;

    @BeforeEach
    void openJournal() {
        process = host.startProcess();
        EventLoop loop = process.getLoop();
        journal = new Journal(loop, disk, SIZES, new BackgroundFailures(loop), new JournalIndex(), false);
        process.addExitHook(journal::close);
    }

    @AfterEach
    void closeSimulation() {
        simulation.close();
    }

    @Test
    void shouldFindItsEndAndEpochsAcrossSegmentsAfterACrash() {
        appendEntries(1, 30);
        appendEntries(4, 20);

        restartProcess();

        assertThat(journal.getIndex().getEnd()).isEqualTo(new JournalEnd(4, 50 * ENTRY_LENGTH));
        assertThat(journal.getIndex().getEndOfEpoch(3)).isEqualTo(new JournalEnd(1, 30 * ENTRY_LENGTH));
        assertThat(journal.getIndex().contains(new JournalEnd(1, 31 * ENTRY_LENGTH)))
                .isFalse();
    }

    @Test
    void shouldEndAtATornEntryAndIgnoreItsSuccessorsOnceItIsOverwritten() {
        appendEntries(1, 5);
        disk.flipBit(FIRST_SEGMENT, 2 * ENTRY_LENGTH + 600, 0);
        restartProcess();
        assertThat(journal.getEndPosition()).isEqualTo(2 * ENTRY_LENGTH);
        assertThat(verifyJournal().isDamaged()).isFalse();

        appendEntries(2, 1);
        restartProcess();

        assertThat(journal.getIndex().getEnd()).isEqualTo(new JournalEnd(2, 3 * ENTRY_LENGTH));
    }

    @Test
    void shouldKeepATruncationAcrossAPowerLoss() {
        appendEntries(1, 10);
        appendEntries(2, 30);
        syncJournal();

        journal.truncate(journal.getIndex().getEndOfEpoch(1).position());
        host.losePower();
        openJournal();

        assertThat(journal.getIndex().getEnd()).isEqualTo(new JournalEnd(1, 10 * ENTRY_LENGTH));
    }

    @Test
    void shouldRefuseAReceivedEntryThatIsDamaged() {
        RecordBuffer entry = new RecordBuffer(100);
        entry.seal(0, ProtocolVersion.CURRENT, 100 - LogRecord.HEADER_LENGTH, 0, 1, 0, 0);
        entry.getBuffer().putByte(50, (byte) 1);

        assertThatThrownBy(() -> journal.appendEntries(entry.getBuffer(), 0, 100))
                .hasMessageContaining("damaged entry");
        assertThat(journal.getEndPosition()).isZero();
    }

    @Test
    void shouldLoseOnlyTheDamagedBlockOfACompressedSegment() {
        appendEntries(1, 25);
        compressSegments();
        disk.flipBit(FIRST_SEGMENT + ".zst", 500, 0);

        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, SIZES)) {
            RecordBuffer entry = new RecordBuffer(ENTRY_LENGTH);
            assertThat(LongStream.range(0, 25)
                            .filter(index -> entry.load(files, index * ENTRY_LENGTH, Long.MAX_VALUE) == 0))
                    .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
        }
        assertThat(verifyJournal().isDamaged()).isTrue();
    }

    @Test
    void shouldCompressADamagedSegmentOnlyAfterItsRepair() {
        appendEntries(1, 25);
        disk.flipBit(FIRST_SEGMENT, 9 * ENTRY_LENGTH + 50, 0);
        compressSegments();
        assertThat(disk.listFiles()).contains(FIRST_SEGMENT).doesNotContain(FIRST_SEGMENT + ".zst");
        assertThat(journal.takeDamagedPosition()).isEqualTo(9 * ENTRY_LENGTH);

        disk.flipBit(FIRST_SEGMENT, 9 * ENTRY_LENGTH + 50, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(disk.listFiles()).doesNotContain(FIRST_SEGMENT);
        assertThat(verifyJournal().recordCount()).isEqualTo(25);
    }

    @Test
    void shouldDeferCompressionInASurgeUntilTheDiskIsNearlyFull() {
        appendEntries(1, 25);

        runCompressor(true);
        assertThat(disk.listFiles()).doesNotContain(FIRST_SEGMENT + ".zst");

        disk.setCapacityBytes(disk.getUsedBytes() + 3L * SIZES.segmentLength());
        runCompressor(true);
        assertThat(disk.listFiles()).contains(FIRST_SEGMENT + ".zst");
    }

    @Test
    void shouldKeepEveryEntryOfABurstThatOutrunsTheZeroFill() {
        appendEntries(1, 19);
        for (int count = 0; count < 10; count++) {
            appendEntry(1);
        }
        appendEntries(1, 31);
        syncJournal();

        host.losePower();
        openJournal();

        assertThat(journal.getEndPosition()).isEqualTo(60 * ENTRY_LENGTH);
    }

    @Test
    void shouldKeepEveryEntryOfASurgeInSegmentsWithoutZeroFill() {
        journal.setSurging(true);
        appendEntries(1, 60);
        syncJournal();

        host.losePower();
        openJournal();

        assertThat(journal.getEndPosition()).isEqualTo(60 * ENTRY_LENGTH);
    }

    @Test
    void shouldServeAReaderInAnotherProcessWhoseOpenFileIsRecycled() {
        appendEntries(1, 25);
        RecordBuffer entry = new RecordBuffer(ENTRY_LENGTH);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, SIZES);
                DiskFile firstFile = disk.open(FIRST_SEGMENT)) {
            entry.load(files, 0, Long.MAX_VALUE);
            compressSegments();
            appendEntries(1, 55);
            ByteBuffer firstBytes = ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN);
            firstFile.read(firstBytes, 0);
            assertThat(firstBytes.getInt(0)).isNotEqualTo(entry.getRecord(0).getChecksum());

            assertThat(entry.load(files, ENTRY_LENGTH, Long.MAX_VALUE)).isEqualTo(ENTRY_LENGTH);
        }
        restartProcess();
        assertThat(journal.getEndPosition()).isEqualTo(80 * ENTRY_LENGTH);
    }

    @Test
    void shouldKeepEveryEntryAcrossAPowerLossAtEachStepOfCompressionAndArchiving() {
        SimulatedDisk archive = disk.mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        appendEntries(1, 45);
        SimulatedDisk.Image image = disk.createImage();
        boolean interrupted = true;
        for (int callCount = 1; interrupted; callCount++) {
            process.crash();
            disk.restoreImage(image);
            archive.wipe();
            openJournal();
            process.crashAtSystemCall(callCount);
            compressSegments();
            interrupted = !process.isAlive();
            host.losePower();
            assertThat(verifyJournal().recordCount()).isEqualTo(45);

            openJournal();
            compressSegments();
            assertThat(archive.listFiles())
                    .filteredOn(name -> name.endsWith(".zst"))
                    .hasSize(2);
            assertThat(verifyJournal().recordCount()).isEqualTo(45);
        }
    }

    @Test
    void shouldRefuseAnEntryOfAnUnknownVersion() {
        appendEntries(1, 1);
        disk.flipBit(FIRST_SEGMENT, LogRecord.VERSION_OFFSET, 3);
        rewriteChecksum(FIRST_SEGMENT, 0, ENTRY_LENGTH, LITTLE_ENDIAN);

        assertThatThrownBy(this::restartProcess).hasMessageContaining("a log record has format version 13");
    }

    @Test
    void shouldRefuseACompressedSegmentOfAnUnknownVersion() {
        appendEntries(1, 25);
        compressSegments();
        disk.flipBit(FIRST_SEGMENT + ".zst", 12, 3);
        rewriteChecksum(
                FIRST_SEGMENT + ".zst",
                8,
                BlockIndex.create(SIZES.segmentLength(), Optional.empty()).getStartOffset(0),
                LITTLE_ENDIAN);

        assertThatThrownBy(this::restartProcess).hasMessageContaining("a compressed segment has format version 9");
    }

    @Test
    void shouldRefuseAValueFileOfAnUnknownVersionAndLength() {
        try (ValueFile file = new ValueFile(disk, "values")) {
            file.write(1, 2, 3);
        }
        disk.flipBit("values", 7, 3);
        rewriteChecksum("values", 0, 512, ByteOrder.BIG_ENDIAN);

        assertThatThrownBy(() -> ValueFile.read(disk, "values", 2)).hasMessageContaining("values has format version 9");
    }

    private void appendEntries(long epoch, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            appendEntry(epoch);
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    private void appendEntry(long epoch) {
        byte[] randomBytes = new byte[1000];
        simulation.getRandom().nextBytes(randomBytes);
        byte[] payload = Arrays.copyOf(randomBytes, ENTRY_LENGTH - LogRecord.HEADER_LENGTH);
        journal.appendInput(new UnsafeBuffer(payload), 0, payload.length);
        journal.sealEntry(epoch, 0);
    }

    private void compressSegments() {
        runCompressor(false);
    }

    private void runCompressor(boolean surging) {
        SegmentCompressor compressor = new SegmentCompressor(
                journal,
                process.getLoop().createWorker("compressor"),
                process.getLoop().createWorker("archiver"));
        process.getLoop()
                .createTimer(() -> compressor.poll(process.getLoop().getNowNs(), journal.getEndPosition(), surging))
                .scheduleRepeating(MILLISECONDS.toNanos(1));
        simulation.runFor(Duration.ofMillis(100));
    }

    private void restartProcess() {
        process.crash();
        openJournal();
    }

    private void syncJournal() {
        try (SegmentFiles files = journal.openFiles()) {
            files.sync(0, journal.getEndPosition());
        }
    }

    private LogVerifier.Result verifyJournal() {
        return LogVerifier.verifyJournal(disk, SIZES, Long.MAX_VALUE, entry -> {});
    }

    /** Stores at {@code checksumOffset} the CRC-32C of the following bytes up to {@code endOffset}. */
    private void rewriteChecksum(String name, int checksumOffset, int endOffset, ByteOrder order) {
        try (DiskFile file = disk.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(endOffset - checksumOffset - Integer.BYTES);
            file.read(bytes, checksumOffset + Integer.BYTES);
            CRC32C crc = new CRC32C();
            crc.update(bytes.flip());
            file.write(ByteBuffer.allocate(Integer.BYTES).order(order).putInt(0, (int) crc.getValue()), checksumOffset);
        }
    }
}
