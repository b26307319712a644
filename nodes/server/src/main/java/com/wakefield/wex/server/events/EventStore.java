package com.wakefield.wex.server.events;

import com.wakefield.wex.server.http.EventStream;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The events of the trading day that this node knows: its own, and those that it has collected. They form a set, so
 * nodes merge what they know in any order. Use it on the HTTP thread.
 */
public final class EventStore implements AutoCloseable {
    /** Past this count the oldest are dropped. */
    static final int MAX_EVENT_COUNT = 10_000;

    private static final Comparator<ClusterEvent> TIME_ORDER =
            Comparator.comparingLong(ClusterEvent::timeMs).thenComparing(ClusterEvent::id);

    private final EventFile file;
    private final NavigableSet<ClusterEvent> events = new TreeSet<>(TIME_ORDER);
    private final Set<String> ids = new HashSet<>();
    private final Map<String, ClusterEvent> lastLivenessByNode = new HashMap<>();
    // Sending can close a stream, which removes it during the iteration.
    private final List<EventStream> readers = new CopyOnWriteArrayList<>();
    private int appendedCount;

    /** Loads what earlier processes of this node have stored on {@code tradingDay}. */
    public EventStore(Path dataDirectory, int tradingDay) {
        file = new EventFile(dataDirectory, tradingDay);
        file.readEvents().forEach(this::insertEvent);
        // This drops a line that a crash has left incomplete, which would damage the next one.
        compactFile();
    }

    /** Sends {@code reader} all events so far, and then each new one. */
    public void addReader(EventStream reader) {
        reader.sendBacklog(events.stream().map(ClusterEvent::formatJson).toList());
        readers.add(reader);
        reader.addCloseListener(() -> readers.remove(reader));
    }

    @Override
    public void close() {
        file.close();
    }

    void addEvent(ClusterEvent event) {
        if (!insertEvent(event)) {
            return;
        }
        if (++appendedCount < MAX_EVENT_COUNT) {
            file.appendEvent(event);
        } else {
            compactFile();
        }
        String json = event.formatJson();
        readers.forEach(reader -> reader.sendEvent(json));
    }

    /** Returns the latest event that tells whether {@code node} runs. */
    Optional<ClusterEvent> findLastLiveness(String node) {
        return Optional.ofNullable(lastLivenessByNode.get(node));
    }

    long countEvents(String node, Kind kind) {
        return events.stream()
                .filter(event -> event.node().equals(node) && event.hasKind(kind))
                .count();
    }

    /** Returns false if the event is known, or older than all that are kept. */
    private boolean insertEvent(ClusterEvent event) {
        if (!ids.add(event.id())) {
            return false;
        }
        events.add(event);
        if (event.isLiveness()) {
            lastLivenessByNode.merge(
                    event.node(), event, (known, added) -> TIME_ORDER.compare(added, known) > 0 ? added : known);
        }
        if (events.size() > MAX_EVENT_COUNT) {
            ids.remove(events.first().id());
            events.pollFirst();
        }
        return ids.contains(event.id());
    }

    private void compactFile() {
        appendedCount = 0;
        file.replaceEvents(List.copyOf(events));
    }
}
