package com.wakefield.wex.load.workload;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the executions of an ITCH file that a run reproduced: the same resting order, quantity and price. */
public final class ExecutionComparison implements HistoryListener {
    static final String FILE_NAME = "executions.csv";
    static final List<String> COLUMNS = List.of("session", "order_id", "resting_order_id", "quantity", "price");

    private final Set<Execution> missingExecutions = new HashSet<>();
    private final Map<Long, Long> restingOrderIdsByMatchId = new HashMap<>();
    private final int expectedCount;

    private record Execution(int session, long orderId, long restingOrderId, int quantity, int price) {}

    public ExecutionComparison(Path workloadDirectory) {
        try (CsvReader csv = CsvReader.open(workloadDirectory.resolve(FILE_NAME), COLUMNS.toArray(String[]::new))) {
            while (csv.nextRow()) {
                missingExecutions.add(new Execution(
                        csv.getInt(csv.findColumn("session"), 1, MarketRules.MAX_SESSION),
                        csv.getLong(csv.findColumn("order_id"), 1, Long.MAX_VALUE),
                        csv.getLong(csv.findColumn("resting_order_id"), 1, Long.MAX_VALUE),
                        csv.getInt(csv.findColumn("quantity"), 0, Integer.MAX_VALUE),
                        csv.parseValue(csv.findColumn("price"), Prices::parse)));
            }
        }
        expectedCount = missingExecutions.size();
    }

    public void readHistory(History history) {
        try (HistoryReader reader = history.openReader()) {
            while (reader.readNext()) {
                reader.dispatchRecord(this);
            }
        }
    }

    public int getExpectedCount() {
        return expectedCount;
    }

    public int getReproducedCount() {
        return expectedCount - missingExecutions.size();
    }

    /** Both sides of a trade belong to the symbol's session, which receives the resting order's fill first. */
    @Override
    public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
        if (report.liquidity() == Liquidity.ADDED) {
            restingOrderIdsByMatchId.put(report.matchId(), report.firstOrderId());
        } else if (report.liquidity() == Liquidity.REMOVED) {
            Long restingOrderId = restingOrderIdsByMatchId.remove(report.matchId());
            if (restingOrderId != null) {
                missingExecutions.remove(new Execution(
                        report.session(), report.orderId(), restingOrderId, report.quantity(), report.price()));
            }
        }
    }
}
