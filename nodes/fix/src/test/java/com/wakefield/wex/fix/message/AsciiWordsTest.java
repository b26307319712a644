package com.wakefield.wex.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares each function with its bytewise definition. */
class AsciiWordsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void shouldSumAndSearchRandomBytes() {
        byte[] bytes = new byte[MessageReader.MAX_BODY_LENGTH + Long.BYTES];
        for (int round = 0; round < 5_000; round++) {
            random.nextBytes(bytes);
            int start = random.nextInt(Long.BYTES);
            int end = start + random.nextInt(round % 2 == 0 ? 40 : MessageReader.MAX_BODY_LENGTH - start);
            int expectedSum =
                    IntStream.range(start, end).map(index -> bytes[index]).sum() & 0xFF;
            char value = (char) random.nextInt(2);
            bytes[end + random.nextInt(Long.BYTES)] = (byte) value;
            int expectedOffset = IntStream.range(start, end)
                    .filter(index -> bytes[index] == value)
                    .findFirst()
                    .orElse(end);

            assertThat(AsciiWords.sumBytes(bytes, start, end)).isEqualTo(expectedSum);
            assertThat(AsciiWords.findByte(bytes, start, end, value)).isEqualTo(expectedOffset);
        }
    }

    @Test
    void shouldFormatEveryValueOfEachHalfOfANumber() {
        byte[] text = new byte[Long.BYTES];
        for (int half = 0; half < 10_000; half++) {
            for (int number : new int[] {half, half * 10_000, half * 10_000 + random.nextInt(10_000)}) {
                long digits = AsciiWords.formatDigits(number);
                AsciiWords.putWord(text, 0, digits);

                assertThat(new String(text, ISO_8859_1).substring(AsciiWords.countLeadingZeros(digits)))
                        .isEqualTo(Integer.toString(number));
            }
        }
    }
}
