package com.wakefield.wex.config.directory;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DirectoryEntryEncoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The listings as vendors and members get them: in alphabetical order, and in pages of DirectoryEntry frames. */
public final class SymbolDirectory {
    private static final int FRAME_LENGTH = Frame.HEADER_LENGTH + DirectoryEntryEncoder.BLOCK_LENGTH;

    /** Each symbol with its bytes reversed, which sorts like its text. */
    private final long[] sortKeys;

    /** A frame per symbol, and then one without a symbol. */
    private final byte[] frames;

    public SymbolDirectory(List<Listing> listings) {
        List<Listing> sorted =
                listings.stream().sorted(Comparator.comparing(Listing::symbol)).toList();
        sortKeys = new long[sorted.size()];
        frames = new byte[(sorted.size() + 1) * FRAME_LENGTH];
        UnsafeBuffer buffer = new UnsafeBuffer(frames);
        DirectoryEntryEncoder entry = new DirectoryEntryEncoder();
        for (int index = 0; index < sorted.size(); index++) {
            Listing listing = sorted.get(index);
            long symbol = Symbols.encode(listing.symbol());
            sortKeys[index] = Long.reverseBytes(symbol);
            Frame.encode(entry, buffer, index * FRAME_LENGTH, 0)
                    .symbol(symbol)
                    .remainingCount(sorted.size() - index - 1)
                    .referencePrice(listing.referencePrice())
                    .tickSize(Prices.getTickSize(listing.referencePrice()))
                    .collarBasisPoints(listing.collarBasisPoints())
                    .partition(listing.partition())
                    .luldTier((short) listing.luldTier());
        }
        Frame.encode(entry, buffer, sorted.size() * FRAME_LENGTH, 0);
    }

    /** Returns the frames of the symbols that follow {@code afterSymbol}, or one whose symbol is 0 if none does. */
    public byte[] copyPage(long afterSymbol) {
        int result = Arrays.binarySearch(sortKeys, Long.reverseBytes(afterSymbol));
        int startIndex = result >= 0 ? result + 1 : -result - 1;
        int endIndex =
                Math.max(startIndex + 1, Math.min(sortKeys.length, startIndex + MarketRules.DIRECTORY_PAGE_SIZE));
        return Arrays.copyOfRange(frames, startIndex * FRAME_LENGTH, endIndex * FRAME_LENGTH);
    }
}
