package com.wakefield.wex.config.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SymbolDirectoryTest {
    @ParameterizedTest
    @ValueSource(ints = {1, MarketRules.DIRECTORY_PAGE_SIZE, MarketRules.DIRECTORY_PAGE_SIZE + 1, 1_000})
    void shouldPageThroughEverySymbolInAlphabeticalOrder(int symbolCount) {
        List<String> symbols =
                IntStream.range(0, symbolCount).mapToObj(index -> "S" + index).toList();
        SymbolDirectory directory = new SymbolDirectory(
                symbols.stream().map(symbol -> new Listing(symbol, 5_000, 1, 0)).toList());

        List<String> received = new ArrayList<>();
        DirectoryEntryDecoder entry = new DirectoryEntryDecoder();
        Frame frame = new Frame();
        long lastSymbol = 0;
        do {
            UnsafeBuffer page = new UnsafeBuffer(directory.copyPage(lastSymbol));
            for (int offset = 0; offset < page.capacity(); offset += frame.getLength()) {
                lastSymbol = frame.wrap(page, offset).decode(entry).symbol();
                received.add(Symbols.decode(lastSymbol));
            }
        } while (entry.remainingCount() > 0);

        assertThat(received).isEqualTo(symbols.stream().sorted().toList());
        assertThat(entry.tickSize()).isEqualTo(1);
        assertThat(frame.wrap(new UnsafeBuffer(directory.copyPage(lastSymbol)), 0)
                        .decode(entry)
                        .symbol())
                .isZero();
    }
}
