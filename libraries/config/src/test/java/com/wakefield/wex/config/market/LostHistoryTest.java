package com.wakefield.wex.config.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.ClusterDay;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostHistoryTest {
    private final LostHistory lost = new LostHistory(2027_01_11, 5, 8_641, 1_000);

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
        Path file = directory.resolve(LostHistories.FILE_NAME);
        assertThat(LostHistories.read(file).rows()).isEmpty();
        LostHistory later = new LostHistory(2027_01_12, 6, 9_000, 2_000);

        LostHistories.appendRow(LostHistories.appendRow(new ConfigFiles(1, Map.of()), lost), later)
                .write(directory);

        assertThat(LostHistories.read(file).rows()).containsExactly(lost, later);
        assertThat(LostHistories.parse(ConfigFiles.read(directory)).rows()).containsExactly(lost, later);
    }

    @ParameterizedTest
    @CsvSource({"4, 20270107, 0", "5, 20270108, 8641", "5, 29990102, 8641", "6, 20270121, 8641", "7, 20270122, 0"})
    void shouldRequireItsNumberOfTheDaysThatContinueFromIt(int dayCounter, int tradingDay, int expectedNumber) {
        assertThat(new LostHistories(List.of(lost)).findMinRecoveryNumber(new ClusterDay(1, dayCounter, tradingDay)))
                .isEqualTo(expectedNumber);
    }

    @Test
    void shouldOrderItsRowsAlthoughTheClockWasSetBack() {
        ConfigFiles files = LostHistories.appendRow(new ConfigFiles(1, Map.of()), lost);

        files = LostHistories.appendRow(files, new LostHistory(2027_01_11, 6, 9_000, 500));

        assertThat(LostHistories.parse(files).findLastTimeMs()).isEqualTo(1_001);
    }

    @Test
    void shouldRaiseTheNumberOnlyOfANewerBackupThatLacksIt() {
        LostHistories known = new LostHistories(List.of(lost));
        LostHistories none = new LostHistories(List.of());
        ClusterDay restoredDay = new ClusterDay(1, 5, 2027_01_08);
        ClusterDay laterDay = restoredDay.createNextDay(2027_01_11);

        assertThat(known.findNumberUnknownTo(none, laterDay)).isEqualTo(8_642);
        assertThat(known.findNumberUnknownTo(known, laterDay)).isZero();
        assertThat(known.findNumberUnknownTo(none, restoredDay)).isZero();
    }
}
