package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.cluster.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Collects a session's events from the partitions, its FIX shard and the gateways. */
final class OrderHistory {
    private static final int MAX_EVENT_COUNT = 250_000;

    private final DayRecords records;
    private final TradingSessions sessions;
    private final Map<String, Long> knownSinceByGateway = new ConcurrentSkipListMap<>();
    private final AtomicLong searchedUntilNs = new AtomicLong(Long.MAX_VALUE);
    private final Set<String> gatewayFailures = new ConcurrentSkipListSet<>();

    OrderHistory(DayRecords records, TradingSessions sessions) {
        this.records = records;
        this.sessions = sessions;
    }

    /** Returns the events that match {@code query}, and all others of the orders that its IDs name. */
    List<OrderEvent> findEvents(OrderQuery query) {
        if (!query.clOrdId().isEmpty() && sessions.findFixShard(query.session()).isEmpty()) {
            return List.of();
        }
        List<OrderEvent> events = searchSources(query);
        // The ID may be that of a replace or a cancel.
        long firstOrderId = events.stream()
                .mapToLong(OrderEvent::firstOrderId)
                .filter(id -> id != 0)
                .findFirst()
                .orElse(query.orderId());
        if (!query.hasId() || firstOrderId == query.orderId()) {
            return events;
        }
        List<OrderEvent> orderEvents = new ArrayList<>(searchSources(query.withOrderId(firstOrderId)));
        Set<OrderEvent> foundEvents = Set.copyOf(orderEvents);
        events.stream().filter(event -> !foundEvents.contains(event)).forEach(orderEvents::add);
        return orderEvents;
    }

    /** Returns what may be missing from an answer that should cover the time from {@code startNs}. */
    List<String> listWarnings(long startNs) {
        List<String> warnings = new ArrayList<>();
        if (searchedUntilNs.get() != Long.MAX_VALUE) {
            warnings.add("the order's events are complete, but refusals and breaks after "
                    + Timestamps.format(searchedUntilNs.get()) + " need a search with --to");
        }
        gatewayFailures.forEach(failure -> warnings.add("the refusals of a gateway are missing: " + failure));
        knownSinceByGateway.forEach((gateway, sinceNs) -> {
            if (sinceNs > startNs) {
                warnings.add(gateway + " has the member's refusals only since " + Timestamps.format(sinceNs));
            }
        });
        return warnings;
    }

    private List<OrderEvent> searchSources(OrderQuery query) {
        Optional<Integer> shard = sessions.findFixShard(query.session());
        if (shard.isPresent()) {
            return searchFixSession(shard.get(), query);
        }
        List<Supplier<List<OrderEvent>>> searches = new ArrayList<>();
        searches.add(() -> searchPartitions(query));
        records.listGateways().forEach(gateway -> searches.add(() -> searchGateway(gateway, query)));
        return concatenateResults(searches, Supplier::get);
    }

    /** The shard has all refusals too. A News message that precedes an order cannot void its reports. */
    private List<OrderEvent> searchFixSession(int shard, OrderQuery query) {
        return readPages(query, page -> records.searchFixShard(shard, page)).stream()
                .dropWhile(event -> query.hasId() && OrderEvent.isNews(event))
                .toList();
    }

    private List<OrderEvent> searchPartitions(OrderQuery query) {
        return concatenateResults(
                IntStream.range(0, records.getConfig().getPartitionCount())
                        .boxed()
                        .toList(),
                partition -> readPages(query, page -> {
                    OrderEvents result = records.searchPartition(partition, page);
                    if (result.searchedUntilNs() != 0) {
                        searchedUntilNs.accumulateAndGet(result.searchedUntilNs(), Math::min);
                    }
                    return result;
                }));
    }

    private List<OrderEvent> searchGateway(NodeConfig gateway, OrderQuery query) {
        try {
            return readPages(query, page -> {
                OrderEvents result = records.searchGateway(gateway, page);
                knownSinceByGateway.merge(gateway.name(), result.knownSinceNs(), Math::max);
                return result;
            });
        } catch (OperationException e) {
            gatewayFailures.add(String.valueOf(e.getMessage()));
            return List.of();
        }
    }

    private static <T> List<OrderEvent> concatenateResults(List<T> inputs, Function<T, List<OrderEvent>> search) {
        return ParallelTasks.mapInParallel(inputs, search).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<OrderEvent> readPages(OrderQuery query, Function<OrderQuery, OrderEvents> source) {
        OrderEvents page = source.apply(query);
        List<OrderEvent> events = new ArrayList<>(page.events());
        while (!page.complete()) {
            if (events.size() > MAX_EVENT_COUNT) {
                throw new IllegalArgumentException("session " + query.session() + " has more than " + MAX_EVENT_COUNT
                        + " such events; narrow --from and --to");
            }
            page = source.apply(query.withCursor(page.nextCursor()));
            events.addAll(page.events());
        }
        return events;
    }
}
