package com.wakefield.wex.server.events;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventStoreTest {
    private static final int DAY = 20270108;
    private static final ClusterEvent START = ClusterEvent.create("a", 1, Kind.START, "relay-1-0", "\"é\"\nstarted");
    private static final ClusterEvent STOP = ClusterEvent.create("b", 2, Kind.STOP, "relay-1-0", "stopped");

    @TempDir
    private Path directory;

    @Test
    void shouldKeepEachEventOnceAndKnowTheLatestWhateverTheOrderOfArrival() {
        try (EventStore store = new EventStore(directory, DAY)) {
            List.of(STOP, START, STOP).forEach(store::addEvent);

            assertThat(store.findLastLiveness("relay-1-0")).contains(STOP);
        }
        assertThat(readEvents(DAY)).containsExactly(STOP, START);
        assertThat(readEvents(DAY + 1)).isEmpty();
    }

    @Test
    void shouldLoseOnlyTheLineThatACrashHasLeftIncomplete() throws IOException {
        try (EventStore store = new EventStore(directory, DAY)) {
            store.addEvent(START);
        }
        Files.write(directory.resolve("events-" + DAY + ".jsonl"), new byte[] {'{', '"', (byte) 0xC3}, APPEND);

        try (EventStore store = new EventStore(directory, DAY)) {
            store.addEvent(STOP);
        }

        assertThat(readEvents(DAY)).containsExactly(START, STOP);
    }

    @Test
    void shouldDropTheOldestEventsPastTheLimitAndBoundTheFile() {
        int eventCount = 2 * EventStore.MAX_EVENT_COUNT + 1;
        try (EventStore store = new EventStore(directory, DAY)) {
            for (int timeMs = 0; timeMs < eventCount; timeMs++) {
                store.addEvent(ClusterEvent.create("id" + timeMs, timeMs, Kind.FAILOVER, "replica-0-0", ""));
            }
            store.addEvent(START);

            assertThat(store.countEvents("replica-0-0", Kind.FAILOVER)).isEqualTo(EventStore.MAX_EVENT_COUNT);
            assertThat(store.countEvents("relay-1-0", Kind.START)).isZero();
        }
        assertThat(readEvents(DAY)).hasSizeLessThan(2 * EventStore.MAX_EVENT_COUNT);
    }

    @Test
    void shouldKeepEventsInMemoryIfTheFileCannotBeWritten() {
        try (EventStore store = new EventStore(directory.resolve("missing"), DAY)) {
            store.addEvent(START);

            assertThat(store.findLastLiveness("relay-1-0")).contains(START);
        }
    }

    private List<ClusterEvent> readEvents(int tradingDay) {
        try (EventFile file = new EventFile(directory, tradingDay)) {
            return file.readEvents();
        }
    }
}
