package com.wakefield.wex.matching.volatility;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The previous close is $10.00. */
class ShortSaleRestrictionTest extends EngineFixture {
    @Test
    void shouldRejectAShortSaleAtTheBestBidAfterAFallOfTenPercent() {
        enableTest();
        enterBuy(1, 1, "9.01");
        enterBuy(2, 100, "9.00");
        assertThat(sell(1, "9.01", ShortSale.SHORT)).endsWith("FILLED #1 1@9.01 leaves=0");
        assertThat(sell(2, "9.00", ShortSale.SHORT)).endsWith("FILLED #2 1@9.00 leaves=0");

        assertThat(sell(3, "9.00", ShortSale.SHORT)).containsExactly("REJECTED #3 SHORT_SALE_PRICE");
        assertThat(sell(4, "9.00", ShortSale.EXEMPT)).endsWith("FILLED #4 1@9.00 leaves=0");
        assertThat(sell(5, "9.01", ShortSale.SHORT)).containsExactly("ACCEPTED #5 1@9.01 leaves=1");
        assertThat(sendRequest(
                        SELLER,
                        Action.REPLACE,
                        ACME,
                        request ->
                                request.firstOrderId(5).orderId(6).quantity(1).price(Prices.parse("9.00"))))
                .containsExactly("REJECTED #6 SHORT_SALE_PRICE");
    }

    @Test
    void shouldLiftTheRestrictionWithTheBreakOfItsLastCause() {
        enableTest();
        enterBuy(1, 100, "0.01");
        enterSell(1, 1, "0.01");
        enterSell(2, 1, "0.01");

        sendInput(encodeBreak(1_007));
        assertThat(engine.findBook(ACME).shortSales.isTriggeredToday()).isTrue();
        sendInput(encodeBreak(2_007));
        assertThat(engine.findBook(ACME).shortSales.isInEffect()).isFalse();
    }

    @Test
    void shouldJudgeABrokenTradeByTheReferencePriceOfItsTime() {
        enableTest();
        enterBuy(1, 1, "9.50");
        enterBuy(2, 1, "8.50");
        enterSell(1, 2, "8.50");
        sendInput(ControlInputs.encodeReferencePrice(ACME, Prices.parse("20")));

        sendInput(encodeBreak(1_007));
        assertThat(engine.findBook(ACME).shortSales.isTriggeredToday()).isTrue();
        sendInput(encodeBreak(2_007));
        assertThat(engine.findBook(ACME).shortSales.isInEffect()).isFalse();
    }

    @Test
    void shouldLiftTheRestrictionOfBothDaysForAnotherSecurity() {
        enableTest();
        sendInput(ControlInputs.encodeShortSaleRestriction(ACME));
        enterBuy(1, 2, "8.50");
        enterSell(1, 1, "8.50");

        sendInput(ControlInputs.encodeShortSaleLift(ACME));

        assertThat(engine.findBook(ACME).shortSales.isInEffect()).isFalse();
        enterSell(2, 1, "8.50");
        sendInput(encodeBreak(1_007));
        assertThat(engine.findBook(ACME).shortSales.isTriggeredToday()).isTrue();
    }

    @Test
    void shouldContinueARestrictionForOneDayOnly() {
        enableTest();
        enterBuy(1, 100, "10.00");

        sendInput(ControlInputs.encodeShortSaleRestriction(ACME));

        assertThat(sell(1, "10.00", ShortSale.SHORT)).containsExactly("REJECTED #1 SHORT_SALE_PRICE");
        assertThat(engine.findBook(ACME).shortSales.isTriggeredToday()).isFalse();
    }

    @Test
    void shouldRestrictNothingByDefault() {
        sendInput(ControlInputs.encodeShortSaleRestriction(ACME));
        enterBuy(1, 100, "5.00");
        sell(1, "5.00", ShortSale.SHORT);

        assertThat(sell(2, "5.00", ShortSale.SHORT)).endsWith("FILLED #2 1@5.00 leaves=0");
    }

    private void enableTest() {
        sendInput(new VolatilityRules(1, 1, 1, 1, true).encodeInput());
    }

    private List<String> sell(long orderId, String price, ShortSale shortSale) {
        return enterOrder(Side.SELL, orderId, 1, price, TimeInForce.DAY, Attributes.NONE.withShortSale(shortSale));
    }
}
