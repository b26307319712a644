package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SymbolsTest {
    @ParameterizedTest
    @ValueSource(strings = {"A", "BRK.B", "ABCDEFGH"})
    void shouldDecodeWhatItEncodes(String symbol) {
        assertThat(Symbols.decode(Symbols.encode(symbol))).isEqualTo(symbol);
    }

    @Test
    void shouldPutTheFirstCharacterInTheLowestByte() {
        assertThat(Symbols.encode("AB")).isEqualTo(0x4241);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ABCDEFGHI", "A B", "A\tB", "É"})
    void shouldRefuseAnInvalidSymbol(String symbol) {
        assertThatThrownBy(() -> Symbols.encode(symbol)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void shouldDecodeUnprintableBytesAsQuestionMarks() {
        assertThat(Symbols.decode(0xff_00_0a_41L)).isEqualTo("A???");
    }
}
