package com.wakefield.wex.cli.admin.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfficialPricesTest {
    @Test
    void shouldTakeTheRowsOfUntradedSymbolsFromTheCloseAndNotFromAnEarlierFile(@TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("prices.csv");
        new OfficialPrices().writeFile(file, List.of(createStatus("AAA", "9", false), createStatus("CCC", "9", false)));

        new OfficialPrices()
                .writeFile(
                        file,
                        List.of(
                                createStatus("AAA", "10", false),
                                createStatus("BBB", "20", true),
                                createStatus("CCC", "0", true)));

        assertThat(Files.readAllLines(file).stream().skip(1)).containsExactly("AAA,,,,10.00,0,0", "BBB,,,,20.00,0,0");
    }

    private static SymbolStatus createStatus(String symbol, String priceAtClose, boolean isDelisted) {
        int price = Prices.parse("15");
        return new SymbolStatus(
                Symbols.encode(symbol),
                MarketStatus.CLOSED,
                false,
                HaltReason.NONE,
                isDelisted,
                0,
                0,
                price,
                price,
                Prices.parse(priceAtClose),
                0,
                0,
                false,
                false);
    }
}
