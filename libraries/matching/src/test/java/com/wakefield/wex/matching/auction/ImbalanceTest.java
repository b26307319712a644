package com.wakefield.wex.matching.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.matching.InputWriter;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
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
import org.agrona.DirectBuffer;

class ImbalanceTest {
    private static final long SYMBOL = 1;
    private static final int REFERENCE_PRICE = Prices.parse("100");
    private static final int SLICE_QUANTITY = 100;

    @Property(tries = 200, seed = "20270118", shrinking = ShrinkingMode.OFF)
    void shouldPublishTheSameFiguresWithAndWithoutHiddenSharesInContinuousTrading(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (MatchingEngine plain = MatchingEngine.createWithoutReports();
                MatchingEngine secret = MatchingEngine.createWithoutReports()) {
            InputWriter plainInputs = startDay(new InputWriter(plain));
            InputWriter secretInputs = startDay(new InputWriter(secret));
            for (int orderId = 1; orderId <= 40; orderId++) {
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                int restingPrice = REFERENCE_PRICE + 100 * random.nextInt(1, 5) * (side == Side.BUY ? -1 : 1);
                int quantity = random.nextInt(SLICE_QUANTITY, 1_000);
                if (random.nextBoolean()) {
                    int price = random.nextInt(4) == 0 ? 0 : REFERENCE_PRICE + 100 * random.nextInt(-5, 6);
                    DirectBuffer order =
                            encodeOrder(orderId, side, quantity, price, TimeInForce.ON_CLOSE, Attributes.ABSENT);
                    plainInputs.send(order);
                    secretInputs.send(order);
                } else if (random.nextBoolean()) {
                    secretInputs.send(encodeOrder(orderId, side, quantity, restingPrice, TimeInForce.DAY, 0));
                } else {
                    plainInputs.send(encodeOrder(
                            orderId, side, SLICE_QUANTITY, restingPrice, TimeInForce.DAY, Attributes.ABSENT));
                    secretInputs.send(
                            encodeOrder(orderId, side, quantity, restingPrice, TimeInForce.DAY, SLICE_QUANTITY));
                }

                assertThat(listPublishedFigures(secret)).isEqualTo(listPublishedFigures(plain));
            }
        }
    }

    /** The books have too many levels for the pricer to read them one by one, and change between the comparisons. */
    @Property(tries = 150, seed = "20270119", shrinking = ShrinkingMode.OFF)
    void shouldFindTheImbalanceOfTheReferenceInDeepBooks(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ReferenceExchange reference = new ReferenceExchange(report -> {});
        try (MatchingEngine engine = MatchingEngine.createWithoutReports()) {
            InputWriter inputs = startDay(new InputWriter((timestampNs, input) -> {
                reference.onInput(timestampNs, input);
                engine.onInput(timestampNs, input);
            }));
            boolean isCollecting = random.nextBoolean();
            if (isCollecting) {
                inputs.send(AuctionInputs.encodePreOpen());
            }
            TimeInForce waitingTimeInForce = isCollecting ? TimeInForce.ON_OPEN : TimeInForce.ON_CLOSE;
            int tickRange = 1 << random.nextInt(9, 15);
            int buyOffset = random.nextInt(-tickRange, 2 * tickRange);
            int sellOffset = random.nextInt(-2 * tickRange, tickRange);
            for (int orderId = 1; orderId <= 1_500; orderId++) {
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                int tick = (side == Side.BUY ? buyOffset : sellOffset) + random.nextInt(-tickRange, tickRange);
                int price = random.nextInt(100) == 0
                        ? 0
                        : Math.max(random.nextInt(1, 10_000), REFERENCE_PRICE + 100 * tick);
                boolean waits = random.nextInt(3) > 0;
                int displayQuantity = random.nextInt(10) == 0 ? SLICE_QUANTITY * random.nextInt(2) : Attributes.ABSENT;
                inputs.send(encodeOrder(
                        orderId,
                        side,
                        100 * random.nextInt(1, 3),
                        price,
                        waits ? waitingTimeInForce : TimeInForce.DAY,
                        displayQuantity));
                long targetId = random.nextInt(1, 5 * orderId + 1);
                inputs.sendRequest(
                        1,
                        Action.CANCEL,
                        SYMBOL,
                        request -> request.firstOrderId(targetId).quantity(random.nextInt(2)));
                if (orderId > 1_490 || orderId % 300 == 0) {
                    assertThat(engine.computeImbalance(engine.findBook(SYMBOL)))
                            .hasToString(reference
                                    .computeImbalance(reference.findBook(SYMBOL))
                                    .toString());
                }
            }
        }
    }

    private static InputWriter startDay(InputWriter inputs) {
        inputs.startDay(MarketRules.VERSION, 1_000_000);
        inputs.send(ControlInputs.encodeSymbolRules(SYMBOL, REFERENCE_PRICE, 0));
        inputs.addSession(1);
        return inputs;
    }

    private static DirectBuffer encodeOrder(
            long orderId, Side side, int quantity, int price, TimeInForce timeInForce, int displayQuantity) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Requests.allocateInput(input);
        input.session(1)
                .loginNumber(1)
                .request()
                .action(Action.ENTER)
                .symbol(SYMBOL)
                .orderId(orderId)
                .side(side)
                .quantity(quantity)
                .orderType(price == 0 ? OrderType.MARKET : OrderType.LIMIT)
                .price(price)
                .timeInForce(timeInForce);
        if (displayQuantity != Attributes.ABSENT) {
            Attributes.NONE.withDisplayQuantity(displayQuantity).setAsPayload(input);
        }
        return frame;
    }

    private static List<String> listPublishedFigures(MatchingEngine engine) {
        OrderBook book = engine.findBook(SYMBOL);
        List<String> figures =
                new ArrayList<>(List.of(engine.computeImbalance(book).toString()));
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            book.forEachOrder(side, (id, price, quantity) -> figures.add(side + " " + quantity + "@" + price));
        }
        return figures;
    }
}
