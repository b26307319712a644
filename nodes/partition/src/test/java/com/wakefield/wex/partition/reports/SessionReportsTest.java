package com.wakefield.wex.partition.reports;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionReportsTest {
    private static final int REPORT_COUNT = 70 * ReportBlock.CAPACITY;

    private final List<LogRecord> records = new ArrayList<>();

    @AutoClose
    private final OpenBlocks openBlocks = new OpenBlocks();

    private final ReportEncoder encoder = new ReportEncoder();
    private final byte[] reportFrame = requireNonNull(Frame.allocate(encoder).byteArray());

    @ParameterizedTest
    @CsvSource({"1, 70", "128, 70", "129, 69", "4097, 38", "8960, 1"})
    void shouldReadOnlyTheSessionsOwnBlocksFromTheRequestedReport(long firstSequence, int expectedBlockCount) {
        List<SessionReports> sessions =
                Stream.generate(SessionReports::new).limit(4).toList();
        for (int sequence = 1; sequence <= REPORT_COUNT; sequence++) {
            for (int index = 0; index < sessions.size(); index++) {
                encoder.session(index + 1).reportSequence(sequence);
                if (openBlocks.addReport(index + 1, reportFrame, 0)) {
                    sessions.get(index).addSealedBlock(openBlocks.sealBlock(index + 1, this::appendRecord));
                }
            }
        }

        List<Long> readPositions = new ArrayList<>();
        List<Long> sequences = new ArrayList<>();
        for (long next = firstSequence; next <= REPORT_COUNT; next = sequences.get(sequences.size() - 1) + 1) {
            BlockRange range = sessions.get(0).findBlocks(next);
            range.load(position -> {
                readPositions.add(position);
                return Optional.of(records.get((int) position));
            });
            for (ReportBlock block : range.getBlocks()) {
                block.decode(ReportBlock.createCodec(), replayed -> {
                    assertThat(replayed.session()).isEqualTo(1);
                    sequences.add(replayed.reportSequence());
                });
            }
        }

        assertThat(readPositions).hasSize(expectedBlockCount);
        assertThat(sequences)
                .contains(firstSequence)
                .isEqualTo(LongStream.rangeClosed(sequences.get(0), REPORT_COUNT)
                        .boxed()
                        .toList());
    }

    @Test
    void shouldStoreAFullBlockOfTheLongestReports() {
        Random random = new Random(1);
        List<byte[]> frames = new ArrayList<>();
        for (int count = 0; count < ReportBlock.CAPACITY; count++) {
            byte[] frame = new byte[Reports.MAX_FRAME_LENGTH];
            random.nextBytes(frame);
            Frame.encode(encoder, new UnsafeBuffer(frame), 0, Attributes.MAX_REPORT_LENGTH);
            openBlocks.addReport(1, frame, 0);
            frames.add(frame);
        }
        openBlocks.sealBlock(1, this::appendRecord);

        List<byte[]> replayedFrames = new ArrayList<>();
        ReportBlock.copyOf(records.get(0))
                .decode(ReportBlock.createCodec(), replayed -> replayedFrames.add(Reports.copyFrame(replayed)));

        assertThat(records.get(0).getLength()).isLessThanOrEqualTo(LogRecord.MAX_LENGTH);
        assertThat(replayedFrames).containsExactlyElementsOf(frames);
    }

    /** A young collection copies what is on the heap, and 65,535 such blocks would take 2 GiB of it. */
    @Test
    void shouldKeepOpenBlocksOffTheHeap() {
        int sessionCount = 1_000;
        byte[] frame = new byte[Reports.MAX_FRAME_LENGTH];
        Frame.encode(encoder, new UnsafeBuffer(frame), 0, Attributes.MAX_REPORT_LENGTH);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        openBlocks.addReport(0, frame, 0);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (int index = 0; index < sessionCount * (ReportBlock.CAPACITY - 1); index++) {
            openBlocks.addReport(1 + index % sessionCount, frame, 0);
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / sessionCount)
                .as("heap bytes per session")
                .isLessThan(ReportBlock.MAX_LENGTH / 100);
    }

    /** Uses a record's index as its position. */
    private long appendRecord(DirectBuffer payload, int offset, int length) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + length]);
        buffer.putInt(LogRecord.LENGTH_OFFSET, buffer.capacity(), LITTLE_ENDIAN);
        buffer.putBytes(LogRecord.HEADER_LENGTH, payload, offset, length);
        records.add(new LogRecord().wrap(buffer, 0));
        return records.size() - 1;
    }
}
