package com.wakefield.wex.checker.digest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.github.luben.zstd.Zstd;
import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedDigestTest {
    private static final FeedObservations OBSERVATIONS = new FeedObservations(
            List.of(
                    new BookGroup(
                            10, new long[] {-1, 0, 127, 255, 256, 5_000_000_000L, Long.MAX_VALUE}, Long.MIN_VALUE),
                    new BookGroup(1, new long[] {3}, -7)),
            List.of(new CatchUp(1, 2, 3, 4, 5, 6), CatchUp.createUnfinished(-7, 8, 9, 10)),
            List.of(new CurrentPeriod(11, 12, 13, 14)));

    @Test
    void shouldRestoreAllObservations() {
        assertThat(FeedDigest.pack(1, OBSERVATIONS).unpackObservations())
                .usingRecursiveComparison()
                .isEqualTo(OBSERVATIONS);
    }

    @Test
    void shouldUnpackOrRejectDamagedBytes() {
        Random random = new Random(1);
        byte[] packed = FeedDigest.pack(1, OBSERVATIONS).packedObservations();
        for (int count = 0; count < 10_000; count++) {
            boolean damagesNumbers = random.nextBoolean();
            byte[] bytes = damagesNumbers ? Zstd.decompress(packed, 1_000) : packed.clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            FeedDigest digest = new FeedDigest(1, damagesNumbers ? Zstd.compress(bytes) : bytes);

            Throwable failure = catchThrowable(digest::unpackObservations);

            assertThat(failure == null || failure instanceof IllegalArgumentException)
                    .as("%s", failure)
                    .isTrue();
        }
    }
}
