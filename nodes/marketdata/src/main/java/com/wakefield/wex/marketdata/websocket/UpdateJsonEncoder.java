package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes the JSON messages of each round without allocating. A JSON library took three to six times as long; see
 * journal/feed-margin.md. Prices and nanosecond times are strings, which JavaScript does not round. Each result is
 * valid until the next call.
 */
public final class UpdateJsonEncoder {
    /** Twice the length of a book with every field at its longest. */
    private static final int CAPACITY = 4096;

    private static final int DECIMAL_RADIX = 10;

    private static final byte[] BOOK_START = encodeAscii("{\"type\":\"book\",\"symbol\":\"");
    private static final byte[] SEQUENCE = encodeAscii("\",\"symbol_sequence\":");
    private static final byte[] TIMESTAMP = encodeAscii(",\"timestamp_ns\":\"");
    private static final byte[] STATUS = encodeAscii("\",\"status\":");
    private static final byte[] STALE_AND_BIDS = encodeAscii(",\"stale\":true,\"bids\":");
    private static final byte[] CURRENT_AND_BIDS = encodeAscii(",\"stale\":false,\"bids\":");
    private static final byte[] ASKS = encodeAscii(",\"asks\":");
    private static final byte[] LAST_PRICE = encodeAscii(",\"last_price\":");
    private static final byte[] LAST_QUANTITY = encodeAscii(",\"last_quantity\":");
    private static final byte[] VOLUME = encodeAscii(",\"volume\":");
    private static final byte[] TRADE_COUNT = encodeAscii(",\"trade_count\":");
    private static final byte[] HALT_REASON = encodeAscii(",\"halt_reason\":");
    private static final byte[] SHORT_SALE_RESTRICTED = encodeAscii(",\"short_sale_restricted\":true");
    private static final byte[] LOWER_BAND = encodeAscii(",\"lower_band\":");
    private static final byte[] UPPER_BAND = encodeAscii(",\"upper_band\":");
    private static final byte[] AUCTION_START = encodeAscii(",\"auction\":{\"type\":");
    private static final byte[] INDICATIVE_PRICE = encodeAscii(",\"indicative_price\":");
    private static final byte[] PAIRED_QUANTITY = encodeAscii(",\"paired_quantity\":");
    private static final byte[] SURPLUS = encodeAscii(",\"surplus\":");
    private static final byte[] CONFIRMATION_START = encodeAscii("{\"type\":\"confirmation\",\"time_ms\":");
    private static final byte[] EXTRA_INTERVAL = encodeAscii(",\"extra_interval_ms\":");
    private static final byte[] NULL = encodeAscii("null");

    private static final Map<TradingStatus, byte[]> STATUS_NAMES = encodeNames(TradingStatus.class);
    private static final Map<HaltReason, byte[]> HALT_REASON_NAMES = encodeNames(HaltReason.class);
    private static final Map<AuctionType, byte[]> AUCTION_NAMES = encodeNames(AuctionType.class);

    private final byte[] bytes = new byte[CAPACITY];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int length;

    public DirectBuffer encodeBook(long symbol, Book book) {
        length = 0;
        append(BOOK_START);
        appendSymbol(symbol);
        appendField(SEQUENCE, book.getSequence());
        appendField(TIMESTAMP, book.getTimestampNs());
        append(STATUS);
        append(requireNonNull(STATUS_NAMES.get(book.getStatus())));
        appendLevels(book.isStale() ? STALE_AND_BIDS : CURRENT_AND_BIDS, book.getBids());
        appendLevels(ASKS, book.getAsks());
        appendPriceOrNull(LAST_PRICE, book.getTradeCount() == 0 ? 0 : book.getLastTradePrice());
        appendField(LAST_QUANTITY, book.getLastTradeQuantity());
        appendField(VOLUME, book.getVolume());
        appendField(TRADE_COUNT, book.getTradeCount());
        appendOptionalFields(book);
        return endMessage();
    }

    DirectBuffer encodeConfirmation(long timeNs, int extraIntervalMs) {
        length = 0;
        appendField(CONFIRMATION_START, Math.floorDiv(timeNs, MILLISECONDS.toNanos(1)));
        if (extraIntervalMs > 0) {
            appendField(EXTRA_INTERVAL, extraIntervalMs);
        }
        return endMessage();
    }

    private void appendOptionalFields(Book book) {
        if (book.getHaltReason() != HaltReason.NONE) {
            append(HALT_REASON);
            append(requireNonNull(HALT_REASON_NAMES.get(book.getHaltReason())));
        }
        if (book.isShortSaleRestricted()) {
            append(SHORT_SALE_RESTRICTED);
        }
        if (book.getUpperBand() != 0) {
            append(LOWER_BAND);
            appendPrice(book.getLowerBand());
            append(UPPER_BAND);
            appendPrice(book.getUpperBand());
        }
        Imbalance imbalance = book.getImbalance();
        if (imbalance.getType() != AuctionType.NONE) {
            append(AUCTION_START);
            append(requireNonNull(AUCTION_NAMES.get(imbalance.getType())));
            appendPriceOrNull(INDICATIVE_PRICE, imbalance.getPrice());
            appendField(PAIRED_QUANTITY, imbalance.getPairedQuantity());
            appendField(SURPLUS, imbalance.getSurplus());
            append('}');
        }
    }

    /** A symbol is printable ASCII, of which JSON escapes two characters. */
    private void appendSymbol(long symbol) {
        for (long remaining = symbol; remaining != 0; remaining >>>= Byte.SIZE) {
            char character = (char) (remaining & 0xff);
            if (character == '"' || character == '\\') {
                append('\\');
            }
            append(character);
        }
    }

    private void appendLevels(byte[] name, BookSide side) {
        append(name);
        append('[');
        for (int level = 0; level < side.getLevelCount(); level++) {
            if (level > 0) {
                append(',');
            }
            append('[');
            appendPrice(side.getPrice(level));
            append(',');
            appendNumber(side.getQuantity(level));
            append(',');
            appendNumber(side.getOrderCount(level));
            append(']');
        }
        append(']');
    }

    private void appendPriceOrNull(byte[] name, int price) {
        append(name);
        if (price == 0) {
            append(NULL);
        } else {
            appendPrice(price);
        }
    }

    /** Appends {@link Prices#format} as a string. */
    private void appendPrice(int price) {
        append('"');
        appendNumber(price / Prices.UNITS_PER_DOLLAR);
        append('.');
        appendTwoDigits(price % Prices.UNITS_PER_DOLLAR / Prices.UNITS_PER_CENT);
        if (price % Prices.UNITS_PER_CENT != 0) {
            appendTwoDigits(price % Prices.UNITS_PER_CENT);
        }
        append('"');
    }

    private void appendTwoDigits(int value) {
        append((char) ('0' + value / DECIMAL_RADIX));
        append((char) ('0' + value % DECIMAL_RADIX));
    }

    private void appendField(byte[] name, long value) {
        append(name);
        appendNumber(value);
    }

    private void appendNumber(long value) {
        length += buffer.putLongAscii(length, value);
    }

    private void append(byte[] text) {
        System.arraycopy(text, 0, bytes, length, text.length);
        length += text.length;
    }

    private void append(char character) {
        bytes[length++] = (byte) character;
    }

    private DirectBuffer endMessage() {
        append('}');
        view.wrap(bytes, 0, length);
        return view;
    }

    private static <E extends Enum<E>> Map<E, byte[]> encodeNames(Class<E> type) {
        Map<E, byte[]> names = new EnumMap<>(type);
        for (E constant : type.getEnumConstants()) {
            names.put(constant, encodeAscii('"' + constant.name().toLowerCase(Locale.ROOT) + '"'));
        }
        return names;
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(US_ASCII);
    }
}
