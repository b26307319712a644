package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.config.directory.SymbolDirectory;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import java.io.ByteArrayOutputStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Encodes {@code directory} messages. Each symbol's object is encoded once, and then copied into the pages. */
final class DirectoryJsonEncoder {
    private static final byte[] PAGE_START = "{\"type\":\"directory\",\"symbols\":[".getBytes(US_ASCII);

    private final Long2ObjectHashMap<byte[]> entriesBySymbol = new Long2ObjectHashMap<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final Frame frame = new Frame();
    private final DirectoryEntryDecoder entry = new DirectoryEntryDecoder();
    private @Nullable SymbolDirectory cachedDirectory;

    /** {@code page} has at least one DirectoryEntry frame of {@code directory}. */
    byte[] encodePage(SymbolDirectory directory, DirectBuffer page) {
        if (!directory.equals(cachedDirectory)) {
            cachedDirectory = directory;
            entriesBySymbol.clear();
        }
        output.reset();
        output.writeBytes(PAGE_START);
        for (int offset = 0; offset < page.capacity(); offset += frame.getLength()) {
            if (offset > 0) {
                output.write(',');
            }
            if (frame.wrap(page, offset).decode(entry).symbol() != 0) {
                output.writeBytes(entriesBySymbol.computeIfAbsent(
                        entry.symbol(), (long symbol) -> FeedJson.encodeDirectoryEntry(entry)));
            }
        }
        output.writeBytes(("],\"remaining_count\":" + entry.remainingCount() + "}").getBytes(US_ASCII));
        return output.toByteArray();
    }
}
