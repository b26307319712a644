package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.trade.TradeBreak;
import com.wakefield.wex.protocol.trade.TradeFinder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Records one partition's trades, and chooses some to break, for randomized tests. */
public final class RandomBreaks implements ReportListener {
    private static final int RECENT_FILL_COUNT = 8;

    private final List<ReportDecoder> fills = new ArrayList<>();
    private final Set<Long> brokenMatchIds = new HashSet<>();

    @Override
    public void onReport(ReportDecoder report) {
        if (report.reportType() == ReportType.FILLED) {
            fills.add(Reports.decodeFrame(Reports.copyFrame(report)));
        } else if (report.reportType() == ReportType.BROKEN) {
            brokenMatchIds.add(report.matchId());
        }
    }

    /** Prefers the latest trades, whose break changes the last price. */
    public Optional<TradeBreak> drawBreak(RandomGenerator random) {
        if (fills.isEmpty()) {
            return Optional.empty();
        }
        int age = random.nextInt(random.nextInt(3) == 0 ? fills.size() : Math.min(fills.size(), RECENT_FILL_COUNT));
        TradeFinder finder = new TradeFinder(fills.get(fills.size() - 1 - age).matchId(), brokenMatchIds);
        fills.forEach(finder::onReport);
        return finder.findBreak();
    }
}
