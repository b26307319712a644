package com.wakefield.wex.simulator.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random selection. */
public final class Choices {
    private Choices() {}

    public static <T> T pick(RandomGenerator random, List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    /** Returns {@code elements} rotated by a random distance. */
    public static <T> List<T> rotate(RandomGenerator random, List<T> elements) {
        List<T> rotated = new ArrayList<>(elements);
        Collections.rotate(rotated, random.nextInt(elements.size()));
        return rotated;
    }
}
