package com.wakefield.wex.config.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ConfigFiles;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostHistoryTest {
    private final LostHistory lost = new LostHistory(2027_01_11, 8_641);

    @ParameterizedTest
    @CsvSource({
        "20270111, 2027-01-11, true",
        "29990102, 2027-01-21, true",
        "20270121, 2027-06-01, true",
        "20270122, 2027-01-22, false"
    })
    void shouldIncludeTheDatesThatTheLostSiteCanHaveBegun(int tradingDay, LocalDate today, boolean expected) {
        assertThat(lost.mayInclude(tradingDay, today)).isEqualTo(expected);
    }

    @Test
    void shouldBePartOfTheConfiguration(@TempDir Path directory) {
        assertThat(LostHistory.read(directory)).isEmpty();

        lost.addTo(new ConfigFiles(1, Map.of())).write(directory);

        assertThat(LostHistory.read(directory)).contains(lost);
        assertThat(ConfigFiles.read(directory).textsByName()).containsKey(LostHistory.FILE_NAME);
    }
}
