package com.wakefield.wex.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderRecordCodecTest {
    private final Random random = new Random(1);
    private final OrderRecordCodec encoder = new OrderRecordCodec(true);
    private final OrderRecordCodec decoder = new OrderRecordCodec(false);
    private final UnsafeBuffer encoded = new UnsafeBuffer(new byte[SparseNumbers.MAX_ENCODED_LENGTH]);

    /** Many random bytes make every prediction fail, and few make predictions succeed. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20, 1_000})
    void shouldRestoreEveryByteOfAnyMessage(int maxRandomByteCount) {
        for (int count = 0; count < 100_000; count++) {
            byte type = random.nextBoolean() ? HistoryFormat.REQUEST : HistoryFormat.REPORT;
            UnsafeBuffer message = allocateMessage(type);
            for (int remaining = random.nextInt(maxRandomByteCount); remaining > 0; remaining--) {
                message.putByte(random.nextInt(message.capacity()), (byte) random.nextInt());
            }

            assertRoundTrip(type, message);
        }
    }

    @Test
    void shouldPredictAnAnswerFromItsRequest() {
        int length = 0;
        for (long id = 1; id <= 3; id++) {
            UnsafeBuffer request = allocateMessage(HistoryFormat.REQUEST);
            new RequestEncoder()
                    .wrap(request, HistoryFormat.BODY_OFFSET)
                    .action(Action.ENTER)
                    .requestId(id)
                    .orderId(id << 40)
                    .symbol(id << 50)
                    .price((int) id << 20)
                    .quantity((int) id << 10);
            assertRoundTrip(HistoryFormat.REQUEST, request);
            UnsafeBuffer answer = allocateMessage(HistoryFormat.REPORT);
            new ReportEncoder()
                    .wrap(answer, HistoryFormat.BODY_OFFSET)
                    .reportType(ReportType.ACCEPTED)
                    .reportSequence(id)
                    .exchangeOrderId(id)
                    .symbolSequence(1)
                    .requestId(id)
                    .orderId(id << 40)
                    .firstOrderId(id << 40)
                    .symbol(id << 50)
                    .price((int) id << 20)
                    .quantity((int) id << 10)
                    .leavesQuantity((int) id << 10);
            length = assertRoundTrip(HistoryFormat.REPORT, answer);
        }

        assertThat(length).as("the length of the mask and the type").isEqualTo(3 + 1);
    }

    @Test
    void shouldDecodeRandomBytesWithinTheirLength() {
        for (int count = 0; count < 100_000; count++) {
            random.nextBytes(encoded.byteArray());
            byte type = random.nextBoolean() ? HistoryFormat.REQUEST : HistoryFormat.REPORT;

            assertThat(decoder.decodeMessage(type, encoded, 0, allocateMessage(type)))
                    .isBetween(2, encoded.capacity());
        }
    }

    @Test
    void shouldReadAReportOfFormatVersion4WithItsDeltaCodec() {
        UnsafeBuffer report = allocateMessage(HistoryFormat.REPORT);
        new ReportEncoder().wrap(report, HistoryFormat.BODY_OFFSET).orderId(123_456);
        UnsafeBuffer block = new UnsafeBuffer(new byte[1024]);
        block.putByte(HistoryFormat.HEADER_LENGTH, HistoryFormat.REPORT);
        int offset = HistoryFormat.HEADER_LENGTH + 1;
        block.putInt(
                HistoryFormat.LIMIT_OFFSET,
                offset + new DeltaCodec(report.capacity()).encode(report, 0, block, offset));
        HistoryFormat.sealBlock(block, 0);
        block.putInt(HistoryFormat.VERSION_OFFSET, 4);
        List<Long> orderIds = new ArrayList<>();

        try (HistoryReader reader = new HistoryReader("released", new ArrayDeque<>(List.of(block))::poll)) {
            reader.readNext();
            reader.dispatchRecord(new HistoryListener() {
                @Override
                public void onReport(int receivingSession, ReportDecoder decoded, long timeNs) {
                    orderIds.add(decoded.orderId());
                }
            });
        }

        assertThat(orderIds).containsExactly(123_456L);
    }

    /** Returns the encoded length. */
    private int assertRoundTrip(byte type, UnsafeBuffer message) {
        UnsafeBuffer decoded = allocateMessage(type);
        decoded.setMemory(0, decoded.capacity(), (byte) 0x55);
        int length = encoder.encodeMessage(type, message, 0, encoded, 0);

        assertThat(decoder.decodeMessage(type, encoded, 0, decoded)).isEqualTo(length);
        assertThat(decoded.byteArray()).isEqualTo(message.byteArray());
        return length;
    }

    private static UnsafeBuffer allocateMessage(byte type) {
        return new UnsafeBuffer(new byte[HistoryFormat.getPaddedMessageLength(type)]);
    }
}
