package com.wakefield.wex.fix.orders;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FingerprintSetTest {
    private static final String ALPHABET = "0123456789-a\u00ff";

    /** The partitions' journals hold digests, so the fingerprints of released versions must not change. */
    @Test
    void shouldComputeTheReleasedFingerprintForEveryLength() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder clOrdId = new StringBuilder();
            random.ints(round % (FixOrderDecoder.clOrdIdLength() + 1), 0, ALPHABET.length())
                    .forEach(index -> clOrdId.append(ALPHABET.charAt(index)));
            byte[] field = Arrays.copyOf(clOrdId.toString().getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength());

            assertThat(FingerprintSet.computeFingerprint(new UnsafeBuffer(field), 0))
                    .as(clOrdId.toString())
                    .isEqualTo(computeReleasedFingerprint(clOrdId.toString()));
        }
    }

    private static long computeReleasedFingerprint(String clOrdId) {
        String prefix = clOrdId.replaceFirst("\\d{1,9}$", "");
        int counter = Integer.parseInt("0" + clOrdId.substring(prefix.length()));
        long hash = LongTable.mixBits(((long) (counter / 64) << 8) + clOrdId.length());
        for (int start = 0; start < prefix.length(); start += 8) {
            long word = prefix.chars().skip(start).limit(8).asLongStream().reduce(0, (high, low) -> high << 8 | low);
            hash = LongTable.mixBits(hash ^ word);
        }
        long fingerprint = (hash & ~63) | ((hash + counter) & 63);
        return fingerprint == 0 ? 1 : fingerprint;
    }
}
