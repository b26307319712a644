package com.wakefield.wex.config.market;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SymbolsFileTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "symbol,reference_price\nAAA,10.25\nBRK.B,0.5\n",
                "\uFEFFsymbol,reference_price\r\nAAA,10.25\r\nBRK.B,0.5",
                "symbol,reference_price\rAAA,10.25\rBRK.B,0.5\r",
                "sep=;\n\"Symbol\";\"Reference Price\"\n\"AAA\";\"10.25\"\n\"BRK.B\";\"0.5000\"\n",
                "REFERENCE_PRICE\tname\tSYMBOL\n10.25\tA, Inc.\tAAA\n0.5\t\tBRK.B\n",
                "Listings, \"final\n\n,,\nsymbol , reference_price,\n\nAAA , 10.25,\n,,\nBRK.B, 0.5,\n\n"
            })
    void shouldReadAFileHoweverASpreadsheetSavedIt(String text) throws IOException {
        assertThat(readText(text))
                .containsExactly(
                        new Listing("AAA", 102_500, 1, NodeConfig.NO_PARTITION),
                        new Listing("BRK.B", 5_000, 1, NodeConfig.NO_PARTITION));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            AAA,2,1         | symbol AAA is already used on line 3
            TOOLONGNAME,1,1 | must have 1 to 8 characters
            =1+1,1,1        | must start with a letter or a digit
            B,10.25555,1    | with at most 4 decimals
            B,0,1           | must be from 0.0001 to 199999.99
            B,"10,25",1     | price '10,25' must be decimal dollars
            B,1,234.50,1    | the value in column 4 has no header
            B,,1            | column reference_price is empty
            B,1             | column weight is empty
            B,1,-1          | '-1' must be a decimal number
            B,1,NaN         | 'NaN' must be a decimal number
            "B,1,1          | a quoted value is not closed
            """)
    void shouldRefuseAnInvalidRowWithLineAndCause(String row, String expected) {
        assertThatThrownBy(() -> readText("title\nsymbol,reference_price,weight\nAAA,1,1\n\n" + row))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("symbols.csv:5: ", expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total", "TOTAL", "Totals:", "Sum", "Average"})
    void shouldRefuseATotalRow(String label) {
        assertThatThrownBy(() -> readText("symbol,reference_price\nAAA,1\nBBB,2\n\n" + label + ",3\n,\n"))
                .hasMessageContainingAll("the last row, '" + label + "'", "total row");
    }

    @Test
    void shouldAcceptSymbolsThatResembleATotalRow() throws IOException {
        assertThat(readText("symbol,reference_price\nAAA,1\nTOTAL,1\nSUM,2\n"))
                .extracting(Listing::symbol)
                .containsExactly("AAA", "TOTAL", "SUM");
    }

    @Test
    void shouldRefuseAnInvalidHeader() {
        assertThatThrownBy(() -> readText("title\nsymbol;price\nAAA;1\n"))
                .hasMessageContainingAll("symbols.csv:2: ", "missing: reference_price");
        assertThatThrownBy(() -> readText("symbol,reference_price,Symbol\nAAA,1,B\n"))
                .hasMessageContaining("the column symbol twice");
    }

    @ParameterizedTest
    @CsvSource({
        "collar, collar_percent",
        "collar_pct, collar_percent",
        "Collar %, collar_percent",
        "Price Collar (%), collar_percent",
        "CollarPercent, collar_percent",
        "colar_percent, collar_percent",
        "coller, collar_percent",
        "Tier, luld_tier",
        "price band tier, luld_tier",
        "pin, pinned",
        "weights, weight",
        "wieght, weight"
    })
    void shouldRefuseAMisspelledOptionalColumn(String column, String expectedColumn) {
        assertThatThrownBy(() -> readText("symbol,reference_price," + column + "\nAAA,1,5\n"))
                .hasMessageContainingAll("symbols.csv:1: unknown column", "rename it to " + expectedColumn);
    }

    @Test
    void shouldReadTheLastSalesOfAScreenerExport() throws IOException {
        assertThat(readText("""
                        Symbol,Name,Reference Price,% Change,Market Cap,Dollar Volume
                        A,"Agilent, Inc.",$142.665,1.2%,40000,9
                        BRK/B,Berkshire,470.1234,0%,,1
                        """)).extracting(Listing::referencePrice).containsExactly(1_426_650, 4_701_234);
    }

    @Test
    void shouldAcceptASymbolWhoseLowerCaseLetterIsASuffix() throws IOException {
        assertThat(readText("symbol,reference_price\nBCPC,1\nBCpC,1\n"))
                .extracting(Listing::symbol)
                .containsExactly("BCPC", "BCpC");
    }

    @Test
    void shouldRefuseSymbolsThatDifferOnlyInCase() {
        assertThatThrownBy(() -> readText("symbol,reference_price\nNEWCO,1\nBACpB,1\nnewco,1\n"))
                .hasMessageContaining("symbol newco differs from symbol NEWCO only in case");
    }

    @Test
    void shouldRefuseAFileWithoutSymbols() {
        assertThatThrownBy(() -> readText("symbol,reference_price\n")).hasMessageContaining("at least one symbol");
    }

    @Test
    void shouldRefuseAnotherEncoding() throws IOException {
        Path file = Files.writeString(directory.resolve("symbols.csv"), "symbol,reference_price\nAAA,1\n", UTF_16);

        assertThatThrownBy(() -> SymbolsFile.read(file)).hasMessageContaining("not UTF-8");
    }

    @Test
    void shouldReadWhatItWrote() {
        Path file = directory.resolve("symbols.csv");
        SymbolsFile.write(file, Listings.generate(Listings.DEFAULT_COUNT));

        assertThat(SymbolsFile.read(file)).isEqualTo(Listings.generate(Listings.DEFAULT_COUNT));
    }

    @Test
    void shouldReadAndWriteCollarsInPercent() throws IOException {
        List<Listing> listings = readText("symbol,reference_price,collar_percent\nAAA,1,7.5%\nBBB,1,\nCCC,1,100\n");
        SymbolsFile.write(directory.resolve("copy.csv"), listings);

        assertThat(SymbolsFile.read(directory.resolve("copy.csv")))
                .extracting(Listing::collarBasisPoints)
                .containsExactly(750, 0, 10_000);
        assertThatThrownBy(() -> readText("symbol,reference_price,collar_percent\nAAA,1,100.01\n"))
                .hasMessageContaining("must be from 0 to 100");
    }

    private List<Listing> readText(String text) throws IOException {
        return SymbolsFile.read(Files.writeString(directory.resolve("symbols.csv"), text));
    }
}
