package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PricesTest {
    @ParameterizedTest
    @CsvSource({"0.0001, 1", "0.9990, 9990", "10.25, 102500", "199999.99, 1999999900"})
    void shouldConvertValidPricesExactly(String dollars, int price) {
        assertThat(Prices.parse(dollars)).isEqualTo(price);
        assertThat(Prices.format(price)).isEqualTo(dollars);
        assertThat(Prices.isValid(price)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MIN_VALUE, -100, 0, 10_001, 2_000_000_000})
    void shouldRejectPricesOutOfRangeOrOffTheTick(int price) {
        assertThat(Prices.isValid(price)).isFalse();
    }

    @Test
    void shouldChangeTheTickAtOneDollar() {
        assertThat(Prices.getTickSize(9_999)).isEqualTo(1);
        assertThat(Prices.getTickSize(10_000)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ten", "10,25", "0.00001", "214748.3648", "1e999999999", "1e-999999999"})
    void shouldRefuseTextThatAPriceCannotHold(String dollars) {
        assertThatThrownBy(() -> Prices.parse(dollars))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("'" + dollars + "'");
    }
}
