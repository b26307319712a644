package com.wakefield.wex.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketMonitorTest {
    @ParameterizedTest
    @CsvSource({
        "halt ACME, halt ACME",
        "open, open",
        "halt --market, halt --market",
        "list-symbol NEW 12.34 --collar 7.77 --weight 4.56, list-symbol NEW",
        "list-symbol --collar=7.77 NEW 12.34, list-symbol",
        "next-day 2027-01-11 --partitions 4, next-day 2027-01-11",
        "order enter buy 100 ACME 10 --session 1, order",
        "kill-switch member-2, kill-switch",
        "set-limits member-2 --max-order-quantity 5, set-limits"
    })
    void shouldShowOnlyTheArgumentsThatArePublic(String commandText, String expectedText) {
        assertThat(MarketMonitor.redactArguments(commandText)).isEqualTo(expectedText);
    }
}
