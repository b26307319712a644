package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FillOrKillDebtTest extends EngineFixture {
    private static final int SWEEP_LIMIT = 2_000;
    private static final int OTHER_BUYER = 3;

    @BeforeEach
    void restOffersAtDistinctPrices() {
        setLimits(MAX_OPEN_ORDERS, SWEEP_LIMIT);
        IntStream.rangeClosed(1, 2 * SWEEP_LIMIT).forEach(id -> enterSell(id, 1, Integer.toString(100 + id)));
        inputs.addSessionOfMember(OTHER_BUYER, BUYER);
    }

    @Test
    void shouldAnswerBusyToRepeatedMarketOrdersThatReadLevelsBeyondTheCollar() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, Prices.parse("10"), 500));

        assertThat(IntStream.rangeClosed(1, 100).mapToObj(id -> buyFillOrKill(BUYER, id, 9_999, OrderFlags.NONE)))
                .filteredOn(reports -> reports.get(0).startsWith("ACCEPTED"))
                .hasSize(2);
        assertThat(buyFillOrKill(OTHER_BUYER, 1, 3, OrderFlags.NONE)).containsExactly("BUSY #1");
        assertThat(buyFillOrKill(OTHER_BUYER, 2, 2, OrderFlags.NONE))
                .last()
                .asString()
                .endsWith("PRICE_COLLAR");
        inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS / 2);
        assertThat(buyFillOrKill(OTHER_BUYER, 3, 3, OrderFlags.NONE))
                .last()
                .asString()
                .endsWith("PRICE_COLLAR");
    }

    @Test
    void shouldRefuseALongScanBehindTheMembersOwnOrderWhileThePartitionIsOverItsLimit() {
        restOffer(OTHER_BUYER, 1, 1, "100");
        exceedPartitionDebt();

        assertThat(buyFillOrKill(OTHER_BUYER, 2, 9_999, OrderFlags.CANCEL_NEWEST))
                .containsExactly("BUSY #2");
        assertThat(buyFillOrKill(OTHER_BUYER, 3, 2, OrderFlags.CANCEL_NEWEST))
                .last()
                .asString()
                .endsWith("SELF_TRADE");
    }

    @Test
    void shouldRefuseALongScanThatACoveredOrderHides() {
        restOffer(OTHER_BUYER, 1, 1, "100");
        int session = 4;
        inputs.addSession(session);
        IntStream.rangeClosed(1, 300).forEach(id -> restOffer(session, id, 1, "9000"));
        restOffer(session, 301, 9_999, "99");
        exceedPartitionDebt();
        sendRequest(session, Action.MASS_CANCEL, ACME, request -> request.orderId(302));

        assertThat(buyFillOrKill(OTHER_BUYER, 2, 9_999, OrderFlags.CANCEL_NEWEST))
                .containsExactly("BUSY #2");
    }

    @Test
    void shouldNotAddRefusedOrdersToThePartitionsDebt() {
        exceedPartitionDebt();
        sendRequest(SELLER, Action.MASS_CANCEL, ACME, request -> request.orderId(10_000));
        IntStream.rangeClosed(1, 1_000)
                .forEach(id -> assertThat(buyFillOrKill(OTHER_BUYER, id, 1, OrderFlags.NONE))
                        .containsExactly("BUSY #" + id));
        IntStream.rangeClosed(10_001, 10_003).forEach(id -> enterSell(id, 1, "50"));

        inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS / 2);

        assertThat(buyFillOrKill(OTHER_BUYER, 1_001, 3, OrderFlags.NONE)).endsWith("FILLED #1001 1@50.00 leaves=0");
    }

    private void exceedPartitionDebt() {
        buyFillOrKill(BUYER, 1, MarketRules.MAX_QUANTITY, OrderFlags.NONE);
        buyFillOrKill(BUYER, 2, MarketRules.MAX_QUANTITY, OrderFlags.NONE);
    }

    private void restOffer(int session, long orderId, int quantity, String price) {
        sendRequest(
                session,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.SELL)
                        .quantity(quantity)
                        .price(Prices.parse(price)));
    }

    private List<String> buyFillOrKill(int session, long orderId, int quantity, int flags) {
        return sendRequest(
                session,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.BUY)
                        .quantity(quantity)
                        .orderType(OrderType.MARKET)
                        .timeInForce(TimeInForce.FOK)
                        .flags((short) flags));
    }
}
