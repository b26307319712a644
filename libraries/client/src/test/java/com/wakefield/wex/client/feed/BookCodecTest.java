package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BookCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    final Book received = new Book(1);

    @Test
    void shouldRebuildEveryBookFromItsImage() {
        for (int sequence = 1; sequence < 2_000; sequence++) {
            Book expected = createRandomBook(sequence);

            assertThat(applyUpdate(encodeImage(expected))).isTrue();

            assertThat(received).hasToString(expected.toString());
        }
    }

    @Test
    void shouldFitTheLargestBookInTheMaximumLength() {
        Book expected = new Book(1);
        expected.setLastEvent(Long.MAX_VALUE, -1);
        expected.setTrades(Long.MAX_VALUE, Long.MAX_VALUE, Prices.MAX_PRICE, MarketRules.MAX_QUANTITY);
        for (int level = 0; level < Book.MAX_DEPTH; level++) {
            expected.getBids().addLevel(Prices.MAX_PRICE - level * 222_222_211, Long.MAX_VALUE, Integer.MAX_VALUE);
            expected.getAsks().addLevel(1 + level * 222_222_211, Long.MAX_VALUE, Integer.MAX_VALUE);
        }

        assertThat(applyUpdate(encodeImage(expected))).isTrue();

        assertThat(received).hasToString(expected.toString());
    }

    @Test
    void shouldRefuseEveryFlippedBitAndEveryTruncation() {
        Book base = createRandomBook(1);
        received.copyFrom(base);
        DirectBuffer update = encodeImage(createRandomBook(2));

        for (int bitIndex = 0; bitIndex < update.capacity() * Byte.SIZE; bitIndex++) {
            byte[] damaged = Arrays.copyOf(update.byteArray(), update.capacity());
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertThat(applyUpdate(new UnsafeBuffer(damaged)))
                    .as("bit %d", bitIndex)
                    .isFalse();
            assertThat(applyUpdate(new UnsafeBuffer(update, 0, bitIndex / Byte.SIZE)))
                    .isFalse();
        }
        assertThat(received).hasToString(base.toString());
    }

    @Test
    void shouldRefuseAnOlderImage() {
        received.copyFrom(createRandomBook(5));

        assertThat(applyUpdate(encodeImage(createRandomBook(4)))).isFalse();
    }

    DirectBuffer encodeImage(Book book) {
        return new BookCodec().encodeImage(book);
    }

    boolean applyUpdate(DirectBuffer update) {
        return new BookCodec().applyUpdate(update, 0, update.capacity(), received);
    }

    private Book createRandomBook(long sequence) {
        Book book = new Book(1);
        book.setLastEvent(sequence, random.nextLong(Long.MAX_VALUE));
        book.setStatus(TradingStatus.TRADING);
        book.setTrades(100 * sequence, sequence, 100_000, 100);
        random.ints(random.nextInt(30), 1, 14)
                .distinct()
                .sorted()
                .limit(Book.MAX_DEPTH)
                .forEach(ticks -> {
                    book.getBids().addLevel(100_000 - 100 * ticks, 100L * random.nextInt(1, 3), 1);
                    book.getAsks().addLevel(100_000 + 100 * ticks, 100, random.nextInt(1, 3));
                });
        return book;
    }
}
