package com.wakefield.wex.cli.admin.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
import java.util.concurrent.locks.LockSupport;
import org.agrona.collections.Long2ObjectHashMap;

/** The ClOrdIDs of one FIX session's fills, which only its shard knows. They are read when they are first needed. */
final class FillClOrdIds {
    /** A shard gets a fill a few milliseconds after its partition has saved it. */
    private static final long LAG_TIMEOUT_NS = SECONDS.toNanos(2);

    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(50);

    private final DayRecords records;
    private final int shard;

    /** Both sides of a trade can be this session's, so a sell has the negated match ID. */
    private final Long2ObjectHashMap<String> clOrdIdsByMatchId = new Long2ObjectHashMap<>();

    private OrderQuery query;
    private int missingCount;

    FillClOrdIds(DayRecords records, int shard, int session) {
        this.records = records;
        this.shard = shard;
        this.query = new OrderQuery(records.getConfig().tradingDay(), session, 0, "", 0, Long.MAX_VALUE, true, 0);
    }

    /** Returns the ClOrdID of a fill or its break, or an empty string if the shard lacks it. */
    String findClOrdId(ReportDecoder report) {
        long key = report.side() == Side.BUY ? report.matchId() : -report.matchId();
        long deadlineNs = System.nanoTime() + LAG_TIMEOUT_NS;
        while (missingCount == 0 && !clOrdIdsByMatchId.containsKey(key)) {
            OrderEvents page = records.searchFixShard(shard, query);
            query = query.withCursor(page.nextCursor());
            page.events()
                    .forEach(fill -> clOrdIdsByMatchId.put(
                            fill.side().equals(OrderEvent.formatName(Side.BUY)) ? fill.matchId() : -fill.matchId(),
                            fill.clOrdId()));
            if (!page.complete()) {
                deadlineNs = System.nanoTime() + LAG_TIMEOUT_NS;
            } else if (System.nanoTime() > deadlineNs) {
                break;
            } else if (!clOrdIdsByMatchId.containsKey(key)) {
                LockSupport.parkNanos(RETRY_DELAY_NS);
            }
        }
        String clOrdId = clOrdIdsByMatchId.getOrDefault(key, "");
        missingCount += clOrdId.isEmpty() ? 1 : 0;
        return clOrdId;
    }

    int getMissingCount() {
        return missingCount;
    }
}
