package com.wakefield.wex.matching.volatility;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.ReportWriter;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.ShortSaleRestrictionInputDecoder;
import java.util.Map;

/** Starts and ends each {@link ShortSaleRestriction}. A change is an event, unless a trade or a break causes it. */
public final class ShortSaleControl {
    private final MarketState state;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;

    public ShortSaleControl(MarketState state, ReportWriter reports, BookEventPublisher bookEvents) {
        this.state = state;
        this.reports = reports;
        this.bookEvents = bookEvents;
    }

    /** Returns the highest trade price that restricts {@code book}, or 0. */
    public static int computeTriggerPrice(OrderBook book, VolatilityRules rules) {
        return rules.testsShortSales() ? (int) (book.getReferencePrice() * 9L / 10) : 0;
    }

    public void onReferencePriceChanged(OrderBook book) {
        if (book.shortSales.triggerCount > 0 && state.rules.revertsBrokenTrades()) {
            book.shortSales.earlierTriggerPrices.putIfAbsent(book.getHighestTradeNumber(), book.shortSaleTriggerPrice);
            book.shortSaleTriggerPrice = computeTriggerPrice(book, state.bandedBooks.rules);
        } else {
            restartTest(book);
        }
    }

    /** Call this after a listing, or a change of whether short sales are tested. */
    public void restartTest(OrderBook book) {
        ShortSaleRestriction restriction = book.shortSales;
        boolean isTested = state.bandedBooks.rules.testsShortSales();
        boolean ends = restriction.isInEffect() && !isTested;
        restriction.isFinal = restriction.isTriggeredToday() && isTested;
        restriction.isFromPreviousDay &= isTested;
        restriction.forgetTriggers(book.getHighestTradeNumber());
        book.shortSaleTriggerPrice = computeTriggerPrice(book, state.bandedBooks.rules);
        if (ends) {
            Book.recordEvent(book.getAddress(), reports.getTimestampNs());
            publishChange(book);
        }
    }

    public void applyRestriction(ShortSaleRestrictionInputDecoder input) {
        OrderBook book = state.findBook(input.symbol());
        if (book == null) {
            return;
        }
        boolean wasInEffect = book.shortSales.isInEffect();
        if (Booleans.decode(input.lifted())) {
            book.shortSales.forgetTriggers(book.getHighestTradeNumber());
            book.shortSales.isFinal = false;
            book.shortSales.isFromPreviousDay = false;
        } else {
            book.shortSales.isFromPreviousDay = state.bandedBooks.rules.testsShortSales();
        }
        if (book.shortSales.isInEffect() != wasInEffect) {
            Book.recordEvent(book.getAddress(), reports.getTimestampNs());
            publishChange(book);
        }
    }

    public void onTrade(OrderBook book, int price) {
        if (price <= book.shortSaleTriggerPrice && book.shortSales.triggerCount++ == 0 && !book.shortSales.isFinal) {
            publishChange(book);
        }
    }

    public void onTradeBroken(OrderBook book, long tradeNumber, int price) {
        ShortSaleRestriction restriction = book.shortSales;
        Map.Entry<Long, Integer> earlier = restriction.earlierTriggerPrices.ceilingEntry(tradeNumber);
        int triggerPrice = earlier == null ? book.shortSaleTriggerPrice : earlier.getValue();
        if (price <= triggerPrice && tradeNumber > restriction.previousTradeNumber) {
            restriction.triggerCount--;
            if (!restriction.isTriggeredToday()) {
                publishChange(book);
            }
        }
    }

    private void publishChange(OrderBook book) {
        state.updateRestrictedBit(book);
        bookEvents.publishShortSaleRestriction(book);
    }
}
