package com.wakefield.wex.partition.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.TestEntries;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionReportCodecTest {
    private static final int BLOCK_COUNT = 500;

    private final Random random = new Random(1);

    @AutoClose
    private final OpenBlocks openBlocks = new OpenBlocks();

    /** Few changes give reports without an extension, or with one bit that only an extension holds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30, 2_000})
    void shouldDecodeEveryReportWhicheverBitsDifferFromThePrediction(int maxFlipCount) {
        openBlocks.onEntry(TestEntries.createFirstEntry(0));
        for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
            List<byte[]> frames = new ArrayList<>();
            for (int sequence = 1; sequence <= ReportBlock.CAPACITY; sequence++) {
                frames.add(createFrame(sequence, random.nextInt(maxFlipCount + 1)));
                openBlocks.addReport(1, frames.get(sequence - 1), 0);
            }
            List<byte[]> decodedFrames = new ArrayList<>();

            openBlocks.sealBlock(1, (buffer, offset, length) -> {
                assertThat(length).isLessThanOrEqualTo(ReportBlock.MAX_LENGTH);
                new ReportBlock(buffer, offset, length)
                        .decode(ReportBlock.createCodec(), report -> decodedFrames.add(Reports.copyFrame(report)));
                return 0;
            });

            assertThat(Arrays.deepEquals(decodedFrames.toArray(), frames.toArray()))
                    .as("block %d", blockIndex)
                    .isTrue();
        }
    }

    private byte[] createFrame(int sequence, int flipCount) {
        int attributesLength = random.nextInt(4) == 0 ? random.nextInt(Attributes.MAX_REPORT_LENGTH + 1) : 0;
        byte[] frame = new byte[Reports.MIN_FRAME_LENGTH + attributesLength];
        random.nextBytes(frame);
        Arrays.fill(frame, 0, Reports.MIN_FRAME_LENGTH, (byte) 0);
        ReportEncoder encoder = new ReportEncoder();
        Frame.encode(encoder, new UnsafeBuffer(frame), 0, attributesLength);
        encoder.session(1)
                .reportSequence(sequence)
                .requestId(random.nextBoolean() ? sequence : 0)
                .timestampNs(sequence);
        frame[Frame.HEADER_LENGTH + ReportDecoder.reportTypeEncodingOffset()] = (byte) random.nextInt(8);
        for (int count = 0; count < flipCount; count++) {
            int offset = Frame.HEADER_LENGTH + random.nextInt(ReportDecoder.BLOCK_LENGTH);
            frame[offset] = (byte) (frame[offset] ^ (1 << random.nextInt(Byte.SIZE)));
        }
        return frame;
    }
}
