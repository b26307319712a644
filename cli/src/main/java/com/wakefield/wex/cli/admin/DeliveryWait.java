package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.BacklogPoller.Delivery;
import com.wakefield.wex.cli.admin.BacklogPoller.State;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Delays the next day, which discards the nodes' backlogs, while readers catch up. A connected reader is awaited even
 * without visible progress, because a slow reader's TCP window opens in steps of up to megabytes.
 */
final class DeliveryWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final Duration timeout;
    private final Duration reconnectTimeout;

    /** Keeps a reader whose node has failed since, and which is therefore missing from later polls. */
    private final Map<String, String> problemsByReader = new LinkedHashMap<>();

    private final Map<String, Long> lastLaggingTimesNs = new HashMap<>();

    /** {@code problems} has a line for each reader that may lack output. */
    record Result(boolean timedOut, List<String> problems) {}

    /** A lagging reader that disconnects, as in a failover, has {@code reconnectTimeout} to return. */
    DeliveryWait(Duration timeout, Duration reconnectTimeout) {
        this.timeout = timeout;
        this.reconnectTimeout = reconnectTimeout;
    }

    /** See {@link BacklogPoller#pollDeliveries} for {@code poller}. */
    Result waitForReaders(Supplier<Optional<List<Delivery>>> poller, Consumer<String> progressListener) {
        long startNs = System.nanoTime();
        long progressNs = startNs;
        List<String> problems = List.of();
        for (Optional<List<Delivery>> poll = poller.get(); poll.isPresent(); poll = poller.get()) {
            long nowNs = System.nanoTime();
            problems = recordDeliveries(poll.get(), nowNs);
            if (lastLaggingTimesNs.isEmpty() || nowNs - startNs >= timeout.toNanos()) {
                return new Result(!lastLaggingTimesNs.isEmpty(), problems);
            }
            if (nowNs - progressNs >= PROGRESS_INTERVAL.toNanos()) {
                progressNs = nowNs;
                progressListener.accept(
                        "waiting for " + lastLaggingTimesNs.size() + " readers, such as " + problems.get(0));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return new Result(false, problems);
    }

    /** Returns the problems, those of the awaited readers first. */
    private List<String> recordDeliveries(List<Delivery> deliveries, long nowNs) {
        for (Delivery delivery : deliveries) {
            String reader = delivery.reader();
            if (delivery.state() == State.COMPLETE) {
                problemsByReader.remove(reader);
                lastLaggingTimesNs.remove(reader);
            } else {
                problemsByReader.put(reader, delivery.problem());
                if (delivery.state() == State.LAGGING) {
                    lastLaggingTimesNs.put(reader, nowNs);
                }
            }
        }
        lastLaggingTimesNs.values().removeIf(timeNs -> nowNs - timeNs > reconnectTimeout.toNanos());
        return problemsByReader.entrySet().stream()
                .sorted(Comparator.comparing(problem -> !lastLaggingTimesNs.containsKey(problem.getKey())))
                .map(problem -> problem.getKey() + ": " + problem.getValue())
                .toList();
    }
}
