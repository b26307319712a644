package com.wakefield.wex.protocol.trade;

import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.trade.TradeBreak.Trade;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Derives the {@link TradeBreak} of one trade from its partition's fills, which must start with the day's first. */
public final class TradeFinder implements ReportListener {
    private final long matchId;
    private final Set<Long> brokenMatchIds;
    private final Long2LongCounterMap tradeCountsBySymbol = new Long2LongCounterMap(0);
    private final Long2ObjectHashMap<Trade> lastTradesBySymbol = new Long2ObjectHashMap<>();
    private final StringBuilder fills = new StringBuilder();
    private long lastMatchId;
    private long symbol;

    /** {@code brokenMatchIds} are all that the partition has broken so far. */
    public TradeFinder(long matchId, Collection<Long> brokenMatchIds) {
        this.matchId = matchId;
        this.brokenMatchIds = Set.copyOf(brokenMatchIds);
    }

    @Override
    public void onReport(ReportDecoder report) {
        if (report.reportType() != ReportType.FILLED) {
            return;
        }
        if (report.matchId() == matchId) {
            symbol = report.symbol();
            fills.append(HexFormat.of().formatHex(Reports.copyFrame(report)));
        } else if (fills.isEmpty() && report.matchId() != lastMatchId) {
            lastMatchId = report.matchId();
            long number = tradeCountsBySymbol.incrementAndGet(report.symbol());
            if (!brokenMatchIds.contains(lastMatchId)) {
                lastTradesBySymbol.put(report.symbol(), new Trade(number, report.price(), report.quantity()));
            }
        }
    }

    /** Returns the break, unless the trade was not among the fills or is broken already. */
    public Optional<TradeBreak> findBreak() {
        if (fills.isEmpty() || brokenMatchIds.contains(matchId)) {
            return Optional.empty();
        }
        return Optional.of(new TradeBreak(
                tradeCountsBySymbol.get(symbol) + 1,
                lastTradesBySymbol.getOrDefault(symbol, Trade.NONE),
                brokenMatchIds.size(),
                fills.toString()));
    }
}
