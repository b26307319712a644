package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
