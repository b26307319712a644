package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetriedMassCancelTest extends EngineFixture {
    private long lastOrderId;

    @ParameterizedTest
    @ValueSource(ints = {300, 1_000})
    void shouldCountEveryOrderInTheFirstAnswer(int orderCount) {
        IntStream.range(0, orderCount).forEach(unused -> enterNextOrder(TimeInForce.DAY));
        List<String> reports = new ArrayList<>(sendMassCancel(5_000, 1));
        logInAgain();
        reports.addAll(sendMassCancel(5_000, 1));
        reports.addAll(sendInput(ControlInputs.encodeDisconnect(BUYER, 2)));
        while (engine.hasUnfinishedMassCancel()) {
            reports.addAll(continueMassCancel());
        }

        assertThat(reports)
                .filteredOn(report -> report.startsWith("MASS_CANCELED #5000"))
                .containsExactly("MASS_CANCELED #5000 count=" + orderCount, "MASS_CANCELED #5000 count=0");
    }

    @ParameterizedTest
    @EnumSource(names = {"DAY", "IOC"})
    void shouldCoverExactlyTheEarlierLoginsAfterAnyNumberOfLogins(TimeInForce laterTimeInForce) {
        for (int index = 0; index < 1_000; index++) {
            enterNextOrder(index < 4 ? TimeInForce.DAY : laterTimeInForce);
            logInAgain();
        }

        assertThat(sendMassCancel(1, 3))
                .containsExactly(
                        "CANCELED #1 100@10.00 leaves=0 MASS_CANCEL",
                        "CANCELED #2 100@10.00 leaves=0 MASS_CANCEL",
                        "MASS_CANCELED #1 count=2");
    }

    @Test
    void shouldNotKeepTheMarksOfLoginsWithoutOpenOrders() throws IOException {
        for (int index = 0; index < 10_000; index++) {
            enterNextOrder(TimeInForce.IOC);
            logInAgain();
        }

        assertThat(Snapshots.write(engine)).hasSizeLessThan(2_000);
    }

    private void logInAgain() {
        inputs.logIn(BUYER, engine.getLoginNumber(BUYER) + 1);
    }

    private void enterNextOrder(TimeInForce timeInForce) {
        sendBuyerInput(
                Action.ENTER,
                input -> input.request()
                        .orderId(++lastOrderId)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(Prices.parse("10"))
                        .timeInForce(timeInForce));
    }

    private List<String> sendMassCancel(long orderId, int firstLoginNumber) {
        return sendBuyerInput(
                Action.MASS_CANCEL,
                input -> input.firstLoginNumber(firstLoginNumber).request().orderId(orderId));
    }
}
