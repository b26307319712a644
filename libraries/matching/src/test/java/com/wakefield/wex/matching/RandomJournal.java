package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LinkProgressInputEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.MarkInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.OperatorCancel;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.SessionRules;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Writes a seeded journal. The seed also chooses the book's shape and how often a field is invalid. */
final class RandomJournal {
    static final int LOW_OPEN_ORDER_LIMIT = 20;
    private static final int[] SESSIONS = {1, 2, 700, MarketRules.MAX_SESSION};
    private static final int[] BOUNDARY_VALUES = {
        Integer.MIN_VALUE,
        -1,
        0,
        1,
        9_999,
        10_000,
        10_001,
        MarketRules.MAX_QUANTITY,
        MarketRules.MAX_QUANTITY + 1,
        Prices.MAX_PRICE,
        Prices.MAX_PRICE + 100,
        Integer.MAX_VALUE
    };

    private final SplittableRandom random;
    private final SplittableRandom attributeRandom;
    private final int attributeInterval;
    private final InputWriter inputs;
    private final int sessionCount;
    private final int symbolCount;
    private final int middlePrice;
    private final int priceRange;
    private final int invalidFieldInterval;
    private final int massCancelInterval;
    private final int crossingInterval;
    private final int maxOpenOrdersPerSession;
    private final long orderIdStride;
    private final boolean hasProtections;
    private boolean hasAuctions;
    private boolean hasBands;
    private int hiddenInterval;
    private int auctionRulesVersion = MarketRules.VERSION;
    private long timerNs;
    private final Map<Integer, Integer> loginNumbers = new HashMap<>();
    private final List<Target> targets = new ArrayList<>();
    private long orderId;

    RandomJournal(SplittableRandom random, InputHandler handler, boolean hasProtections) {
        this.hasProtections = hasProtections;
        this.random = random;
        inputs = new InputWriter(handler);
        sessionCount = chooseValue(1, 2, SESSIONS.length);
        symbolCount = chooseValue(1, 2, 9);
        middlePrice = chooseValue(100, 10_000, 500_000, 1_000_000_000, Prices.MAX_PRICE);
        priceRange = chooseValue(300, 30_000, 1_000_000_000);
        invalidFieldInterval = chooseValue(15, 500);
        massCancelInterval = chooseValue(50, 1_500);
        crossingInterval = chooseValue(2, 30);
        orderIdStride = 1L << chooseValue(0, 4, 32, 46);
        maxOpenOrdersPerSession = chooseValue(LOW_OPEN_ORDER_LIMIT, 1_000_000, 1_000_000);
        attributeRandom = new SplittableRandom(31L * middlePrice + priceRange + orderIdStride + symbolCount);
        attributeInterval = 1 + attributeRandom.nextInt(10);
        inputs.startDay(
                chooseValue(MarketRules.MIN_VERSION, 2, MarketRules.VERSION, MarketRules.VERSION),
                maxOpenOrdersPerSession);
        inputs.listSymbol(chooseSymbol());
        logIn();
    }

    /** Rests {@code orderCount} orders, of other sessions in another symbol, that no later input touches. */
    void writeBackgroundOrders(int orderCount) {
        long symbol = Symbols.encode("IDLE");
        inputs.listSymbol(symbol);
        IntStream.rangeClosed(1, orderCount).forEach(id -> {
            int session = 1_000 + id / LOW_OPEN_ORDER_LIMIT;
            inputs.addSession(session);
            inputs.sendRequest(
                    session,
                    Action.ENTER,
                    symbol,
                    request -> request.orderId(id).side(Side.BUY).price(1).quantity(1));
        });
    }

    /** Adds the inputs of auctions, and the orders for them, to all that follows. */
    void enableAuctions() {
        hasAuctions = true;
        inputs.send(ControlInputs.encodePartitionRules(drawPartitionRules()));
        for (long symbol = 1; symbol <= symbolCount; symbol += 2) {
            inputs.send(ControlInputs.encodeSymbolRules(symbol, middlePrice, 0));
        }
    }

    /** Call this after {@link #enableAuctions}, and never lower the version after an order. */
    void setRulesVersion(int version) {
        auctionRulesVersion = version;
        inputs.send(ControlInputs.encodePartitionRules(drawPartitionRules()));
    }

    /** Call this after {@link #enableAuctions}. */
    void enableBands() {
        hasBands = true;
        for (long symbol = 1; symbol <= symbolCount; symbol++) {
            inputs.send(ControlInputs.encodeSymbolRules(symbol, middlePrice, 0, HaltReason.NONE, drawTier()));
        }
    }

    /** Adds reserve and hidden orders, and minimum quantities. */
    void enableHiddenOrders() {
        hiddenInterval = chooseValue(2, 4, 30);
    }

    private Attributes drawQuantityAttributes(boolean isIoc) {
        Attributes attributes = occursOnceIn(4) ? drawAttributes() : Attributes.NONE;
        if (isIoc || isFieldInvalid()) {
            attributes = attributes.withMinQuantity(chooseValue(0, 1, 50, 100, 250, 1_000));
        }
        return attributes.withDisplayQuantity(isFieldInvalid() ? 99 : chooseValue(0, 0, 100, 100, 130, 400));
    }

    private int drawTier() {
        return hasBands ? chooseValue(0, 1, 1, 2, 2) : 0;
    }

    private DirectBuffer drawBandInput() {
        timerNs += chooseValue(1_000_000, 30_000_000);
        return switch (random.nextInt(30)) {
            case 0 ->
                new VolatilityRules(
                                chooseValue(50, 5_000),
                                chooseValue(0, 100),
                                chooseValue(20, 500),
                                chooseValue(1, 100),
                                !occursOnceIn(4))
                        .encodeInput();
            case 1 -> ControlInputs.encodeReferencePrice(chooseSymbol(), choosePrice(Side.BUY));
            case 2, 3, 4 ->
                ControlInputs.encodeSymbolRules(
                        chooseSymbol(), middlePrice, chooseValue(0, 0, 500), HaltReason.NONE, drawTier());
            case 5, 6 -> ControlInputs.encodeMarketHours(true);
            case 7 -> ControlInputs.encodeShortSaleRestriction(random.nextInt(10 * symbolCount));
            case 8 -> ControlInputs.encodeShortSaleLift(random.nextInt(10 * symbolCount));
            default -> AuctionInputs.encodeTimer(timerNs);
        };
    }

    /** Prices near a band, and often exactly at it, cause limit states. */
    private int chooseBandPrice() {
        long price = middlePrice + (long) middlePrice * chooseValue(-20, -10, -5, -2, 0, 2, 5, 10, 20) / 100;
        return Prices.roundDown((int) Math.min(Prices.MAX_PRICE, price));
    }

    void writeInput() {
        if (hasBands && occursOnceIn(8)) {
            inputs.send(drawBandInput());
        } else if (hasAuctions && occursOnceIn(10)) {
            inputs.send(drawAuctionInput());
        } else if (hasProtections && occursOnceIn(40)) {
            inputs.send(drawControlInput());
        } else if (occursOnceIn(2_000)) {
            inputs.send(ControlInputs.encodePartitionRules(drawPartitionRules()));
        } else if (occursOnceIn(5_000)) {
            writeLargeMassCancels();
        } else if (occursOnceIn(10)) {
            inputs.advanceClock(chooseValue(-50_000_000, 1_000_000, 30_000_000, Integer.MAX_VALUE));
        } else if (occursOnceIn(100)) {
            logIn();
        } else if (occursOnceIn(50)) {
            inputs.listSymbol(chooseSymbol());
        } else if (occursOnceIn(100)) {
            inputs.continueMassCancel();
        } else if (occursOnceIn(100)) {
            inputs.send(new LinkProgressInputEncoder(), input -> input.linkId(random.nextLong()));
        } else {
            writeOrderInput(chooseAction());
        }
    }

    void writeBreak(TradeBreak tradeBreak) {
        inputs.send(tradeBreak.encodeInput());
    }

    void writeMark() {
        int session = chooseSession();
        inputs.send(
                new MarkInputEncoder(),
                input -> input.session(session)
                        .loginNumber(loginNumbers.getOrDefault(session, 0) - random.nextInt(2))
                        .highestOrderId(orderId + random.nextInt(-2, 10) * orderIdStride));
    }

    /** Rests more orders than a step removes, and starts overlapping mass cancels, which later inputs then meet. */
    private void writeLargeMassCancels() {
        int orderCount = random.nextInt(5, 15) * MarketRules.MASS_CANCEL_STEP_SIZE;
        for (int count = 0; count < orderCount; count++) {
            writeOrderInput(Action.ENTER);
        }
        for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
            writeOrderInput(Action.MASS_CANCEL);
        }
    }

    private void writeOrderInput(Action action) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Requests.allocateInput(input);
        encodeOrderInput(input, action);
        if (action == Action.ENTER && hiddenInterval > 0 && occursOnceIn(hiddenInterval)) {
            short timeInForce = new Frame()
                    .wrap(frame, 0)
                    .decode(new OrderInputDecoder())
                    .request()
                    .timeInForceRaw();
            drawQuantityAttributes(timeInForce == TimeInForce.IOC.value()).setAsPayload(input);
        } else if (action == Action.ENTER && attributeRandom.nextInt(attributeInterval) == 0) {
            drawAttributes().setAsPayload(input);
        }
        inputs.send(frame);
    }

    private Attributes drawAttributes() {
        return Attributes.NONE
                .withShortSale(ShortSale.values()[attributeRandom.nextInt(4) == 0 ? attributeRandom.nextInt(3) : 0])
                .withCapacity(Capacity.values()[attributeRandom.nextInt(Capacity.values().length)])
                .withAccount(drawText(Attribute.ACCOUNT))
                .withTag(drawText(Attribute.TAG));
    }

    private String drawText(Attribute attribute) {
        return Character.toString(attributeRandom.nextInt('a', 'c'))
                .repeat(attributeRandom.nextInt(attribute.getMaxLength() + 1));
    }

    private PartitionRules drawPartitionRules() {
        return new PartitionRules(
                hasAuctions ? auctionRulesVersion : chooseValue(2, MarketRules.VERSION, MarketRules.VERSION),
                maxOpenOrdersPerSession,
                chooseValue(50, 2_000, 1_000_000, 1_000_000),
                chooseValue(1, 4, 40, 2_000));
    }

    /** Restrictions are lifted more often than they are imposed, so that books still grow. */
    private OperatorCancel drawOperatorCancel(boolean isForMember) {
        if (isForMember || targets.isEmpty()) {
            return OperatorCancel.forMember(chooseValue(1, 2), random.nextInt(symbolCount + 2));
        }
        Target target = targets.get(targets.size() - 1 - random.nextInt(Math.min(targets.size(), 20)));
        return OperatorCancel.forOrder(target.session(), target.firstOrderId(), target.symbol());
    }

    private DirectBuffer drawControlInput() {
        int session = chooseSession();
        boolean cancelsOrders = occursOnceIn(massCancelInterval / 25);
        return switch (random.nextInt(11)) {
            case 0 -> ControlInputs.encodeSymbolRules(chooseSymbol(), middlePrice, chooseValue(0, 0, 3, 333, 10_000));
            case 1 -> ControlInputs.encodeSessionRules(session, drawSessionRules());
            case 2 -> ControlInputs.encodeMarketHours(!cancelsOrders);
            case 3 -> ControlInputs.encodeHalt(random.nextInt(symbolCount + 2), occursOnceIn(6));
            case 4 -> ControlInputs.encodeKillSwitch(chooseValue(1, 2), cancelsOrders);
            case 5 ->
                ControlInputs.encodeDisconnect(
                        session, loginNumbers.getOrDefault(session, 0) - (cancelsOrders ? 0 : 1), session % 2 == 0);
            case 6 -> ControlInputs.encodeAudit(random.nextLong(), "operator", "halt");
            case 7 ->
                ControlInputs.encodeReferencePrice(random.nextInt(symbolCount + 2), middlePrice - random.nextInt(100));
            case 8 -> ControlInputs.encodeDelisting(random.nextInt(symbolCount + 2), occursOnceIn(10));
            case 9 -> drawOperatorCancel(cancelsOrders).encodeInput();
            default -> ControlInputs.encodeRecovery(cancelsOrders ? random.nextInt(10) : 0);
        };
    }

    private DirectBuffer drawAuctionInput() {
        long symbol = random.nextInt(symbolCount + 1);
        timerNs += chooseValue(-1_000_000, 1_000_000, 400_000_000);
        return switch (random.nextInt(60)) {
            case 0, 1 -> AuctionInputs.encodePreOpen();
            case 2, 3, 4, 5, 6 -> ControlInputs.encodeMarketHours(true);
            case 7 -> ControlInputs.encodeMarketHours(false);
            case 8, 9 -> AuctionInputs.encodeHalt(symbol, HaltReason.fromCode(random.nextInt(4)));
            case 10, 11, 12, 13, 14, 15, 16, 17, 18, 19 ->
                AuctionInputs.encodeResumption(symbol, chooseValue(0, 1, 1_000));
            case 21, 22, 23 ->
                ControlInputs.encodeSymbolRules(chooseSymbol(), middlePrice, 0, HaltReason.NEW_ISSUE, drawTier());
            case 20 -> AuctionInputs.encodeRules(new AuctionRules(chooseValue(1, 1_000, 10_000), chooseValue(1, 500)));
            default -> occursOnceIn(3) ? AuctionInputs.encodeTimer(timerNs) : AuctionInputs.encodeStep();
        };
    }

    private SessionRules drawSessionRules() {
        return new SessionRules(
                chooseValue(1, 2),
                chooseValue(0, 0, 250),
                (long) middlePrice * chooseValue(0, 0, 100),
                SelfTradePrevention.get((short) chooseValue(0, 0, 1, 2, 3)));
    }

    private void logIn() {
        int session = chooseSession();
        int loginNumber = Math.max(1, loginNumbers.getOrDefault(session, 0) + random.nextInt(-1, 3));
        if (!loginNumbers.containsKey(session) && !(hasProtections && occursOnceIn(2))) {
            inputs.send(ControlInputs.encodeSessionRules(session, SessionRules.createUnlimited(100 + session)));
        }
        if (attributeRandom.nextBoolean()) {
            inputs.send(ControlInputs.encodeMemberName(session, drawText(Attribute.CONTRA_MEMBER)));
        }
        loginNumbers.merge(session, loginNumber, Math::max);
        long highestSentOrderId = occursOnceIn(2) ? 0 : orderId + random.nextInt(-2, 10) * orderIdStride;
        inputs.send(
                new LoginInputEncoder(),
                input -> input.session(session)
                        .loginNumber(loginNumber)
                        .loginToken(random.nextLong())
                        .highestSentOrderId(highestSentOrderId));
    }

    private void encodeOrderInput(OrderInputEncoder input, Action action) {
        orderId += orderIdStride;
        Target target = new Target(chooseSession(), chooseSymbol(), orderId, occursOnceIn(2) ? Side.BUY : Side.SELL);
        if (action == Action.ENTER) {
            targets.add(target);
        } else if (!targets.isEmpty()) {
            target = targets.get(targets.size() - 1 - random.nextInt(Math.min(targets.size(), chooseValue(5, 5_000))));
        }
        if (action == Action.REPLACE && occursOnceIn(3)) {
            // Later requests name the order by this replace's ID too.
            targets.add(new Target(target.session(), target.symbol(), orderId, target.side()));
        }
        input.session(isFieldInvalid() ? chooseSession() : target.session())
                .loginNumber(
                        loginNumbers.getOrDefault(target.session(), 0) + (isFieldInvalid() ? chooseValue(-1, 1) : 0))
                .queuedUs(random.nextInt(5_000))
                .knownDuplicate(Booleans.encode(isFieldInvalid()))
                .expired(Booleans.encode(isFieldInvalid()))
                .highestSentOrderId(occursOnceIn(2) ? 0 : orderId + random.nextInt(-1, 3) * orderIdStride)
                .firstLoginNumber(
                        occursOnceIn(2)
                                ? 0
                                : loginNumbers.getOrDefault(target.session(), 0) - chooseValue(-1, 0, 0, 3, 80));
        encodeRequest(input.request().action(action), action, target);
    }

    private void encodeRequest(RequestEncoder request, Action action, Target target) {
        boolean isCancel = action == Action.CANCEL;
        long symbol = action == Action.MASS_CANCEL && occursOnceIn(2) ? Symbols.ALL : target.symbol();
        long validOrderId = isCancel && !occursOnceIn(20) ? 0 : orderId;
        boolean isMarket = occursOnceIn(40);
        request.requestId(random.nextLong())
                .orderId(
                        isFieldInvalid() || (action == Action.MASS_CANCEL && occursOnceIn(4))
                                ? random.nextLong(-2, orderId)
                                : validOrderId)
                .firstOrderId(isFieldInvalid() ? random.nextLong() : target.firstOrderId())
                .symbol(isFieldInvalid() ? random.nextInt(symbolCount + 2) : symbol)
                .side(target.side())
                .orderType(isMarket ? OrderType.MARKET : OrderType.LIMIT)
                .timeInForce(occursOnceIn(6) ? TimeInForce.get((short) chooseValue(1, 2)) : TimeInForce.DAY)
                .price(corruptValue(isMarket ? 0 : choosePrice(target.side())))
                .quantity(corruptValue(isCancel && occursOnceIn(2) ? 0 : chooseValue(1, 50, 100, 100, 250, 1_000)));
        if (hasAuctions && occursOnceIn(4)) {
            request.timeInForce(occursOnceIn(2) ? TimeInForce.ON_OPEN : TimeInForce.ON_CLOSE);
        }
        if (hasProtections && occursOnceIn(3)) {
            boolean coversAllSessions = action == Action.MASS_CANCEL && orderId % 2 == 0;
            request.flags(
                    (short) (random.nextInt(OrderFlags.ALL + 1) | (coversAllSessions ? OrderFlags.ALL_SESSIONS : 0)));
        }
        if (action == Action.MASS_CANCEL && orderId % 3 == 0) {
            request.flags((short) SideMasks.encodeFlags(1 + Math.floorMod(orderId / 3, SideMasks.ALL - 1)));
        }
        if (isFieldInvalid()) {
            int fieldOffset = random.nextInt(RequestEncoder.sideEncodingOffset(), RequestEncoder.ENCODED_LENGTH);
            request.buffer().putByte(request.offset() + fieldOffset, (byte) chooseValue(0, 2, 3, 128, 254, 255));
        }
    }

    private Action chooseAction() {
        if (occursOnceIn(massCancelInterval)) {
            return Action.MASS_CANCEL;
        }
        return switch (random.nextInt(5)) {
            case 0 -> Action.CANCEL;
            case 1 -> Action.REPLACE;
            default -> Action.ENTER;
        };
    }

    private int choosePrice(Side side) {
        if (hasBands && occursOnceIn(3)) {
            return chooseBandPrice();
        }
        long distance = random.nextInt(priceRange);
        boolean isBelowMiddle = (side == Side.BUY) != occursOnceIn(crossingInterval);
        int price = (int) Math.max(1, Math.min(Prices.MAX_PRICE, middlePrice + (isBelowMiddle ? -distance : distance)));
        return price - price % Prices.getTickSize(price);
    }

    private int chooseSession() {
        return SESSIONS[random.nextInt(sessionCount)];
    }

    private long chooseSymbol() {
        return 1 + random.nextInt(symbolCount);
    }

    private int corruptValue(int value) {
        return isFieldInvalid() ? chooseValue(BOUNDARY_VALUES) : value;
    }

    private boolean isFieldInvalid() {
        return occursOnceIn(invalidFieldInterval);
    }

    private boolean occursOnceIn(int interval) {
        return random.nextInt(interval) == 0;
    }

    private int chooseValue(int... values) {
        return values[random.nextInt(values.length)];
    }

    private record Target(int session, long symbol, long firstOrderId, Side side) {}
}
