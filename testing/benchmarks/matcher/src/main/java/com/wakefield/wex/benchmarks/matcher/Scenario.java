package com.wakefield.wex.benchmarks.matcher;

/** The shape of a benchmark's books. */
public enum Scenario {
    ONE_BOOK_1K(1, 1_000, 400),
    ONE_BOOK_2M(1, 2_000_000, 20_000),
    PARTITION_2M(2_000, 2_000_000, 100);

    final int symbolCount;
    final int restingOrderCount;
    final int ticksPerSide;

    Scenario(int symbolCount, int restingOrderCount, int ticksPerSide) {
        this.symbolCount = symbolCount;
        this.restingOrderCount = restingOrderCount;
        this.ticksPerSide = ticksPerSide;
    }
}
