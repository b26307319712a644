package com.wakefield.wex.load.synthetic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Samples an index by weight in constant time and with one memory access (Vose's alias method). */
public final class AliasTable {
    private static final long LOW_HALF_MASK = 0xffff_ffffL;

    /** Per index: the probability of keeping it, scaled to 32 bits, in the high half, and its alias in the low half. */
    private final long[] entries;

    public AliasTable(double[] weights) {
        double totalWeight = Arrays.stream(weights).sum();
        if (!(totalWeight > 0)) {
            throw new IllegalArgumentException("the sum of weights is " + totalWeight + ", expected more than 0");
        }
        entries = new long[weights.length];
        double[] probabilities = new double[weights.length];
        Deque<Integer> belowMean = new ArrayDeque<>();
        Deque<Integer> aboveMean = new ArrayDeque<>();
        for (int index = 0; index < weights.length; index++) {
            entries[index] = index;
            probabilities[index] = weights[index] * weights.length / totalWeight;
            (probabilities[index] < 1 ? belowMean : aboveMean).push(index);
        }
        while (!belowMean.isEmpty() && !aboveMean.isEmpty()) {
            int index = belowMean.pop();
            int alias = aboveMean.pop();
            entries[index] = ((long) (probabilities[index] * LOW_HALF_MASK) << Integer.SIZE) | alias;
            probabilities[alias] -= 1 - probabilities[index];
            (probabilities[alias] < 1 ? belowMean : aboveMean).push(alias);
        }
    }

    /** Maps 64 uniformly distributed {@code randomBits} to an index. */
    public int sampleIndex(long randomBits) {
        int index = (int) (((randomBits >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
        long entry = entries[index];
        return (randomBits & LOW_HALF_MASK) < (entry >>> Integer.SIZE) ? index : (int) entry;
    }
}
