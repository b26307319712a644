package com.wakefield.wex.replication.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.Agent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Ends the copies of a cluster's replica sets at one consistent cut. Each has every entry that was committed when the
 * backup began. No FIX shard has a report that its partition's copy lacks, because the shards stop first.
 */
public final class ClusterBackup implements Agent {
    private final List<ReplicaSetBackup> sets;
    private final long stallTimeoutNs;

    /** Each begins when the transfers that its predecessor has returned are complete. */
    private final Deque<Supplier<List<Transfer>>> phases = new ArrayDeque<>();

    private final Map<Transfer, Progress> progressByTransfer = new LinkedHashMap<>();

    private record Progress(long receivedBytes, long timeNs) {}

    /** {@link #doWork} throws if a set that it waits for has received nothing for {@code stallTimeout}. */
    public ClusterBackup(List<ReplicaSetBackup> partitions, List<ReplicaSetBackup> fixShards, Duration stallTimeout) {
        this.sets = Stream.concat(partitions.stream(), fixShards.stream()).toList();
        this.stallTimeoutNs = stallTimeout.toNanos();
        addPhase(sets, ReplicaSetBackup::getSnapshotDownload);
        // With all copies near their ends, the last phases take only a few round trips.
        addPhase(sets, ReplicaSetBackup::startCatchUp);
        for (List<ReplicaSetBackup> group : List.of(fixShards, partitions)) {
            addPhase(group, ReplicaSetBackup::startCatchUp);
            phases.add(() -> {
                group.forEach(ReplicaSetBackup::stopFollowing);
                return List.of();
            });
        }
    }

    public boolean isComplete() {
        return sets.stream().allMatch(ReplicaSetBackup::isDurable);
    }

    public long getReceivedBytes() {
        return sets.stream()
                .mapToLong(set ->
                        set.getCut().endPosition() + set.getSnapshotDownload().getReceivedBytes())
                .sum();
    }

    @Override
    public int doWork(long nowNs) {
        progressByTransfer.keySet().removeIf(Transfer::isComplete);
        progressByTransfer.replaceAll((transfer, progress) -> checkProgress(transfer, progress, nowNs));
        if (!progressByTransfer.isEmpty() || phases.isEmpty()) {
            return 0;
        }
        for (Transfer transfer : phases.remove().get()) {
            progressByTransfer.put(transfer, new Progress(transfer.getReceivedBytes(), nowNs));
        }
        return 1;
    }

    private void addPhase(List<ReplicaSetBackup> group, Function<ReplicaSetBackup, Transfer> starter) {
        phases.add(() -> group.stream().map(starter).toList());
    }

    private Progress checkProgress(Transfer transfer, Progress last, long nowNs) {
        if (transfer.getReceivedBytes() > last.receivedBytes()) {
            return new Progress(transfer.getReceivedBytes(), nowNs);
        }
        if (nowNs - last.timeNs() > stallTimeoutNs) {
            throw new IllegalStateException(
                    "no progress for " + NANOSECONDS.toSeconds(stallTimeoutNs) + " s: " + transfer.describeStall());
        }
        return last;
    }
}
