package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Symbols;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedBookListTest {
    private static final long TIMESTAMP_NS = 1_800_000_000_000_000_000L;

    private final PackedBookList writer = new PackedBookList();
    private final PackedBookList reader = new PackedBookList();
    private final List<Book> books = List.of(
            createBook("A", TIMESTAMP_NS),
            createBook("~ABCDEF~", TIMESTAMP_NS - 1),
            createBook("NEW", 0),
            createBook("BRK.B", TIMESTAMP_NS + 99_000_000));

    @Test
    void shouldRebuildBooksWithAnySymbolLengthAndTimestampOrder() {
        DirectBuffer payload = encodeBooks();

        assertThat(decodeBooks(payload, payload.capacity())).zipSatisfy(books, (actual, expected) -> {
            assertThat(actual).hasToString(expected.toString());
            assertThat(actual.getTimestampNs()).isEqualTo(expected.getTimestampNs());
        });
    }

    @ParameterizedTest
    @CsvSource({
        "90000000000,90000000000",
        "89999999999,89999999999",
        "89900000000,89900000000",
        "90000000001,90000000000",
        "1,1",
        "0,0"
    })
    void shouldKeepALowerBoundOfTheChangeTime(long changedSinceNs, long expectedNs) {
        Book book = createBook("A", 90_000_000_000L);
        writer.appendEntry(writer.encodeEntry(book.getSymbol(), book), changedSinceNs);
        DirectBuffer payload = writer.takePayload();

        reader.loadPayload(payload, 0, payload.capacity());

        assertThat(reader.tryReadHeader()).isTrue();
        assertThat(reader.getChangedSinceNs()).isEqualTo(expectedNs);
    }

    @Test
    void shouldNotExceedTheStatedGrowth() {
        Book book = createBook("A", Long.MAX_VALUE);
        DirectBuffer entry = writer.encodeEntry(book.getSymbol(), book);

        writer.appendEntry(entry, Long.MAX_VALUE / 2);

        assertThat(writer.getLength()).isLessThanOrEqualTo(entry.capacity() + PackedBookList.MAX_ENTRY_GROWTH);
    }

    @Test
    void shouldRejectATruncatedOrOversizedPayload() {
        DirectBuffer payload = encodeBooks();

        assertThatThrownBy(() -> decodeBooks(payload, payload.capacity() - 1))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("truncated");
        assertThatThrownBy(() -> decodeBooks(new UnsafeBuffer(new byte[4_000]), 4_000))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("limit");
    }

    @Test
    void shouldRejectDamagedPayloadsOrReturnOnlyUndamagedImages() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            DirectBuffer payload = encodeBooks();
            random.ints(3, 0, payload.capacity())
                    .forEach(offset -> payload.byteArray()[offset] = (byte) random.nextInt());
            try {
                assertThat(decodeBooks(payload, payload.capacity()))
                        .allMatch(book ->
                                book.getSequence() == 7 && book.getBids().getPrice(0) == 10_300);
            } catch (ProtocolException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    private DirectBuffer encodeBooks() {
        books.forEach(book -> writer.appendEntry(writer.encodeEntry(book.getSymbol(), book), 0));
        return writer.takePayload();
    }

    private List<Book> decodeBooks(DirectBuffer payload, int length) {
        List<Book> decodedBooks = new ArrayList<>();
        reader.loadPayload(payload, 0, length);
        while (reader.tryReadHeader()) {
            Book book = new Book(reader.getSymbol());
            if (reader.tryApplyImage(book)) {
                decodedBooks.add(book);
            }
        }
        return decodedBooks;
    }

    private static Book createBook(String symbol, long timestampNs) {
        Book book = new Book(Symbols.encode(symbol));
        book.setLastEvent(7, timestampNs);
        book.getBids().addLevel(10_300, 200, 2);
        return book;
    }
}
