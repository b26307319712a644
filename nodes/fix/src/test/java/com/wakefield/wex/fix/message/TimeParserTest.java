package com.wakefield.wex.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimeParserTest {
    private static final byte[] TIMESTAMP = "20280229-23:59:58.123".getBytes(ISO_8859_1);

    @Test
    void shouldNotLetTheCacheAffectAnyResult() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] bytes = Arrays.copyOf(TIMESTAMP, TIMESTAMP.length + Long.BYTES);
        TimeParser parser = new TimeParser(bytes);
        for (int round = 0; round < 20_000; round++) {
            int index = random.nextInt(TIMESTAMP.length);
            int length = TIMESTAMP.length - random.nextInt(6);
            bytes[index] = (byte) random.nextInt('-', ':' + 1);
            assertThat(parser.parseEpochMilli(0, length)).isEqualTo(new TimeParser(bytes).parseEpochMilli(0, length));

            bytes[index] = TIMESTAMP[index];
            assertThat(parser.parseEpochMilli(0, TIMESTAMP.length))
                    .isEqualTo(Instant.parse("2028-02-29T23:59:58.123Z").toEpochMilli());
        }
    }
}
