package com.wakefield.wex.checker.digest;

import java.util.List;
import java.util.stream.Stream;

/** How often a promise was broken, and the first few cases. */
public record Violations(Promise promise, long count, List<String> examples) {
    private static final int MAX_EXAMPLE_COUNT = 5;

    public Violations merge(Violations later) {
        return new Violations(
                promise,
                count + later.count,
                examples.size() == MAX_EXAMPLE_COUNT
                        ? examples
                        : Stream.concat(examples.stream(), later.examples.stream())
                                .limit(MAX_EXAMPLE_COUNT)
                                .toList());
    }
}
