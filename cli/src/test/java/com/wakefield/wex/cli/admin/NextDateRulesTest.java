package com.wakefield.wex.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextDateRulesTest {
    @ParameterizedTest
    @CsvSource({
        "20270108, 20270108, 20270118, false",
        "20270108, 20270108, 20720111, true",
        "20720111, 20270108, 20270111, false",
        "20270112, 20270108, 20270111, false",
        "20270112, 0, 20270105, false"
    })
    void shouldAcceptANearOrConfirmedDateAfterTheLastOrders(
            int currentDay, int lastTradedDay, int nextDay, boolean confirmed) {
        assertThatCode(() -> new NextDateRules(currentDay, lastTradedDay).requireValid(nextDay, confirmed))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "20270108, 20270108, 20270119, false, is 11 days from trading day 20270108",
        "20270108, 0, 20720111, false, --confirm",
        "20720111, 20270108, 20280111, false, --confirm",
        "20270112, 0, 20170112, false, --confirm",
        "20720111, 20720111, 20270111, true, must be later than 20720111",
        "20720111, 20270108, 20270108, true, must be later than 20270108"
    })
    void shouldRefuseAnyOtherDate(
            int currentDay, int lastTradedDay, int nextDay, boolean confirmed, String expectedMessage) {
        assertThatThrownBy(() -> new NextDateRules(currentDay, lastTradedDay).requireValid(nextDay, confirmed))
                .hasMessageContaining(expectedMessage);
    }
}
