package com.wakefield.wex.marketdata.itch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is larger than its cache. Each packet's payload starts with its sequence number. */
class ItchLogTest implements ItchFeed.StorageListener {
    private static final int PAYLOAD_LENGTH = 1_000;
    private static final int PACKETS_PER_BLOCK = 65;
    private static final ItchBlocks FORMAT = new ItchBlocks(new ClusterDay(7, 1, 20270108), 0);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("publisher");
    private final SimulatedDisk disk = process.getHost().getDisk("data");
    private final ItchLog log = new ItchLog(process.getLoop(), disk, "publisher", FORMAT, ItchLog.Position.START, this);
    private final List<RuntimeException> failures = new ArrayList<>();
    private boolean backlogged;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 65, 66, 67, 1_234, 2_925, 2_926, 19_499, 19_501})
    void shouldReadFromAnySequenceWhileBlocksLeaveTheCache(long firstSequence) {
        appendBlocks(300);
        PacketCursor cursor = log.openCursor(firstSequence);
        long sequence = readPackets(cursor, firstSequence, 1);

        appendBlocks(300);

        assertThat(readPackets(cursor, sequence, 1_000)).isEqualTo(log.getNextSequence());
    }

    @Test
    void shouldReportABacklogUntilASlowDiskCatchesUp() {
        disk.setLatencyNs(SECONDS.toNanos(10));
        appendBlocks(500);
        assertThat(backlogged).isFalse();

        appendBlocks(20);
        assertThat(backlogged).isTrue();
        assertThat(readPackets(log.openCursor(1), 1, 600)).isEqualTo(log.getNextSequence());

        disk.setLatencyNs(0);
        simulation.runFor(Duration.ofSeconds(11));
        assertThat(backlogged).isFalse();
    }

    @Test
    void shouldServeASurgeFromMemoryAndWriteItGraduallyAfterwards() {
        log.setDeferredLength(1_000 * ItchBlocks.BLOCK_LENGTH);
        appendBlocks(150);
        long storedBytes = disk.getUsedBytes();
        appendBlocks(750);
        AtomicBoolean isSynced = new AtomicBoolean();
        ItchLog.Position end = log.flush();
        log.sync(end, () -> isSynced.set(true));

        assertThat(readPackets(log.openCursor(1), 1, 950)).isEqualTo(log.getNextSequence());
        assertThat(disk.getUsedBytes()).isEqualTo(storedBytes);
        assertThat(backlogged).isFalse();

        for (int count = 0; count < 10; count++) {
            appendBlocks(1);
            simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(disk.getUsedBytes()).isGreaterThan(storedBytes);
        assertThat(isSynced).isFalse();

        simulation.runFor(Duration.ofMillis(1_200));
        assertThat(isSynced).isTrue();
        ItchLog.requirePosition(disk, ItchFile.Names.ORDERS, FORMAT, end);
        assertThat(readPackets(log.openCursor(1), 1, 950)).isEqualTo(log.getNextSequence());
    }

    @Test
    void shouldWriteWhatExceedsTheDeferredLengthAndEverythingAtTheEndOfTheSession() {
        log.setDeferredLength(100 * ItchBlocks.BLOCK_LENGTH);
        appendBlocks(300);
        AtomicInteger syncCount = new AtomicInteger();
        log.sync(log.flush(), syncCount::incrementAndGet);
        appendBlocks(90);
        assertThat(syncCount).hasValue(0);
        appendBlocks(20);
        assertThat(syncCount).hasValue(1);

        log.endSession();
        log.sync(log.flush(), syncCount::incrementAndGet);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(syncCount).hasValue(2);
    }

    @Test
    void shouldNotServeAnIntactBlockAtTheWrongIndex() {
        appendBlocks(300);
        List<byte[]> blocks = readStoredBlocks(300);
        blocks.set(5, blocks.get(9));
        try (ItchFile file = ItchFile.openForAppend(disk, disk, 0)) {
            blocks.forEach(block -> file.appendBlock(ByteBuffer.wrap(block)));
            file.sync();
        }
        ItchLog reopened = new ItchLog(
                process.getLoop(),
                disk,
                "reopened",
                FORMAT,
                new ItchLog.Position(blocks.size(), log.getNextSequence(), 0),
                this);

        assertThatExceptionOfType(PacketCursor.UnavailableException.class)
                .isThrownBy(() -> readPackets(reopened.openCursor(1), 1, 100));
        assertThat(failures).singleElement().asString().contains("block 5 of itch.log does not have sequence number");
    }

    @Test
    void shouldServeTheUncompressedLogOfADayThatAnEarlierReleaseEnded() {
        appendBlocks(20);
        ItchLog.Position end = log.flush();
        simulation.runFor(Duration.ofMillis(100));
        SimulatedDisk earlierDisk = process.getHost().getDisk("earlier");
        try (DiskFile file = earlierDisk.open(ItchFile.NAME)) {
            readStoredBlocks(end.blockCount()).forEach(block -> file.write(ByteBuffer.wrap(block), file.getSize()));
        }

        PacketCursor cursor = new EndedSession(earlierDisk, FORMAT, "270108P000", end, false, Map.of())
                .tryOpenCursor(log.getReadWorker(), 700, failure -> {});

        assertThat(readPackets(cursor, 700, 100)).isEqualTo(end.nextSequence());
        assertThat(disk.getUsedBytes()).isLessThan(earlierDisk.getUsedBytes() / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {ItchFile.NAME, ItchFile.INDEX_NAME})
    void shouldReadTheStoredBlockOrReportDamageWhicheverBitIsFlipped(String fileName) {
        appendBlocks(4);
        byte[] expectedBlock = readStoredBlocks(2).get(1);
        int damageCount = 0;
        try (DiskFile damagedFile = disk.open(fileName)) {
            for (int bitIndex = 0; bitIndex < damagedFile.getSize() * Byte.SIZE; bitIndex++) {
                disk.flipBit(fileName, bitIndex / Byte.SIZE, bitIndex % Byte.SIZE);
                try (ItchFile file = ItchFile.openReadOnly(disk)) {
                    assertThat(new ItchFileReader(file, FORMAT).readBlock(1))
                            .isEqualByComparingTo(ByteBuffer.wrap(expectedBlock));
                } catch (UncheckedIOException e) {
                    damageCount++;
                }
                disk.flipBit(fileName, bitIndex / Byte.SIZE, bitIndex % Byte.SIZE);
            }
        }

        assertThat(damageCount).isGreaterThan(100);
    }

    @Test
    void shouldRefuseToResumeTheFileOfAnotherClusterDayOrPartition() {
        appendBlocks(2);
        ItchLog.Position position = log.flush();
        log.sync(position, () -> {});
        simulation.runFor(Duration.ofMillis(10));
        ItchLog.requirePosition(disk, ItchFile.Names.ORDERS, FORMAT, position);

        assertThat(List.of(
                        new ItchBlocks(new ClusterDay(8, 1, 20270108), 0),
                        new ItchBlocks(new ClusterDay(7, 2, 20270108), 0),
                        new ItchBlocks(FORMAT.day(), 1)))
                .allSatisfy(format -> assertThatExceptionOfType(UncheckedIOException.class)
                        .isThrownBy(() -> ItchLog.requirePosition(disk, ItchFile.Names.ORDERS, format, position)));
    }

    @Override
    public void onBacklogChange(boolean newBacklogged) {
        backlogged = newBacklogged;
    }

    @Override
    public void onReadFailure(RuntimeException failure) {
        failures.add(failure);
    }

    private void appendBlocks(int blockCount) {
        for (int index = 0; index < blockCount * PACKETS_PER_BLOCK; index++) {
            long sequence = log.getNextSequence();
            SoupPackets.startPacket(log, SoupPackets.SEQUENCED_DATA, PAYLOAD_LENGTH)
                    .putLong(sequence)
                    .put(new byte[PAYLOAD_LENGTH - Long.BYTES]);
            if (index % PACKETS_PER_BLOCK == 0) {
                simulation.runFor(Duration.ofMillis(1));
            }
        }
    }

    /** Verifies the packets of {@code readCount} reads, and returns the sequence number after them. */
    private long readPackets(PacketCursor cursor, long firstSequence, int readCount) {
        long sequence = firstSequence;
        for (int index = 0; index < readCount; index++) {
            ByteBuffer packets = cursor.readBytes();
            for (int offset = packets.position();
                    offset < packets.limit();
                    offset += SoupPackets.getPacketLength(packets, offset)) {
                assertThat(packets.getLong(offset + SoupPackets.HEADER_LENGTH)).isEqualTo(sequence++);
            }
            simulation.runFor(Duration.ofMillis(2));
        }
        return sequence;
    }

    private List<byte[]> readStoredBlocks(long blockCount) {
        log.sync(ItchLog.Position.START, () -> {});
        simulation.runFor(Duration.ofMillis(100));
        List<byte[]> blocks = new ArrayList<>();
        try (ItchFile file = ItchFile.openReadOnly(disk)) {
            byte[] block = new byte[ItchBlocks.BLOCK_LENGTH];
            while (blocks.size() < blockCount
                    && file.readBlocks(blocks.size(), 1, ItchFile.allocateBuffer(1), block) == 1) {
                blocks.add(block.clone());
            }
        }
        return blocks;
    }
}
