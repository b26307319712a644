package com.wakefield.wex.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.CloseHelper;

/** Reads several histories as one sequence. */
public final class HistoryMerger {
    private HistoryMerger() {}

    /** Interleaves the records by time, keeping each history's order, and passes each to its history's listener. */
    public static void mergeByTime(List<? extends History> histories, Function<History, HistoryListener> listeners) {
        mergeByTime(histories, reader -> true, listeners);
    }

    /** Merges only the records that {@code filter} accepts, so that the times of others do not affect their order. */
    public static void mergeByTime(
            List<? extends History> histories,
            Predicate<HistoryReader> filter,
            Function<History, HistoryListener> listeners) {
        List<HistoryReader> readers = new ArrayList<>();
        try {
            Queue<Cursor> cursors = new PriorityQueue<>((first, second) -> Long.compare(first.timeNs, second.timeNs));
            for (History history : histories) {
                HistoryReader reader = history.openReader();
                readers.add(reader);
                new Cursor(reader, listeners.apply(history)).enqueueNext(filter, cursors);
            }
            while (!cursors.isEmpty()) {
                Cursor cursor = cursors.remove();
                cursor.reader.dispatchRecord(cursor.listener);
                cursor.enqueueNext(filter, cursors);
            }
        } finally {
            CloseHelper.closeAll(readers);
        }
    }

    private static final class Cursor {
        final HistoryReader reader;
        final HistoryListener listener;
        long timeNs;

        Cursor(HistoryReader reader, HistoryListener listener) {
            this.reader = reader;
            this.listener = listener;
        }

        void enqueueNext(Predicate<HistoryReader> filter, Queue<Cursor> cursors) {
            while (reader.readNext()) {
                if (filter.test(reader)) {
                    timeNs = reader.getTimeNs();
                    cursors.add(this);
                    return;
                }
            }
        }
    }
}
