package com.wakefield.wex.checker.reference;

import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One symbol's book, written for clarity. Its actions take requests that have passed validation. */
public final class ReferenceBook {
    // The symbol's rules, which the partition sets.
    int collarBasisPoints;

    final ReferenceTrades trades = new ReferenceTrades();
    final ReferenceVolatility volatility = new ReferenceVolatility(this);
    final ReferenceShortSales shortSales = new ReferenceShortSales(this);

    private final long symbol;
    private final Reporter reporter;
    private final ReferenceSide bids = new ReferenceSide(Side.BUY);
    private final ReferenceSide offers = new ReferenceSide(Side.SELL);
    private final ReferenceOpenOrders openOrders = new ReferenceOpenOrders();
    private MarketStatus status;
    private HaltReason haltReason = HaltReason.NONE;
    private long symbolSequence;

    /** Creates a book outside any partition. The report fields that a partition assigns are then meaningless. */
    public ReferenceBook(long symbol, ReportListener listener) {
        this(symbol, 0, MarketStatus.OPEN, new Reporter(listener));
    }

    ReferenceBook(long symbol, int referencePrice, MarketStatus status, Reporter reporter) {
        this.symbol = symbol;
        trades.setReferencePrice(referencePrice);
        this.status = status;
        this.reporter = reporter;
    }

    public long getSymbol() {
        return symbol;
    }

    public long getSymbolSequence() {
        return symbolSequence;
    }

    /** Returns the highest price that the bands allow a buy, or the lowest that they allow a sell, or 0. */
    public int getBand(Side side) {
        return volatility.getBand(side);
    }

    public boolean isShortSaleRestricted() {
        return shortSales.isRestricted();
    }

    /** Returns the best displayed price, or 0. */
    int getBestPrice(Side side) {
        return getLevelsByPrice(side).isEmpty()
                ? 0
                : getLevelsByPrice(side).get(0).getPrice();
    }

    Stream<ReferenceOrder> listBestOrders(Side side) {
        return getSide(side).listBestOrders();
    }

    /** Counts an event that has no report. */
    void recordEvent() {
        symbolSequence++;
    }

    void recordRecovery(int recoveryNumber) {
        moveSequence(recoveryNumber);
        symbolSequence++;
    }

    /** Makes the status so far that of the listing, which is no event. */
    void resetSequence() {
        symbolSequence = 0;
    }

    void moveSequence(int recoveryNumber) {
        symbolSequence = Recoveries.moveCounter(symbolSequence, recoveryNumber);
    }

    public MarketStatus getStatus() {
        return status;
    }

    public HaltReason getHaltReason() {
        return haltReason;
    }

    /** Returns whether the book is between the first and the last report of an auction, which no feed may show. */
    public boolean isInAuction() {
        return reporter.auctionBook == this;
    }

    boolean isCollecting() {
        return status == MarketStatus.PRE_OPEN || status == MarketStatus.REOPENING;
    }

    /** Returns whether an order with {@code timeInForce} rests without trading on arrival. */
    boolean collectsOrder(TimeInForce timeInForce) {
        return isCollecting() || timeInForce == TimeInForce.ON_OPEN || timeInForce == TimeInForce.ON_CLOSE;
    }

    List<ReferenceOrder> listOrders() {
        return openOrders.listOrders();
    }

    public int getLastTradePrice() {
        return trades.getLastPrice();
    }

    public int getLastTradeQuantity() {
        return trades.getLastQuantity();
    }

    public long getVolume() {
        return trades.getVolume();
    }

    public long getTradeCount() {
        return trades.getCount();
    }

    /** Returns a live view of the levels of {@code side}, best price first. */
    public Collection<ReferenceLevel> getLevels(Side side) {
        return getLevelsByPrice(side);
    }

    /** Returns the {@link BookDigest} of the totals and the best {@code depth} levels of each side. */
    public long computeDigest(int depth) {
        return BookDigest.hashTotals(getLastTradePrice(), getLastTradeQuantity(), getVolume(), getTradeCount())
                + hashLevels(Side.BUY, depth)
                + hashLevels(Side.SELL, depth);
    }

    public boolean isOpen(int session, long firstOrderId) {
        return openOrders.findByFirstId(session, firstOrderId) != null;
    }

    /** Enters an order. {@code price} is 0 for a market order. */
    public void enterOrder(
            int session, long orderId, Side side, int quantity, int price, TimeInForce timeInForce, int flags) {
        enterOrder(new ReferenceOrder(session, orderId, side, price, quantity, flags), timeInForce);
    }

    /** Like the other overload, for an order that has attributes and no flags. */
    public void enterOrder(
            int session,
            long orderId,
            Side side,
            int quantity,
            int price,
            TimeInForce timeInForce,
            Attributes attributes) {
        ReferenceOrder order = new ReferenceOrder(session, orderId, side, price, quantity, OrderFlags.NONE);
        order.attributes = attributes;
        enterOrder(order, timeInForce);
    }

    void enterOrder(ReferenceOrder order, TimeInForce timeInForce) {
        int price = order.price;
        order.exchangeOrderId = reporter.assignExchangeOrderId();
        symbolSequence++;
        beginEvent(ReportType.ACCEPTED, order, order.openQuantity);
        reporter.sendReport(order.attributes);

        if (collectsOrder(timeInForce)) {
            order.timeInForce = timeInForce;
            addRestingOrder(order);
            return;
        }
        IntPredicate acceptsPrice = getAcceptedPrices(order);
        Reason stopReason = getStopReason(order);
        int minQuantity = order.attributes.getMinQuantity();
        Reason cancelReason = minQuantity > 0 ? findShortfallReason(order, minQuantity) : Reason.NONE;
        if (timeInForce == TimeInForce.FOK) {
            cancelReason = findKillReason(order, acceptsPrice);
        }
        if (cancelReason == Reason.NONE) {
            matchOrder(order, acceptsPrice);
            ReferenceOrder next = getOppositeSide(order).findFirstOrder();
            boolean isStopped = next != null && isStoppedAt(order, next.price);
            cancelReason = isStopped ? stopReason : Reason.UNFILLED_REMAINDER;
        }
        if (order.openQuantity == 0) {
            return;
        }
        if (timeInForce == TimeInForce.DAY && price != 0) {
            addRestingOrder(order);
        } else {
            cancelIncomingOrder(order, cancelReason);
        }
    }

    /** Reduces an open order to {@code totalQuantity}, earlier fills included. */
    public void cancelOrder(int session, long firstOrderId, int totalQuantity, Reason reason) {
        ReferenceOrder order = getOrder(session, firstOrderId);
        int openQuantity = Math.min(order.openQuantity, Math.max(0, totalQuantity - order.filledQuantity));
        int removedQuantity = order.openQuantity - openQuantity;
        reduceRestingOrder(order, removedQuantity);
        reportCanceled(order, removedQuantity, reason);
    }

    /** Gives an open order a new ID, price and total quantity. */
    public void replaceOrder(int session, long firstOrderId, long orderId, int totalQuantity, int price) {
        ReferenceOrder order = getOrder(session, firstOrderId);
        int openQuantity = Math.max(0, totalQuantity - order.filledQuantity);
        boolean losesPriority = openQuantity > 0 && (price != order.price || openQuantity > order.openQuantity);
        reduceRestingOrder(order, losesPriority ? order.openQuantity : order.openQuantity - openQuantity);

        long previousOrderId = order.orderId;
        openOrders.setLatestId(order, orderId);
        order.price = price;
        order.openQuantity = openQuantity;
        if (losesPriority) {
            order.exchangeOrderId = reporter.assignExchangeOrderId();
        }
        symbolSequence++;
        beginEvent(ReportType.REPLACED, order, totalQuantity).previousOrderId(previousOrderId);
        reporter.sendReport(order.attributes);

        if (losesPriority) {
            if (!collectsOrder(order.timeInForce)) {
                matchOrder(order, order::acceptsPrice);
            }
            if (order.openQuantity > 0) {
                addRestingOrder(order);
            }
        }
    }

    ReferenceOrder getOrder(int session, long firstOrderId) {
        return Objects.requireNonNull(openOrders.findByFirstId(session, firstOrderId));
    }

    /** Returns the open order of {@code session} that a replace has last given {@code orderId}, if any. */
    Optional<ReferenceOrder> findByLatestId(int session, long orderId) {
        return Optional.ofNullable(openOrders.findByLatestId(session, orderId));
    }

    /** Returns the lowest first ID among the open orders of {@code session}, or 0. */
    long getLowestFirstOrderId(int session, long afterId, Predicate<ReferenceOrder> filter) {
        return openOrders.getLowestFirstId(session, afterId, filter);
    }

    void setStatus(MarketStatus newStatus, HaltReason newReason) {
        if (newStatus != status || newReason != haltReason) {
            status = newStatus;
            haltReason = newReason;
            symbolSequence++;
        }
        volatility.onStatus();
    }

    /** Returns the prices that the collar now allows an order of {@code side}. */
    IntPredicate getCollar(Side side) {
        long center = trades.getCenterPrice();
        long direction = side == Side.BUY ? 1 : -1;
        return price -> collarBasisPoints == 0 || direction * (price - center) * 10_000 <= center * collarBasisPoints;
    }

    /** Returns whether the best opposite order is within the price, or for a market order the collar, of an order. */
    boolean isReachedBy(ReferenceOrder incoming) {
        ReferenceOrder first = getOppositeSide(incoming).findFirstOrder();
        return first != null && getAcceptedPrices(incoming).test(first.price);
    }

    /**
     * Returns whether {@code incoming} accepts the price of a level behind the first {@code levelCount}, and those hold
     * less than {@code quantity}.
     */
    boolean needsMoreLevels(ReferenceOrder incoming, long quantity, int levelCount) {
        List<ReferenceLevel> levels = getOppositeLevels(incoming).stream()
                .takeWhile(level -> incoming.acceptsPrice(level.getPrice()))
                .limit(levelCount + 1L)
                .toList();
        return levels.size() > levelCount
                && levels.stream()
                                .limit(levelCount)
                                .mapToLong(ReferenceLevel::getQuantity)
                                .sum()
                        < quantity;
    }

    SweepPlan planSweep(ReferenceOrder incoming, int quantity, int sweepLimit) {
        SweepPlan plan = new SweepPlan(quantity, sweepLimit);
        Integer nextPrice = getOppositeSide(incoming)
                .visitPositions(
                        getAcceptedPrices(incoming)::test,
                        (position, renewals) -> MassCancel.findCovering(position.order(), this, reporter) != null
                                ? plan.addCoveredOrder(position.order())
                                : plan.addPosition(position, findPrevention(position.order(), incoming), renewals));
        plan.stopsAtProtection = nextPrice != null && isStoppedAt(incoming, nextPrice);
        reporter.recordSweepDepth(plan.coveredOrders.size() + plan.otherOrders.size());
        return plan;
    }

    /**
     * Returns whether a protection is named as the reason that {@code incoming} has not traded from {@code price} on.
     */
    private boolean isStoppedAt(ReferenceOrder incoming, int price) {
        ReferenceLevels levels = getOppositeLevels(incoming);
        Integer shownPrice = reporter.rules.version() < 5 || levels.findLevel(price) != null
                ? Integer.valueOf(price)
                : levels.findNextPrice(price);
        return shownPrice != null && incoming.acceptsPrice(shownPrice);
    }

    private IntPredicate getAcceptedPrices(ReferenceOrder incoming) {
        IntPredicate ownPrices = incoming.price == 0 ? getCollar(incoming.side) : incoming::acceptsPrice;
        return ownPrices.and(price -> volatility.allowsPrice(incoming.side, price));
    }

    /** Returns the protection that stops {@code incoming} first: a band, if the next price beyond it is acceptable. */
    private Reason getStopReason(ReferenceOrder incoming) {
        int band = getBand(incoming.side);
        int nextPrice = incoming.side == Side.BUY ? band + Prices.getTickSize(band) : Prices.roundDown(band - 1);
        boolean isBandFirst =
                band != 0 && (incoming.price != 0 || getCollar(incoming.side).test(nextPrice));
        return isBandFirst ? Reason.PRICE_BAND : Reason.PRICE_COLLAR;
    }

    /** Returns why a fill-or-kill order cannot fill completely, or {@link Reason#NONE}. */
    private Reason findKillReason(ReferenceOrder incoming, IntPredicate acceptsPrice) {
        if (getOppositeSide(incoming).hasHiddenShares()) {
            return findShortfallReason(incoming, incoming.openQuantity);
        }
        long quantity = 0;
        long orderCount = 0;
        int levelCount = 0;
        for (ReferenceLevel level : getOppositeLevels(incoming)) {
            if (!incoming.acceptsPrice(level.getPrice())) {
                break;
            }
            reporter.recordSweepDepth(++levelCount);
            quantity += level.quantity;
            orderCount += level.getOrderCount();
            if (quantity >= incoming.openQuantity) {
                return acceptsPrice.test(level.getPrice())
                        ? findShortfallReason(incoming, incoming.openQuantity)
                        : getStopReason(incoming);
            }
            if (orderCount > reporter.rules.maxSweepOrders()) {
                return Reason.SWEEP_LIMIT;
            }
        }
        return Reason.UNFILLED_REMAINDER;
    }

    /** Returns why {@code incoming} cannot trade {@code quantity} shares at once, or {@link Reason#NONE}. */
    private Reason findShortfallReason(ReferenceOrder incoming, int quantity) {
        SweepPlan plan = planSweep(incoming, quantity, reporter.rules.maxSweepOrders());
        return plan.getShortfallReason(getStopReason(incoming));
    }

    private void matchOrder(ReferenceOrder incoming, IntPredicate acceptsPrice) {
        for (int reachedCount = 1; incoming.openQuantity > 0; reachedCount++) {
            ReferenceOrder resting = getOppositeSide(incoming).findFirstOrder();
            if (resting == null || !acceptsPrice.test(resting.price)) {
                return;
            }
            if (reachedCount > reporter.rules.maxSweepOrders()) {
                cancelIncomingOrder(incoming, Reason.SWEEP_LIMIT);
                return;
            }
            reporter.recordSweepDepth(reachedCount);
            switch (findPrevention(resting, incoming)) {
                case CANCEL_NEWEST -> cancelIncomingOrder(incoming, Reason.SELF_TRADE);
                case CANCEL_OLDEST -> cancelOrder(resting.session, resting.firstOrderId, 0, Reason.SELF_TRADE);
                case CANCEL_BOTH -> {
                    cancelOrder(resting.session, resting.firstOrderId, 0, Reason.SELF_TRADE);
                    cancelIncomingOrder(incoming, Reason.SELF_TRADE);
                }
                default -> executeTrade(resting, incoming);
            }
        }
    }

    /** Returns what happens instead of a trade between the two orders, if anything. */
    private SelfTradePrevention findPrevention(ReferenceOrder resting, ReferenceOrder incoming) {
        SessionRules rules = reporter.getSession(incoming.session).rules;
        SelfTradePrevention chosen = OrderFlags.getSelfTradePrevention(incoming.flags);
        if (rules == null) {
            return resting.session == incoming.session ? chosen : SelfTradePrevention.NONE;
        }
        if (!reporter.getSession(resting.session).belongsTo(rules.memberId())) {
            return SelfTradePrevention.NONE;
        }
        return chosen == SelfTradePrevention.NONE ? rules.selfTradePrevention() : chosen;
    }

    private void cancelIncomingOrder(ReferenceOrder order, Reason reason) {
        int remainder = order.openQuantity;
        order.openQuantity = 0;
        reportCanceled(order, remainder, reason);
    }

    private void executeTrade(ReferenceOrder resting, ReferenceOrder incoming) {
        int quantity = Math.min(resting.queuedQuantity, incoming.openQuantity);
        reporter.renewedSliceCount += quantity == resting.queuedQuantity && quantity < resting.openQuantity ? 1 : 0;
        reduceRestingOrder(resting, quantity, quantity);
        resting.filledQuantity += quantity;
        incoming.openQuantity -= quantity;
        incoming.filledQuantity += quantity;
        long matchId = recordTrade(resting.price, quantity);
        beginEvent(ReportType.FILLED, resting, quantity).matchId(matchId).liquidity(Liquidity.ADDED);
        sendFill(resting, incoming);
        beginEvent(ReportType.FILLED, incoming, quantity)
                .price(resting.price)
                .matchId(matchId)
                .liquidity(Liquidity.REMOVED);
        sendFill(incoming, resting);
    }

    private void sendFill(ReferenceOrder order, ReferenceOrder contraOrder) {
        String contraMember = reporter.getSession(contraOrder.session).memberName;
        reporter.sendReport(order.attributes.with(Attribute.CONTRA_MEMBER, contraMember));
    }

    /** Returns the match ID. */
    long executeAuctionTrade(ReferenceAuction.Trade trade, int price) {
        long matchId = recordTrade(price, trade.quantity());
        for (ReferenceAuction.Interest interest : List.of(trade.buy(), trade.sell())) {
            ReferenceOrder order = interest.order();
            if (interest.kind() == ReferenceAuction.Kind.RESERVE) {
                reduceRestingOrder(order, trade.quantity());
            } else {
                reduceRestingOrder(order, trade.quantity(), trade.quantity());
            }
            order.filledQuantity += trade.quantity();
            beginEvent(ReportType.FILLED, order, trade.quantity())
                    .price(price)
                    .matchId(matchId)
                    .liquidity(Liquidity.AUCTION);
            sendFill(order, (order.side == Side.BUY ? trade.sell() : trade.buy()).order());
        }
        return matchId;
    }

    void breakTrade(List<ReportDecoder> fills) {
        trades.breakTrade(fills.get(0).matchId());
        symbolSequence++;
        for (ReportDecoder fill : fills) {
            ReferenceOrder order = openOrders.findByFirstId(fill.session(), fill.firstOrderId());
            if (order == null) {
                order = new ReferenceOrder(fill.session(), fill.firstOrderId(), fill.side(), 0, 0, 0);
                order.orderId = fill.orderId();
                order.exchangeOrderId = fill.exchangeOrderId();
            }
            beginEvent(ReportType.BROKEN, order, fill.quantity())
                    .price(fill.price())
                    .matchId(fill.matchId())
                    .liquidity(fill.liquidity())
                    .previousOrderId(fill.reportSequence());
            reporter.sendReport(Attributes.copyFrom(fill));
        }
        shortSales.onBreak(fills.get(0).matchId());
        volatility.onBreak(fills.get(0).matchId(), reporter.rules.version());
    }

    /** Returns the match ID. */
    private long recordTrade(int price, int quantity) {
        long matchId = reporter.assignMatchId();
        trades.addTrade(matchId, price, quantity);
        shortSales.onTrade(matchId, price);
        volatility.onTrade(matchId, price, quantity);
        symbolSequence++;
        return matchId;
    }

    private void addRestingOrder(ReferenceOrder order) {
        if (order.isDayLimit()) {
            getSide(order.side).addOrder(order, order.exchangeOrderId);
        }
        openOrders.addOrder(order);
        reporter.countOpenOrders(order, 1);
    }

    /** Takes {@code quantity} shares from a resting order, from any reserve first. */
    private void reduceRestingOrder(ReferenceOrder order, int quantity) {
        reduceRestingOrder(order, quantity, Math.max(0, order.queuedQuantity - (order.openQuantity - quantity)));
    }

    /** Takes {@code quantity} shares, {@code queuedQuantity} of them from its position, which is then renewed. */
    private void reduceRestingOrder(ReferenceOrder order, int quantity, int queuedQuantity) {
        order.openQuantity -= quantity;
        if (order.openQuantity == 0) {
            openOrders.removeOrder(order);
            reporter.countOpenOrders(order, -1);
        }
        if (order.isDayLimit()) {
            getSide(order.side).reducePosition(order, queuedQuantity);
            if (order.queuedQuantity == 0 && order.openQuantity > 0) {
                getSide(order.side).addOrder(order, reporter.assignExchangeOrderId());
            }
        }
    }

    private void reportCanceled(ReferenceOrder order, int removedQuantity, Reason reason) {
        symbolSequence++;
        beginEvent(ReportType.CANCELED, order, removedQuantity).reason(reason);
        reporter.sendReport(order.attributes);
    }

    private ReportEncoder beginEvent(ReportType type, ReferenceOrder order, int quantity) {
        return reporter.beginReport(type, order.session, symbol)
                .symbolSequence(symbolSequence)
                .side(order.side)
                .orderId(order.orderId)
                .firstOrderId(order.firstOrderId)
                .exchangeOrderId(order.exchangeOrderId)
                .quantity(quantity)
                .price(order.price)
                .leavesQuantity(order.openQuantity);
    }

    private long hashLevels(Side side, int depth) {
        long hash = 0;
        ReferenceLevels levels = getLevelsByPrice(side);
        for (int levelIndex = 0; levelIndex < Math.min(depth, levels.size()); levelIndex++) {
            ReferenceLevel level = levels.get(levelIndex);
            hash += BookDigest.hashLevel(side, levelIndex, level.getPrice(), level.quantity, level.getOrderCount());
        }
        return hash;
    }

    private ReferenceLevels getLevelsByPrice(Side side) {
        return getSide(side).displayedLevels;
    }

    private ReferenceSide getSide(Side side) {
        return side == Side.BUY ? bids : offers;
    }

    private ReferenceSide getOppositeSide(ReferenceOrder order) {
        return order.side == Side.BUY ? offers : bids;
    }

    private ReferenceLevels getOppositeLevels(ReferenceOrder order) {
        return getOppositeSide(order).displayedLevels;
    }
}
