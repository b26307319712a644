package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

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

    private void sendMark(int loginNumber, long highestOrderId) {
        inputs.send(
                new MarkInputEncoder(),
                input -> input.session(BUYER).loginNumber(loginNumber).highestOrderId(highestOrderId));
    }
}
