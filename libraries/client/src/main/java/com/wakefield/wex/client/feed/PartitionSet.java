package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.MarketRules;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of partitions, such as those whose feed a server lacks. */
public final class PartitionSet {
    public static final PartitionSet NONE = new PartitionSet(new BitSet());
    public static final PartitionSet ALL = of(IntStream.range(0, MarketRules.MAX_PARTITION_COUNT));

    private final BitSet partitions;

    private PartitionSet(BitSet partitions) {
        this.partitions = partitions;
    }

    public static PartitionSet of(IntStream partitions) {
        return new PartitionSet(partitions.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    static PartitionSet decode(byte[] bitmap) {
        return new PartitionSet(BitSet.valueOf(bitmap));
    }

    /** Returns a little-endian bitmap without trailing zero bytes. */
    public byte[] encode() {
        return partitions.toByteArray();
    }

    public boolean isEmpty() {
        return partitions.isEmpty();
    }

    public boolean contains(int partition) {
        return partitions.get(partition);
    }

    /**
     * Returns whether a client of {@code usedPartitions} should prefer a server that lacks this set to one that lacks
     * {@code other}. It then loses no partition that it uses, so it never moves back and forth.
     */
    public boolean isSmallerOutageThan(PartitionSet other, PartitionSet usedPartitions) {
        return isProperSubsetWithin(other, ALL) || isProperSubsetWithin(other, usedPartitions);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionSet set && partitions.equals(set.partitions);
    }

    @Override
    public int hashCode() {
        return partitions.hashCode();
    }

    private boolean isProperSubsetWithin(PartitionSet other, PartitionSet scope) {
        return !subtractSet(other).intersects(scope.partitions)
                && other.subtractSet(this).intersects(scope.partitions);
    }

    private BitSet subtractSet(PartitionSet other) {
        BitSet difference = (BitSet) partitions.clone();
        difference.andNot(other.partitions);
        return difference;
    }
}
