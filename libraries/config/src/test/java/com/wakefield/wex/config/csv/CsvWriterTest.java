package com.wakefield.wex.config.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvWriterTest {
    @ParameterizedTest
    @ValueSource(strings = {"=1+1", "\t=1+1", "\r=1+1"})
    void shouldPutAnApostropheBeforeATextThatASpreadsheetCouldEvaluate(String text) {
        assertThat(CsvWriter.formatText(text)).contains("'" + text);
        assertThat(CsvWriter.removeApostrophe("'" + text)).isEqualTo(text);
    }
}
