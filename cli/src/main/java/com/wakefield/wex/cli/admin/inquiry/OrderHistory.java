package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects a session's events from the partitions, its FIX shard and the gateways. */
final class OrderHistory {
    private static final int MAX_EVENT_COUNT = 250_000;
    private static final int MAX_ORDER_COUNT = 100;

    private final DayRecords records;
    private final TradingSessions sessions;
    private final Map<RefusalLogKey, Long> knownSinceNsByLog = new ConcurrentHashMap<>();
    private final Map<Integer, Long> firstLoginNsBySession = new ConcurrentHashMap<>();
    private final AtomicLong searchedUntilNs = new AtomicLong(Long.MAX_VALUE);
    private final Set<String> sourceFailures = new ConcurrentSkipListSet<>();

    /** Sources without which only refusals are missing. */
    private final Set<String> missingRefusalSources = new ConcurrentSkipListSet<>();

    /** What a partition's report and the FIX message about it have in common. */
    private record EventKey(long firstOrderId, String report, long matchId) {
        EventKey(OrderEvent event) {
            this(event.firstOrderId(), event.report(), event.matchId());
        }
    }

    private record RefusalLogKey(String gatewayName, int session) {}

    OrderHistory(DayRecords records, TradingSessions sessions) {
        this.records = records;
        this.sessions = sessions;
    }

    /** Returns the events that match {@code query}, and all others of the orders that its IDs name. */
    List<OrderEvent> findEvents(OrderQuery query) {
        sessions.findPossibleFixShard(query.session())
                .filter(shard -> !records.hasWholeFixJournal(shard))
                .ifPresent(shard -> missingRefusalSources.add("this host has only one journal of "
                        + ClusterConfig.formatFixShardName(shard) + ", which may lack the shard's last refusals"));
        Optional<Integer> shard = sessions.findRecordedFixShard(query.session(), records);
        if (!query.clOrdId().isEmpty() && shard.isEmpty()) {
            return List.of();
        }
        List<OrderEvent> events = searchSources(shard, query);
        if (query.hasId()) {
            events = completeOrders(shard, query, events);
        }
        if (shard.isEmpty()) {
            recordMissingRefusals(query, events);
        }
        return events;
    }

    /** Returns whether a source has failed, or was not searched to its end. Other warnings concern only refusals. */
    boolean isIncomplete() {
        return !sourceFailures.isEmpty() || searchedUntilNs.get() != Long.MAX_VALUE;
    }

    /** Returns what may be missing from the answer. */
    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (searchedUntilNs.get() != Long.MAX_VALUE) {
            warnings.add("the order's events are complete, but refusals and breaks after "
                    + Timestamps.format(searchedUntilNs.get()) + " need a search with --to");
        }
        warnings.addAll(sourceFailures);
        warnings.addAll(missingRefusalSources);
        return warnings;
    }

    /** The ID may be that of a replace or a cancel, and a duplicate of it can name another order. */
    private List<OrderEvent> completeOrders(Optional<Integer> shard, OrderQuery query, List<OrderEvent> events) {
        List<Long> firstOrderIds = events.stream()
                .map(OrderEvent::firstOrderId)
                .filter(id -> id != 0 && id != query.orderId())
                .distinct()
                .toList();
        if (firstOrderIds.size() > MAX_ORDER_COUNT) {
            throw new IllegalArgumentException("session " + query.session() + " has used that ID for more than "
                    + MAX_ORDER_COUNT + " orders; narrow --from and --to");
        }
        List<List<OrderEvent>> sources = new ArrayList<>();
        firstOrderIds.forEach(id -> sources.add(searchSources(shard, query.withOrderId(id))));
        sources.add(events);
        Set<OrderEvent> foundEvents = new HashSet<>();
        for (int index = 0; index < sources.size(); index++) {
            sources.set(
                    index,
                    sources.get(index).stream()
                            .filter(event -> !foundEvents.contains(event))
                            .toList());
            foundEvents.addAll(sources.get(index));
        }
        return EventMerger.mergeSources(sources);
    }

    /** No request precedes the session's first login, and none about an order its acceptance. */
    private void recordMissingRefusals(OrderQuery query, List<OrderEvent> events) {
        boolean startsWithAcceptance = query.hasId()
                && !events.isEmpty()
                && events.get(0).report().equals(OrderEvent.formatName(ReportType.ACCEPTED));
        long startNs = startsWithAcceptance
                ? events.get(0).timeNs()
                : Math.max(query.fromNs(), firstLoginNsBySession.getOrDefault(query.session(), 0L));
        if (startNs == OrderEvents.NO_LOGIN || startNs > query.toNs()) {
            return;
        }
        if (records.listGateways().isEmpty()) {
            missingRefusalSources.add("gateways keep no refusals of an earlier day, such as rate_limit and busy");
        }
        for (NodeConfig gateway : records.listGateways()) {
            long sinceNs = knownSinceNsByLog.getOrDefault(new RefusalLogKey(gateway.name(), query.session()), 0L);
            if (sinceNs > startNs) {
                missingRefusalSources.add(
                        gateway.name() + " has the member's refusals only since " + Timestamps.format(sinceNs));
            }
        }
    }

    private List<OrderEvent> searchSources(Optional<Integer> shard, OrderQuery query) {
        if (shard.isPresent()) {
            List<OrderEvent> events = searchFixSession(shard.get(), query);
            if (!records.hasAllFixReports(shard.get(), query.session())) {
                sourceFailures.add("this host's journal of " + ClusterConfig.formatFixShardName(shard.get())
                        + " lacks reports of session " + query.session() + "; try the host of another of its nodes");
            }
            return sessions.isRemoved(query.session()) ? addUndeliveredEvents(events, query) : events;
        }
        List<Supplier<List<OrderEvent>>> searches = new ArrayList<>();
        searches.add(() -> searchPartitions(query));
        records.listGateways().forEach(gateway -> searches.add(() -> searchGateway(gateway, query)));
        return mergeResults(searches, Supplier::get);
    }

    /** The shard has all refusals too. A News message that precedes an order cannot void its reports. */
    private List<OrderEvent> searchFixSession(int shard, OrderQuery query) {
        return readPages(query, page -> records.searchFixShard(shard, page)).stream()
                .dropWhile(event -> query.hasId() && OrderEvent.isNews(event))
                .toList();
    }

    /** A shard gets no reports of a removed session, such as a later break. */
    private List<OrderEvent> addUndeliveredEvents(List<OrderEvent> shardEvents, OrderQuery query) {
        if (query.orderId() == 0 && query.hasId()) {
            return shardEvents;
        }
        Set<EventKey> deliveredKeys = shardEvents.stream().map(EventKey::new).collect(Collectors.toSet());
        return EventMerger.mergeSources(List.of(
                shardEvents,
                searchPartitions(query).stream()
                        .filter(event -> event.request().isEmpty() && !deliveredKeys.contains(new EventKey(event)))
                        .toList()));
    }

    private List<OrderEvent> searchPartitions(OrderQuery query) {
        return mergeResults(
                IntStream.range(0, records.getConfig().getPartitionCount())
                        .boxed()
                        .toList(),
                partition -> readPages(query, page -> {
                    OrderEvents result = records.searchPartition(partition, page);
                    firstLoginNsBySession.merge(query.session(), result.firstLoginNs(), Math::min);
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
                knownSinceNsByLog.merge(
                        new RefusalLogKey(gateway.name(), query.session()), result.knownSinceNs(), Math::max);
                return result;
            });
        } catch (OperationException e) {
            sourceFailures.add("the refusals of a gateway are missing: " + e.getMessage());
            return List.of();
        }
    }

    private static <T> List<OrderEvent> mergeResults(List<T> inputs, Function<T, List<OrderEvent>> search) {
        return EventMerger.mergeSources(ParallelTasks.mapInParallel(inputs, search));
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
