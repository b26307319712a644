package com.wakefield.wex.simulator.cluster;

import com.wakefield.wex.checker.reference.RandomBreaks;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * What the reference book derives from the entries that one partition has saved so far. It checks reports at the moment
 * of their arrival and across restarts of a client, which the history checker cannot do.
 */
public final class ExpectedResults {
    private record OrderKey(int session, long orderId) {}

    private final ReferenceExchange exchange = new ReferenceExchange(this::onExpectedReport);
    private final Frame input = new Frame();
    private final Long2LongHashMap lastReportSequencesBySession = new Long2LongHashMap(0);
    private final Set<OrderKey> effectiveOrders = new HashSet<>();
    private final Set<OrderKey> busyOrders = new HashSet<>();

    private final RandomBreaks trades = new RandomBreaks();
    private long continuousTradeCount;
    private long auctionVolume;
    private long lastEpoch;
    private boolean wasInAuction;
    private boolean wasPaused;

    void applyEntry(LogRecord entry) {
        entry.forEachInput(input, exchange);
        if (entry.getEpoch() != lastEpoch && wasInAuction) {
            RunLog.count("auction: continued after a failover");
        }
        if (entry.getEpoch() != lastEpoch && wasPaused) {
            RunLog.count("market: failover in a pause");
        }
        lastEpoch = entry.getEpoch();
        wasPaused = exchange.getBooks().stream().anyMatch(ExpectedResults::isPaused);
        wasInAuction = exchange.getBooks().stream().anyMatch(ReferenceBook::isInAuction);
    }

    public long getLastReportSequence(int session) {
        return lastReportSequencesBySession.get(session);
    }

    public long getSymbolSequence(long symbol) {
        ReferenceBook book = exchange.findBook(symbol);
        return book == null ? 0 : book.getSymbolSequence();
    }

    public int getUpperBand(long symbol) {
        ReferenceBook book = exchange.findBook(symbol);
        return book == null ? 0 : book.getBand(Side.BUY);
    }

    public RandomBreaks getTrades() {
        return trades;
    }

    public long getContinuousTradeCount() {
        return continuousTradeCount;
    }

    public long getAuctionVolume() {
        return auctionVolume;
    }

    public boolean areAllSymbolsTrading() {
        return exchange.getBooks().stream().allMatch(book -> book.getStatus() == MarketStatus.OPEN);
    }

    public boolean hasUnfinishedMassCancel() {
        return exchange.hasUnfinishedMassCancel();
    }

    public void checkReceivedReport(ReportDecoder report) {
        if (report.reportSequence() > getLastReportSequence(report.session())) {
            throw new AssertionError("a client received a report that no saved entry explains: " + report);
        }
    }

    /** Each login names the IDs of all earlier clients, so BUSY covers every copy, also those sent later. */
    public void checkBusyReport(ReportDecoder report) {
        OrderKey key = new OrderKey(report.session(), report.orderId());
        busyOrders.add(key);
        checkBusyIsFinal(key);
    }

    private static boolean isPaused(ReferenceBook book) {
        return book.getStatus() == MarketStatus.REOPENING && book.getHaltReason() == HaltReason.VOLATILITY;
    }

    private void onExpectedReport(ReportDecoder report) {
        lastReportSequencesBySession.put(report.session(), report.reportSequence());
        trades.onReport(report);
        int sign = report.reportType() == ReportType.BROKEN ? -1 : 1;
        if (sign < 0) {
            RunLog.count("market: broken fill");
        }
        continuousTradeCount += report.liquidity() == Liquidity.ADDED ? sign : 0;
        if (report.liquidity() == Liquidity.AUCTION && report.side() == Side.BUY) {
            auctionVolume += (long) sign * report.quantity();
            RunLog.count("auction: trade");
        }
        if (report.reason() == Reason.PRICE_BAND) {
            RunLog.count("market: order stopped at a band");
        }
        if (report.liquidity() == Liquidity.ADDED && Attributes.copyFrom(report).getDisplayQuantity() > 0) {
            RunLog.count("market: fill of a reserve order");
        }
        if (report.reason() == Reason.SHORT_SALE_PRICE) {
            RunLog.count("market: short sale rejected");
        }
        if (exchange.findDeferredCancel() != null) {
            RunLog.count("auction: deferred cancel");
        }
        if (report.reportType() == ReportType.ACCEPTED || report.reportType() == ReportType.REPLACED) {
            OrderKey key = new OrderKey(report.session(), report.orderId());
            if (!effectiveOrders.add(key)) {
                throw new AssertionError(key + " took effect twice");
            }
            checkBusyIsFinal(key);
        }
    }

    private void checkBusyIsFinal(OrderKey key) {
        if (effectiveOrders.contains(key) && busyOrders.contains(key)) {
            throw new AssertionError(key + " was answered with BUSY and took effect");
        }
    }
}
