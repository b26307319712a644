package com.wakefield.wex.marketdata.websocket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.agrona.DirectBuffer;

/** Encodes the server's JSON messages. Prices and nanosecond times are strings, which JavaScript does not round. */
public final class FeedJson {
    private static final int PROTOCOL_VERSION = 1;
    private static final JsonFactory FACTORY = new JsonFactory();

    @FunctionalInterface
    private interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    private FeedJson() {}

    static byte[] encodeLoggedIn(int tradingDay) {
        return encodeMessage("logged_in", json -> {
            json.writeNumberField("version", PROTOCOL_VERSION);
            json.writeNumberField("trading_day", tradingDay);
        });
    }

    static byte[] encodeHeartbeat() {
        return encodeMessage("heartbeat", json -> {});
    }

    static byte[] encodeConfirmation(long timeNs, int extraIntervalMs) {
        long timeMs = Math.floorDiv(timeNs, MILLISECONDS.toNanos(1));
        return encodeMessage("confirmation", json -> {
            json.writeNumberField("time_ms", timeMs);
            if (extraIntervalMs > 0) {
                json.writeNumberField("extra_interval_ms", extraIntervalMs);
            }
        });
    }

    static byte[] encodeMove() {
        return encodeMessage("move", json -> {});
    }

    static byte[] encodeError(String message) {
        return encodeMessage("error", json -> json.writeStringField("message", message));
    }

    static byte[] encodeRejection(long symbol, SubscribeRejectReason reason) {
        return encodeMessage("rejected", json -> {
            json.writeStringField("symbol", Symbols.decode(symbol));
            json.writeStringField("reason", reason.name().toLowerCase(Locale.ROOT));
        });
    }

    /** {@code page} has at least one DirectoryEntry frame. */
    static byte[] encodeDirectory(DirectBuffer page) {
        return encodeMessage("directory", json -> {
            Frame frame = new Frame();
            DirectoryEntryDecoder entry = new DirectoryEntryDecoder();
            json.writeArrayFieldStart("symbols");
            for (int offset = 0; offset < page.capacity(); offset += frame.getLength()) {
                if (frame.wrap(page, offset).decode(entry).symbol() != 0) {
                    json.writeStartObject();
                    json.writeStringField("symbol", Symbols.decode(entry.symbol()));
                    json.writeStringField("reference_price", Prices.format(entry.referencePrice()));
                    json.writeStringField("tick_size", Prices.format(entry.tickSize()));
                    json.writeNumberField("collar_basis_points", entry.collarBasisPoints());
                    json.writeNumberField("luld_tier", entry.luldTier());
                    json.writeNumberField("partition", entry.partition());
                    json.writeEndObject();
                }
            }
            json.writeEndArray();
            json.writeNumberField("remaining_count", entry.remainingCount());
        });
    }

    public static byte[] encodeBook(long symbol, Book book) {
        return encodeMessage("book", json -> {
            json.writeStringField("symbol", Symbols.decode(symbol));
            json.writeNumberField("symbol_sequence", book.getSequence());
            json.writeStringField("timestamp_ns", Long.toString(book.getTimestampNs()));
            json.writeStringField("status", book.getStatus().name().toLowerCase(Locale.ROOT));
            json.writeBooleanField("stale", book.isStale());
            writeLevels(json, "bids", book.getBids());
            writeLevels(json, "asks", book.getAsks());
            json.writeStringField(
                    "last_price", book.getTradeCount() == 0 ? null : Prices.format(book.getLastTradePrice()));
            json.writeNumberField("last_quantity", book.getLastTradeQuantity());
            json.writeNumberField("volume", book.getVolume());
            json.writeNumberField("trade_count", book.getTradeCount());
            if (book.getHaltReason() != HaltReason.NONE) {
                json.writeStringField("halt_reason", book.getHaltReason().name().toLowerCase(Locale.ROOT));
            }
            if (book.isShortSaleRestricted()) {
                json.writeBooleanField("short_sale_restricted", true);
            }
            if (book.getUpperBand() != 0) {
                json.writeStringField("lower_band", Prices.format(book.getLowerBand()));
                json.writeStringField("upper_band", Prices.format(book.getUpperBand()));
            }
            if (book.getImbalance().getType() != AuctionType.NONE) {
                writeImbalance(json, book.getImbalance());
            }
        });
    }

    private static void writeImbalance(JsonGenerator json, Imbalance imbalance) throws IOException {
        json.writeObjectFieldStart("auction");
        json.writeStringField("type", imbalance.getType().name().toLowerCase(Locale.ROOT));
        json.writeStringField(
                "indicative_price", imbalance.getPrice() == 0 ? null : Prices.format(imbalance.getPrice()));
        json.writeNumberField("paired_quantity", imbalance.getPairedQuantity());
        json.writeNumberField("surplus", imbalance.getSurplus());
        json.writeEndObject();
    }

    private static void writeLevels(JsonGenerator json, String name, BookSide side) throws IOException {
        json.writeArrayFieldStart(name);
        for (int level = 0; level < side.getLevelCount(); level++) {
            json.writeStartArray();
            json.writeString(Prices.format(side.getPrice(level)));
            json.writeNumber(side.getQuantity(level));
            json.writeNumber(side.getOrderCount(level));
            json.writeEndArray();
        }
        json.writeEndArray();
    }

    private static byte[] encodeMessage(String type, FieldWriter fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
            json.writeStartObject();
            json.writeStringField("type", type);
            fields.writeFields(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode a " + type + " message", e);
        }
        return bytes.toByteArray();
    }
}
