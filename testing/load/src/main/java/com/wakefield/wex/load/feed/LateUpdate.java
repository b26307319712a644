package com.wakefield.wex.load.feed;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An update that may have missed the catch-up limit. The feed gives only a lower bound on the time of its oldest event.
 *
 * @param startNs the wall-clock time at which load eased or reading resumed
 */
record LateUpdate(Event oldestEvent, long startNs, long catchUpNs) {
    record Event(long symbol, long symbolSequence) {}

    /** Returns the timestamp of each update's oldest event, or 0 if no report in {@code histories} has that event. */
    static Map<Event, Long> findEventTimesNs(List<LateUpdate> updates, List<? extends History> histories) {
        Map<Event, Long> timesNs = new HashMap<>();
        updates.forEach(update -> timesNs.put(update.oldestEvent, 0L));
        if (!updates.isEmpty()) {
            HistoryMerger.mergeByTime(histories, history -> new HistoryListener() {
                @Override
                public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
                    timesNs.replace(new Event(report.symbol(), report.symbolSequence()), report.timestampNs());
                }
            });
        }
        return timesNs;
    }
}
