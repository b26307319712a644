package com.wakefield.wex.marketdata.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateJsonEncoderTest {
    private final UpdateJsonEncoder encoder = new UpdateJsonEncoder();
    private final Book book = new Book(0);

    @Test
    void shouldEncodeAnEmptyBookAndEscapeItsSymbol() {
        assertThat(encodeBook("A\"\\/")).isEqualTo("""
                {"type":"book","symbol":"A\\"\\\\/","symbol_sequence":0,"timestamp_ns":"0","status":"closed",\
                "stale":false,"bids":[],"asks":[],"last_price":null,"last_quantity":0,"volume":0,"trade_count":0}""");
    }

    @Test
    void shouldEncodeEveryOptionalField() {
        book.setLastEvent(7, 1_800_000_000_000_000_001L);
        book.setStatus(TradingStatus.REOPENING);
        book.setHaltReason(HaltReason.VOLATILITY);
        book.setStale(true);
        book.setShortSaleRestricted(true);
        book.setBands(90_000, 110_000);
        book.setTrades(300, 2, 100_500, 100);
        book.getImbalance().set(AuctionType.REOPENING, 0, 0, -200);
        book.getBids().addLevel(100_000, 500, 3);
        book.getBids().addLevel(99_900, 100, 1);
        book.getAsks().addLevel(100_100, 1, 1);

        assertThat(encodeBook("ACME")).isEqualTo("""
                {"type":"book","symbol":"ACME","symbol_sequence":7,"timestamp_ns":"1800000000000000001",\
                "status":"reopening","stale":true,"bids":[["10.00",500,3],["9.99",100,1]],"asks":[["10.01",1,1]],\
                "last_price":"10.05","last_quantity":100,"volume":300,"trade_count":2,"halt_reason":"volatility",\
                "short_sale_restricted":true,"lower_band":"9.00","upper_band":"11.00",\
                "auction":{"type":"reopening","indicative_price":null,"paired_quantity":0,"surplus":-200}}""");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 101, 9_999, 10_000, 10_900, Prices.MAX_PRICE})
    void shouldFormatPricesLikeEveryOtherOutputInTheLongestBook(int price) {
        book.setLastEvent(Long.MAX_VALUE, Long.MAX_VALUE);
        for (int level = 0; level < Book.MAX_DEPTH; level++) {
            book.getBids().addLevel(price, Long.MAX_VALUE, Integer.MAX_VALUE);
            book.getAsks().addLevel(price, Long.MAX_VALUE, Integer.MAX_VALUE);
        }

        assertThat(encodeBook("ABCDEFGH")).contains("[[\"" + Prices.format(price) + "\",9223372036854775807,");
    }

    private String encodeBook(String symbol) {
        DirectBuffer json = encoder.encodeBook(Symbols.encode(symbol), book);
        return json.getStringWithoutLengthAscii(0, json.capacity());
    }
}
