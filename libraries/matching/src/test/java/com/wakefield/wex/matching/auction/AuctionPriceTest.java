package com.wakefield.wex.matching.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.matching.InputWriter;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.ReportCopy;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Few prices and sizes make the ties frequent that whole journals rarely have. */
class AuctionPriceTest {
    private static final long SYMBOL = 1;

    @Property(tries = 5_000, seed = "20270113", shrinking = ShrinkingMode.OFF)
    void shouldChooseThePriceAndTheFillsOfTheReference(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ReportCopy> expectedReports = new ArrayList<>();
        List<ReportCopy> actualReports = new ArrayList<>();
        ReferenceExchange reference = new ReferenceExchange(ReportCopy.createRecorder(expectedReports));
        try (MatchingEngine engine = new MatchingEngine(ReportCopy.createRecorder(actualReports))) {
            InputWriter inputs = new InputWriter((timestampNs, input) -> {
                reference.onInput(timestampNs, input);
                engine.onInput(timestampNs, input);
            });
            inputs.startDay(MarketRules.VERSION, 100);
            inputs.listSymbol(SYMBOL);
            inputs.addSession(1);
            inputs.send(AuctionInputs.encodePreOpen());
            for (int orderId = 1, orderCount = random.nextInt(2, 12); orderId <= orderCount; orderId++) {
                enterRandomOrder(inputs, random, orderId);
                assertThat(engine.computeImbalance(engine.findBook(SYMBOL)))
                        .hasToString(reference
                                .computeImbalance(reference.findBook(SYMBOL))
                                .toString());
            }
            inputs.send(ControlInputs.encodeMarketHours(true));
            inputs.send(AuctionInputs.encodeStep());

            assertThat(actualReports).isEqualTo(expectedReports);
            assertThat(engine.findBook(SYMBOL).getStatus())
                    .isEqualTo(reference.findBook(SYMBOL).getStatus());
            engine.validateInvariants();
        }
    }

    /** The prices are from $8.50 to $11.50, around a collar from $9.00 to $11.00. */
    private static void enterRandomOrder(InputWriter inputs, SplittableRandom random, long orderId) {
        boolean isMarket = random.nextInt(8) == 0;
        inputs.sendRequest(
                1,
                Action.ENTER,
                SYMBOL,
                request -> request.orderId(orderId)
                        .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                        .quantity(random.nextInt(1, 3))
                        .orderType(isMarket ? OrderType.MARKET : OrderType.LIMIT)
                        .price(isMarket ? 0 : 100_000 + 5_000 * random.nextInt(-3, 4))
                        .timeInForce(random.nextInt(3) == 0 ? TimeInForce.ON_OPEN : TimeInForce.DAY));
    }
}
