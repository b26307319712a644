package com.wakefield.wex.checker.digest;

import java.util.Collection;

/** Part {@code number} of the {@code count} processes of the load run with {@code seed}. */
public record RunShard(long seed, int number, int count) {
    /** Returns how many shards of the runs of {@code shards} are not among them. */
    public static long countMissingShards(Collection<RunShard> shards) {
        long expectedCount = shards.stream()
                .map(shard -> new RunShard(shard.seed, 1, shard.count))
                .distinct()
                .mapToLong(RunShard::count)
                .sum();
        return expectedCount - shards.stream().distinct().count();
    }
}
