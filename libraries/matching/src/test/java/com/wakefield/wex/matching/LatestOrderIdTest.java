package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import org.junit.jupiter.api.Test;

class LatestOrderIdTest extends EngineFixture {
    @Test
    void shouldCancelAnOrderByItsLatestIdButNotByAnIntermediateOne() {
        enterBuy(1, 100, "10.00");
        replaceBuy(1, 2, 100, "10.01");
        replaceBuy(1, 3, 100, "10.02");

        assertThat(cancelBuy(2, 0)).singleElement().asString().startsWith("NOT_OPEN");
        assertThat(cancelBuy(3, 40)).containsExactly("CANCELED #3 60@10.02 leaves=40");
        assertThat(cancelBuy(3, 0)).containsExactly("CANCELED #3 40@10.02 leaves=0");
        assertThat(cancelBuy(3, 0)).singleElement().asString().startsWith("NOT_OPEN");
        engine.validateInvariants();
    }

    @Test
    void shouldRejectAReplaceByTheLatestIdWithoutCallingTheOrderClosed() {
        enterBuy(1, 100, "10.00");
        replaceBuy(1, 2, 100, "10.01");

        assertThat(replaceBuy(2, 3, 100, "10.02")).containsExactly("REJECTED #3 INVALID_ORDER_ID");
    }

    @Test
    void shouldNotCancelAnotherSessionsOrderThatReusesTheRecord() {
        enterBuy(1, 100, "10.00");
        replaceBuy(1, 2, 100, "10.01");
        cancelBuy(1, 0);
        enterSell(2, 100, "11.00");

        assertThat(cancelBuy(2, 0)).singleElement().asString().startsWith("NOT_OPEN");
    }

    @Test
    void shouldNotFindTheLatestIdInAnotherSymbol() {
        enterBuy(1, 100, "10.00");
        replaceBuy(1, 2, 100, "10.01");

        assertThat(sendRequest(BUYER, Action.CANCEL, BOLT, request -> request.firstOrderId(2)))
                .singleElement()
                .asString()
                .startsWith("NOT_OPEN");
    }

    @Test
    void shouldFindEveryOrderDuringAndAfterCompactions() {
        int orderCount = 500;
        long lastOrderId = 0;
        while (lastOrderId < orderCount) {
            enterBuy(++lastOrderId, 100, "10.00");
        }
        for (int round = 0; round < 10; round++) {
            for (long firstOrderId = 1; firstOrderId <= orderCount; firstOrderId++) {
                replaceBuy(firstOrderId, ++lastOrderId, 100, "10.00");

                long oldestLatestId = Math.max(orderCount + 1, lastOrderId - orderCount + 1);
                assertThat(cancelBuy(oldestLatestId, 100))
                        .containsExactly("CANCELED #" + oldestLatestId + " 0@10.00 leaves=100");
                assertThat(cancelBuy(lastOrderId, 100))
                        .containsExactly("CANCELED #" + lastOrderId + " 0@10.00 leaves=100");
            }
        }
    }

    @Test
    void shouldAnswerNotOpenUnderTheRulesOfVersion3() {
        sendInput(ControlInputs.encodePartitionRules(new PartitionRules(3, MAX_OPEN_ORDERS, MAX_OPEN_ORDERS, 1_000)));
        enterBuy(1, 100, "10.00");
        replaceBuy(1, 2, 100, "10.01");

        assertThat(cancelBuy(2, 0)).singleElement().asString().startsWith("NOT_OPEN");
    }
}
