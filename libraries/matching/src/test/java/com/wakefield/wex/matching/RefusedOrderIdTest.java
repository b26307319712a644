package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.MarkInputEncoder;
import org.junit.jupiter.api.Test;

class RefusedOrderIdTest extends EngineFixture {
    @Test
    void shouldReportTheHigherOfTheUsedAndTheRefusedIdToTheNextLogin() {
        enterBuy(3, 100, "10.00");
        sendMark(1, 2);
        assertThat(engine.getHighestOrderId(BUYER)).isEqualTo(3);

        sendMark(1, 7);
        inputs.logIn(BUYER, 2);
        sendMark(1, 9);

        assertThat(engine.getHighestOrderId(BUYER)).isEqualTo(7);
    }

    @Test
    void shouldUseUpTheIdsThatOnlyTheCurrentLoginNames() {
        enterBuy(3, 100, "10.00");

        logIn(2, 7);
        logIn(2, 9);

        assertThat(engine.getHighestOrderId(BUYER)).isEqualTo(7);
        assertThat(engine.getHighestSequencedOrderId(BUYER)).isEqualTo(3);
    }

    private void logIn(int loginNumber, long highestSentOrderId) {
        inputs.send(
                new LoginInputEncoder(),
                input -> input.session(BUYER).loginNumber(loginNumber).highestSentOrderId(highestSentOrderId));
    }

    private void sendMark(int loginNumber, long highestOrderId) {
        inputs.send(
                new MarkInputEncoder(),
                input -> input.session(BUYER).loginNumber(loginNumber).highestOrderId(highestOrderId));
    }
}
