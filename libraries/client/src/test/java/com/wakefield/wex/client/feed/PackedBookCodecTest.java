package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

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
