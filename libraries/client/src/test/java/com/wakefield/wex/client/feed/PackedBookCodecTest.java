package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The tests of {@link BookCodec}, and those of what only the packed format has. */
class PackedBookCodecTest extends BookCodecTest {
    private long timestampNs;

    @Test
    void shouldRebuildAStaleCrossedBookWithOddLotsAndFractionsOfACent() {
        Book expected = new Book(1);
        expected.setTrades(199, 2, 9_950, 99);
        expected.getBids().addLevel(10_300, 7, 40);
        expected.getBids().addLevel(9_999, 100, 1);
        expected.getAsks().addLevel(9_951, 1_234, 3);
        expected.setStale(true);

        assertThat(applyUpdate(encodeImage(expected))).isTrue();

        assertThat(received).hasToString(expected.toString());
        assertThat(received.isMarkedStale()).isTrue();
    }

    @Test
    void shouldRebuildDeepLevelsOfEveryWidth() {
        SplittableRandom random = new SplittableRandom(1);
        for (int width = 1; width < Long.SIZE; width++) {
            Book expected = new Book(1);
            int askPrice = 1;
            for (int level = 0; level < Book.MAX_DEPTH; level++) {
                askPrice += 1 + random.nextInt(1 << (width % 27));
                expected.getAsks()
                        .addLevel(
                                askPrice, random.nextLong() >>> (Long.SIZE - width), random.nextInt(1 << (width % 31)));
            }

            assertThat(applyUpdate(encodeImage(expected))).as("width %d", width).isTrue();
            assertThat(received).hasToString(expected.toString());
        }
    }

    @Test
    void shouldTakeTwoBytesForEachDeepLevelOfALiquidBook() {
        Book book = new Book(1);
        book.getBids().addLevel(100_000, 100, 1);
        int topLength = encodeImage(book).capacity();

        for (int level = 1; level < Book.MAX_DEPTH; level++) {
            book.getBids().addLevel(100_000 - 100 * level, 12_000 + 100 * level, 20 + level);
        }

        assertThat(encodeImage(book).capacity() - topLength).isEqualTo(18);
    }

    @Override
    DirectBuffer encodeImage(Book book) {
        timestampNs = book.getTimestampNs();
        return new PackedBookCodec().encodeImage(book);
    }

    @Override
    boolean applyUpdate(DirectBuffer update) {
        return new PackedBookCodec().applyUpdate(update, 0, update.capacity(), timestampNs, received);
    }
}
