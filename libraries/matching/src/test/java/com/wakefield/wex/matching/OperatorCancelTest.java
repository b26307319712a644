package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.OperatorCancel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperatorCancelTest extends EngineFixture {
    private static final long BUYER_MEMBER_ID = 100 + BUYER;

    @BeforeEach
    void enterOrders() {
        enterBuy(1, 100, "10.00");
        enterOrder(BOLT, Side.BUY, 2, 200, "10.00", TimeInForce.DAY);
        enterSell(1, 300, "11.00");
    }

    @Test
    void shouldCancelOnlyTheNamedOrder() {
        assertThat(sendCancel(OperatorCancel.forOrder(BUYER, 1, BOLT))).isEmpty();
        assertThat(sendCancel(OperatorCancel.forOrder(BUYER, 1, ACME)))
                .containsExactly("CANCELED #1 100@10.00 leaves=0 OPERATOR_CANCEL");
        assertThat(sendCancel(OperatorCancel.forOrder(BUYER, 1, ACME))).isEmpty();
        assertThat(engine.getRestingOrderCount()).isEqualTo(2);
    }

    @Test
    void shouldCancelAMembersOrdersInOneSymbolOrAllAndAcceptNewOnes() {
        assertThat(sendCancel(OperatorCancel.forMember(BUYER_MEMBER_ID, Symbols.encode("NONE"))))
                .isEmpty();
        assertThat(sendCancel(OperatorCancel.forMember(BUYER_MEMBER_ID, BOLT)))
                .containsExactly(
                        "CANCELED #2 200@10.00 leaves=0 OPERATOR_CANCEL", "MASS_CANCELED #0 count=1 OPERATOR_CANCEL");
        assertThat(sendCancel(OperatorCancel.forMember(BUYER_MEMBER_ID, Symbols.ALL)))
                .containsExactly(
                        "CANCELED #1 100@10.00 leaves=0 OPERATOR_CANCEL", "MASS_CANCELED #0 count=1 OPERATOR_CANCEL");
        assertThat(continueMassCancel()).as("reports for other members").isEmpty();
        assertThat(enterBuy(3, 100, "10.00")).containsExactly("ACCEPTED #3 100@10.00 leaves=100");
    }

    @Test
    void shouldFindAnOrderByItsExchangeOrderIdInSteps() {
        List<Long> exchangeOrderIds = new ArrayList<>();
        engine.scanOrders(
                0, 3, (listingIndex, exchangeOrderId, side, price, quantity) -> exchangeOrderIds.add(exchangeOrderId));
        List<OpenOrder> found = new ArrayList<>();

        int nextIndex = engine.findOrder(exchangeOrderIds.get(2), 0, 2, found::add);
        assertThat(found).isEmpty();

        assertThat(engine.findOrder(exchangeOrderIds.get(2), nextIndex, 2, found::add))
                .isNegative();
        assertThat(found).containsExactly(new OpenOrder(SELLER, 1, ACME));
    }

    private List<String> sendCancel(OperatorCancel cancel) {
        return sendInput(cancel.encodeInput());
    }
}
