package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.inquiry.OpenOrderReader;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A mass cancel that covers only some sides. */
class SideMaskMassCancelTest extends EngineFixture {
    private static final int STEP_SIZE = MarketRules.MASS_CANCEL_STEP_SIZE;

    private long lastOrderId;

    @Test
    void shouldKeepOnlyTheCoveredSideFromTrading() {
        for (int count = 0; count < STEP_SIZE; count++) {
            enterNextSell("11", Attributes.NONE.withShortSale(ShortSale.SHORT));
        }
        enterNextSell("10", Attributes.NONE.withShortSale(ShortSale.SHORT).withDisplayQuantity(100));
        enterNextSell("10", Attributes.NONE.withShortSale(ShortSale.EXEMPT));
        assertThat(sendMassCancel(SideMasks.SHORT_SELL)).hasSize(STEP_SIZE);

        assertThat(enterBuy(1, 100, "10"))
                .contains("CANCELED #257 200@10.00 leaves=0 MASS_CANCEL", "FILLED #258 100@10.00 leaves=100");
        assertThat(continueMassCancel()).containsExactly("MASS_CANCELED #259 count=257");
    }

    @Test
    void shouldFinishInOneStepBesideManyOrdersOfAnotherSide() {
        for (int count = 0; count < 10 * STEP_SIZE; count++) {
            enterNextSell("10", Attributes.NONE);
        }
        enterNextBuy();

        assertThat(sendMassCancel(SideMasks.BUY)).hasSize(2).last().asString().endsWith("count=1");
    }

    @Test
    void shouldListEachOrderOfASessionWithSideListsOnce() {
        sendMassCancel(SideMasks.BUY);
        for (int count = 0; count < 3; count++) {
            enterNextBuy();
            for (ShortSale shortSale : ShortSale.values()) {
                enterNextSell("10", Attributes.NONE.withShortSale(shortSale));
            }
        }
        List<Long> cursorOrderIds = new ArrayList<>();

        OpenOrderReader.Cursor cursor = new OpenOrderReader.Cursor(0, 0);
        do {
            cursor = engine.createOrderReader().listOrders(SELLER, cursor, 1, new OpenOrderRecords());
            cursorOrderIds.add(cursor.firstOrderId());
        } while (cursor.firstOrderId() != 0 && cursorOrderIds.size() < 20);

        assertThat(cursorOrderIds).hasSize(12).doesNotHaveDuplicates();
    }

    private void enterNextSell(String price, Attributes attributes) {
        enterOrder(Side.SELL, ++lastOrderId, 200, price, TimeInForce.DAY, attributes);
    }

    private void enterNextBuy() {
        sendRequest(
                SELLER,
                Action.ENTER,
                ACME,
                request -> request.orderId(++lastOrderId)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(Prices.parse("9")));
    }

    private List<String> sendMassCancel(int sideMask) {
        return sendRequest(
                SELLER,
                Action.MASS_CANCEL,
                ACME,
                request -> request.orderId(++lastOrderId).flags((short) SideMasks.encodeFlags(sideMask)));
    }
}
