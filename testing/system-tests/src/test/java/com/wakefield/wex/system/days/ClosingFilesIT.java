package com.wakefield.wex.system.days;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.system.SystemTestBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosingFilesIT extends SystemTestBase {
    @Test
    void shouldWriteMissingOfficialPricesAsOfTheFirstClose() throws IOException {
        createCluster("--partitions 1 --sessions 2 --fix-sessions 0 --publishers 1 --relays 1");
        runWex("admin close --dir D");
        Path file = workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/prices.csv");
        String expectedText = Files.readString(file);
        Files.delete(file);
        List<String> symbols = loadClusterConfig().listSymbols();
        runWex("admin set-reference-price --dir D " + symbols.get(0) + " 1.23");
        runWex("admin delist-symbol --dir D " + symbols.get(1));
        runWex("admin list-symbol --dir D LATER 5.00");

        runWex("admin close --dir D");

        assertThat(file).hasContent(expectedText);

        runWex("admin open --dir D");
        runWex("admin close --dir D");
        assertThat(Files.readAllLines(file)).contains(symbols.get(0) + ",,,,1.23,0,0", "LATER,,,,5.00,0,0");
    }
}
