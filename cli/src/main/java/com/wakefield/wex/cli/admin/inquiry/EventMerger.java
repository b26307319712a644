package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import java.util.ArrayList;
import java.util.List;

/** Merges events by time, but keeps the order of each source, because a wall clock can step back. */
final class EventMerger {
    private EventMerger() {}

    static List<OrderEvent> mergeSources(List<List<OrderEvent>> sources) {
        return sources.stream().reduce(List.of(), EventMerger::mergeTwoSources);
    }

    private static List<OrderEvent> mergeTwoSources(List<OrderEvent> first, List<OrderEvent> second) {
        List<OrderEvent> events = new ArrayList<>(first.size() + second.size());
        int index = 0;
        for (OrderEvent event : first) {
            while (index < second.size() && second.get(index).timeNs() < event.timeNs()) {
                events.add(second.get(index++));
            }
            events.add(event);
        }
        events.addAll(second.subList(index, second.size()));
        return events;
    }
}
