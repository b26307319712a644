package com.wakefield.wex.checker.digest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that a check keeps of some histories and journals. It is small enough to copy between hosts.
 *
 * @param shards the load processes that recorded {@code histories}, where those are known
 */
public record Digest(List<HistoryDigest> histories, List<JournalDigest> journals, List<RunShard> shards) {
    public static final Digest EMPTY = new Digest(List.of(), List.of());

    public Digest(List<HistoryDigest> histories, List<JournalDigest> journals) {
        this(histories, journals, List.of());
    }

    public Digest withShards(List<RunShard> addedShards) {
        return merge(new Digest(List.of(), List.of(), addedShards));
    }

    /** Returns the union. {@code later} wins for a history or replica in both, so that neither counts twice. */
    public Digest merge(Digest later) {
        return new Digest(
                mergeByKey(histories, later.histories, HistoryDigest::id),
                mergeByKey(journals, later.journals, JournalDigest::name),
                mergeByKey(shards, later.shards, shard -> shard));
    }

    private static <T> List<T> mergeByKey(List<T> earlier, List<T> later, Function<T, Object> keyFunction) {
        Map<Object, T> elements = new LinkedHashMap<>();
        Stream.concat(earlier.stream(), later.stream())
                .forEach(element -> elements.put(keyFunction.apply(element), element));
        return List.copyOf(elements.values());
    }
}
