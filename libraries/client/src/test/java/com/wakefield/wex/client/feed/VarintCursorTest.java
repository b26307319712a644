package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VarintCursorTest {
    private final VarintCursor cursor = new VarintCursor(16);

    @Test
    void shouldAgreeWithBytewiseLeb128AtEveryBitLength() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {(1L << shift) - 1, 1L << shift, 0xfedc_ba98_7654_3210L >>> shift}) {
                byte[] expectedBytes = encodeBytewise(value);

                cursor.clear();
                cursor.write(value);
                assertThat(cursor.getWrittenBytes()).isEqualTo(new UnsafeBuffer(expectedBytes));

                cursor.load(new UnsafeBuffer(expectedBytes), 0, expectedBytes.length);
                assertThat(cursor.read()).isEqualTo(value);
                assertThat(cursor.isMalformed()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "80", "ffffffffffffffff", "ffffffffffffffffffff01"})
    void shouldRejectATruncatedOrOverlongInteger(String hex) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        cursor.load(new UnsafeBuffer(bytes), 0, bytes.length);

        assertThat(cursor.read()).isZero();
        assertThat(cursor.isMalformed()).isTrue();
    }

    private static byte[] encodeBytewise(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            bytes.write((int) remaining | 0x80);
        }
        bytes.write((int) remaining);
        return bytes.toByteArray();
    }
}
