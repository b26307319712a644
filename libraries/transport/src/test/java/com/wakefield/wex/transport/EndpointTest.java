package com.wakefield.wex.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndpointTest {
    @ParameterizedTest
    @CsvSource({"::1,[::1]:7002", "127.0.0.1,127.0.0.1:7002", "relay,relay:7002"})
    void shouldPutOnlyAnIpv6AddressInBrackets(String host, String expectedText) {
        Endpoint endpoint = new Endpoint(host, 7002);

        assertThat(endpoint).hasToString(expectedText).isEqualTo(Endpoint.parse(expectedText));
    }
}
