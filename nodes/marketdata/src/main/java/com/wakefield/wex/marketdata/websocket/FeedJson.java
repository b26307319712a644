package com.wakefield.wex.marketdata.websocket;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Encodes the server's JSON messages, except those of {@link UpdateJsonEncoder}. */
final class FeedJson {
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

    static byte[] encodeDirectoryEntry(DirectoryEntryDecoder entry) {
        return encodeObject(json -> {
            json.writeStringField("symbol", Symbols.decode(entry.symbol()));
            json.writeStringField("reference_price", Prices.format(entry.referencePrice()));
            json.writeStringField("tick_size", Prices.format(entry.tickSize()));
            json.writeNumberField("collar_basis_points", entry.collarBasisPoints());
            json.writeNumberField("luld_tier", entry.luldTier());
            json.writeNumberField("partition", entry.partition());
        });
    }

    private static byte[] encodeMessage(String type, FieldWriter fields) {
        return encodeObject(json -> {
            json.writeStringField("type", type);
            fields.writeFields(json);
        });
    }

    private static byte[] encodeObject(FieldWriter fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
            json.writeStartObject();

            fields.writeFields(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode a JSON object", e);
        }
        return bytes.toByteArray();
    }
}
