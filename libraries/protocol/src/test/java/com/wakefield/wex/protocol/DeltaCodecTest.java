package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 24, 96, 128})
    void shouldDecodeDifferencesOfEveryWidth(int messageLength) {
        SplittableRandom random = new SplittableRandom(messageLength);
        DeltaCodec encoder = new DeltaCodec(messageLength);
        DeltaCodec decoder = new DeltaCodec(messageLength);
        UnsafeBuffer message = new UnsafeBuffer(new byte[messageLength]);
        UnsafeBuffer decoded = new UnsafeBuffer(new byte[messageLength]);
        UnsafeBuffer encoded = new UnsafeBuffer(new byte[encoder.getMaxEncodedLength()]);

        for (int messageIndex = 0; messageIndex < 2_000; messageIndex++) {
            for (int offset = 0; offset < messageLength; offset += Long.BYTES) {
                message.putLong(offset, message.getLong(offset) + (random.nextLong() >> random.nextInt(Long.SIZE)));
            }
            int encodedLength = encoder.encode(message, 0, encoded, 0);

            assertThat(decoder.decode(encoded, 0, decoded, 0)).isEqualTo(encodedLength);
            assertThat(decoded.byteArray()).isEqualTo(message.byteArray());
        }
    }

    @Test
    void shouldEncodeAReportLikeAnyOtherMessage() {
        int reportLength = ReportDecoder.BLOCK_LENGTH;
        SplittableRandom random = new SplittableRandom(1);
        DeltaCodec codec = new DeltaCodec(reportLength);
        byte[] reportBytes = new byte[reportLength];
        UnsafeBuffer report = new UnsafeBuffer(reportBytes);
        byte[] expected = new byte[codec.getMaxEncodedLength()];
        UnsafeBuffer memory = new UnsafeBuffer(ByteBuffer.allocateDirect(reportLength + expected.length));

        for (int reportIndex = 0; reportIndex < 2_000; reportIndex++) {
            int maxShift = 1 + reportIndex % Long.SIZE;
            for (int offset = 0; offset < reportLength && reportIndex % 10 != 0; offset += Long.BYTES) {
                report.putLong(offset, report.getLong(offset) + (random.nextLong() >> random.nextInt(maxShift)));
            }
            int expectedLength = codec.encode(report, 0, new UnsafeBuffer(expected), 0);
            long address = memory.addressOffset();
            byte[] actual = new byte[DeltaCodec.encodeReport(reportBytes, 0, address, address + reportLength)];
            memory.getBytes(reportLength, actual);

            assertThat(actual).isEqualTo(Arrays.copyOf(expected, expectedLength));
        }
    }

    @Test
    void shouldEncodeARepeatedMessageAsItsPrefixUntilReset() {
        DeltaCodec codec = new DeltaCodec(Long.BYTES);
        UnsafeBuffer message = new UnsafeBuffer(new byte[Long.BYTES]);
        UnsafeBuffer encoded = new UnsafeBuffer(new byte[codec.getMaxEncodedLength()]);
        message.putLong(0, Long.MIN_VALUE);

        assertThat(codec.encode(message, 0, encoded, 0)).isEqualTo(9);
        assertThat(codec.encode(message, 0, encoded, 0)).isEqualTo(1);
        codec.reset();
        assertThat(codec.encode(message, 0, encoded, 0)).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12, 136})
    void shouldRefuseAnUnsupportedMessageLength(int messageLength) {
        assertThatThrownBy(() -> new DeltaCodec(messageLength)).hasMessageContaining("messageLength " + messageLength);
    }
}
