package com.wakefield.wex.matching.trade;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.ReportWriter;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.volatility.BandControl;
import com.wakefield.wex.matching.volatility.ShortSaleControl;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.util.List;

/** Applies an operator's break of a trade. It has no effect while the symbol's auction runs, or if it is outdated. */
public final class TradeBreaker {
    private final MarketState state;
    private final BandControl bands;
    private final ShortSaleControl shortSales;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;

    public TradeBreaker(
            MarketState state,
            BandControl bands,
            ShortSaleControl shortSales,
            ReportWriter reports,
            BookEventPublisher bookEvents) {
        this.state = state;
        this.bands = bands;
        this.shortSales = shortSales;
        this.reports = reports;
        this.bookEvents = bookEvents;
    }

    public void applyBreak(TradeBreak tradeBreak) {
        List<ReportDecoder> fills = tradeBreak.decodeFills();
        ReportDecoder trade = fills.get(0);
        OrderBook book = state.findBook(trade.symbol());
        if (book == null
                || book.isAuctionRunning()
                || tradeBreak.breakCount() != state.brokenMatchIds.size()
                || fills.stream().anyMatch(fill -> state.findSession(fill.session()) == null)) {
            return;
        }
        state.brokenMatchIds.addLong(trade.matchId());
        book.removeTrade(tradeBreak, trade.quantity());
        Book.recordEvent(book.getAddress(), reports.getTimestampNs());
        fills.forEach(fill -> reportBreak(book, fill));
        boolean isRemovedFromMean;
        if (trade.liquidity() == Liquidity.AUCTION) {
            isRemovedFromMean =
                    state.crosses.removeShares(book, trade.matchId(), trade.quantity(), trade.price(), bookEvents);
        } else {
            isRemovedFromMean = book.isRoundLot(trade.quantity());
            bookEvents.publishBreak(book, trade.matchId());
        }
        shortSales.onTradeBroken(book, tradeBreak.tradeNumber(), trade.price());
        bands.onTradeBroken(book, tradeBreak.tradeNumber(), trade.price(), isRemovedFromMean);
    }

    /** The order keeps its filled quantity, or a replace that is in flight would open the broken shares again. */
    private void reportBreak(OrderBook book, ReportDecoder fill) {
        int handle = state.orderIndex.find(fill.session(), fill.firstOrderId());
        long openOrder = handle == RecordPool.NULL ? ReportWriter.NO_ORDER : state.orders.getAddress(handle);
        reports.reportBroken(state.getSession(fill.session()), book.getAddress(), fill, openOrder);
    }
}
