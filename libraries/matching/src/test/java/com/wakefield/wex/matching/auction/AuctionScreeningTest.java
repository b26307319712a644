package com.wakefield.wex.matching.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import org.junit.jupiter.api.Test;

class AuctionScreeningTest extends AuctionFixture {
    private static final Attributes SHORT = Attributes.NONE.withShortSale(ShortSale.SHORT);

    @Test
    void shouldCancelOnCloseShortSalesInsteadOfTradingThemAtOrBelowTheBid() {
        enterMarketOrder(Side.SELL, 1, 500, TimeInForce.ON_CLOSE, SHORT);
        enterOrder(Side.SELL, 2, 500, "8.00", TimeInForce.ON_CLOSE, SHORT);
        enterOrder(Side.SELL, 3, 100, "8.00", TimeInForce.ON_CLOSE, Attributes.NONE.withShortSale(ShortSale.EXEMPT));
        restrictShortSales();
        enterBuy(1, 1_000, "9.50");

        assertThat(closeAndRunStep())
                .startsWith(
                        "CANCELED #1 500@0.00 leaves=0 SHORT_SALE_PRICE",
                        "CANCELED #2 500@8.00 leaves=0 SHORT_SALE_PRICE",
                        "FILLED #1 100@9.50 leaves=900",
                        "FILLED #3 100@9.50 leaves=0");
    }

    @Test
    void shouldTradeAnOnCloseShortSaleAboveTheBid() {
        enterMarketOrder(Side.SELL, 1, 100, TimeInForce.ON_CLOSE, SHORT);
        restrictShortSales();
        enterBuy(1, 100, "9.50");
        enterOrder(ACME, Side.BUY, 2, 200, "9.60", TimeInForce.ON_CLOSE);

        assertThat(closeAndRunStep()).startsWith("FILLED #2 100@9.60 leaves=100", "FILLED #1 100@9.60 leaves=0");
    }

    @Test
    void shouldTradeOnlyTheShortSalesThatWereDisplayedAboveTheBidInAnOpening() {
        restrictShortSales();
        sendInput(AuctionInputs.encodePreOpen());
        enterOrder(Side.SELL, 1, 100, "10.00", TimeInForce.DAY, SHORT.withDisplayQuantity(0));
        enterOrder(Side.SELL, 2, 300, "10.00", TimeInForce.DAY, SHORT.withDisplayQuantity(100));
        enterOrder(Side.SELL, 3, 100, "10.00", TimeInForce.DAY, SHORT);
        enterBuy(1, 500, "10.00");

        assertThat(openAndRunStep())
                .containsExactly(
                        "CANCELED #2 300@10.00 leaves=0 SHORT_SALE_PRICE",
                        "CANCELED #1 100@10.00 leaves=0 SHORT_SALE_PRICE",
                        "FILLED #1 100@10.00 leaves=400",
                        "FILLED #3 100@10.00 leaves=0");
    }

    @Test
    void shouldTradeAReserveShortSaleWhoseSliceHasAllItsShares() {
        restrictShortSales();
        sendInput(AuctionInputs.encodePreOpen());
        enterOrder(Side.SELL, 1, 500, "10.00", TimeInForce.DAY, SHORT.withDisplayQuantity(500));
        enterBuy(1, 500, "10.00");

        assertThat(openAndRunStep()).containsExactly("FILLED #1 500@10.00 leaves=0", "FILLED #1 500@10.00 leaves=0");
    }

    @Test
    void shouldValueASellThatWaitsForAnAuctionAtTheReferencePrice() {
        setNotionalLimit(SELLER, "1000");

        assertThat(enterOrder(ACME, Side.SELL, 1, 101, "0.01", TimeInForce.ON_CLOSE))
                .containsExactly("REJECTED #1 NOTIONAL_LIMIT");
        assertThat(enterOrder(ACME, Side.SELL, 2, 100, "0.01", TimeInForce.ON_CLOSE))
                .containsExactly("ACCEPTED #2 100@0.01 leaves=100");
        assertThat(sendRequest(
                        SELLER,
                        Action.REPLACE,
                        ACME,
                        request ->
                                request.firstOrderId(2).orderId(3).quantity(101).price(1)))
                .containsExactly("REJECTED #3 NOTIONAL_LIMIT");
        sendInput(AuctionInputs.encodePreOpen());
        assertThat(enterSell(4, 101, "0.01")).containsExactly("REJECTED #4 NOTIONAL_LIMIT");
    }

    @Test
    void shouldCancelAnOrderThatTheAuctionsPriceTakesAboveItsNotionalLimit() {
        setNotionalLimit(SELLER, "1000");
        enterOrder(ACME, Side.SELL, 1, 100, "0.01", TimeInForce.ON_CLOSE);
        enterOrder(ACME, Side.SELL, 2, 90, "0.01", TimeInForce.ON_CLOSE);
        enterBuy(1, 1_000, "10.50");

        assertThat(closeAndRunStep())
                .startsWith(
                        "CANCELED #1 100@0.01 leaves=0 NOTIONAL_LIMIT",
                        "FILLED #1 90@10.50 leaves=910",
                        "FILLED #2 90@10.50 leaves=0");
    }

    @Test
    void shouldScreenAgainstTheWholeCollarOnceTwoScreeningsHaveMovedThePrice() {
        setNotionalLimit(SELLER, "1000");
        enterOrder(ACME, Side.SELL, 1, 100, "0.01", TimeInForce.ON_CLOSE);
        enterOrder(ACME, Side.SELL, 2, 99, "0.01", TimeInForce.ON_CLOSE);
        enterOrder(ACME, Side.SELL, 3, 91, "0.01", TimeInForce.ON_CLOSE);
        enterOrder(ACME, Side.SELL, 4, 90, "0.01", TimeInForce.ON_CLOSE);
        enterBuy(1, 1_000, "10.10");
        enterBuy(2, 100, "10.20");
        enterBuy(3, 200, "10.30");

        assertThat(closeAndRunStep())
                .startsWith(
                        "CANCELED #1 100@0.01 leaves=0 NOTIONAL_LIMIT",
                        "CANCELED #2 99@0.01 leaves=0 NOTIONAL_LIMIT",
                        "CANCELED #3 91@0.01 leaves=0 NOTIONAL_LIMIT",
                        "FILLED #3 90@10.30 leaves=110");
    }

    private void restrictShortSales() {
        sendInput(new VolatilityRules(1_000, 1_000, 1_000, 1_000, true).encodeInput());
        sendInput(ControlInputs.encodeShortSaleRestriction(ACME));
    }

    private void setNotionalLimit(int session, String dollars) {
        sendInput(ControlInputs.encodeSessionRules(
                session, new SessionRules(session, 0, Prices.parse(dollars), SelfTradePrevention.NONE)));
    }
}
