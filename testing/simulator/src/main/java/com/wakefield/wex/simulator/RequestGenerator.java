package com.wakefield.wex.simulator;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.simulator.cluster.Choices;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/** Creates the requests of one session. It outlives the session's processes, like a member's order database. */
public final class RequestGenerator {
    public static final int MID_PRICE = 100_000;

    /** Marks the orders with a display or minimum quantity. It is a prime that no other order's quantity reaches. */
    private static final int ATTRIBUTED_QUANTITY = 613;

    private static final int TICK = Prices.UNITS_PER_CENT;
    private static final int RECENT_REQUEST_COUNT = 16;
    private static final long UNLISTED_SYMBOL = Symbols.encode("UNLISTED");

    private final RandomGenerator random;
    private final List<Long> symbols;
    private final List<RequestDecoder> enteredOrders = new ArrayList<>();
    private final List<RequestDecoder> requestsWithOrderId = new ArrayList<>();
    private boolean hasAuctionOrders;

    RequestGenerator(RandomGenerator random, List<Listing> listings) {
        this.random = random;
        this.symbols = listings.stream()
                .map(listing -> Symbols.encode(listing.symbol()))
                .toList();
    }

    /** Gives a third of the enters attributes. They follow from the order's fields, so that a retry has the same. */
    static Attributes getAttributes(RequestDecoder request) {
        boolean hasQuantityAttribute = request.quantity() == ATTRIBUTED_QUANTITY;
        if (request.action() != Action.ENTER || (request.orderId() % 3 != 0 && !hasQuantityAttribute)) {
            return Attributes.NONE;
        }
        RandomGenerator random = new SplittableRandom(request.orderId() ^ request.price());
        boolean mayBeShort = request.side() == Side.SELL;
        return (hasQuantityAttribute ? drawQuantityAttribute(request, random) : Attributes.NONE)
                .withShortSale(mayBeShort ? Choices.pick(random, List.of(ShortSale.values())) : ShortSale.NONE)
                .withCapacity(Choices.pick(random, List.of(Capacity.values())))
                .withAccount(Choices.pick(
                        random, List.of("", "A", "FUND 7", "9".repeat(Attribute.ACCOUNT.getMaxLength()))))
                .withTag(random.nextBoolean() ? "" : "tag-" + request.orderId());
    }

    private static Attributes drawQuantityAttribute(RequestDecoder request, RandomGenerator random) {
        if (request.timeInForce() == TimeInForce.IOC) {
            return Attributes.NONE.withMinQuantity(random.nextInt(request.quantity() + 1));
        }
        return Attributes.NONE.withDisplayQuantity(random.nextBoolean() ? 0 : MarketRules.MIN_DISPLAY_QUANTITY);
    }

    RequestDecoder createLimitOrder(long symbol, Side side, int quantity, int price, TimeInForce timeInForce) {
        return finishRequest(startRequest(Action.ENTER, symbol)
                .side(side)
                .quantity(quantity)
                .price(price)
                .timeInForce(timeInForce));
    }

    /** Creates a cancel that lowers the total quantity of {@code order} to {@code totalQuantity}. */
    RequestDecoder createCancel(RequestDecoder order, int totalQuantity) {
        return createCancel(order.symbol(), order.orderId(), totalQuantity);
    }

    RequestDecoder createCancel(long symbol, long firstOrderId, int totalQuantity) {
        return finishRequest(
                startRequest(Action.CANCEL, symbol).firstOrderId(firstOrderId).quantity(totalQuantity));
    }

    RequestDecoder createMassCancel(long symbol) {
        return finishRequest(startRequest(Action.MASS_CANCEL, symbol));
    }

    /** Returns up to {@code count} of the newest requests that have an order ID, to be sent again. */
    List<RequestDecoder> getRecentRequests(int count) {
        return getSuffix(requestsWithOrderId, count);
    }

    void enableAuctionOrders() {
        hasAuctionOrders = true;
    }

    /** Draws from a mix of every action, with some invalid requests and some retries. */
    RequestDecoder drawRequest() {
        if (hasAuctionOrders && random.nextInt(3) == 0) {
            return drawAuctionOrder();
        }
        int percentile = enteredOrders.isEmpty() ? 0 : random.nextInt(100);
        long symbol = Choices.pick(random, symbols);
        if (percentile < 42) {
            return drawLimitOrder(symbol, random.nextInt(-12, 3), TimeInForce.DAY);
        } else if (percentile < 50) {
            return drawOrderWithFlags(symbol);
        } else if (percentile < 70) {
            return createCancel(drawRecentOrder(), random.nextInt(3) == 0 ? drawQuantity() : 0);
        } else if (percentile < 82) {
            return drawReplace(drawRecentOrder());
        } else if (percentile < 90) {
            return drawLimitOrder(symbol, random.nextInt(12), random.nextBoolean() ? TimeInForce.IOC : TimeInForce.FOK);
        } else if (percentile < 93) {
            return finishRequest(startRequest(Action.ENTER, symbol)
                    .side(drawSide())
                    .quantity(3 * drawQuantity())
                    .orderType(OrderType.MARKET));
        } else if (percentile < 97) {
            return Choices.pick(random, getRecentRequests(RECENT_REQUEST_COUNT));
        } else if (percentile < 98) {
            return createMassCancel(random.nextBoolean() ? symbol : Symbols.ALL);
        }
        return createLimitOrder(
                random.nextBoolean() ? symbol : UNLISTED_SYMBOL, Side.BUY, 0, MID_PRICE, TimeInForce.DAY);
    }

    /** Draws an order that is too far from the mid price to trade with a limit order. */
    RequestDecoder drawRestingOrder() {
        return drawLimitOrder(symbols.get(0), random.nextInt(-40, -20), TimeInForce.DAY);
    }

    /** Draws an order whose price reaches those of {@link #drawRestingOrder}. */
    RequestDecoder drawSweep() {
        Side side = drawSide();
        int price = MID_PRICE + TICK * random.nextInt(20, 41) * (side == Side.BUY ? 1 : -1);
        TimeInForce timeInForce = Choices.pick(random, List.of(TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK));
        return createLimitOrder(symbols.get(0), side, drawQuantity() * random.nextInt(1, 200), price, timeInForce);
    }

    /** Draws marketable orders, and then a whole, partial or mass cancel of each. */
    List<RequestDecoder> drawCanceledOrders() {
        List<RequestDecoder> requests = new ArrayList<>();
        for (long symbol : symbols) {
            RequestDecoder order = drawLimitOrder(symbol, 12, TimeInForce.DAY);
            requests.add(order);
            requests.add(random.nextInt(4) == 0 ? createMassCancel(symbol) : createCancel(order, random.nextInt(2)));
        }
        return requests;
    }

    private RequestDecoder drawLimitOrder(long symbol, int ticksThroughMid, TimeInForce timeInForce) {
        Side side = drawSide();
        int price = MID_PRICE + TICK * (side == Side.BUY ? ticksThroughMid : -ticksThroughMid);
        return createLimitOrder(symbol, side, drawQuantity(), price, timeInForce);
    }

    /** Draws a day order in the first symbol that crosses most others of its kind. */
    RequestDecoder drawCrossingOrder() {
        return drawLimitOrder(symbols.get(0), random.nextInt(-1, 8), TimeInForce.DAY);
    }

    private RequestDecoder drawAuctionOrder() {
        long symbol = Choices.pick(random, symbols);
        if (random.nextInt(3) == 0) {
            int price = MID_PRICE + TICK * random.nextInt(-5, 6);
            return createLimitOrder(
                    symbol,
                    drawSide(),
                    ATTRIBUTED_QUANTITY,
                    price,
                    random.nextInt(4) == 0 ? TimeInForce.IOC : TimeInForce.DAY);
        }
        TimeInForce timeInForce =
                Choices.pick(random, List.of(TimeInForce.DAY, TimeInForce.ON_OPEN, TimeInForce.ON_CLOSE));
        if (random.nextInt(4) > 0) {
            return drawLimitOrder(symbol, random.nextInt(-3, 12), timeInForce);
        }
        return finishRequest(startRequest(Action.ENTER, symbol)
                .side(drawSide())
                .quantity(drawQuantity())
                .orderType(OrderType.MARKET)
                .timeInForce(timeInForce));
    }

    private RequestDecoder drawOrderWithFlags(long symbol) {
        return finishRequest(startRequest(Action.ENTER, symbol)
                .side(drawSide())
                .quantity(drawQuantity())
                .price(MID_PRICE + TICK * random.nextInt(-5, 6))
                .timeInForce(random.nextInt(4) == 0 ? TimeInForce.FOK : TimeInForce.DAY)
                .flags((short) random.nextInt(1, OrderFlags.ALL + 1)));
    }

    private RequestDecoder drawReplace(RequestDecoder order) {
        return finishRequest(startRequest(Action.REPLACE, order.symbol())
                .firstOrderId(order.orderId())
                .quantity(drawQuantity())
                .price(order.price() + TICK * random.nextInt(-2, 3)));
    }

    private RequestDecoder drawRecentOrder() {
        return Choices.pick(random, getSuffix(enteredOrders, RECENT_REQUEST_COUNT));
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private int drawQuantity() {
        return random.nextInt(1, 500);
    }

    private RequestEncoder startRequest(Action action, long symbol) {
        return new RequestEncoder()
                .wrap(new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]), 0)
                .action(action)
                .symbol(symbol)
                .orderId(action == Action.CANCEL ? 0 : requestsWithOrderId.size() + 1);
    }

    private RequestDecoder finishRequest(RequestEncoder encoder) {
        RequestDecoder request = new RequestDecoder().wrap(encoder.buffer(), 0);
        if (request.action() != Action.CANCEL) {
            requestsWithOrderId.add(request);
        }
        if (request.action() == Action.ENTER) {
            enteredOrders.add(request);
        }
        return request;
    }

    private static List<RequestDecoder> getSuffix(List<RequestDecoder> requests, int count) {
        return requests.subList(Math.max(0, requests.size() - count), requests.size());
    }
}
