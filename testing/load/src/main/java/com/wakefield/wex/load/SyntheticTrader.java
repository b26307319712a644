package com.wakefield.wex.load;

import com.wakefield.wex.load.synthetic.OpenOrderPool;
import com.wakefield.wex.load.synthetic.SyntheticMarket;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.SplittableRandom;

/**
 * One session's order flow: 46% resting orders, 43% cancels, 8% replaces and 3% marketable orders. That mix leaves the
 * number of open orders unchanged, so while it is below the target, half of the cancels become enters.
 */
final class SyntheticTrader {
    private static final int CANCEL_PERCENT = 43;
    private static final int REPLACE_PERCENT = 8;
    private static final int MARKETABLE_PERCENT = 3;
    private static final int LOT_SIZE = 100;
    private static final int MAX_LOT_COUNT = 8;

    private final LoadSession session;
    private final SyntheticMarket market;
    private final SplittableRandom random;
    private final int targetOrderCount;
    private final boolean targetsOnlyAcknowledged;
    private final OpenOrderPool openOrders;
    private long lastOrderId;

    /** Creates the trader of {@code session}, which must have logged in. */
    SyntheticTrader(
            LoadSession session,
            SyntheticMarket market,
            SplittableRandom random,
            int targetOrderCount,
            boolean targetsOnlyAcknowledged) {
        this.session = session;
        this.market = market;
        this.random = random;
        this.targetOrderCount = targetOrderCount;
        this.targetsOnlyAcknowledged = targetsOnlyAcknowledged;
        this.lastOrderId = session.getHighestOrderId();
        this.openOrders = new OpenOrderPool(targetOrderCount + targetOrderCount / 2, lastOrderId);
    }

    /** Sends a random request of the mix. */
    void sendRequest(long intendedTimeNs) {
        int percentile = random.nextInt(100);
        if (percentile >= 100 - MARKETABLE_PERCENT) {
            enterMarketableOrder(intendedTimeNs);
            return;
        }
        boolean needsTarget = percentile < CANCEL_PERCENT + REPLACE_PERCENT
                && (openOrders.size() >= targetOrderCount || percentile >= CANCEL_PERCENT / 2);
        long target = needsTarget ? openOrders.removeRandom(random) : OpenOrderPool.NONE;
        if (target == OpenOrderPool.NONE) {
            enterRestingOrder(intendedTimeNs);
            return;
        }
        int bookSide = OpenOrderPool.getBookSide(target);
        long firstOrderId = openOrders.getFirstOrderId(target);
        if (percentile < CANCEL_PERCENT) {
            startRequest(Action.CANCEL, bookSide, firstOrderId)
                    .orderId(0)
                    .quantity(0)
                    .price(0);
        } else {
            setOrderFields(startRequest(Action.REPLACE, bookSide, firstOrderId), bookSide, sampleLevel());
            openOrders.add(firstOrderId, bookSide);
        }
        session.sendRequest(intendedTimeNs, market.getPartition(bookSide), LoadSession.NO_TAG);
    }

    void enterRestingOrder(long intendedTimeNs) {
        int bookSide = market.sampleBookSide(random.nextLong());
        startEnter(bookSide, sampleLevel());
        session.sendRequest(intendedTimeNs, market.getPartition(bookSide), bookSide);
        if (!targetsOnlyAcknowledged) {
            openOrders.add(lastOrderId, bookSide);
        }
    }

    /** Updates the open orders. Only the enter of a resting order has a {@code tag}, which is its book side. */
    void onReport(ReportDecoder report, int tag) {
        ReportType type = report.reportType();
        if (tag != LoadSession.NO_TAG) {
            if (targetsOnlyAcknowledged && type == ReportType.ACCEPTED) {
                openOrders.add(report.orderId(), tag);
            } else if (!targetsOnlyAcknowledged && type != ReportType.ACCEPTED) {
                openOrders.markClosed(report.orderId());
            }
        } else if (type == ReportType.NOT_OPEN && report.orderId() == 0) {
            openOrders.removeMark(report.firstOrderId());
        } else if ((type == ReportType.REPLACED || report.liquidity() == Liquidity.ADDED)
                && report.leavesQuantity() == 0) {
            openOrders.markClosed(report.firstOrderId());
        }
    }

    private void enterMarketableOrder(long intendedTimeNs) {
        int bookSide = market.sampleBookSide(random.nextLong());
        startEnter(bookSide, -market.getLevelCount()).timeInForce(TimeInForce.IOC);
        session.sendRequest(intendedTimeNs, market.getPartition(bookSide), LoadSession.NO_TAG);
    }

    /** Returns a level from 1. The probability falls linearly with the distance from the reference price. */
    private int sampleLevel() {
        return 1 + Math.min(random.nextInt(market.getLevelCount()), random.nextInt(market.getLevelCount()));
    }

    private RequestEncoder startEnter(int bookSide, int level) {
        return setOrderFields(startRequest(Action.ENTER, bookSide, 0), bookSide, level)
                .side(SyntheticMarket.getSide(bookSide));
    }

    private RequestEncoder setOrderFields(RequestEncoder request, int bookSide, int level) {
        return request.orderId(++lastOrderId)
                .quantity(LOT_SIZE * (1 + random.nextInt(MAX_LOT_COUNT)))
                .price(market.getPrice(bookSide, level));
    }

    private RequestEncoder startRequest(Action action, int bookSide, long firstOrderId) {
        return session.getRequestEncoder()
                .action(action)
                .firstOrderId(firstOrderId)
                .symbol(market.getSymbol(bookSide))
                .side(Side.NONE)
                .orderType(OrderType.LIMIT)
                .timeInForce(TimeInForce.DAY);
    }
}
